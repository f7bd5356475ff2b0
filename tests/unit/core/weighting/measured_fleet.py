"""A fleet whose true composition is known."""

from types import SimpleNamespace

import msgspec
import numpy as np
from msgspec import Struct

from rookfl.core.aggregation import planning
from rookfl.core.config import JobConfig
from rookfl.core.devices.readiness import Member, ReadyReport
from rookfl.core.records.manifest import GroupStatistics, LearningState, UpdateEntry
from testkit.reference.weights import check_weights


class Group(Struct, frozen=True):
    count: int = 1000
    completion_rate: float = 0.9
    stratum: str = "en/0"
    download: float = 1e6
    upload: float = 1e6
    training: float = 100
    example_count: int = 64
    is_old: bool = False
    # The share of the missing devices, and of the others, whose report does not arrive.
    unreported_rates: tuple[float, float] = (0, 0)
    # The number of earlier idle periods whose interruptions each device reports.
    period_count: int = 0


class Fleet:
    def __init__(self, *groups, budget=None, **job_settings):
        self.groups, self.budget, self.config = groups, budget, JobConfig(**job_settings)
        self.state, self._generator = LearningState(1.0), np.random.default_rng(0)

    def run_rounds(self, round_count=8):
        """Return each group's share of the last round's weighted steps."""
        for _ in range(round_count):
            indices, members, completions = zip(*self._draw_devices(), strict=True)
            self.plan, classes = planning.plan_round(self.config, self.state, members, self.budget)
            entries, masses = [], np.zeros(len(self.groups))
            for i in np.flatnonzero(completions):
                entries.append(self._create_entry(self.groups[indices[i]], classes[i]))
                masses[indices[i]] += entries[-1].weight * entries[-1].step_count
            self.manifest = SimpleNamespace(config=self.config, plan=self.plan, updates=entries)
            assert not check_weights(self.manifest, self.state.groups or GroupStatistics())
            self.state = planning.advance_learning_state(
                self.config, self.state, self.plan, entries
            )
        self.weights = np.array([entry.weight for entry in entries])
        return masses / masses.sum()

    def _draw_devices(self):
        for index, group in enumerate(self.groups):
            medians = group.download, group.upload, group.training
            speeds = medians * self._generator.lognormal(0, 0.3, (group.count, 3))
            for row, (a, b) in zip(
                speeds.tolist(), self._generator.random((group.count, 2)), strict=True
            ):
                completes = bool(a < group.completion_rate)
                report = ReadyReport(*row, group.example_count, follows_plan=True)
                if count := group.period_count:
                    rate = self._generator.binomial(count, 1 - group.completion_rate) / count
                    report = msgspec.structs.replace(report, interruption_rate=rate)
                if group.is_old or b < group.unreported_rates[completes]:
                    report = None
                yield index, Member(group.stratum, not group.is_old, report), completes

    def _create_entry(self, group, device_class):
        name, count = group.stratum, group.example_count
        weight = planning.compute_weight(self.config, self.plan, name, count, 0, device_class)
        step_count, text_class = planning.estimate_work(self.config, count, device_class)
        fields = {"step_count": step_count, "device_class": device_class, "text_class": text_class}
        return UpdateEntry("", "", name, 1, weight, 1.0, 1.0, 0, **fields)
