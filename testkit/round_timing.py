"""Rounds without training, for questions about their length and about whom they count."""

import types
from collections.abc import Callable
from random import Random
from typing import NamedTuple

from msgspec import Struct, structs

from rookfl.core.devices.selection import format_stratum
from rookfl.core.records.budgets import RoundBudget
from rookfl.core.records.manifest import LearningState
from rookfl.simulator.virtual.timeline import Timeline, VirtualPhone


class Trait(Struct, frozen=True):
    """What a `share` of the phones do differently, in `round_ids` or else in every round."""

    share: float = 1.0
    round_ids: tuple[int, ...] | range = ()
    is_old_client: bool = False
    ignores_plan: bool = False
    # What the report says of that.
    declares_plan: bool = True
    # Multiplies the reported speeds.
    report_factor: float = 1.0
    # The true times are multiplied by the factor, and then the delay is added.
    time_factor: float = 1.0
    delay_seconds: float = 0.0


class RoundTiming(NamedTuple):
    budget_seconds: float | None
    close_seconds: float
    # The phone and the trait of each finisher, and whether its update was counted.
    finishers: list

    def get_counted_share(self, is_selected: Callable = lambda phone, trait: True):
        flags = [flag for phone, trait, flag in self.finishers if is_selected(phone, trait)]
        return sum(flags) / len(flags)


class _TraitPhone(VirtualPhone):
    def __init__(self, trait, phone, behavior, deviates):
        super().__init__(phone, behavior, not trait.is_old_client, deviates)
        self._trait = trait

    def run_prefetch(self, *arguments):
        super().run_prefetch(*arguments)
        if report := self.report:
            *speeds, example_count = structs.astuple(report)[:4]
            speeds = [self._trait.report_factor * speed for speed in speeds]
            self.report = type(report)(*speeds, example_count, self._trait.declares_plan)

    def run_round(self, budget, *arguments):
        trait = self._trait
        super().run_round(RoundBudget() if trait.ignores_plan else budget, *arguments)
        self.upload_start = trait.time_factor * self.upload_start + trait.delay_seconds
        self.arrival_time = trait.time_factor * self.arrival_time + trait.delay_seconds


class _TraitTimeline(Timeline):
    def __init__(self, traits, sizes):
        super().__init__(seed=1)
        self._traits, self._sizes = traits, sizes

    def find_trait(self, round_id, phone):
        """The first trait that applies. A phone has the same one in every round."""
        position = Random(phone.device_id).random()
        for trait in self._traits:
            if not trait.round_ids or round_id in trait.round_ids:
                if position < trait.share:
                    return trait
                position -= trait.share
        return Trait()

    def create_phone(self, round_id, phone, behavior, config, deviates):
        return _TraitPhone(self.find_trait(round_id, phone), phone, behavior, deviates)

    def get_transfer_sizes(self, config):
        return self._sizes or super().get_transfer_sizes(config)


def time_rounds(config, draw_phones, round_count, traits=(), sizes=None, step_count=0):
    """`draw_phones(round_id)` returns (phone, behavior) pairs. `step_count` is the model's age."""
    timeline, results = _TraitTimeline(traits, sizes), []
    parent = types.SimpleNamespace(
        version=step_count, optimizer_step_count=step_count, learning_state=LearningState(1.0)
    )
    for round_id in range(1, round_count + 1):
        pairs = draw_phones(round_id)
        strata = [format_stratum(phone.locale, phone.link_class) for phone, _ in pairs]
        round_ = timeline.open_round(round_id, config, parent, pairs, strata)
        close_seconds = round_.find_close_time(None)
        round_.end_round(close_seconds)
        finishers = [
            (pairs[i][0], timeline.find_trait(round_id, pairs[i][0]), seconds <= close_seconds)
            for i, seconds in round_.arrival_times.items()
        ]
        results.append(RoundTiming(round_.budget.seconds, close_seconds, finishers))
    return results
