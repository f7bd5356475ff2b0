"""Adds a term to a gradient, so that it keeps its size under `torch.amp.GradScaler`.

A scaler multiplies the loss by a power of two, and divides the gradients by it before the step. A
term that is added in between is divided too. Nothing on a gradient shows that it is scaled, so a
hook measures the division before the optimizer's step, and restores the term.
"""

import math
from typing import NamedTuple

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


def add_gradient_term(parameter: torch.Tensor, term: torch.Tensor) -> None:
    previous = _additions.get(parameter)  # type: ignore[no-untyped-call]
    count = previous.term_count if previous and previous.gradient is parameter.grad else 0
    parameter.grad = gradient = term + (0 if parameter.grad is None else parameter.grad)
    if gradient.numel():
        _additions[parameter] = _Addition(term, gradient, gradient.abs().max(), count + 1)


def _restore_terms(optimizer: torch.optim.Optimizer, *_: object) -> None:
    # A fused optimizer divides the gradients itself, after this hook.
    pending_scale = getattr(optimizer, "grad_scale", None)
    for group in optimizer.param_groups if _additions else ():
        for parameter in group["params"]:
            addition = _additions.pop(parameter, None)  # type: ignore[no-untyped-call]
            if addition is None or addition.gradient is not parameter.grad:
                continue
            if pending_scale is not None:
                parameter.grad += (pending_scale - addition.term_count) * addition.term
                continue
            ratio = float(parameter.grad.abs().max() / addition.magnitude)
            # Any other ratio results from clipping, which also applies to the term.
            if math.frexp(ratio)[0] == 0.5 and ratio * addition.term_count < 1:
                parameter.grad += (1 - ratio * addition.term_count) * addition.term


register_optimizer_step_pre_hook(_restore_terms)
