"""The PyTorch adapter: ties, buffers, bfloat16 and the proximal term."""

import copy
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from msgspec import structs
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper

from rookfl.client.flower import save_parameters
from rookfl.client.pytorch import (
    add_proximal_gradient,
    create_result,
    get_roles,
    load_module,
    save_module,
)
from rookfl.client.pytorch.names import match_names
from rookfl.client.training import TrainingResult, compute_update, create_update
from rookfl.protocol.encodings import decode_quantized, encode_quantized
from rookfl.tensors import get_metadata
from rookfl.tensors.model_import import import_model
from rookfl.tensors.role_inference import decode_roles
from tests.unit.client.inputs import ASSIGNMENT


def create_module(dtype=torch.float32):
    module = nn.Sequential(nn.Linear(3, 3), nn.BatchNorm1d(3), nn.Linear(3, 3, bias=False))
    module[2].weight = module[0].weight
    return module.to(dtype)


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16, torch.float32, torch.float64])
def test_delta_covers_buffers_and_one_copy_of_a_tied_weight(tmp_path, dtype):
    save_module(create_module(dtype), tmp_path / "model")
    model = import_model((tmp_path / "model").read_bytes())
    assert model.keys() == create_module().state_dict().keys() - {"2.weight"}
    model["1.num_batches_tracked"] = np.array(2**24 + 1)
    # No 16-bit type holds this value, and its rounding error must not become a delta.
    model["1.weight"][:] = 1 + 2**-12
    model["0.weight"][:] = 1

    module = create_module(dtype)
    load_module(module, model)
    module[1](torch.full((2, 3), 10, dtype=dtype))
    module[2].weight.data += 0.5
    delta = create_result(module, model, 2).tensors

    assert module[2].weight is module[0].weight
    assert delta["0.weight"].tolist() == [[0.5] * 3] * 3
    assert delta["1.weight"].tolist() == [0] * 3
    assert delta["1.running_mean"].tolist() == pytest.approx([0.1 * 10] * 3)
    assert delta["1.num_batches_tracked"].tolist() == 1


def test_ignored_tensor_of_a_checkpoint_has_a_delta_of_zero():
    module = nn.Linear(1, 1, bias=False)
    model = {"weight": np.ones((1, 1), np.float32), "unused": np.ones(2, np.float32)}
    with pytest.raises(ValueError, match="pass ignore_unknown=True"):
        load_module(module, model)

    load_module(module, model, ignore_unknown=True)
    module.weight.data += 2
    add_proximal_gradient(module, model, 0.5)
    torch.optim.SGD(module.parameters(), lr=1).step()
    delta = create_result(module, model, 1).tensors

    assert (delta["weight"].tolist(), delta["unused"].tolist()) == ([[2 - 0.5 * 2]], [0, 0])


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"0.bias": None}, r"lacks the module's tensors \['0.bias'\]"),
        ({"other": np.zeros(1)}, r"unknown tensors \['other'\]"),
        ({"0.bias": np.zeros(1)}, r"'0.bias' has shape \(1,\)"),
    ],
)
def test_model_of_another_module_is_refused(changes, message):
    model = {name: tensor.numpy() for name, tensor in create_module().state_dict().items()}
    model = {name: array for name, array in (model | changes).items() if array is not None}
    with pytest.raises(ValueError, match=message):
        load_module(create_module(), model)


@pytest.mark.parametrize("names", [["w"], ["w", "tied"]])
@pytest.mark.parametrize(("proximal_mu", "expected_values"), [(0.5, [2.9, 2.805]), (0, [3, 3])])
def test_proximal_term_moves_the_module_toward_the_unchanged_base(
    names, proximal_mu, expected_values
):
    module, model = nn.Module(), {name: np.array(1, np.float32) for name in names}
    module.w = module.tied = nn.Parameter(torch.tensor(0.0))
    load_module(module, model)
    module.w.data += 2
    optimizer, values = torch.optim.SGD(module.parameters(), lr=0.1), []
    for _ in range(2):
        optimizer.zero_grad()
        (0 * module.w).backward()
        add_proximal_gradient(module, model, proximal_mu)
        optimizer.step()
        values.append(module.w.item())
    assert values == pytest.approx(expected_values)
    assert model["w"] == 1


def save_and_import(module, tmp_path, **options):
    save_module(module, tmp_path / "model", **options)
    content = (tmp_path / "model").read_bytes()
    return import_model(content), decode_roles(get_metadata(content))


def test_both_adapters_record_the_roles_of_a_module(tmp_path):
    module = nn.Linear(2, 2)
    module.bias.requires_grad = False
    module.register_buffer("table", nn.Transformer.generate_square_subsequent_mask(4))
    module.register_buffer("codebook", torch.ones(2))
    expected = {"weight": "trained", "bias": "frozen", "table": "frozen", "codebook": "averaged"}
    assert save_and_import(nn.DataParallel(module), tmp_path)[1] == expected

    state = module.state_dict()
    client = SimpleNamespace(get_parameters=lambda _: [value.numpy() for value in state.values()])
    save_parameters(client, list(state), tmp_path / "flower", get_roles(module))
    assert decode_roles(get_metadata((tmp_path / "flower").read_bytes())) == expected


@pytest.mark.parametrize(
    ("model_name", "module_name"),
    [
        ("a.weight", "_orig_mod.module.a.weight"),
        ("module.a.weight", "a._checkpoint_wrapped_module.weight"),
        ("h.0.weight", "transformer.h.0.weight"),
        ("bert.LayerNorm.gamma", "LayerNorm.weight"),
        ("q.weight", "base_model.model.q.base_layer.weight"),
        ("base_model.model.q.lora_A.weight", "base_model.model.q.lora_A.default.weight"),
        ("q.lora_magnitude_vector", "q.lora_magnitude_vector.default.weight"),
        ("head.bias", "head.modules_to_save.default.bias"),
    ],
)
def test_wrapped_or_renamed_tensor_is_matched(model_name, module_name):
    assert match_names([model_name], ["other.0.weight", module_name]) == {model_name: module_name}


def test_ambiguous_name_is_loaded_only_with_names():
    module = nn.ModuleDict({key: nn.Linear(1, 1, bias=False) for key in ("student", "teacher")})
    model = {"weight": np.full((1, 1), 3, np.float32)}
    with pytest.raises(ValueError, match=r"unknown tensors \['weight'\]"):
        load_module(module, model, ignore_missing=True)
    load_module(module, model, names={"weight": "student.weight"}, ignore_missing=True)
    module["student"].weight.data *= 2
    assert create_result(module, model, 1).tensors["weight"].tolist() == [[3]]


def test_job_without_frozen_tensors_leaves_them_to_the_device(tmp_path):
    module = nn.Linear(1, 1)
    module.weight.requires_grad = False
    model, roles = save_and_import(module, tmp_path, include_frozen=False)
    weight = module.weight.item()
    load_module(module, {"bias": np.array([5], np.float32)})
    assert (list(model), roles) == (["bias"], {"bias": "trained"})
    assert (module.weight.item(), module.bias.item()) == (weight, 5)


@pytest.mark.filterwarnings("ignore:.*quantiz")
@pytest.mark.parametrize("layer_type", [nn.Linear, nn.LSTM])
def test_dynamically_quantized_weights_are_not_dropped_silently(tmp_path, layer_type):
    module = torch.ao.quantization.quantize_dynamic(nn.Sequential(layer_type(4, 4)))
    module.append(nn.Linear(4, 1, bias=False))
    with pytest.raises(ValueError, match=r"quantized weights \['0\."):
        save_module(module, tmp_path / "model")
    model, _ = save_and_import(module, tmp_path, include_frozen=False)
    load_module(module, model | {"1.weight": np.ones((1, 4), np.float32)})
    assert module[1].weight.tolist() == [[1] * 4]


def test_load_module_ignores_the_control_variates_of_a_version():
    module, weight = nn.Linear(1, 1, bias=False), np.full((1, 1), 2, np.float32)
    load_module(module, {"weight": weight, "rookfl.control/weight": 3 * weight})
    assert module.weight.item() == 2


@pytest.mark.parametrize("wrap_module", [nn.DataParallel, copy.deepcopy])
def test_renamed_tensors_follow_wrappers_and_copies(wrap_module):
    module = nn.Sequential(nn.Linear(1, 1, bias=False))
    model = {"head.kernel": np.ones((1, 1), np.float32), "other": np.ones(1, np.float32)}
    load_module(module, model, names={"head.kernel": "0.weight"}, ignore_unknown=True)
    module[0].weight.data.fill_(3)
    delta = create_result(wrap_module(module), model, 1).tensors
    assert (delta["head.kernel"].item(), delta["other"].item()) == (3 - 1, 0)


def test_tensor_that_is_lost_after_loading_is_refused():
    module, model = nn.Linear(1, 1, bias=False), {"weight": np.ones((1, 1), np.float32)}
    load_module(module, model)
    nn.utils.parametrize.register_parametrization(module, "weight", nn.Identity())
    with pytest.raises(ValueError, match=r"lacks the tensors \['weight'\]"):
        create_result(module, model, 1)


@pytest.mark.parametrize("names", [["w", "tied"], ["tied", "w"]])
def test_difference_between_copies_of_a_tied_weight_is_no_part_of_a_delta(names):
    module, values = nn.Module(), {"w": 1, "tied": 5}
    module.w = module.tied = nn.Parameter(torch.tensor(0.0))
    model = {name: np.array(values[name], np.float32) for name in names}
    load_module(module, model)
    module.w.data += 2
    add_proximal_gradient(module, model, 0.5)
    assert module.w.item() == 7
    torch.optim.SGD(module.parameters(), lr=0.5).step()

    assert create_result(module, model, 1).tensors == {"w": 1.5, "tied": 1.5}


@pytest.mark.parametrize(
    ("frozen_names", "expected"),
    [((), {"w": 2, "tied": 2}), (("tied",), {"w": 6}), (("w",), {"tied": 2})],
)
def test_copy_of_a_frozen_tied_weight_moves_to_the_trained_value(frozen_names, expected):
    module = nn.Module()
    module.w = module.tied = nn.Parameter(torch.tensor(0.0))
    model = {"w": np.array(1, np.float32), "tied": np.array(5, np.float32)}
    load_module(module, model)
    module.w.data += 2

    assignment = structs.replace(ASSIGNMENT, frozen_tensors=frozen_names)
    update = create_update(create_result(module, model, 1), model, assignment)
    assert decode_quantized(update.content) == expected


@pytest.mark.parametrize("is_delta", [False, True])
async def test_rebuilt_result_keeps_the_base_of_a_tied_weight(is_delta):
    def train(model, settings):
        module = nn.Module()
        module.w = module.tied = nn.Parameter(torch.zeros(1))
        load_module(module, model)
        module.w.data += 2
        delta = create_result(module, dict(model), 1).tensors
        halved = {name: delta[name] / 2 + (0 if is_delta else model[name]) for name in model}
        return TrainingResult(halved, 1, is_delta)

    model = {"w": np.float32([1]), "tied": np.float32([5])}
    assignment = structs.replace(ASSIGNMENT, frozen_tensors=("tied",))
    for update in (
        await compute_update(train, encode_quantized(model, "float32"), assignment),
        create_update(train(model, {}), model, assignment),
    ):
        assert decode_quantized(update.content) == {"w": 5 + 2 / 2 - 1}


class TemperatureLayer(nn.Linear):
    def __init__(self, temperature):
        super().__init__(2, 2)
        self.temperature = temperature

    def get_extra_state(self):
        return torch.tensor([self.temperature])

    def set_extra_state(self, state):
        self.temperature = state.item()


@pytest.mark.parametrize("ignore_missing", [False, True])
@pytest.mark.parametrize(
    "wrap",
    [lambda layer: layer, nn.Sequential, lambda layer: nn.Sequential(checkpoint_wrapper(layer))],
    ids=["root", "nested", "renamed"],
)
def test_extra_state_is_loaded_and_averaged(tmp_path, wrap, ignore_missing):
    save_module(wrap(TemperatureLayer(3.0)), tmp_path / "model")
    model = import_model((tmp_path / "model").read_bytes())
    [name] = [name for name in model if name.endswith("_extra_state")]
    module = wrap(layer := TemperatureLayer(1.0))
    load_module(module, model, ignore_missing=ignore_missing)
    assert (layer.temperature, get_roles(module)[name]) == (3.0, "averaged")
    layer.temperature += 0.5
    assert create_result(module, model, 1).tensors[name].tolist() == [0.5]
