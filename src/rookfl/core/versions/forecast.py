"""The growth of a coordinator's disk usage (journal/disk-space.md)."""

import itertools
import math
import statistics
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from rookfl.core.config import JobConfig
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.settings.retention import RetainedBlobs

SECONDS_PER_DAY = 86_400
MAX_FORECAST_SECONDS = 3650 * SECONDS_PER_DAY

_CURVE_SECONDS = [0.0, *np.geomspace(10, MAX_FORECAST_SECONDS, 64).tolist()]
_BLOCK_SIZE = 4096
_COMPRESSED_ENTRY_SIZE = 72
# Until a job has published two rounds, each is assumed to take this fraction of its deadline.
_DEADLINE_FRACTION = 0.25
_MIN_SECONDS_PER_VERSION = 0.001


@dataclass(frozen=True)
class VersionSizes:
    """The bytes that one version takes on a disk."""

    # With the version's directory, which is deleted last.
    manifest_bytes: int
    model_bytes: int
    # The sum, the optimizer state and the privacy state.
    state_bytes: int

    @property
    def total_bytes(self) -> int:
        return self.manifest_bytes + self.model_bytes + self.state_bytes


@dataclass(frozen=True)
class JobUsage:
    config: JobConfig
    # Both have the indices of versions, in which a restore leaves no gap.
    retained: RetainedBlobs
    latest_version: int
    pinned_version_count: int
    sizes: VersionSizes
    seconds_per_version: float
    # 0 unless the job is running, and infinite if it has no limit.
    remaining_version_count: float

    @cached_property
    def growth_curve(self) -> NDArray[np.float64]:
        return np.array([self.estimate_growth_bytes(seconds) for seconds in _CURVE_SECONDS])

    @cached_property
    def stored_bytes(self) -> int:
        version_count, retained = self.latest_version + 1, self.retained
        model_count = version_count - retained.first_model_version
        state_count = min(model_count, version_count - max(1, retained.first_sum_version))
        return (
            self.sizes.manifest_bytes * (version_count - retained.first_manifest_version)
            + self.sizes.model_bytes * (model_count + len(retained.kept_versions))
            + self.sizes.state_bytes * state_count
        )

    def estimate_growth_bytes(self, seconds: float) -> float:
        added_count = min(seconds / self.seconds_per_version, self.remaining_version_count)
        version_count, retained = self.latest_version + 1 + added_count, self.retained
        recent_count = version_count - retained.first_model_version
        model_count = recent_count + len(retained.kept_versions)
        if (policy := self.config.retention) and recent_count > policy.recent_version_count:
            recent_count = policy.recent_version_count
            thinned_count = policy.versions_per_doubling * math.log2(version_count / recent_count)
            model_count = min(model_count, recent_count + thinned_count + self.pinned_version_count)
        state_count = min(
            recent_count,
            version_count - max(1, retained.first_sum_version),
            self.config.verifiable_version_count + 1,
        )
        stored_bytes = (
            self.sizes.manifest_bytes * (version_count - retained.first_manifest_version)
            + self.sizes.model_bytes * model_count
            + self.sizes.state_bytes * state_count
        )
        return max(0.0, stored_bytes - self.stored_bytes)


def estimate_version_sizes(config: JobConfig, model_size: int) -> VersionSizes:
    """Assume an int64 sum, and an optimizer state of 3 model sizes (the default has 2 to 3.2)."""
    manifest_bytes = 2 * _BLOCK_SIZE + _COMPRESSED_ENTRY_SIZE * config.quorum
    return VersionSizes(manifest_bytes, model_size, (2 + 3) * model_size)


def estimate_seconds_per_version(config: JobConfig, ended_rounds: Sequence[Round]) -> float:
    """Return the median interval of the recent publications, which a pause does not distort."""
    times = [item.phase_started_at for item in ended_rounds if item.phase is Phase.PUBLISHED]
    intervals = [later - earlier for earlier, later in itertools.pairwise(times)]
    seconds = statistics.median_low(intervals or [_DEADLINE_FRACTION * config.deadline_seconds])
    return max(seconds, config.round_interval_seconds, _MIN_SECONDS_PER_VERSION)


def estimate_seconds_until_full(usages: Collection[JobUsage], available_bytes: int) -> int | None:
    """Return None if the jobs need over `MAX_FORECAST_SECONDS` to use `available_bytes`."""
    curve = sum((usage.growth_curve for usage in usages), np.zeros(len(_CURVE_SECONDS)))
    if available_bytes <= 0:
        return 0
    if curve.max() < available_bytes:
        return None
    return int(np.interp(available_bytes, np.maximum.accumulate(curve), _CURVE_SECONDS))
