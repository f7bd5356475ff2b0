"""Adds a term to a gradient, so that it keeps its size under `torch.amp.GradScaler`.

A scaler multiplies the loss by its scale, and divides the gradients by it before the step. A term
that is added in between is divided too. Nothing on a gradient shows that it is scaled, and a scaler
has no hook, so this module wraps `GradScaler.unscale_` to restore the term before any clipping. For
other scalers, a hook measures the division before the optimizer's step.
"""

import functools
import math
from collections.abc import Iterator
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

import torch
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.utils.weak import WeakTensorKeyDictionary


class _Addition(NamedTuple):
    term: torch.Tensor
    gradient: torch.Tensor
    # The largest magnitude in `gradient` after the addition.
    magnitude: torch.Tensor
    # The additions to `gradient` so far. Gradient accumulation makes one for each batch.
    term_count: int


# By parameter, since the last step of its optimizer.
_additions = WeakTensorKeyDictionary()
# The keys are the parameters that have ever had a term.
_parameters = WeakTensorKeyDictionary()
# By scaler, since its last `update`.
_unscaled_optimizers = WeakKeyDictionary[torch.amp.GradScaler, list[torch.optim.Optimizer]]()
_original_unscale = torch.amp.GradScaler.unscale_
_original_update = torch.amp.GradScaler.update


def add_gradient_term(parameter: torch.Tensor, term: torch.Tensor) -> None:
    previous = _additions.get(parameter)  # type: ignore[no-untyped-call]
    count = previous.term_count if previous and previous.gradient is parameter.grad else 0
    parameter.grad = gradient = term + (0 if parameter.grad is None else parameter.grad)
    _parameters[parameter] = None
    if gradient.numel():
        _additions[parameter] = _Addition(term, gradient, gradient.abs().max(), count + 1)


def _pop_additions(optimizer: torch.optim.Optimizer) -> Iterator[_Addition]:
    """Yield the additions that are still in their parameters' gradients."""
    for group in optimizer.param_groups if _additions else ():
        for parameter in group["params"]:
            addition = _additions.pop(parameter, None)  # type: ignore[no-untyped-call]
            if addition is not None and addition.gradient is parameter.grad:
                yield addition


def _restore_term(addition: _Addition, ratio: float) -> None:
    """The gradient has been multiplied by `ratio`."""
    addition.gradient.add_((1 - ratio * addition.term_count) * addition.term)


@functools.wraps(_original_unscale)
def _unscale_gradients(self: torch.amp.GradScaler, optimizer: torch.optim.Optimizer) -> None:
    _original_unscale(self, optimizer)
    if not self.is_enabled():
        return
    _unscaled_optimizers.setdefault(self, []).append(optimizer)
    if _additions:
        ratio = 1 / self.get_scale()
        for addition in _pop_additions(optimizer):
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
            addition.gradient.add_((pending_scale - addition.term_count) * addition.term)
            continue
        ratio = float(addition.gradient.abs().max() / addition.magnitude)
        # Any other ratio results from clipping, which also applies to the term.
        if math.frexp(ratio)[0] == 0.5 and ratio * addition.term_count < 1:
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
