"""Factors that keep statistics and counters from dominating an update's norm.

The variances of a trained ResNet-18 change by a norm of 8,000, and its weights by about 1. One
unscaled norm would either clip both a hundredfold, or leave the weights unbounded.
"""

import functools
import math
from collections.abc import Container

import numpy as np
from msgspec import UNSET, UnsetType, structs

from rookfl import tensors
from rookfl.core.aggregation.kernels import LIMB_COUNT, compute_norm, wrap_vector
from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import ExactValues, RoundPlan
from rookfl.core.tensor_roles import select_tensors
from rookfl.tensors import FloatVector, IntVector, Schema, Tensors
from rookfl.tensors.control_variates import is_control
from rookfl.tensors.role_inference import Roles

_MIN_INTEGER_SCALE = 2.0**-10
# A smaller factor would round a statistic too coarsely if its initial values are far too large.
_MIN_STATISTIC_SCALE = 2.0**-24
# A float32 delta holds every count up to 2**24, which then adds at most 1 to the norm.
_EXACT_INTEGER_SCALE = 2.0**-24
_MIN_EXACT_STATISTIC_SCALE = 2.0**-40
# In a secure round, controls share the clip norm with the trained tensors. The scaled controls of
# the base have at most about this fraction of it, which leaves room for a device's far larger ones.
# A smaller factor would leave too much of the sum's rounding noise in them.
_SECURE_CONTROL_SCALE = 2.0**-8
_MIN_SECURE_CONTROL_SCALE = 2.0**-40
# An exact value adds 24 bytes to a plain sum, or 16 to a masked upload. ResNet-152 has 152,000.
MAX_EXACT_VALUE_COUNT = 2**18


def add_tensor_rules(plan: RoundPlan, config: JobConfig, base: Tensors, roles: Roles) -> RoundPlan:
    """Complete the plan of an invitation, which has no room for a value per tensor."""
    summed = {name: tensor for name, tensor in base.items() if roles[name] != "frozen"}
    exact_names = _select_exact_tensors(summed, roles)
    scales = compute_tensor_scales(config, summed, roles, exact_names)
    if config.secure_aggregation and (names := list(filter(is_control, summed))):
        scales |= dict.fromkeys(names, _compute_secure_control_scale(plan, base, names))
    if not (config.privacy or config.secure_aggregation):
        controls = _list_spans(summed, set(filter(is_control, summed)))
        plan = structs.replace(
            plan,
            averaged_spans=_list_spans(summed, scales) or UNSET,
            control_span=controls[0] if controls else UNSET,
        )
    return structs.replace(
        plan,
        tensor_scales=dict(sorted(scales.items())),
        frozen_tensors=select_tensors(roles, "frozen") or UNSET,
        exact=_plan_exact_values(plan, config, _list_spans(summed, exact_names)),
    )


def _compute_secure_control_scale(plan: RoundPlan, base: Tensors, names: list[str]) -> float:
    """A control is a gradient, so it exceeds the trained delta by the inverse of the local rate."""
    norm = compute_norm(wrap_vector(np.concatenate([base[n].ravel() for n in names], dtype="f4")))
    ratio = _round_up_to_power_of_two(plan.clip_norm / max(norm, plan.clip_norm))
    return max(_MIN_SECURE_CONTROL_SCALE, _SECURE_CONTROL_SCALE * ratio)


def remove_tensor_rules(plan: RoundPlan, config: JobConfig) -> RoundPlan:
    """Return the plan that an invitation stores."""
    names = "frozen_tensors", "exact", "averaged_spans", "control_span"
    return structs.replace(plan, tensor_scales={}, **dict.fromkeys(names, UNSET))


def get_sum_schema(plan: RoundPlan, schema: Schema) -> Schema:
    """Return the tensors of `schema` that the round's sum holds."""
    return {name: schema[name] for name in sorted(schema.keys() - set(plan.frozen_tensors or ()))}


def count_sum_values(plan: RoundPlan, schema: Schema) -> int:
    """Return the length of a plain sum, which ends with the limbs of the exact values."""
    limb_count = LIMB_COUNT * plan.exact.value_count if plan.exact else 0
    return tensors.count_parameters(get_sum_schema(plan, schema)) + limb_count


@functools.lru_cache(16)
def list_exact_indices(exact: ExactValues) -> IntVector:
    return np.concatenate([np.arange(*span) for span in exact.spans])


def _select_exact_tensors(model: Tensors, roles: Roles) -> set[str]:
    """Return the smallest averaged tensors that fit in `MAX_EXACT_VALUE_COUNT` values."""
    names = [n for n in model if roles[n] == "averaged" and model[n].size and not is_control(n)]
    names.sort(key=lambda name: (model[name].size, name))
    counts = np.cumsum([model[name].size for name in names])
    return set(names[: np.count_nonzero(counts <= MAX_EXACT_VALUE_COUNT)])


def _plan_exact_values(
    plan: RoundPlan, config: JobConfig, spans: tuple[tuple[int, int], ...]
) -> ExactValues | UnsetType:
    # The clip norm of a normalized round is only a unit, and may be far below the updates' norms.
    clip_norm = config.clip_norm if plan.is_normalized else plan.clip_norm
    return ExactValues(spans, clip_norm) if spans else UNSET


def _list_spans(summed: Tensors, names: Container[str]) -> tuple[tuple[int, int], ...]:
    """Return the indices of `names` in the flat delta, with adjacent tensors in one range."""
    spans: list[tuple[int, int]] = []
    for name, span in tensors.iterate_slices(tensors.get_schema(summed)):
        if name in names:
            start = spans.pop()[0] if spans and spans[-1][1] == span.start else span.start
            spans.append((start, span.stop))
    return tuple(spans)


def compute_tensor_scales(
    config: JobConfig, model: Tensors, roles: Roles, exact_names: Container[str]
) -> dict[str, float]:
    """Return powers of two, so that scaling is exact. Other tensors have the factor 1."""
    # The fixed-point step must stay well below one count, whatever the clip norm.
    step = math.ldexp(config.clip_norm, -config.fixed_point_bits)
    integer_scale = max(_MIN_INTEGER_SCALE, _round_up_to_power_of_two(16 * step))
    scales = {name: integer_scale for name in model if not tensors.is_float_tensor(model[name])}
    scales |= {name: _EXACT_INTEGER_SCALE for name in scales if name in exact_names}
    names = [
        name
        for name in model.keys() - scales.keys()
        if roles[name] == "averaged" and not is_control(name)
    ]
    for name in names:
        # A new mean is 0, and will change by about 1 per value.
        magnitude = float(np.abs(model[name]).max(initial=1))
        bound = magnitude * math.sqrt(len(names) * max(1, model[name].size))
        min_scale = _MIN_EXACT_STATISTIC_SCALE if name in exact_names else _MIN_STATISTIC_SCALE
        scales[name] = max(min_scale, 1 / _round_up_to_power_of_two(bound))
    return {name: scales[name] for name in sorted(scales) if scales[name] < 1}


def expand_tensor_scales(scales: dict[str, float], schema: Schema) -> FloatVector:
    """Return the factor of each value of a flat vector."""
    factors = np.ones(tensors.count_parameters(schema), np.float32)
    for name, span in tensors.iterate_slices(schema):
        factors[span] = scales.get(name, 1)
    return factors


def _round_up_to_power_of_two(value: float) -> float:
    mantissa, exponent = math.frexp(value)
    return math.ldexp(1.0, exponent - (mantissa == 0.5))
