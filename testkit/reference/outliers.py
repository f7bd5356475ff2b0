"""The reference model's outlier rule, written from docs/outliers.md with NumPy.

An update within 3 Q3 is unchanged. If a tenth of the updates exceed the last limits (or 2%, and a
third have changed) while a tenth are unchanged, only those set the next limits and the clip norm.
If under a tenth are unchanged and half are rejected, the next round has no limits.

If `weights` rejections cost an attempt its quorum 1 to 15 steps after the model was near zero, the
retry rejects nothing, because such a model can equal an honest delta. Updates that it would have
rejected set no limits, unless they are over 90%.
"""

import math

import numpy as np

from rookfl.core.records.manifest import Manifest, UpdateEntry
from rookfl.core.records.outliers import OutlierEntry, OutlierRule

# A manifest has three decimals of a density and of a projection.
_TOLERANCE = 1e-3


def compute_reference_unit_scale(manifest: Manifest) -> float:
    plan = manifest.plan
    norms, weights = np.array([(entry.norm, entry.weight) for entry in manifest.updates]).T
    if not (plan.is_normalized and norms.any()):
        return plan.unit_scale
    nonzero = np.sort(norms[norms > 0])
    is_ordinary = (norms > 0) & (norms <= 3 * nonzero[3 * nonzero.size // 4])
    clipped = np.minimum(norms, manifest.config.clip_norm)
    return plan.unit_scale * plan.clip_norm / np.average(clipped, weights=weights * is_ordinary)


def check_verdict(
    rule: OutlierRule | None,
    entry: UpdateEntry | OutlierEntry,
    delta: np.ndarray,
    norm: float,
    base: np.ndarray,
    density_mask: np.ndarray | None,
) -> list[str]:
    """Return an error if the scaled `delta` does not justify that `entry` counts or is rejected."""
    if rule is None:
        return []
    limits, density, projection = rule.limits, 0.0, 0.0
    values, values_norm = delta, norm
    if density_mask is not None:
        # The `norm` of a sample is an estimate, which its values do not determine.
        averaged_square = np.square(delta[~density_mask], dtype=np.float64).sum()
        values, values_norm = delta[density_mask], math.sqrt(max(0, norm**2 - averaged_square))
    if values.size >= 256 and values_norm > 0:
        density = np.abs(values).sum(dtype=np.float64) / (values_norm * math.sqrt(values.size))
    # The threads of a BLAS product would spin in every worker process.
    base_norm = math.sqrt(np.einsum("i,i->", base, base))
    if base_norm / 2 < norm < 3 * base_norm and np.count_nonzero(base) >= 256 and np.ptp(base):
        projection = np.einsum("i,i->", delta, base) / base_norm**2
    # A positive excess fails the test.
    excesses = {}
    if rule.relaxation != "all" and norm >= rule.min_weights_norm:
        excesses["weights"] = 0.25 - abs(projection - 1)
    if limits:
        excesses |= {"density": density - limits.max_density, "norm": norm / limits.max_norm - 1}
    if abs(entry.density - density) > _TOLERANCE:
        return [f"{entry.update_id} has density {entry.density}; expected {density}"]
    if isinstance(entry, OutlierEntry):
        is_justified = excesses.get(entry.cause, -math.inf) > -_TOLERANCE
        return [] if is_justified else [f"{entry.update_id} is rejected, but is no outlier"]
    causes = [cause for cause, excess in excesses.items() if excess > _TOLERANCE]
    return [f"{entry.update_id} is counted, but is an outlier ({cause})" for cause in causes]
