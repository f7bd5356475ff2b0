"""Applies the proximal term after an optimizer's step (journal/proximal-term.md).

The term never enters `.grad`, so no accumulation, scaling, clipping or assignment can change it.
"""

from dataclasses import dataclass
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook
from torch.utils.weak import WeakTensorKeyDictionary


@dataclass
class _Term:
    proximal_mu: float
    # The parameter minus its base. None once a step has applied the term.
    difference: torch.Tensor | None
    # Whether any step has applied a term to the parameter.
    has_optimizer: bool


# By parameter.
_terms = WeakTensorKeyDictionary()


def set_term(parameter: torch.Tensor, difference: torch.Tensor, proximal_mu: float) -> None:
    """Set the term of the next step. It replaces one that no step has applied."""
    has_optimizer = parameter in _terms and _terms[parameter].has_optimizer
    _terms[parameter] = _Term(proximal_mu, difference, has_optimizer)


def discard_term(parameter: torch.Tensor) -> None:
    if parameter in _terms:
        del _terms[parameter]


def is_term_lost(parameter: torch.Tensor, base: torch.Tensor) -> bool:
    """Return whether `parameter` has changed since its term was set, and no optimizer has it."""
    if parameter not in _terms or (term := _terms[parameter]).has_optimizer:
        return False
    is_zero = not (term.proximal_mu and term.difference.any())
    return not (is_zero or torch.equal(parameter - base.to(parameter), term.difference))


def _get_rate(optimizer: torch.optim.Optimizer, group: dict[str, Any]) -> float:
    if group.get("lr") is None:
        raise ValueError(
            f"the proximal term needs a learning rate; {type(optimizer).__name__} has no lr. Set "
            "one, or replace add_proximal_gradient by adding proximal_mu * (parameter - "
            "downloaded value) to each gradient"
        )
    return float(group["lr"])


@torch.no_grad()
def _apply_terms(optimizer: torch.optim.Optimizer, *_: object) -> None:
    # `GradScaler` calls the step of a fused optimizer even if that must skip it.
    if not _terms or getattr(optimizer, "found_inf", False):
        return
    for group in optimizer.param_groups:
        for parameter in group["params"]:
            if parameter in _terms and (term := _terms[parameter]).difference is not None:
                if term.proximal_mu:
                    # A factor above 1 would pass the base, and one above 2 would diverge.
                    factor = min(_get_rate(optimizer, group) * term.proximal_mu, 1.0)
                    parameter.sub_(factor * term.difference)
                term.difference, term.has_optimizer = None, True


register_optimizer_step_post_hook(_apply_terms)
