"""Converts the optimizer's state of formats 2 to 5, for the first round of a later format."""

import math
from collections.abc import Callable, Mapping

import numpy as np

from rookfl.core.config import JobConfig
from rookfl.core.legacy import model_step
from rookfl.core.legacy.optimizers.untrained_start import restore_untrained_start
from rookfl.core.records.manifest import Manifest
from rookfl.core.settings.optimizer import WhitenedConfig
from rookfl.core.versions.model_step import load_optimizer_state
from rookfl.tensors import Tensors
from rookfl.tensors.role_inference import Roles


def select_state_loader(parent: Manifest) -> Callable[..., Tensors | None]:
    return convert_optimizer_state if parent.format_version <= 5 else load_optimizer_state


def convert_optimizer_state(
    config: JobConfig, parent: Manifest, blobs: Mapping[str, bytes], model: Tensors, roles: Roles
) -> Tensors | None:
    """Like `load_optimizer_state`, for a `parent` of formats 2 to 5."""
    previous = model_step.get_effective_optimizer(parent.config)
    if isinstance(previous, WhitenedConfig) and not config.privacy:
        # `AdaptiveOptimizer` replaces `RelativeStepOptimizer`, and starts at a safe rate.
        return None
    state = model_step.load_optimizer_state(config, parent, blobs, model, roles)
    if not state:
        return state
    state = restore_untrained_start(config, parent, blobs[parent.model_digest], state)
    if "is_untrained" not in state:
        return state
    is_untrained = state.pop("is_untrained").any()
    for name, tensor in model.items():
        gain = state.get(key := f"gain/{name}")
        if gain is not None and (is_untrained or gain[3:].any()):
            # A tensor that had no bounds is trusted, and its slices need no growth.
            growth = np.full(sum(tensor.shape or (1,)), math.inf)
            state[key] = np.hstack([gain[:3], 1, np.zeros(4), growth], dtype=np.float32)
    return state
