"""Adds a term to a gradient, so that it keeps its size under `torch.amp.GradScaler`.

A scaler multiplies the loss by its scale, and divides the gradients by it before the step. A term
that is added in between is divided too. Nothing on a gradient shows that it is scaled, and a scaler
has no hook, so this module wraps `GradScaler.unscale_` to restore the term before any clipping. For
other scalers, a hook measures the division before the optimizer's step.
"""

import functools
import math
from collections.abc import Iterator
from types import SimpleNamespace
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary, ref

import torch
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.utils.hooks import unserializable_hook
from torch.utils.weak import WeakTensorKeyDictionary


class _Addition(NamedTuple):
    # The sum of the terms in `gradient`.
    term: torch.Tensor
    last_term: torch.Tensor
    gradient: torch.Tensor
    # The largest magnitude in `gradient` after the addition.
    magnitude: torch.Tensor
    # The calls for `gradient` so far. Gradient accumulation makes one for each batch.
    term_count: int
    # The count of in-place changes of `gradient` after the addition.
    gradient_version: int


# By parameter, since the last step of its optimizer.
_additions = WeakTensorKeyDictionary()
# The keys are the parameters that have ever had a term.
_parameters = WeakTensorKeyDictionary()
# By scaler, since its last `update`.
_unscaled_optimizers = WeakKeyDictionary[torch.amp.GradScaler, list[torch.optim.Optimizer]]()
# The `backward` call that last ran a parameter's hook.
_last_backward = SimpleNamespace(task_id=-1)
_original_unscale = torch.amp.GradScaler.unscale_
_original_update = torch.amp.GradScaler.update


def add_gradient_term(parameter: torch.Tensor, term: torch.Tensor) -> None:
    """Add `term`, unless the accumulated gradient contains it from the previous call."""
    if parameter not in _parameters:
        _parameters[parameter] = None
        hook = functools.partial(_prepare_accumulation, ref(parameter))
        parameter.register_hook(unserializable_hook(hook))  # type: ignore[no-untyped-call]
    _discard_cleared_addition(parameter)
    previous = _additions.get(parameter)  # type: ignore[no-untyped-call]
    is_repeat = previous is not None and torch.equal(term, previous.last_term)
    increment = torch.zeros_like(term) if is_repeat else term
    total, count = (previous.term + increment, previous.term_count) if previous else (term, 0)
    parameter.grad = gradient = increment + (0 if parameter.grad is None else parameter.grad)
    if gradient.numel():
        magnitude, version = gradient.detach().abs().max(), gradient._version
        _additions[parameter] = _Addition(total, term, gradient, magnitude, count + 1, version)


def _prepare_accumulation(reference: ref[torch.Tensor], *_: object) -> None:
    """The hook that runs before `backward` accumulates a parameter's gradient.

    With `create_graph` or DDP's bucket views, `backward` moves gradients and their terms to other
    tensors. DDP also moves those of unused parameters, whose hooks do not run.
    """
    if (parameter := reference()) is not None:
        _discard_cleared_addition(parameter)
    task_id = torch._C._current_graph_task_id() if _additions else -1
    if task_id not in (-1, _last_backward.task_id):
        _last_backward.task_id = task_id
        parameters = list(filter(_has_recorded_gradient, _additions))
        queue_callback = torch.autograd.Variable._execution_engine.queue_callback
        # The nested callback runs after those of DDP.
        queue_callback(lambda: queue_callback(lambda: _rebind_additions(parameters)))


def _has_recorded_gradient(parameter: torch.Tensor) -> bool:
    """A copy also counts, because DDP's `forward` makes one when it rebuilds its buckets."""
    actual, recorded = parameter.grad, _additions[parameter].gradient
    if actual is None or (actual.layout, actual.device) != (recorded.layout, recorded.device):
        return False
    return actual is recorded or torch.equal(actual, recorded)


def _rebind_additions(parameters: list[torch.Tensor]) -> None:
    """Record that the current gradients of `parameters` contain their terms."""
    for parameter in parameters:
        if parameter in _additions and (gradient := parameter.grad) is not None:
            addition = _additions[parameter]
            version = addition.gradient_version + gradient._version - addition.gradient._version
            _additions[parameter] = addition._replace(gradient=gradient, gradient_version=version)


def _discard_cleared_addition(parameter: torch.Tensor) -> None:
    """Detect a `zero_grad` or an assignment to `parameter.grad` without a step."""
    if parameter not in _additions:
        return
    addition = _additions[parameter]
    # The term may have cancelled the gradient, which was then zero without `zero_grad`.
    may_be_cleared = addition.gradient._version != addition.gradient_version or addition.magnitude
    is_replaced = not _has_recorded_gradient(parameter)
    if is_replaced or (may_be_cleared and not addition.gradient.any()):
        del _additions[parameter]


def _pop_additions(optimizer: torch.optim.Optimizer) -> Iterator[_Addition]:
    """Yield the additions that are still in their parameters' gradients."""
    for group in optimizer.param_groups if _additions else ():
        for parameter in group["params"]:
            addition = _additions.pop(parameter, None)  # type: ignore[no-untyped-call]
            if addition is None or (gradient := parameter.grad) is None:
                continue
            if gradient is addition.gradient or _is_sum_or_mean(gradient, addition):
                yield addition._replace(gradient=gradient)


def _is_sum_or_mean(gradient: torch.Tensor, addition: _Addition) -> bool:
    """Return whether an assigned `gradient` is the recorded one, or that over its batch count."""
    recorded = addition.gradient
    if any(getattr(gradient, x) != getattr(recorded, x) for x in ("layout", "device", "dtype")):
        return False
    tolerance = 2 * torch.finfo(recorded.dtype).eps
    mean = recorded.detach() / addition.term_count
    return torch.equal(gradient, recorded) or torch.allclose(gradient, mean, tolerance, 0)


def _restore_term(addition: _Addition, ratio: float) -> None:
    """The gradient has been multiplied by `ratio`."""
    addition.gradient.add_((1 - ratio) * addition.term)


@functools.wraps(_original_unscale)
def _unscale_gradients(self: torch.amp.GradScaler, optimizer: torch.optim.Optimizer) -> None:
    additions = list(_pop_additions(optimizer)) if self.is_enabled() else []
    _original_unscale(self, optimizer)
    if not self.is_enabled():
        return
    _unscaled_optimizers.setdefault(self, []).append(optimizer)
    if additions:
        ratio = 1 / self.get_scale()
        for addition in additions:
            _restore_term(addition, ratio)


@functools.wraps(_original_update)
def _update_scaler(self: torch.amp.GradScaler, *args: Any, **kwargs: Any) -> None:
    # A skipped step runs no hook, and `zero_grad` may keep the tensors that its additions refer to.
    for optimizer in _unscaled_optimizers.pop(self, []):
        list(_pop_additions(optimizer))
    _original_update(self, *args, **kwargs)


def _restore_terms(optimizer: torch.optim.Optimizer, *_: object) -> None:
    # A fused optimizer divides the gradients itself, after this hook.
    pending_scale = getattr(optimizer, "grad_scale", None)
    for addition in _pop_additions(optimizer):
        if pending_scale is not None:
            addition.gradient.add_((pending_scale - 1) * addition.term)
            continue
        ratio = float(addition.gradient.detach().abs().max() / addition.magnitude)
        tolerance = 2 * torch.finfo(addition.gradient.dtype).eps
        is_batch_mean = math.isclose(ratio * addition.term_count, 1, rel_tol=tolerance)
        # Any other ratio results from clipping, which also applies to the term.
        if ratio < 1 and (math.frexp(ratio)[0] == 0.5 or is_batch_mean):
            _restore_term(addition, ratio)


def _restore_sparse_gradients(optimizer: torch.optim.Optimizer, *_: object) -> None:
    """A term makes a gradient dense, which only this optimizer refuses."""
    if isinstance(optimizer, torch.optim.SparseAdam):
        for group in optimizer.param_groups:
            for parameter in group["params"]:
                gradient = parameter.grad
                if parameter in _parameters and gradient is not None and not gradient.is_sparse:
                    parameter.grad = gradient.to_sparse(1)


register_optimizer_step_pre_hook(_restore_terms)
register_optimizer_step_pre_hook(_restore_sparse_gradients)
torch.amp.GradScaler.unscale_ = _unscale_gradients  # type: ignore[method-assign]
torch.amp.GradScaler.update = _update_scaler  # type: ignore[method-assign]
