"""Compares an evaluation's cohort with a sample of all devices that check in at its job.

The sample does not depend on slots, routing or the selection, so it shows what any of them omits.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from typing import TypeVar

import msgspec
from msgspec import Struct

from rookfl.core.config import JobConfig
from rookfl.core.devices.selection import Candidate
from rookfl.core.quality.groups import create_columns
from rookfl.core.records.evaluation import POOLED_STRATUM
from rookfl.core.records.quality import (
    JOB_DIMENSION,
    OMITTED_DIMENSION,
    OTHER_RELEASE_GROUP,
    FleetGroup,
    format_group,
)

# The standard error of a 5% share is then 0.7 percentage points.
SAMPLE_SIZE = 1024
# A gate needs the check-ins of this long. It exceeds the delay of a device that no job can use.
WINDOW_SECONDS = 1200.0
# A sample has the devices with the lowest ranks, which are keyed hashes of this many bytes.
RANK_SIZE = 6
RANK_COUNT = 1 << 8 * RANK_SIZE
SECURE_JOB_CAUSE, TARGETING_CAUSE, OLD_APP_CAUSE = "secure_job", "not_targeted", "cannot_evaluate"

# An evaluation's result is one etcd value.
_MAX_GROUP_COUNT = 32
# No sample is truncated to fewer devices.
_MIN_TRUNCATED_SIZE = 32

Value = TypeVar("Value")


class SampledDevice(Struct, frozen=True):
    profile: Candidate
    omission_cause: str | None = None
    # Proportional to the inverse of its sampling rate.
    weight: float = 1.0
    # It would not get a release of the evaluating job.
    has_other_release: bool = False


def select_lowest_ranks(sample: Mapping[int, Value], count: int = SAMPLE_SIZE) -> dict[int, Value]:
    return {rank: sample[rank] for rank in sorted(sample)[:count]}


def estimate_sampling_rate(ranks: Collection[int]) -> float:
    return max(ranks) / RANK_COUNT if len(ranks) >= _MIN_TRUNCATED_SIZE else 1.0


def list_underrepresented_groups(
    config: JobConfig,
    job_id: str,
    members: Sequence[Candidate],
    sample: Sequence[SampledDevice],
    arm_job_ids: Collection[str] = (),
) -> list[FleetGroup]:
    """Return the groups whose share of `members` is furthest below their share of `sample`.

    The routed jobs `arm_job_ids` take random devices of `job_id`, and form one group with it.
    """
    groups = []
    total_weight = sum(device.weight for device in sample)
    if causes := [device.omission_cause for device in sample if device.omission_cause]:
        name = format_group(OMITTED_DIMENSION, ",".join(sorted(set(causes))))
        omitted_weight = sum(device.weight for device in sample if device.omission_cause)
        groups.append(FleetGroup(name, omitted_weight / total_weight, 0))
    if other_weight := sum(device.weight for device in sample if device.has_other_release):
        groups.append(FleetGroup(OTHER_RELEASE_GROUP, other_weight / total_weight, 0))
    invited_columns = create_columns(config, job_id, members)
    profiles = [device.profile for device in sample]
    for dimension, column in create_columns(config, job_id, profiles).items() if sample else ():
        aliases = dict.fromkeys(arm_job_ids if dimension == JOB_DIMENSION else (), job_id)
        invited_counts = Counter(aliases.get(value, value) for value in invited_columns[dimension])
        fleet_weights = defaultdict(list)
        for value, device in zip(column, sample, strict=True):
            fleet_weights[aliases.get(value, value)].append(device.weight)
        for value, weights in sorted(fleet_weights.items()):
            if invited_counts[value] * total_weight < sum(weights) * len(members):
                # The name of a small group could identify a device.
                is_listed = len(weights) >= config.min_metric_group_size
                name = format_group(dimension, value if is_listed else POOLED_STRATUM)
                groups.append(FleetGroup(name, sum(weights) / total_weight, invited_counts[value]))
    groups.sort(key=lambda group: group.invited_count / len(members) - group.fleet_share)
    return groups[:_MAX_GROUP_COUNT]


def encode_fleet_groups(groups: Sequence[FleetGroup]) -> bytes:
    return msgspec.msgpack.encode(groups)


def decode_fleet_groups(content: bytes) -> list[FleetGroup] | msgspec.UnsetType:
    return msgspec.msgpack.decode(content, type=list[FleetGroup]) if content else msgspec.UNSET
