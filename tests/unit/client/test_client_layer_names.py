"""A file identifies its Keras layers, and apps of release 0.6.0 load the new adapters' files."""

import os
import subprocess
import sys

import numpy as np
import pytest
from msgspec import structs

from rookfl.client.operator import OperatorClient
from rookfl.copies import ModelStep
from rookfl.core.config import JobConfig
from rookfl.core.rounds.downloads import Grid
from rookfl.protocol.encodings import decode_quantized, encode_model_copy
from rookfl.protocol.errors import ErrorCode, ErrorReply, RefusalError
from rookfl.protocol.operator import ClusterStatus, NodeStatus
from rookfl.simulator.in_process import simulate_job
from rookfl.simulator.trainers import TrainingFunctionError, _copy_tensors
from rookfl.tensors import decode_tensors, encode_tensors, get_metadata
from rookfl.tensors.layer_names import LAYER_NAMES_KEY
from testkit.releases import RELEASE_COMMITS, create_release_prefix
from testkit.scripted_transport import ScriptedTransport

os.environ["KERAS_BACKEND"] = "torch"

INPUTS = list(np.random.default_rng(0).normal(size=(2, 5, 32)).astype(np.float32))
ACTIVATIONS = "sigmoid", "tanh"
OPTION_FORMS = ["wrapped", "towers", "padding", "lengths", "argument", "numpy", "later_option"]
APP = """
import sys, keras, numpy, torch
from safetensors.numpy import load_file
from rookfl.client import keras as keras_adapter, pytorch

class Towers(keras.Model):
    def __init__(self):
        super().__init__()
        self.user, self.item = keras.layers.Dense(4), keras.layers.Dense(4)
    def call(self, values):
        return self.user(values) - self.item(values)

values = torch.rand(3, 4)
module = torch.nn.ParameterList(map(torch.nn.Parameter, [values, values, values.T, values[1:]]))
module.register_buffer("copy", values)
outputs = (network := Towers())(inputs := numpy.ones((1, 4)))
if sys.argv[1] == "save":
    keras_adapter.save_weights(network, "keras")
    pytorch.save_module(module, "pytorch")
    torch.save([outputs, values], "expected")
else:
    keras_adapter.load_weights(network, model := load_file("keras"))
    assert keras_adapter.create_result(network, model, 1).tensors.keys() == model.keys()
    pytorch.load_module(module, model := load_file("pytorch"))
    assert pytorch.create_result(module, model, 1).tensors.keys() == model.keys()
    assert all(map(torch.equal, [network(inputs), values], torch.load("expected")))
"""


def test_installed_app_loads_new_files(tmp_path):
    for prefix, mode in ([], "save"), (create_release_prefix(RELEASE_COMMITS[6]), "load"):
        subprocess.run([*prefix, sys.executable, "-c", APP, mode], cwd=tmp_path, check=True)


def create_network(form, is_swapped=False, has_dropout=False):
    import keras

    layers = keras.layers
    user, item = inputs = [keras.Input([32], name="user"), keras.Input([32], name="item")]
    first, second = layers.Dense(32), layers.Dense(32, "tanh" if form == "option" else None)
    branches = {
        "inputs": lambda: [first(user), second(item)],
        "option": lambda: [first(user), second(user)],
        "uses": lambda: [layers.ReLU()(first(user)), second(user)],
        "constants": lambda: [first(user) * 2, second(user) * 3],
        "symmetric": lambda: [layers.Dense(32)(x(user)) for x in (first, second)],
        "wrapped": lambda: [
            layers.TimeDistributed(layers.Dense(32, name))(user[:, None])[:, 0]
            for name in ACTIVATIONS
        ],
        "towers": lambda: [keras.Sequential([layers.Dense(32, x)])(user) for x in ACTIVATIONS],
        "padding": lambda: [
            keras.ops.sum(layers.Conv1D(1, 3, padding=x)(user[..., None]), axis=(2,))
            for x in ("causal", "same")
        ],
        "lengths": lambda: [
            keras.Sequential([layers.Dense(32), *[layers.ReLU()] * n])(user) for n in (0, 1)
        ],
        "argument": lambda: [
            layers.MultiHeadAttention(1, 4)(*[user[..., None]] * 2, **options)[..., 0]
            for options in ({}, {"use_causal_mask": True})
        ],
        "numpy": lambda: [first(user / np.sqrt(8)), second(user / np.float32(0.1))],
        "later_option": lambda: [layers.LeakyReLU(x)(layers.Dense(32)(user)) for x in (0.1, 0.9)],
    }[form]()
    if has_dropout:
        branches[0] = layers.Dropout(0.5)(branches[0])
    left, right = branches[::-1] if is_swapped else branches
    return keras.Model(inputs, layers.Add()([item, left * right]))


def save_network(network, directory):
    from rookfl.client.keras import save_weights

    save_weights(network, directory / "model")
    return (directory / "model").read_bytes()


def compute_error(network, model, expected_network):
    from rookfl.client.keras import load_weights

    load_weights(network, model)
    actual, expected = (x.predict_on_batch(INPUTS) for x in (network, expected_network))
    return np.abs(actual - expected).max() / np.abs(expected).max()


@pytest.mark.parametrize("has_dropout", [False, True])
@pytest.mark.parametrize(
    "form", ["inputs", "option", "uses", "constants", "symmetric", *OPTION_FORMS]
)
def test_order_of_operands_does_not_swap_weights(form, has_dropout, tmp_path):
    from rookfl.client.keras import create_result

    model = decode_quantized(save_network(saved := create_network(form), tmp_path))
    network = create_network(form, is_swapped=True, has_dropout=has_dropout)
    assert compute_error(network, model, saved) < 1e-5
    delta = create_result(network, {name: x.copy() for name, x in model.items()}, 1).tensors
    assert not any(x.any() for x in delta.values())


@pytest.mark.parametrize("form", OPTION_FORMS)
def test_network_from_a_keras_file_loads(form, tmp_path):
    import keras

    model = decode_quantized(save_network(saved := create_network(form), tmp_path))
    create_network(form, is_swapped=True).save(tmp_path / "app.keras")
    assert compute_error(keras.saving.load_model(tmp_path / "app.keras"), model, saved) < 1e-5


def test_option_of_a_later_keras_release_changes_no_key(tmp_path, monkeypatch):
    from keras.layers import Dense

    model = decode_quantized(save_network(saved := create_network("towers"), tmp_path))
    get_config = Dense.get_config
    monkeypatch.setattr(Dense, "get_config", lambda self: get_config(self) | {"added": 1})
    assert compute_error(create_network("towers", is_swapped=True), model, saved) < 1e-5


def test_other_connections_are_refused(tmp_path):
    model = decode_quantized(save_network(saved := create_network("inputs"), tmp_path))
    with pytest.raises(ValueError, match="its connections"):
        compute_error(create_network("uses"), model, saved)


def test_quantized_copies_identify_the_layers(tmp_path):
    content = save_network(saved := create_network("inputs"), tmp_path)
    config = JobConfig(download_encoding="int8")
    coarse_copy = ModelStep(config, content, content).encode_copy(Grid(1.0))
    for copy in encode_model_copy(config, content), coarse_copy:
        assert compute_error(create_network("inputs", True), decode_quantized(copy), saved) < 0.1
    old_config = structs.replace(config, format_version=6)
    assert LAYER_NAMES_KEY not in get_metadata(encode_model_copy(old_config, content))


@pytest.mark.parametrize("format_version", [6, 7])
async def test_no_job_is_created_whose_copies_would_lack_the_record(tmp_path, format_version):
    content = save_network(create_network("inputs"), tmp_path)
    node = NodeStatus("c1", "coordinator", "a", "", True, True, format_version)
    reply = ErrorReply(ErrorCode.JOB_EXISTS, "the job was sent", retryable=False)
    transport = ScriptedTransport(ClusterStatus("c1", 1, [node]), reply)
    message = {6: "which c1 would omit", 7: reply.message}[format_version]
    with pytest.raises(RefusalError, match=message):
        await OperatorClient(["http://c1"], "token", transport).create_job(
            "a", JobConfig(), content
        )


@pytest.mark.parametrize("form", ["inputs", "option", "symmetric"])
def test_tensors_without_metadata_do_not_swap(tmp_path, form):
    content = save_network(saved := create_network(form), tmp_path)
    network = create_network(form, is_swapped=True)
    weights = network.get_weights()
    with pytest.raises(ValueError, match="decode_quantized"):
        compute_error(network, decode_tensors(content), saved)
    assert all(map(np.array_equal, weights, network.get_weights()))
    # The simulator passes such copies to a training function.
    assert compute_error(network, _copy_tensors(decode_quantized(content)), saved) < 1e-5


def test_file_of_release_0_6_loads_by_order(tmp_path):
    tensors = decode_tensors(save_network(saved := create_network("inputs"), tmp_path))
    model = decode_quantized(encode_tensors(tensors))
    assert compute_error(create_network("inputs"), model, saved) < 1e-5


def test_residual_layers_load_without_metadata(tmp_path):
    import keras

    def create_residual_network(is_swapped):
        values, item = inputs = [keras.Input([32]), keras.Input([32])]
        for _ in range(3):
            branch = keras.layers.Dense(32, "tanh")(values)
            values = branch + values if is_swapped else values + branch
        return keras.Model(inputs, values * item)

    model = decode_tensors(save_network(saved := create_residual_network(False), tmp_path))
    assert compute_error(create_residual_network(True), model, saved) < 1e-5


def train_unchanged_network(model, settings, phone):
    from rookfl.client.keras import create_result, load_weights

    load_weights(network := create_network("inputs", is_swapped=True), model)
    # The saved network has zeros only in the kernel of the layer that reads `user`.
    assert not get_user_layer(network).get_weights()[0].any()
    return create_result(network, model, 1)


def get_user_layer(network):
    return next(x for x in network.layers if x.weights and x.input is network.inputs[0])


def score_network(model):
    train_unchanged_network(model, None, None)
    return 1.0


def test_simulation_and_evaluation_identify_the_layers(tmp_path):
    layer = get_user_layer(saved := create_network("inputs"))
    layer.set_weights([np.zeros_like(weight) for weight in layer.get_weights()])
    content, config = save_network(saved, tmp_path), {"cohort_size": 6, "quorum": 2}
    arguments = train_unchanged_network, None, config | {"max_version": 1}
    [version] = simulate_job(content, *arguments, score=score_network, process_count=1)
    assert version.mean_score == score_network(version.model) == 1
    [version] = simulate_job(version.model, *arguments, score=score_network, process_count=1)
    assert version.mean_score == score_network(version.model) == 1
    with pytest.raises(TrainingFunctionError, match="decode_quantized"):
        simulate_job(decode_tensors(content), *arguments, process_count=1)

    command = ["evaluate", str(tmp_path / "model"), "--score", f"{__name__}:score_network"]
    result = subprocess.run([sys.executable, "-m", "rookfl", *command], capture_output=True)
    assert result.returncode == 0, result.stderr
