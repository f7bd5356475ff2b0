"""Compares an evaluation's cohort with a sample of all devices that check in at its job.

The sample does not depend on slots, routing or the selection, so it shows what any of them omits.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence

import msgspec
from msgspec import Struct

from rookfl.core.config import JobConfig
from rookfl.core.devices.selection import Candidate
from rookfl.core.quality.groups import create_columns
from rookfl.core.records.evaluation import POOLED_STRATUM
from rookfl.core.records.quality import JOB_DIMENSION, OMITTED_DIMENSION, FleetGroup, format_group

# The standard error of a 5% share is then 0.7 percentage points.
CENSUS_SAMPLE_SIZE = 1024
SECURE_JOB_CAUSE, TARGETING_CAUSE, OLD_APP_CAUSE = "secure_job", "not_targeted", "cannot_evaluate"

# An evaluation's result is one etcd value.
_MAX_GROUP_COUNT = 32


class SampledDevice(Struct, frozen=True, array_like=True):
    # On the cluster clock.
    checked_in_at: float
    profile: Candidate
    omission_cause: str | None = None
    # Proportional to the inverse of its sampling rate.
    weight: float = 1.0


class CensusReport(Struct, frozen=True):
    # By rank.
    devices: dict[int, SampledDevice]
    # False if the aggregator lacks recent check-ins from before its start.
    is_complete: bool


def merge_samples(samples: Iterable[Mapping[int, SampledDevice]]) -> list[SampledDevice]:
    """Each aggregator has its lowest ranks, so the lowest ranks of all are a uniform sample."""
    items = (item for sample in samples for item in sample.items())
    devices = dict(sorted(items, key=lambda item: item[1].checked_in_at))
    return [devices[rank] for rank in sorted(devices)[:CENSUS_SAMPLE_SIZE]]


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
