"""Whether a job has started from an untrained model, which exempts it from the step bounds.

The manifests store it, because a rollback or a restore discards the optimizer's state.
"""

import numpy as np
from msgspec import UNSET, UnsetType

from rookfl.core.config import JobConfig
from rookfl.core.legacy.model_step import get_effective_optimizer
from rookfl.core.legacy.rules import get_initial_rules, get_rules
from rookfl.core.legacy.tensor_roles import decode_model
from rookfl.core.optimizers.rate_control import RateState, is_chance_level
from rookfl.core.records.manifest import Manifest
from rookfl.core.settings.optimizer import AdaptiveConfig
from rookfl.core.tensor_roles import select_tensors
from rookfl.tensors import Tensors


def advance_untrained_start(
    config: JobConfig, parent: Manifest, model: bytes, state: Tensors
) -> bool | UnsetType:
    """Return `Manifest.starts_untrained` for the child of `parent` with the optimizer `state`."""
    if not get_rules(config).bounds_adaptive_steps:
        return UNSET
    is_detected = _has_step_bounds(config) and bool(np.any(state.get("is_untrained", 0)))
    return is_detected or _inherits_exemption(config, parent, model)


def restore_untrained_start(
    config: JobConfig, parent: Manifest, model: bytes, state: Tensors
) -> Tensors:
    """Return the optimizer `state` of `parent` with the tensor `is_untrained`."""
    if not _has_step_bounds(config) or "is_untrained" in state:
        return state
    # A state of format 4 has the first accuracy and the highest loss.
    rates = RateState(*map(float, state.get("rate", ())))
    metrics = {"loss": rates.max_loss, "accuracy": rates.reference_accuracy}
    is_untrained = _inherits_exemption(config, parent, model) or is_chance_level(metrics)
    return state | {"is_untrained": np.array([is_untrained], np.float32)}


def _inherits_exemption(config: JobConfig, parent: Manifest, model: bytes) -> bool:
    if config != parent.config and _list_trained_tensors(config, model) - _list_trained_tensors(
        parent.config, model
    ):
        # A tensor that was frozen may be pretrained.
        return False
    if parent.starts_untrained is UNSET:
        # Only a model whose first step was large beside it has an age, or a job before format 4.
        return bool(parent.model_age) and get_initial_rules(config).tracks_model_age
    return parent.starts_untrained


def _list_trained_tensors(config: JobConfig, model: bytes) -> set[str]:
    _, roles = decode_model(config, model)
    return set(select_tensors(roles, "trained"))


def _has_step_bounds(config: JobConfig) -> bool:
    is_adaptive = isinstance(get_effective_optimizer(config), AdaptiveConfig)
    return is_adaptive and get_rules(config).bounds_adaptive_steps
