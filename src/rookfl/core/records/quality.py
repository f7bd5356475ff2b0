"""The records of evaluations and of the regression guard (docs/experiments.md)."""

import math
from typing import Literal

import msgspec
from msgspec import UNSET, Struct, UnsetType

from rookfl.core.records.manifest import VersionRecord
from rookfl.system.serialization.unknown_fields import ExtensibleRecord

EvaluationState = Literal["pending", "completed", "failed", "cancelled"]

# The name of the group of all invited devices. `format_group` names the others.
ALL_DEVICES = "all"
LOCALE_DIMENSION = "locale"
# The job that a device trains, which differs from the evaluating job if the device is routed.
JOB_DIMENSION = "job"
# The group of the devices that no evaluation can invite. Its value lists their `omission_cause`.
OMITTED_DIMENSION = "omitted"
# It has the `fleet_share` 1, and shows that the sample of the fleet was incomplete.
UNCOUNTED_GROUP = f"{OMITTED_DIMENSION}=unknown"
# The devices that a routed job's evaluation cannot invite, although they would get its release.
OTHER_ROUTE_CAUSE = "more_specific_job"
# The devices that an evaluation could invite, although they would not get its job's release.
OTHER_RELEASE_GROUP = "release=other_job"


class EvaluatedModel(Struct, frozen=True):
    job_id: str
    version: int
    model_digest: str
    model_size: int
    # The digest and size are those of the version's 8-bit copy, a blob of the evaluating job.
    is_quantized: bool | UnsetType = UNSET

    def __str__(self) -> str:
        return f"{self.job_id}:{self.version}" + (" (int8)" if self.is_quantized else "")


class Estimate(Struct, frozen=True):
    """A weighted mean over devices. `low` and `high` bound its 95% confidence interval."""

    mean: float
    low: float
    high: float
    standard_error: float

    def __str__(self) -> str:
        return f"{self.mean:.4g} [{self.low:.4g}, {self.high:.4g}]"


class GroupScores(Struct, frozen=True):
    device_count: int
    candidate: Estimate
    baseline: Estimate | None = None
    # The candidate's value minus the baseline's, on each device.
    difference: Estimate | None = None


class GroupCounts(Struct, frozen=True):
    invited_count: int
    # The devices with a valid value for the candidate.
    scored_count: int
    # The devices with a valid value for only the other model.
    candidate_failure_count: int
    baseline_failure_count: int
    # Of the reports with no valid value: those with an invalid one, and those without the metric.
    invalid_count: int = 0
    absent_count: int = 0
    # Of `baseline_failure_count`: the devices known to have measured an invalid value. The baseline
    # is scored last, so each other one may have been interrupted.
    measured_failure_count: int | UnsetType = UNSET
    # In a private secure job: the standard deviation of the noise in each count of failures.
    noise_deviation: float | UnsetType = UNSET


class HiddenGroupTest(Struct, frozen=True):
    """A gate's verdicts on a group whose mean is not stored."""

    # 1 if higher values are better, and -1 for the reverse.
    sign: int
    # The least of a few fixed values of `Gate.tolerance` with which the group passes, if any.
    min_tolerance: float | None
    is_worse: bool


class MetricScores(Struct, frozen=True):
    """A device counts only if it has a valid value for every model."""

    # None if fewer than `min_metric_group_size` devices count.
    overall: GroupScores | None
    locales: dict[str, GroupScores]
    # The devices whose value is missing, not finite, or outside the metric's range.
    candidate_invalid_count: int = 0
    baseline_invalid_count: int = 0
    # By `format_group`: languages, app versions, routed jobs, link classes and attributes.
    groups: dict[str, GroupScores] = msgspec.field(default_factory=dict)
    # Of `ALL_DEVICES` and of each group, also if it has too few valid values for a mean.
    counts: dict[str, GroupCounts] = msgspec.field(default_factory=dict)
    # The invitations of the largest group that is too small, or for which the record has no room.
    max_omitted_group_size: int = 0
    # The groups with enough valid values whose mean would reveal a few devices by subtraction.
    hidden_groups: dict[str, list[HiddenGroupTest]] = msgspec.field(default_factory=dict)

    # In the regression guard's evaluation: the fields of `ScoreCounts`, by the keys of `counts`.
    paired_counts: dict[str, tuple[float, ...]] | UnsetType = UNSET

    @property
    def invalid_count_margin(self) -> int:
        """Half of the 95% interval of each invalid count, which adds three noised counts."""
        counts = self.counts.get(ALL_DEVICES)
        return math.ceil(2 * math.sqrt(3) * (counts.noise_deviation or 0.0)) if counts else 0

    def list_groups(self) -> dict[str, GroupScores]:
        """Return the locales and the other groups, by their keys in `counts`."""
        locales = self.locales.items()
        return {format_group(LOCALE_DIMENSION, key): item for key, item in locales} | self.groups


class FleetGroup(Struct, frozen=True, omit_defaults=True):
    name: str
    # Of the devices that had recently checked in when the cohort was selected.
    fleet_share: float
    invited_count: int
    # For `UNCOUNTED_GROUP`: the time from the selection until the sample can be complete.
    missing_seconds: int = 0


class FleetEvaluation(ExtensibleRecord, frozen=True):
    evaluation_id: int
    candidate: EvaluatedModel
    baseline: EvaluatedModel | None = None
    state: EvaluationState = "pending"
    requested_unix_time: float | None = None
    idempotency_key: str | None = None
    abandoned_round_count: int = 0
    # The fields below are set when the evaluation ends.
    ended_unix_time: float | None = None
    failure_reason: str | None = None
    round_id: int | None = None
    device_count: int = 0
    # Devices that are routed to a private job took part, so only trainers may read `metrics`.
    is_private: bool = False
    metrics: dict[str, MetricScores] = msgspec.field(default_factory=dict)
    # The groups with a smaller share of the cohort than of the fleet. Unset before format 5.
    underrepresented_groups: list[FleetGroup] | UnsetType = UNSET
    # The regression guard of a secure job has requested it.
    is_check: bool | UnsetType = UNSET
    # It omits the devices that would keep another job's release.
    is_gate: bool | UnsetType = UNSET
    # From `compute_recipients_digest`, at the request. Unset before format 7.
    # Empty if a cohort was selected under another digest.
    recipients_digest: str | UnsetType = UNSET
    # From `compute_override_percentages`, at the request. Unset if that is empty.
    override_percentages: dict[str, float] | UnsetType = UNSET

    @property
    def models(self) -> list[EvaluatedModel]:
        return [self.candidate, self.baseline] if self.baseline else [self.candidate]


class Regression(Struct, frozen=True):
    """The values are means of the devices that scored both versions, of `locale` if it is set."""

    metric: str
    last_good_version: int
    last_good_value: float
    version: int
    value: float
    locale: str | None = None
    # The guard found it after an operator's pause, and no later command has replied with it.
    is_unseen: bool | UnsetType = UNSET

    @property
    def summary(self) -> str:
        """Has no values, which only the operators of a private job may read."""
        return f"{self.metric} has regressed; the last good version is {self.last_good_version}"

    def __str__(self) -> str:
        subject = f"{self.metric} in {self.locale}" if self.locale else self.metric
        return (
            f"{subject} went from {self.last_good_value:.4g} at version "
            f"{self.last_good_version}, the last good one, to {self.value:.4g} at version "
            f"{self.version}"
        )


def format_group(dimension: str, value: str) -> str:
    return f"{dimension}={value}"


def describe_version(job_id: str, record: VersionRecord) -> EvaluatedModel:
    return EvaluatedModel(job_id, record.version, record.model_digest, record.model_size)
