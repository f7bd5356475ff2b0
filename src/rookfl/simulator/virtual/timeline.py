"""Rounds on a virtual clock: what each phone reports, when its update arrives, and the close."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Container, Iterable, Mapping, Sequence

import numpy as np
from msgspec import structs

from rookfl.client.training_profile import round_example_count
from rookfl.core.aggregation.convergence import get_work_level
from rookfl.core.config import JobConfig
from rookfl.core.devices.readiness import Member, ReadyReport
from rookfl.core.devices.work_plan import plan_full_work, plan_work
from rookfl.core.records import rounds
from rookfl.core.records.budgets import (
    GroupArrivals,
    RoundArrivals,
    RoundBudget,
    estimate_late_arrival,
)
from rookfl.core.records.manifest import Manifest, RoundPlan
from rookfl.core.rounds.arrival_history import (
    MAX_HISTORY_LENGTH,
    estimate_completion_rates,
    select_recent_rounds,
)
from rookfl.core.rounds.budget import choose_budget
from rookfl.core.rounds.close_rule import is_close_due
from rookfl.core.rounds.downloads import add_copy_spacing
from rookfl.core.secure.parameters import estimate_upload_size
from rookfl.simulator.population import Behavior, DropoutPhase, EarlyPhase, Phone
from rookfl.simulator.virtual.codecs import count_encoded_bytes
from rookfl.simulator.virtual.downloads import VirtualDownloads

# By default, transfer times are those of the 8 MiB model, whichever model is trained.
PARAMETER_COUNT = 2**21
# Added to every round of every recipe for the last commit, the publication and the selection.
ROUND_OVERHEAD_SECONDS = 5.0
# The leader checks a round with a budget again after this fraction of the round's age.
_POLL_FRACTION = 0.02
# As in the simulator's default group, a link's speed is drawn again at this interval.
_SPEED_CHANGE_SECONDS = 4.0
_SPEED_SIGMA = 0.15
# The error of a measurement, besides the link's own variation.
_MEASUREMENT_SIGMA = 0.1
# The assignment, and the request and handshake of each transfer.
_DOWNLOAD_ROUND_TRIP_COUNT = 2.5
_UPLOAD_ROUND_TRIP_COUNT = 2.5
_PREFETCH_ROUND_TRIP_COUNT = 8
# A phone reports after this part of its prefetch, and a speed test of half that size.
_FIRST_RANGE_FRACTION = 1 / 16
# A round waits for this quantile of its cohort's prefetch, which starts at most 4 rounds earlier.
_PREFETCH_QUANTILE = 0.99
_MAX_LEAD_ROUND_COUNT = 4


class Timeline:
    """The clock of one job, and the arrivals that its aggregators remember.

    Experiments override the methods that create a phone and return the transfer sizes.
    """

    def __init__(self, seed: int) -> None:
        self.seed, self.now = seed, 0.0
        self.ended_rounds: list[VirtualRound] = []
        self.invites_ahead = True
        self.parameter_count, self.gap_seconds = PARAMETER_COUNT, ROUND_OVERHEAD_SECONDS
        # Their proportions decide the size of a masked upload.
        self.tensor_lengths = [PARAMETER_COUNT]
        # Of the version that the next round trains. None for the first one.
        self.copy_spacing: float | None = None

    def open_round(
        self,
        round_id: int,
        config: JobConfig,
        parent: Manifest,
        phones: Sequence[tuple[Phone, Behavior]],
        strata: Sequence[str],
    ) -> "VirtualRound":
        """`phones` has the (phone, behavior) of each member, and `parent` is the last manifest."""
        return VirtualRound(self, round_id, config, parent, phones, strata)

    def create_phone(
        self,
        round_id: int,
        phone: Phone,
        behavior: Behavior,
        config: JobConfig,
        deviates: Iterable[float],
    ) -> "VirtualPhone":
        can_prefetch = self.invites_ahead and phone.can_prefetch
        return VirtualPhone(phone, behavior, can_prefetch, deviates)

    def get_transfer_sizes(self, config: JobConfig) -> list[int]:
        encodings = config.download_encoding, config.assigned_upload_encoding
        sizes = [count_encoded_bytes(self.parameter_count, name) for name in encodings]
        if config.secure_aggregation:
            factor = self.parameter_count / sum(self.tensor_lengths)
            sizes[1] = estimate_upload_size(config, [int(factor * n) for n in self.tensor_lengths])
        return sizes

    def get_history(self) -> list[RoundArrivals]:
        return [item.get_arrivals(self.now) for item in self.ended_rounds]

    def get_lead_seconds(self) -> float:
        """Return how long before its opening the next cohort can have been invited."""
        recent = self.ended_rounds[-_MAX_LEAD_ROUND_COUNT:]
        return self.now - recent[0].opened_at if recent else 0.0


class VirtualPhone:
    """One phone in one round. Its times are in seconds from the opening."""

    def __init__(
        self, phone: Phone, behavior: Behavior, can_prefetch: bool, deviates: Iterable[float]
    ) -> None:
        self._phone, self._behavior, self._deviates = phone, behavior, iter(deviates)
        self.can_prefetch = can_prefetch
        self._round_trip_seconds = phone.round_trip_seconds
        dropout = behavior.dropout
        self._early_phase = dropout.early_phase if dropout and self.can_prefetch else None
        self.report: ReadyReport | None = None
        self.prefetch_seconds, self._prefetched_size = 0.0, 0.0

    def run_prefetch(self, size: float, reports_example_count: bool, file_size: float) -> None:
        """`size` is that of the download, which rebuilds a file of `file_size`."""
        behavior, phone = self._behavior, self._phone
        fraction = 1.0
        if behavior.dropout and self._early_phase is EarlyPhase.PREFETCH:
            fraction = behavior.dropout.fraction
        self._prefetched_size = fraction * size
        if fraction * size < 1.5 * _FIRST_RANGE_FRACTION * file_size:
            return
        test_size = _FIRST_RANGE_FRACTION * file_size / 2
        self._prefetched_size += test_size
        download_seconds = self._draw_seconds(size, behavior.download_bytes_per_second)
        test_seconds = self._draw_seconds(test_size, behavior.upload_bytes_per_second)
        latency_seconds = _PREFETCH_ROUND_TRIP_COUNT * self._round_trip_seconds
        self.prefetch_seconds = latency_seconds + download_seconds + test_seconds
        self.report = ReadyReport(
            size / download_seconds * self._draw_factor(_MEASUREMENT_SIGMA),
            test_size / test_seconds * self._draw_factor(_MEASUREMENT_SIGMA),
            phone.examples_per_second * phone.training_estimate_ratio,
            round_example_count(phone.example_count) if reports_example_count else None,
            follows_plan=True,
            interruption_rate=behavior.interruption_rate if reports_example_count else None,
        )

    def run_catch_up(self, size: float) -> None:
        if self.is_assigned:
            self._prefetched_size += size

    def run_round(
        self, budget: RoundBudget, config: JobConfig, download_size: float, upload_size: int
    ) -> None:
        """Plan the work after the download, as the SDK does."""
        behavior, phone = self._behavior, self._phone
        seconds = _DOWNLOAD_ROUND_TRIP_COUNT * self._round_trip_seconds
        seconds += self._draw_seconds(download_size, behavior.download_bytes_per_second)
        training = budget.assign_training(config, self.report)
        self.work_plan = plan_full_work(phone.example_count, training)
        if self.report and budget.seconds is not None:
            report = structs.replace(self.report, example_count=phone.example_count)
            self.work_plan = plan_work(
                budget.seconds - seconds, report, 0, upload_size, training, budget.row_fractions
            )
        if training != config.assigned_training:
            # The job passes a plan's steps to its task only if the plan has this flag.
            self.work_plan = structs.replace(self.work_plan, is_reduced=True)
        sample_size = upload_size * self.work_plan.row_fraction
        self._sizes = download_size, sample_size
        seconds += self.work_plan.example_count / phone.examples_per_second
        self.upload_start = seconds + _UPLOAD_ROUND_TRIP_COUNT * self._round_trip_seconds
        upload_seconds = self._draw_seconds(sample_size, behavior.upload_bytes_per_second)
        self.arrival_time = self.upload_start + upload_seconds

    @property
    def is_assigned(self) -> bool:
        return self._early_phase is None

    def count_bytes(self, close_time: float) -> float:
        """Return the bytes moved. The close ends an upload, but not a download."""
        dropout, (download_size, upload_size) = self._behavior.dropout, self._sizes
        if not self.is_assigned:
            return self._prefetched_size
        if dropout and dropout.phase is DropoutPhase.DOWNLOAD:
            return self._prefetched_size + dropout.fraction * download_size
        if dropout and dropout.phase is DropoutPhase.TRAINING:
            return self._prefetched_size + download_size
        fraction = (close_time - self.upload_start) / (self.arrival_time - self.upload_start)
        fraction = min(max(0, fraction), dropout.fraction if dropout else 1)
        return self._prefetched_size + download_size + fraction * upload_size

    def _draw_seconds(self, size: float, bytes_per_second: float) -> float:
        seconds = size / bytes_per_second
        change_count = max(1, seconds / _SPEED_CHANGE_SECONDS)
        return seconds * self._draw_factor(_SPEED_SIGMA / math.sqrt(change_count))

    def _draw_factor(self, sigma: float) -> float:
        return math.exp(sigma * next(self._deviates))


class VirtualRound:
    """`arrival_times` has the seconds from the opening, by the index of each phone that stays."""

    def __init__(
        self,
        timeline: Timeline,
        round_id: int,
        config: JobConfig,
        parent: Manifest,
        phones: Sequence[tuple[Phone, Behavior]],
        strata: Sequence[str],
    ) -> None:
        self._timeline, self._round_id = timeline, round_id
        self._config, self._strata = config, strata
        deviates = np.random.default_rng([timeline.seed, round_id]).normal(size=(len(phones), 8))
        self._phones = [
            timeline.create_phone(round_id, *pair, config, row)
            for pair, row in zip(phones, deviates.tolist(), strict=True)
        ]
        plain_size, upload_size = timeline.get_transfer_sizes(config)
        download = VirtualDownloads(config, plain_size, timeline)
        self._started_at = timeline.now
        self.opened_at = timeline.now = timeline.now + self._run_prefetches(download)
        self.members = [
            Member(stratum, phone.can_prefetch, phone.report)
            for phone, stratum in zip(self._phones, strata, strict=True)
        ]
        level, history = get_work_level(config, parent), timeline.get_history()
        self._usual_rates = estimate_completion_rates(select_recent_rounds(config, history))
        sizes = download.slow_size, upload_size
        slow_arguments = parent.version, round(download.prefetch_size)
        budget = choose_budget(config, self.members, level, history, *sizes, *slow_arguments)
        self.budget = add_copy_spacing(config, budget, self.members, level, download.model_size)
        for phone in self._phones:
            catch_up_size, size = download.get_sizes(phone.can_prefetch, phone.report)
            phone.run_catch_up(catch_up_size)
            phone.run_round(self.budget, config, size, upload_size)
        self.work_plans = [phone.work_plan for phone in self._phones]
        self.arrival_times = {
            index: self._phones[index].arrival_time
            for index, (_, behavior) in enumerate(phones)
            if not behavior.dropout
        }
        self._groups = defaultdict(list)
        for index, phone in enumerate(self._phones):
            if phone.is_assigned:
                seconds = self.budget.estimate_seconds(config, self.members[index])
                timing_class = self.budget.classify_seconds(seconds)
                self._groups[timing_class, strata[index]].append(index)

    def find_close_time(
        self, plan: RoundPlan | None, rejected_indices: Container[int] = ()
    ) -> float:
        """A rejected update does not fill the quorum."""
        config, invited_count = self._config, len(self._phones)
        accepted = {i: time for i, time in self.arrival_times.items() if i not in rejected_indices}
        update_times, report_times = sorted(accepted.values()), sorted(self.arrival_times.values())
        if len(update_times) < config.quorum:
            has_all_reports = len(report_times) == invited_count
            return min(report_times[-1] if has_all_reports else math.inf, config.deadline_seconds)
        groups = self._create_groups(self.arrival_times)
        first_time = update_times[min(config.goal_count or config.quorum, len(update_times)) - 1]
        now = max(first_time, min(self.budget.min_close_seconds, report_times[-1]))
        while now < config.deadline_seconds:
            count = bisect_right(update_times, now)
            progress = rounds.Progress(count, bisect_right(report_times, now) - count)
            arrived = [
                structs.replace(group, seconds=group.seconds[: bisect_right(group.seconds, now)])
                for group in groups
            ]
            state = config, self.budget, invited_count, progress, arrived, now
            if is_close_due(*state, usual_rates=self._usual_rates):
                return now
            limit = self.budget.planned_close_seconds
            now = min((1 + _POLL_FRACTION) * now, limit if now < limit else math.inf)
        return config.deadline_seconds

    def end_round(self, close_time: float) -> tuple[float, float]:
        """Advance the job's clock. Return the round's seconds and the bytes of all its phones."""
        timeline = self._timeline
        timeline.now += close_time + timeline.gap_seconds
        timeline.copy_spacing = self.budget.copy_spacing
        timeline.ended_rounds = [*timeline.ended_rounds, self][-MAX_HISTORY_LENGTH:]
        # By index: when an aggregator learns of the phone, and the arrival time that it records.
        self._observations = {}
        for index, seconds in self.arrival_times.items():
            start = self._phones[index].upload_start
            if start <= close_time:
                self._observations[index] = close_time, seconds
            elif start < self._config.deadline_seconds:
                self._observations[index] = start, estimate_late_arrival(start)
        self._arrivals: RoundArrivals | None = None
        self._observed_count = 0
        self._observed_times = sorted(time for time, _ in self._observations.values())
        phone_bytes = sum(phone.count_bytes(close_time) for phone in self._phones)
        self._phones, self.members, self.work_plans = [], [], []
        return timeline.now - self._started_at, phone_bytes

    def get_arrivals(self, now: float) -> RoundArrivals:
        """Return the arrivals and late reports of this ended round, up to `now`."""
        age = now - self.opened_at
        count = bisect_right(self._observed_times, age)
        if self._arrivals is None or count > self._observed_count:
            times = {i: seconds for i, (time, seconds) in self._observations.items() if time <= age}
            self._observed_count = count
            self._arrivals = RoundArrivals(
                self._round_id,
                self.opened_at,
                self.budget,
                groups=self._create_groups(times),
            )
        return self._arrivals

    def _run_prefetches(self, download: VirtualDownloads) -> float:
        """Return how long the opening waits for the prefetches."""
        phones = [phone for phone in self._phones if phone.can_prefetch]
        for phone in phones:
            phone.run_prefetch(
                download.prefetch_size, not self._config.privacy, download.plain_size
            )
        times = [phone.prefetch_seconds for phone in phones if phone.report] or [0.0]
        seconds = float(np.quantile(times, _PREFETCH_QUANTILE))
        return max(0.0, seconds - self._timeline.get_lead_seconds())

    def _create_groups(self, times: Mapping[int, float]) -> list[GroupArrivals]:
        return [
            GroupArrivals(*key, len(indices), sorted(times[i] for i in indices if i in times))
            for key, indices in self._groups.items()
        ]
