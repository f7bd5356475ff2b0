"""The PyTorch adapter: ties, buffers, bfloat16 and the proximal term."""

import numpy as np
import pytest
import torch
from torch import nn

from rookfl.client.pytorch import add_proximal_gradient, create_result, load_module, save_module
from rookfl.core.model_import import import_model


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
    delta = create_result(module, model, 1).tensors

    assert module.weight.grad.tolist() == [[0.5 * 2]]
    assert (delta["weight"].tolist(), delta["unused"].tolist()) == ([[2]], [0, 0])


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
