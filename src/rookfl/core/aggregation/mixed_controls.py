"""Limits a normalized secure step if controls dominate the norms of only some devices.

The mean norm that restores the step is then far above the norms of the devices without controls,
whose deltas make up nearly all of the sum's trained tensors.
"""

import math
from collections.abc import Collection

from rookfl.core.aggregation.clipping import compute_quantiles, select_ordinary_updates
from rookfl.core.config import JobConfig
from rookfl.core.optimizer_interface import Vector
from rookfl.core.optimizers.whitening import compute_squared_norm
from rookfl.core.records.manifest import RoundPlan, UpdateEntry
from rookfl.tensors import Schema, iterate_slices
from rookfl.tensors.control_variates import is_control

# Mean controls below this fraction of the other tensors' norm have not dominated many norms.
_MIN_CONTROL_FRACTION = 0.125
# Of the restored trained deltas' norm over the norm of the devices that can have sent them.
_MAX_AMPLIFICATION = 2.0


def limit_amplified_step(
    config: JobConfig,
    plan: RoundPlan,
    schema: Schema,
    measured: Collection[UpdateEntry],
    mean_delta: Vector,
    restored_norm: float,
) -> None:
    """Shorten all but the controls in `mean_delta`, which still has the plan's tensor scales."""
    if not (plan.secure and plan.is_normalized and config.rules.separates_norms):
        return
    if plan.secure.max_summed_norm and any(map(is_control, plan.tensor_scales)):
        # Every device has measured its norm without its controls.
        return
    parts = {name: mean_delta[span] for name, span in iterate_slices(schema)}
    controls = [parts.pop(name) for name in schema if is_control(name)]
    step_norm, control_norm = (
        math.sqrt(math.fsum(map(compute_squared_norm, x))) for x in (parts.values(), controls)
    )
    norms = [min(e.norm, config.clip_norm) for e in select_ordinary_updates(config, plan, measured)]
    if not (norms and restored_norm) or control_norm <= _MIN_CONTROL_FRACTION * step_norm:
        return
    # The share of devices without controls, if they agree fully or as much as the controls do.
    shares = min(1.0, step_norm / restored_norm), step_norm / (step_norm + control_norm)
    for share in sorted(shares, reverse=True):
        [low_norm] = compute_quantiles(norms, share / 2)
        if share * restored_norm > _MAX_AMPLIFICATION * low_norm:
            # The harmonic mean restores trained deltas whose size does not depend on the norms.
            harmonic_mean = len(norms) / math.fsum(1 / max(norm, low_norm) for norm in norms)
            for part in parts.values():
                part[:] *= min(1.0, harmonic_mean / restored_norm)
            return
