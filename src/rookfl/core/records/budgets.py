"""The time budget of a round, and the observations that later budgets are derived from."""

import enum
import math
from collections.abc import Sequence

import msgspec
from msgspec import Struct

from rookfl.core.config import JobConfig, TrainingSettings
from rookfl.core.devices.readiness import Member, ReadyReport
from rookfl.core.devices.work_plan import (
    ALL_ROWS,
    PLANNED_FRACTION,
    RowFractions,
    WorkPlan,
    estimate_transfer_seconds,
    get_upload_speed,
    plan_full_work,
    plan_work,
)

# A device is critical if its plan fills this fraction of the time that it may plan for.
_CRITICAL_FRACTION = 0.75
# A slow device spends about a fifth of its round on the upload.
_LATE_UPLOAD_FACTOR = 1.25
# A device takes up to this many steps if they fit in this fraction of the budget, so that the added
# steps make no device late (journal/fewer-rounds.md).
_MAX_EXTENDED_STEP_COUNT = 8
_EXTENDED_BUDGET_FRACTION = 0.9
# What an aggregator spends on one device at an opening. Most devices download twice a slow one's
# bytes, so the rate is half of an aggregator's (journal/round-costs.md).
_ASSIGNMENT_SECONDS = 0.001
_SLOW_BYTES_PER_SECOND = 100e6
_MAX_START_SECONDS = 2.0


class TimingClass(enum.IntEnum):
    """How well the server can predict when a device's update arrives."""

    # An old client, an unknown training speed, or an app that may ignore its work plan.
    UNPLANNED = 0
    # The device's plan ends well before the budget does.
    EARLY = 1
    # The plan needs most of the budget, so these devices are the first that a delay makes late.
    CRITICAL = 2


class RoundBudget(Struct, frozen=True, kw_only=True):
    """Fixed when a round opens. Times are in seconds from the opening, and sizes in bytes."""

    # The base of `Assignment.budget_seconds`. With None, every device does its full work.
    seconds: float | None = None
    # What the ready reports ask for.
    reported_seconds: float | None = None
    # The budget before a lasting delay has lengthened it.
    base_seconds: float | None = None
    # How long the round waits for the devices that follow a plan, if it lacks their usual updates.
    planned_close_seconds: float = 0.0
    # The same for the other devices, or None if no recent round has measured them.
    unplanned_close_seconds: float | None = None
    download_size: int = 0
    upload_size: int = 0
    # The part of `upload_size` that a device sends at any row fraction.
    unsampled_size: int | msgspec.UnsetType = msgspec.UNSET
    # `VersionRecord.copy_spacing` of the version that the round publishes.
    copy_spacing: float | None = None
    # From 0 for the shortest budget to 1 for full work.
    work_level: float = 0.0
    # The round is early and has the shortest budget, so its plan has the lower weight limit.
    is_short: bool | msgspec.UnsetType = msgspec.UNSET
    # The round opens during many members' prefetches, so its arrivals predict no other round's.
    opens_early: bool | msgspec.UnsetType = msgspec.UNSET
    row_fractions: RowFractions = ALL_ROWS
    # An evaluation stays open for up to this long after `deadline_seconds`, while reports arrive.
    extension_seconds: float = 0.0
    # That of the round's plan.
    weight_quorum: int | msgspec.UnsetType = msgspec.UNSET

    @property
    def min_close_seconds(self) -> float:
        """A round stays open this long, unless every device has reported."""
        return self.seconds or 0.0

    def assign_seconds(self, report: ReadyReport | None) -> float | None:
        """Return `seconds`, less the time of the unsampled bytes that the device's plan omits.

        Installed apps take their row fraction of `upload_size` for the size of their upload.
        """
        if self.seconds is None or report is None:
            return self.seconds
        size = (1 - self.row_fractions[0]) * (self.unsampled_size or 0)
        return max(0.0, self.seconds - size / get_upload_speed(report) / PLANNED_FRACTION)

    def assign_training(self, config: JobConfig, report: ReadyReport | None) -> TrainingSettings:
        """Return the assignment's `training`, with more steps if the device has time for them."""
        training = config.assigned_training
        if "max_step_count" in config.training:
            return training
        seconds = self.assign_seconds(report)
        if seconds is None or report is None or not is_plannable(report):
            return training
        work = plan_work(
            _EXTENDED_BUDGET_FRACTION * seconds,
            report,
            self.download_size,
            self.upload_size,
            training | {"max_step_count": _MAX_EXTENDED_STEP_COUNT},
            self.row_fractions,
        )
        # A reduced plan has smaller batches, and one step less fits with whole ones.
        step_count = max(work.step_count - work.is_reduced, int(training["max_step_count"]))
        return training | {"max_step_count": step_count}

    def plan_device_work(self, config: JobConfig, report: ReadyReport | None) -> WorkPlan:
        """Return the work that the server expects of a device with `report`."""
        training = self.assign_training(config, report)
        if report is None or not is_plannable(report):
            return plan_full_work(report.example_count if report else None, training)
        sizes = self.download_size, self.upload_size
        return plan_work(self.assign_seconds(report), report, *sizes, training, self.row_fractions)

    def get_start_seconds(self, work_seconds: float, member_count: float) -> float:
        """Return the age at which an aggregator with `member_count` members assigns a device.

        The downloads at an opening share its core and link, so a device with spare time yields to
        the others, and keeps half of that time. `work_seconds` is from `estimate_seconds`.
        """
        if not (planned_seconds := PLANNED_FRACTION * (self.seconds or 0.0)):
            return 0.0
        member_seconds = _ASSIGNMENT_SECONDS + self.download_size / _SLOW_BYTES_PER_SECOND
        burst_seconds = min(member_count * member_seconds, planned_seconds / 2, _MAX_START_SECONDS)
        return burst_seconds * max(0.0, 1 - work_seconds / planned_seconds)

    def classify_seconds(self, work_seconds: float) -> TimingClass:
        """`work_seconds` is a result of `estimate_seconds`."""
        if self.seconds is None or work_seconds == math.inf:
            return TimingClass.UNPLANNED
        is_critical = work_seconds >= _CRITICAL_FRACTION * PLANNED_FRACTION * self.seconds
        return TimingClass.CRITICAL if is_critical else TimingClass.EARLY

    def estimate_seconds(self, config: JobConfig, member: Member) -> float:
        """Return the time from the assignment to the update, or infinity without a plan."""
        if self.seconds is None or is_unplanned(member):
            return math.inf
        if (report := member.report) is None:
            return self.seconds
        assert report.examples_per_second is not None
        work = self.plan_device_work(config, report)
        upload_size = work.row_fraction * self.upload_size
        upload_size += (1 - work.row_fraction) * (self.unsampled_size or 0)
        seconds = estimate_transfer_seconds(report, self.download_size, upload_size)
        return seconds + work.example_count / report.examples_per_second


class GroupArrivals(Struct, array_like=True):
    """The devices of one timing class and stratum in one round."""

    timing_class: TimingClass
    stratum: str
    assigned_count: int = 0
    # When each update was complete. For a late report: when it would have been.
    seconds: list[float] = msgspec.field(default_factory=list)


class RoundArrivals(Struct, array_like=True):
    """What aggregators have observed of one round. It is kept in memory only."""

    round_id: int
    opened_at: float
    budget: RoundBudget
    is_evaluation: bool = False
    groups: list[GroupArrivals] = msgspec.field(default_factory=list)

    def list_stratum_seconds(self, *, is_planned: bool) -> list[list[float]]:
        """Return the times of the devices with or without a plan, for each stratum that has any."""
        strata: dict[str, list[float]] = {}
        for group in self.groups:
            if group.seconds and (group.timing_class != TimingClass.UNPLANNED) == is_planned:
                strata.setdefault(group.stratum, []).extend(group.seconds)
        return list(strata.values())


class OpenRoundStatus(Struct, array_like=True):
    """What one aggregator knows of the open round beyond the committed shard heads."""

    round_id: int
    # Only a leader of 0.6.0 reads these two, and abandons the round if they are below the quorum.
    # Both count the devices that this aggregator has assigned, and has no update from.
    working_count: int
    retained_count: int
    # By the index of each shard that it owns: the epoch, the updates in the running sum, and a
    # lower bound of their `Progress.total_weight`.
    shard_counts: dict[int, tuple[int, int, int]]


class ArrivalChanges(Struct, array_like=True):
    """An aggregator's rounds that have changed. The next request starts after `sequence`."""

    sequence: int
    rounds: list[RoundArrivals]
    status: OpenRoundStatus | None = None


class Convergence(Struct, frozen=True):
    """How far the budget has grown, from 0 (the shortest) to 1 (full work for every device)."""

    level: float = 0.0
    # The mean loss that devices reported in each recent round, oldest first.
    recent_losses: tuple[float, ...] = ()


def merge_arrivals(parts: Sequence[RoundArrivals]) -> RoundArrivals:
    """Combine what several aggregators have observed of one round."""
    groups: dict[tuple[TimingClass, str], GroupArrivals] = {}
    for part in (group for arrivals in parts for group in arrivals.groups):
        key = part.timing_class, part.stratum
        if key not in groups:
            groups[key] = GroupArrivals(*key)
        groups[key].assigned_count += part.assigned_count
        groups[key].seconds += part.seconds
    return msgspec.structs.replace(parts[0], groups=list(groups.values()))


def is_unplanned(member: Member) -> bool:
    """A device that can report and has not done so has left, or is late with its first report."""
    return not (is_plannable(member.report) if member.report else member.can_prefetch)


def is_plannable(report: ReadyReport) -> bool:
    return report.follows_plan and report.examples_per_second is not None


def estimate_late_arrival(request_seconds: float) -> float:
    """Return when an upload that began, and was refused, at `request_seconds` would have ended."""
    return _LATE_UPLOAD_FACTOR * request_seconds
