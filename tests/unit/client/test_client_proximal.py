"""The proximal term counts once per optimizer step, whatever the app does with `.grad`."""

import contextlib

import numpy as np
import pytest
import torch
from torch import nn

from rookfl.client.pytorch import add_proximal_gradient, create_result, load_module

# With the weight [3, 3] and `proximal_mu` 1, the term is [0, 4].
MODEL = {"weight": np.array([[3, -1]], np.float32)}


@pytest.fixture
def module():
    module = nn.Linear(2, 1, bias=False)
    module.weight.data.fill_(3)
    return module


def create_optimizer(module, **options):
    return torch.optim.SGD(module.parameters(), lr=0.5, **options)


def accumulate_gradient(module, batch_count, scale_loss=lambda loss: loss):
    """Each batch has the gradient [1, 0]."""
    for _ in range(batch_count):
        scale_loss(module.weight[0, 0]).backward()
        add_proximal_gradient(module, MODEL, 1)


def check_step(module, gradient):
    assert module.weight[0].tolist() == pytest.approx([3 - 0.5 * gradient, 3 - 0.5 * 4], abs=1e-5)


@pytest.mark.parametrize("is_fused", [False, True])
@pytest.mark.parametrize("scale", [None, 65536.0, 1000.0, 0.25])
@pytest.mark.parametrize("max_norm", [None, 1])
def test_term_counts_once_per_step(module, is_fused, scale, max_norm):
    optimizer = create_optimizer(module, fused=is_fused)
    scaler = torch.amp.GradScaler("cpu", init_scale=scale or 1.0, enabled=bool(scale))
    accumulate_gradient(module, 3, scaler.scale)
    if max_norm:
        scaler.unscale_(optimizer)
        nn.utils.clip_grad_norm_(module.parameters(), max_norm)
    scaler.step(optimizer)
    check_step(module, max_norm or 3)


@pytest.mark.parametrize(
    ("compute_gradient", "expected"),
    [
        pytest.param(lambda gradient: gradient + torch.tensor([[1.0, 0]]), 4, id="sum"),
        pytest.param(lambda gradient: gradient / 3, 1, id="mean"),
        pytest.param(torch.clone, 3, id="copy"),
        pytest.param(torch.Tensor.zero_, 0, id="zero"),
        pytest.param(lambda _: None, 0, id="none"),
    ],
)
@pytest.mark.parametrize("is_called_again", [False, True])
def test_term_counts_once_in_an_assigned_gradient(
    module, compute_gradient, expected, is_called_again
):
    accumulate_gradient(module, 3)
    module.weight.grad = compute_gradient(module.weight.grad)
    if is_called_again:
        add_proximal_gradient(module, MODEL, 1)
    create_optimizer(module).step()
    check_step(module, expected)


def test_term_counts_once_if_a_wrapping_optimizer_rebuilds_the_gradient(module):
    class RebuildingOptimizer(torch.optim.Optimizer):
        def step(self):
            module.weight.grad = torch.tensor([[2.0, 0]])
            create_optimizer(module).step()

    accumulate_gradient(module, 1)
    RebuildingOptimizer(module.parameters(), {"lr": 0.5}).step()
    check_step(module, 2)


def test_term_counts_once_in_a_closure(module):
    create_optimizer(module).step(lambda: accumulate_gradient(module, 2))
    check_step(module, 2)


def test_step_without_a_call_has_no_term(module):
    optimizer = create_optimizer(module)
    accumulate_gradient(module, 1)
    optimizer.step()
    optimizer.step()
    check_step(module, 2)


@pytest.mark.parametrize("is_fused", [False, True])
def test_skipped_step_has_no_term(module, is_fused):
    optimizer, scaler = create_optimizer(module, fused=is_fused), torch.amp.GradScaler("cpu")
    for slope in (torch.inf, 5):
        assert module.weight.tolist() == [[3, 3]]
        optimizer.zero_grad()
        accumulate_gradient(module, 1, lambda loss, slope=slope: scaler.scale(slope * loss))
        scaler.step(optimizer)
        scaler.update()
    check_step(module, 5)


def test_term_of_an_earlier_round_is_discarded(module):
    accumulate_gradient(module, 1)
    load_module(module, MODEL)
    create_optimizer(module).step()
    assert module.weight.tolist() == [[3 - 0.5, -1]]


def test_each_parameter_has_the_rate_of_its_own_optimizer():
    module, zeros = nn.Linear(1, 1), np.zeros((1, 1), np.float32)
    nn.init.ones_(module.weight), nn.init.ones_(module.bias)
    add_proximal_gradient(module, {"weight": zeros, "bias": zeros[0]}, 0.5)
    torch.optim.SGD([module.weight], lr=1).step()
    torch.optim.Adam([module.bias], lr=torch.tensor(0.5)).step()
    assert (module.weight.item(), module.bias.item()) == (0.5, 0.75)


def test_term_reaches_the_rows_that_a_sparse_gradient_omits():
    module, model = nn.Embedding(3, 2, sparse=True), {"weight": np.zeros((3, 2), np.float32)}
    module.weight.data.copy_(torch.tensor([[0.0], [-1.0], [0.0]]))
    module(torch.tensor([0])).sum().backward()
    add_proximal_gradient(module, model, 1)
    torch.optim.SparseAdam(module.parameters(), lr=0.1).step()
    assert module.weight[:, 0].tolist() == pytest.approx([-0.1, -0.9, 0], abs=1e-5)


def test_optimizer_without_a_rate_is_refused(module):
    optimizer = create_optimizer(module)
    optimizer.param_groups[0]["lr"] = None
    add_proximal_gradient(module, MODEL, 1)
    with pytest.raises(ValueError, match="SGD has no lr"):
        optimizer.step()
    add_proximal_gradient(module, MODEL, 0)
    optimizer.step()


def test_term_does_not_diverge_at_a_rate_that_only_clipping_keeps_stable(module):
    optimizer = torch.optim.SGD(module.parameters(), lr=20)
    for _ in range(8):
        optimizer.zero_grad()
        accumulate_gradient(module, 1)
        nn.utils.clip_grad_norm_(module.parameters(), 0.05)
        optimizer.step()
    assert module.weight[0].tolist() == pytest.approx([3 - 20 * 0.05, -1], abs=1e-4)


@pytest.mark.parametrize("proximal_mu", [0, 1])
def test_update_without_an_optimizer_is_refused_if_it_loses_a_term(module, proximal_mu):
    add_proximal_gradient(module, MODEL, proximal_mu)
    assert create_result(module, MODEL, 1).tensors["weight"].tolist() == [[0, 4]]
    module.weight.data -= 1
    error = pytest.raises(ValueError, match="'weight' was trained without its proximal term")
    with error if proximal_mu else contextlib.nullcontext():
        assert create_result(module, MODEL, 1).tensors["weight"].tolist() == [[-1, 3]]


def test_app_may_change_a_parameter_after_a_skipped_step(module):
    accumulate_gradient(module, 1)
    create_optimizer(module).step()
    accumulate_gradient(module, 1)
    module.weight.data.clamp_(max=2)
    assert create_result(module, MODEL, 1).tensors["weight"].tolist() == [[-1, 2]]


def test_term_counts_once_in_ddp_bucket_views(module, monkeypatch, tmp_path, request):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.distributed.init_process_group("gloo", (tmp_path / "s").as_uri(), rank=0, world_size=1)
    request.addfinalizer(torch.distributed.destroy_process_group)
    wrapper = nn.parallel.DistributedDataParallel(module, gradient_as_bucket_view=True)
    for _ in range(3):
        wrapper(torch.tensor([1.0, 0])).sum().backward()
        add_proximal_gradient(wrapper, MODEL, 1)
    create_optimizer(module).step()
    check_step(module, 3)
