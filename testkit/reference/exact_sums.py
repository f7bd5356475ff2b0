"""The reference model's rule for averaged tensors, written from docs/architecture.md."""

import numpy as np

from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import Manifest, RoundPlan
from testkit.reference.outliers import compute_reference_unit_scale


def compute_exact_scale(config: JobConfig, plan: RoundPlan, norm: float) -> float:
    """An averaged value is clipped, but neither normalized nor rounded."""
    clip_norm = config.clip_norm if plan.is_normalized else plan.clip_norm
    return plan.unit_scale * min(1.0, clip_norm / norm)


def compute_exact_factor(manifest: Manifest) -> float:
    """Return what converts a sum with `compute_exact_scale` to the unit of the other values."""
    norms = np.sort([entry.norm for entry in manifest.updates if entry.norm > 0])
    if manifest.plan.is_normalized and norms.size:
        low, high = norms[norms.size // 4], norms[3 * norms.size // 4]
        if norms[-1] > high * max(50, (high / low) ** 3):
            return 0.0
    return compute_reference_unit_scale(manifest) / manifest.plan.unit_scale
