"""Advances a learning state through rounds that have arrivals but no deltas."""

from collections import Counter

import numpy as np
from msgspec import structs

from rookfl.core.aggregation import planning
from rookfl.core.config import JobConfig
from rookfl.core.legacy.selection import select_arithmetic
from rookfl.core.records.evaluation import MetricSummary
from rookfl.core.records.manifest import UpdateEntry


class RoundSequence:
    def __init__(self, **settings):
        self.config = JobConfig(**settings)
        self.arithmetic = select_arithmetic(self.config)
        self.state = planning.create_learning_state(self.config, {"w": np.ones(1, np.float32)})

    def create_plan(self, invited_counts):
        cell_counts = {(name, 0): count for name, count in invited_counts.items()}
        return self.arithmetic.derive_plan(self.config, self.state, cell_counts, "none")

    def compute_weights(self, invited_counts, arrivals):
        """`arrivals` has a (seconds, stratum) pair per update."""
        plan = self.create_plan(invited_counts)
        return np.array(
            [
                self.arithmetic.compute_weight(self.config, plan, name, 1, time)
                for time, name in arrivals
            ]
        )

    def compute_shares(self, invited_counts, update_counts=None):
        """Return each stratum's share of the total weight."""
        arrivals, shares = list_arrivals(update_counts or invited_counts), Counter()
        weights = self.compute_weights(invited_counts, arrivals)
        for (_, name), share in zip(arrivals, weights / weights.sum(), strict=True):
            shares[name] += share
        return dict(shares)

    def publish_rounds(
        self, invited_counts, arrivals=None, round_count=1, loss=None, step_counts=None
    ):
        arrivals = arrivals or list_arrivals(invited_counts)
        entries = [
            UpdateEntry("", "", name, 1, 1, 1.0, 1.0, 0, arrival_seconds=float(time), step_count=n)
            for (time, name), n in zip(arrivals, step_counts or [1] * len(arrivals), strict=True)
        ]
        evaluation = {} if loss is None else {"loss": MetricSummary(loss, len(entries), {})}
        for _ in range(round_count):
            self.state = self.arithmetic.advance_learning_state(
                self.config, self.state, self.create_plan(invited_counts), entries, evaluation
            )


class Format3Sequence(RoundSequence):
    def __init__(self, **settings):
        super().__init__(**{"format_version": 3} | settings)
        count = min(self.config.short_round_count, (self.config.max_version or 10**9) // 2)
        self.state = structs.replace(self.state, remaining_short_round_count=count)


def list_arrivals(update_counts):
    return [(1.0, name) for name in Counter(update_counts).elements()]


def spread_arrivals(stratum, count, first_seconds, last_seconds):
    return [(seconds, stratum) for seconds in np.linspace(first_seconds, last_seconds, count)]
