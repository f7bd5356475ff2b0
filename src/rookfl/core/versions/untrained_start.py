"""Whether a job has started from an untrained model, which exempts it from the step bounds.

The manifests store it, because a rollback or a restore discards the optimizer's state.
"""

import numpy as np
from msgspec import UNSET, UnsetType

from rookfl.core.config import JobConfig
from rookfl.core.optimizers.rate_control import RateState, is_chance_level
from rookfl.core.records.manifest import Manifest
from rookfl.core.settings.optimizer import AdaptiveConfig
from rookfl.core.versions.model_step import get_effective_optimizer
from rookfl.tensors import Tensors


def advance_untrained_start(
    config: JobConfig, parent: Manifest, state: Tensors
) -> bool | UnsetType:
    """Return `Manifest.starts_untrained` for the child of `parent` with the optimizer `state`."""
    if not config.rules.bounds_adaptive_steps:
        return UNSET
    is_detected = _has_step_bounds(config) and bool(np.any(state.get("is_untrained", 0)))
    return is_detected or _starts_untrained(parent)


def restore_untrained_start(config: JobConfig, parent: Manifest, state: Tensors) -> Tensors:
    """Return the optimizer `state` of `parent` with the tensor `is_untrained`."""
    if not _has_step_bounds(config) or "is_untrained" in state:
        return state
    # A state of format 4 has the first accuracy and the highest loss.
    rates = RateState(*map(float, state.get("rate", ())))
    metrics = {"loss": rates.max_loss, "accuracy": rates.reference_accuracy}
    is_untrained = _starts_untrained(parent) or is_chance_level(metrics)
    return state | {"is_untrained": np.array([is_untrained], np.float32)}


def _starts_untrained(manifest: Manifest) -> bool:
    if manifest.starts_untrained is UNSET:
        # Only a model whose first step was large beside it has an age.
        return bool(manifest.model_age)
    return manifest.starts_untrained


def _has_step_bounds(config: JobConfig) -> bool:
    is_adaptive = isinstance(get_effective_optimizer(config), AdaptiveConfig)
    return is_adaptive and config.rules.bounds_adaptive_steps
