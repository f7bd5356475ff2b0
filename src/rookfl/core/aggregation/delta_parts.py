"""The parts of an update whose sizes say nothing about its trained tensors.

A control is a gradient, so it is larger than the trained delta by the inverse of the local rate,
or zero if the app ignores controls. It is therefore measured and clipped on its own.
"""

import math
from collections.abc import Collection, Sequence

import numpy as np
from msgspec import UNSET, UnsetType, structs

from rookfl.core.aggregation.clipping import compute_next_clip_norm
from rookfl.core.aggregation.kernels import OMITTED_BITS, EncodedDelta, compute_norm
from rookfl.core.aggregation.sampled_rows import Delta, SampledDelta
from rookfl.core.config import JobConfig
from rookfl.core.legacy.upgraded_jobs import measures_density_of_all_values
from rookfl.core.optimizer_interface import Vector
from rookfl.core.optimizers.whitening import compute_squared_norm
from rookfl.core.outlier_verdicts import can_hide_noise
from rookfl.core.records.manifest import LearningState, RoundPlan, UpdateEntry
from rookfl.tensors import Schema, Tensors, iterate_slices
from rookfl.tensors.control_variates import is_control

Span = tuple[int, int]

# A device's statistics exceed their mean, and a normalized round knows its norms only by bins.
_STATISTIC_MARGIN = 2.0
# Of an update's squared norm over the mean delta's. At 1, the optimizer would assume no noise.
_MIN_POWER_RATIO = 2.0


def has_separate_controls(config: JobConfig) -> bool:
    """In a secure job, installed apps measure and clip the whole delta."""
    return config.control_variates and not config.secure_aggregation


def plan_control_clip_norm(config: JobConfig, state: LearningState) -> float | UnsetType:
    if not has_separate_controls(config):
        return UNSET
    adapted = state.control_clip_norm if config.adaptive_clipping else UNSET
    margin = state.norm_bounds.control_margin if state.norm_bounds else 0.0
    return min(config.clip_norm, (adapted or math.inf) + margin)


def advance_control_clip_norm(
    plan: RoundPlan, entries: Collection[UpdateEntry]
) -> float | UnsetType:
    if not plan.control_clip_norm:
        return UNSET
    controls = [structs.replace(e, norm=e.control_norm) for e in entries if e.control_norm]
    control_plan = structs.replace(plan, clip_norm=plan.control_clip_norm)
    return compute_next_clip_norm(control_plan, controls) if controls else plan.control_clip_norm


def compute_control_scale(config: JobConfig, plan: RoundPlan, control_norm: float = 0.0) -> float:
    """Return the fixed-point scale of an update's controls, by default that of unclipped ones."""
    assert plan.control_clip_norm
    unit_scale = math.ldexp(1.0, config.fixed_point_bits - math.frexp(plan.control_clip_norm)[1])
    return unit_scale * (plan.control_clip_norm / max(control_norm, plan.control_clip_norm))


def split_delta(delta: Delta, span: Span) -> tuple[Delta, Delta]:
    """Return `delta` without the whole tensors in `span`, and with only those."""
    start, stop = span
    outside = _select_values(delta.dense, [(0, start), (stop, delta.dense.size)])
    parts = SampledDelta(outside, []), SampledDelta(_select_values(delta.dense, [span]), [])
    for rows in delta.samples:
        parts[any(start <= index < stop for index in rows.starts[:1])].samples.append(rows)
    remainder, selection = (part if part.samples else part.dense for part in parts)
    return remainder, selection


def measure_averaged_norm(plan: RoundPlan, delta: Delta) -> float:
    spans = plan.averaged_spans
    return compute_norm(_select_values(delta.dense, spans)) if spans else 0.0


def omit_averaged_values(
    config: JobConfig, plan: RoundPlan, delta: Delta, control_count: int
) -> tuple[Delta, int] | None:
    """Return the part of `delta` that sets its density and the omitted count, or None for all."""
    spans, size = plan.averaged_spans or (), delta.dense.size
    count = sum(stop - start for start, stop in spans)
    is_needed = can_hide_noise(count, size - count - control_count)
    if not is_needed or measures_density_of_all_values(config):
        return None
    bounds = [0, *(bound for span in spans for bound in span), size]
    dense = _select_values(delta.dense, list(zip(bounds[::2], bounds[1::2], strict=True)))
    samples = [
        rows
        for rows in delta.samples
        if not any(start <= index < stop for index in rows.starts[:1] for start, stop in spans)
    ]
    return SampledDelta(dense, samples) if samples else dense, count + control_count


def compute_trained_norm(entry: UpdateEntry) -> float:
    """Return `entry.norm` without the statistics and counters."""
    if not entry.averaged_norm:
        return entry.norm
    return math.sqrt(max(0.0, entry.norm * entry.norm - entry.averaged_norm * entry.averaged_norm))


def estimate_trained_norm(
    norm: float, plan: RoundPlan, schema: Schema, base: Tensors, mean_delta: Vector
) -> float:
    """Return the trained tensors' part of the mean `norm` of a secure round's hidden updates.

    A device's trained delta is taken to be the same multiple of its gradient as their means are.
    """
    trained, others, gradients = [0.0], [0.0], [0.0]
    for name, span in iterate_slices(schema):
        scale, delta = plan.tensor_scales.get(name, 1.0), mean_delta[span]
        if is_control(name):
            others.append(compute_squared_norm(scale * delta))
            gradients.append(compute_squared_norm(scale * (base[name].ravel() + delta)))
        elif name in plan.tensor_scales:
            others.append(compute_squared_norm(_STATISTIC_MARGIN * scale * delta))
        else:
            trained.append(compute_squared_norm(delta))
    trained_power, other_power, gradient_power = map(math.fsum, (trained, others, gradients))
    if not (trained_power and other_power):
        return norm
    share = trained_power / (trained_power + gradient_power)
    power = share * (norm * norm - other_power + gradient_power)
    return min(norm, math.sqrt(max(power, _MIN_POWER_RATIO * trained_power)))


def _select_values(delta: EncodedDelta, spans: Sequence[Span]) -> EncodedDelta:
    """Omit the values outside the ascending `spans`, which divide only float32 runs."""
    run_bounds, span_bounds = np.cumsum([0, *delta.layout[:, 0]]), np.ravel(spans)
    bounds = np.union1d(run_bounds, span_bounds)
    run_indices = np.searchsorted(run_bounds, bounds[:-1], "right") - 1
    layout = delta.layout[run_indices]
    layout[:, 0] = np.diff(bounds)
    layout[:, 1] += 4 * (bounds[:-1] - run_bounds[run_indices])
    layout[np.searchsorted(span_bounds, bounds[:-1], "right") % 2 == 0, 2] = OMITTED_BITS
    return EncodedDelta(delta.content, layout)
