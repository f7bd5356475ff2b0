import os

import numpy as np
import pytest

from rookfl.protocol.encodings import decode_quantized
from rookfl.tensors import encode_tensors

os.environ["KERAS_BACKEND"] = "torch"


@pytest.fixture
def keras():
    """The import takes seconds, so only the workers that run these tests pay for it."""
    import keras

    return keras


@pytest.fixture
def adapter():
    from rookfl.client import keras

    return keras


@pytest.fixture
def export_weights(adapter, tmp_path):
    def save_and_load(network, **options):
        adapter.save_weights(network, tmp_path / "model", **options)
        return decode_quantized((tmp_path / "model").read_bytes())

    return save_and_load


def create_network(keras):
    layers = keras.layers
    normalization, shared = layers.Normalization(), layers.Dense(4)
    inner = keras.Sequential([keras.Input([3, 4]), layers.LSTM(4)])
    inputs = keras.Input([3, 4])
    hidden = layers.BatchNormalization()(
        layers.Dense(4)(inner(shared(shared(normalization(inputs)))))
    )
    return keras.Model(inputs, layers.Dense(1, name="head_2")(layers.Dropout(0.1)(hidden)))


INPUTS = np.random.default_rng(0).normal(3, 2, (8, 3, 4)).astype(np.float32)


def test_weights_load_into_a_later_instance_and_a_restored_one(
    keras, adapter, export_weights, tmp_path
):
    first, second = create_network(keras), create_network(keras)
    second.save(tmp_path / "second.keras")
    first.layers[1].adapt(INPUTS)
    first.compile("adam", "mse", metrics=["mae"])
    first.train_on_batch(INPUTS, np.ones(8))
    model = export_weights(first)
    assert len(model) == len(first.weights)
    assert {"dense_1/kernel", "head_2/bias", "sequential/lstm/lstm_cell/kernel"} < model.keys()
    for network in second, keras.saving.load_model(tmp_path / "second.keras"):
        adapter.load_weights(network, model)
        np.testing.assert_array_equal(*(n.predict_on_batch(INPUTS) for n in (network, first)))


def test_roles_follow_freezing_and_lora(keras, adapter, export_weights):
    layers = [keras.layers.Dense(4), *(keras.layers.BatchNormalization() for _ in range(2))]
    network = keras.Sequential([keras.Input([4]), *layers])
    layers[0].enable_lora(2)
    layers[2].trainable = False
    roles = adapter.get_roles(network)
    assert (roles["dense/kernel"], roles["dense/lora_kernel_a"]) == ("frozen", "trained")
    assert roles["batch_normalization/moving_mean"] == "averaged"
    assert roles["batch_normalization_1/moving_mean"] == "frozen"
    model = export_weights(network, include_frozen=False)
    assert model.keys() == {name for name, role in roles.items() if role != "frozen"}
    adapter.load_weights(network, model)


@pytest.mark.parametrize("dtype", ["float32", "float16", "bfloat16"])
def test_delta_omits_the_rounding_of_the_base(keras, adapter, dtype):
    network = keras.Sequential([keras.Input([1]), keras.layers.Dense(1, dtype=dtype)])
    model = {"dense/kernel": np.float32([[0.123456]]), "dense/bias": np.float32([1.0001])}
    adapter.load_weights(network, model)
    network.layers[0].bias.assign_add([0.5])
    delta = adapter.create_result(network, model, 1).tensors
    assert (delta["dense/kernel"].item(), delta["dense/bias"].item()) == (0, 0.5)


def test_mismatch_is_named(keras, adapter, export_weights):
    network = create_network(keras)
    model = export_weights(network)
    with pytest.raises(ValueError, match=r"'dense/bias' has shape \(1,\)"):
        adapter.load_weights(network, model | {"dense/bias": np.zeros(1, np.float32)})
    model["other"] = model.pop("dense/bias")
    with pytest.raises(ValueError, match=r"weights \['dense/bias'\].*tensors \['other'\]"):
        adapter.load_weights(network, model)
    with pytest.raises(ValueError, match="is not built"):
        export_weights(keras.Sequential([keras.layers.Dense(1)]))


def test_buffers_of_a_torch_module_are_saved_loaded_and_trained(keras, adapter, export_weights):
    import torch

    def create_wrapper_network():
        wrapper = keras.layers.TorchModuleWrapper(torch.nn.BatchNorm1d(4), name="norm")
        return keras.Sequential([keras.Input([4]), wrapper])

    first, second, inputs = create_wrapper_network(), create_wrapper_network(), INPUTS[:, 0]
    first(inputs, training=True)
    adapter.load_weights(second, model := export_weights(first))
    np.testing.assert_array_equal(*(n.predict_on_batch(inputs) for n in (second, first)))
    assert adapter.get_roles(first)["norm/running_mean"] == "averaged"
    assert len(model) == len(first.layers[0].module.state_dict())

    second(inputs, training=True)
    delta = adapter.create_result(second, model, 1).tensors
    expected = 0.1 * (inputs.mean(axis=0) - model["norm/running_mean"])
    np.testing.assert_allclose(delta["norm/running_mean"], expected, rtol=1e-4)
    assert delta["norm/num_batches_tracked"] == 1


@pytest.mark.parametrize("stored_name", ["_lstm/", "_lstm_7/"])
def test_bidirectional_layers_load_into_a_later_instance(
    keras, adapter, export_weights, stored_name
):
    def create_bidirectional_network():
        layers = [keras.layers.LSTM(2, return_sequences=True) for _ in range(2)]
        return keras.Sequential([keras.Input([3, 4]), *map(keras.layers.Bidirectional, layers)])

    first, second = create_bidirectional_network(), create_bidirectional_network()
    # Release 0.5.0 stored the counter.
    model = {name.replace("_lstm/", stored_name): a for name, a in export_weights(first).items()}
    adapter.load_weights(second, model)
    np.testing.assert_array_equal(*(n.predict_on_batch(INPUTS) for n in (second, first)))
    assert adapter.create_result(second, model, 1).tensors.keys() == model.keys()


def test_control_variates_of_a_version_are_ignored(keras, adapter, export_weights):
    first, second = create_network(keras), create_network(keras)
    model = export_weights(first)
    adapter.load_weights(second, model | {"rookfl.control/head_2/bias": np.ones(1, np.float32)})
    np.testing.assert_array_equal(*(n.predict_on_batch(INPUTS) for n in (second, first)))


def create_torch_state_network(keras, value):
    import torch

    layer = keras.layers.Dense(1)
    network = keras.Sequential([keras.Input([1]), layer, keras.layers.Dropout(0.1)])
    network.scale = layer.tied_scale = torch.nn.Parameter(torch.tensor([value]))
    network.tied_kernel = layer.kernel.value
    layer.offset = torch.nn.Parameter(torch.tensor([value]), requires_grad=False)
    layer.register_buffer("running_mean", torch.tensor([value]))
    layer.register_buffer("cache", torch.tensor([value]), persistent=False)
    layer.add_module("gate", torch.nn.PReLU(init=value))
    return network


def test_torch_tensors_without_a_variable_are_saved_loaded_and_trained(
    keras, adapter, export_weights
):
    first, second = (create_torch_state_network(keras, value) for value in (1.0, 5.0))
    assert adapter.get_roles(first) == {
        "dense/kernel": "trained",
        "dense/bias": "trained",
        "scale": "trained",
        "dense/offset": "frozen",
        "dense/running_mean": "averaged",
        "dense/gate.weight": "trained",
    }
    adapter.load_weights(second, model := export_weights(first))
    layer = second.layers[0]
    tensors = second.scale, layer.offset, layer.running_mean, layer.gate.weight
    assert [tensor.item() for tensor in tensors] == [1] * 4
    assert [tensor.requires_grad for tensor in tensors] == [True, False, False, True]
    second.scale.data += 2
    assert adapter.create_result(second, model, 1).tensors["scale"].item() == 2


def test_torch_parameter_with_the_name_of_a_variable_is_refused(keras, export_weights):
    network = create_torch_state_network(keras, 1.0)
    network.layers[0].bias._name = "offset"
    with pytest.raises(ValueError, match="'dense/offset'"):
        export_weights(network)


@pytest.mark.parametrize("kind", ["list", "nested", "parameter", "wrapped"])
def test_torch_state_in_a_plain_container_is_refused(keras, export_weights, kind):
    import torch

    network, module = create_torch_state_network(keras, 1.0), torch.nn.Linear(1, 1)
    layer = network.layers[0]
    layer.aliases = [layer.gate, network.scale, torch.nn.ReLU()]
    names = export_weights(network, include_frozen=False).keys()
    owner = layer.gate if kind == "wrapped" else layer
    owner.blocks = {"nested": {"key": (module,)}, "parameter": [module.bias]}.get(kind, [module])
    with pytest.raises(ValueError, match=f"'blocks' in layer '{layer.name}'"):
        export_weights(network)
    module.requires_grad_(False)
    assert export_weights(network, include_frozen=False).keys() == names


def test_unbuilt_sublayer_is_refused(keras, export_weights):
    import torch

    class Network(keras.Model):
        def __init__(self):
            super().__init__()
            self.attention = keras.layers.MultiHeadAttention(1, 2)
            self.head, self.stateless = keras.layers.Dense(1, name="head"), keras.Layer()
            self.blocks = torch.nn.ModuleList([torch.nn.Linear(7, 9)])

        def call(self, inputs):
            return self.attention(inputs, inputs)

    (network := Network())(INPUTS)
    with pytest.raises(ValueError, match="layer 'head' is not built"):
        export_weights(network)
    network.head(INPUTS)
    model = export_weights(network)
    assert "head/kernel" in model
    assert (9, 7) in {array.shape for array in model.values()}


def create_projections(keras, form, attribute_names):
    def create_projection(owner):
        if form == "variable":
            return owner.add_weight((4, 4))
        layer = keras.layers.Dense(4, use_bias=False)
        return {"layer": layer, "list": [layer], "dict": {"key": layer}}[form]

    class Projections(keras.Layer):
        def __init__(self):
            super().__init__()
            for name in attribute_names:
                setattr(self, name, create_projection(self))

        def call(self, values):
            for item in self.dense_1, self.dense:
                [projection] = keras.tree.flatten(item)
                values = (
                    keras.ops.matmul(values, item) if form == "variable" else projection(values)
                )
            return values

    return keras.Sequential([keras.Input([3, 4]), Projections()])


@pytest.mark.parametrize("form", ["layer", "list", "dict", "variable"])
def test_order_of_assignments_does_not_swap_weights(keras, adapter, export_weights, form):
    first = create_projections(keras, form, ["dense_1", "dense"])
    second = create_projections(keras, form, ["dense", "dense_1"])
    adapter.load_weights(second, model := export_weights(first))
    np.testing.assert_array_equal(*(n.predict_on_batch(INPUTS) for n in (first, second)))
    assert adapter.get_roles(second).keys() == model.keys()
    assert not any(x.any() for x in adapter.create_result(second, model, 1).tensors.values())


def test_attributes_of_tensorflow_do_not_name_a_layer(keras, adapter, export_weights):
    first, second = (create_projections(keras, "layer", ["dense_1", "dense"]) for _ in range(2))
    # On that backend, each layer has this dictionary.
    owner = first.layers[0]
    children = {"dense": owner.dense, "dense_1": owner.dense_1}
    vars(owner)["_self_unconditional_dependency_names"] = children
    adapter.load_weights(second, export_weights(first))
    np.testing.assert_array_equal(*(n.predict_on_batch(INPUTS) for n in (first, second)))


def test_stored_names_by_order_still_load(keras, adapter):
    network = create_projections(keras, "layer", ["dense_1", "dense"])
    names = "projections/dense/kernel", "projections/dense_1/kernel"
    model = {name: np.full((4, 4), index, np.float32) for index, name in enumerate(names)}
    adapter.load_weights(network, model := decode_quantized(encode_tensors(model)))
    assert network.layers[0].dense.get_weights()[0].min() == 1
    assert adapter.create_result(network, model, 1).tensors.keys() == model.keys()


def create_quantized_network(keras, mode):
    layers = keras.layers.Dense(4), keras.layers.BatchNormalization()
    network = keras.Sequential([keras.Input([8]), *layers])
    network.layers[0].quantize(mode)
    return network


def select_names(roles, role):
    return {name.rpartition("/")[2] for name in roles if roles[name] == role}


@pytest.mark.parametrize("mode", ["int8", "int4"])
def test_quantized_base_of_an_adapter_is_frozen(keras, adapter, export_weights, mode):
    network = create_quantized_network(keras, mode)
    network.layers[0].enable_lora(2)
    roles = adapter.get_roles(network)
    assert {"kernel", "kernel_scale"} <= select_names(roles, "frozen")
    assert select_names(roles, "averaged") == {"moving_mean", "moving_variance"}
    model = export_weights(network, include_frozen=False)
    assert {name for name in model if "kernel" in name} == {
        f"dense/lora_kernel_{side}" for side in "ab"
    }
    adapter.load_weights(network, model)


def test_scales_of_a_float8_layer_are_averaged(keras, adapter):
    roles = adapter.get_roles(create_quantized_network(keras, "float8"))
    assert select_names(roles, "trained") == {"kernel", "bias", "gamma", "beta"}
    assert {"kernel_scale", "inputs_amax_history"} < select_names(roles, "averaged")
