"""The proximal term under gradient accumulation."""

import contextlib

import numpy as np
import pytest
import torch
from torch import nn

from rookfl.client.pytorch import add_proximal_gradient
from testkit.known_bugs import expect_bug, mark_known_bug

# With the weight [3, 3] and `proximal_mu` 1, the term is [0, 4].
MODEL = {"weight": np.array([[3, -1]], np.float32)}


@pytest.fixture
def module():
    module = nn.Linear(2, 1, bias=False)
    module.weight.data.fill_(3)
    return module


def accumulate_gradient(module, batch_count, scale_loss=lambda loss: loss):
    """Each batch has the gradient [1, 0]."""
    for _ in range(batch_count):
        scale_loss(module.weight[0, 0]).backward()
        add_proximal_gradient(module, MODEL, 1)


@pytest.mark.parametrize("is_fused", [False, True])
@pytest.mark.parametrize("is_scaled", [False, True])
@pytest.mark.parametrize(("max_norm", "expected"), [(None, [0, -1]), (1, [3 - 3 / 5, 3 - 4 / 5])])
def test_term_counts_once_per_step(module, is_fused, is_scaled, max_norm, expected):
    optimizer = torch.optim.SGD(module.parameters(), lr=1, fused=is_fused)
    scaler = torch.amp.GradScaler("cpu", enabled=is_scaled)
    accumulate_gradient(module, 3, scaler.scale)
    if max_norm:
        scaler.unscale_(optimizer)
        nn.utils.clip_grad_norm_(module.parameters(), max_norm)
    scaler.step(optimizer)
    assert module.weight[0].tolist() == pytest.approx(expected, abs=1e-5)


@pytest.mark.parametrize("batch_count", [3, 4])
def test_term_keeps_its_size_if_the_batches_are_averaged(module, batch_count):
    accumulate_gradient(module, batch_count)
    module.weight.grad /= batch_count
    torch.optim.SGD(module.parameters(), lr=1).step()
    assert module.weight[0].tolist() == pytest.approx([3 - 1, 3 - 4])


@pytest.mark.parametrize("set_to_none", [False, True])
@pytest.mark.parametrize("batch_count", [0, 2])
def test_term_is_added_again_after_zero_grad_without_a_step(module, set_to_none, batch_count):
    accumulate_gradient(module, 2)
    module.zero_grad(set_to_none=set_to_none)
    accumulate_gradient(module, batch_count)
    add_proximal_gradient(module, MODEL, 1)
    assert module.weight.grad.tolist() == [[batch_count, 4]]


def test_term_that_cancels_the_gradient_counts_once(module):
    accumulate_gradient(module, 2, lambda _: -4 * module.weight[0, 1])
    assert module.weight.grad.tolist() == [[0, 2 * -4 + 4]]


@pytest.mark.parametrize("is_scaled", [False, True])
def test_different_terms_are_summed(module, is_scaled):
    scaler = torch.amp.GradScaler("cpu", enabled=is_scaled)
    accumulate_gradient(module, 1, scaler.scale)
    add_proximal_gradient(module, MODEL, 0.5)
    scaler.step(torch.optim.SGD(module.parameters(), lr=1))
    assert module.weight[0].tolist() == pytest.approx([3 - 1, 3 - 4 - 2])


@pytest.mark.filterwarnings("ignore:Using backward.. with create_graph")
def test_term_counts_once_with_create_graph(module):
    for _ in range(3):
        module.weight[0, 0].backward(create_graph=True)
        add_proximal_gradient(module, MODEL, 1)
    assert module.weight.grad.tolist() == [[3, 4]]


def test_term_is_added_again_to_an_assigned_gradient(module):
    accumulate_gradient(module, 1)
    module.weight[0, 0].backward()
    module.weight.grad = torch.ones(1, 2)
    add_proximal_gradient(module, MODEL, 1)
    assert module.weight.grad.tolist() == [[1, 1 + 4]]


@pytest.mark.parametrize("batch_count", [3, 4])
def test_term_keeps_its_size_in_an_assigned_mean(module, batch_count):
    accumulate_gradient(module, batch_count)
    module.weight.grad = module.weight.grad * (1 / batch_count)
    torch.optim.SGD(module.parameters(), lr=1).step()
    assert module.weight[0].tolist() == pytest.approx([3 - 1, 3 - 4])


def test_term_keeps_its_size_in_a_copy_of_a_scaled_gradient(module):
    scaler = torch.amp.GradScaler("cpu")
    accumulate_gradient(module, 3, scaler.scale)
    module.weight.grad = module.weight.grad.clone()
    scaler.step(torch.optim.SGD(module.parameters(), lr=1))
    assert module.weight[0].tolist() == pytest.approx([3 - 3, 3 - 4])


@mark_known_bug("assigned-gradient-repeats-proximal-term")
def test_term_counts_once_in_an_assigned_sum(module):
    accumulate_gradient(module, 1)
    module.weight.grad = module.weight.grad + torch.ones(1, 2)
    add_proximal_gradient(module, MODEL, 1)
    with expect_bug():
        assert module.weight.grad.tolist() == [[1 + 1, 1 + 4]]


@pytest.fixture
def process_group(monkeypatch, tmp_path):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.distributed.init_process_group("gloo", (tmp_path / "s").as_uri(), rank=0, world_size=1)
    yield
    torch.distributed.destroy_process_group()


@pytest.mark.usefixtures("process_group")
@pytest.mark.parametrize("is_scaled", [False, True])
@pytest.mark.parametrize("no_sync_count", [0, 2])
@pytest.mark.parametrize("call_count", [1, 3])
def test_term_counts_once_in_ddp_bucket_views(module, is_scaled, no_sync_count, call_count):
    module.unused = nn.Parameter(torch.tensor([5.0]))
    model = MODEL | {"unused": np.array([3], np.float32)}
    wrapper = nn.parallel.DistributedDataParallel(
        module, gradient_as_bucket_view=True, find_unused_parameters=True
    )
    scaler = torch.amp.GradScaler("cpu", enabled=is_scaled)
    for index in range(3):
        with wrapper.no_sync() if index < no_sync_count else contextlib.nullcontext():
            scaler.scale(wrapper(torch.tensor([1.0, 0])).sum()).backward()
        if index < call_count:
            add_proximal_gradient(wrapper, model, 1)
    scaler.step(torch.optim.SGD(module.parameters(), lr=1))
    assert [*module.weight[0].tolist(), module.unused.item()] == pytest.approx([0, -1, 3])


@pytest.mark.usefixtures("process_group")
def test_term_counts_once_if_ddp_rebuilds_its_buckets(module):
    wrapper = nn.parallel.DistributedDataParallel(module, gradient_as_bucket_view=True)
    for _ in range(3):
        wrapper(torch.tensor([1.0, 0])).sum().backward()
        add_proximal_gradient(wrapper, MODEL, 1)
    assert module.weight.grad.tolist() == [[3, 4]]
