"""The coverage of a query's error bounds, and its epsilon by autodp (journal/queries-review.md).

python -m experiments.query_error_bounds
"""

import math

import numpy as np
from autodp import mechanism_zoo

from rookfl.core.config import QueryConfig
from rookfl.core.privacy import accounting
from rookfl.core.queries.stages import RoundSum, advance_state
from rookfl.core.records.queries import QueryState

TRIAL_COUNT = 4000
# Of the invited devices, the slow ones. They answer less often, and have the largest weight.
SLOW_SHARE, SLOW_RATE = 0.3, 0.25
QUERY_SETTINGS = {"histogram": {"categories": ("a",)}, "mean": {"bounds": (0, 1)}}


def get_noise_series(query):
    account = accounting.open_account(query.privacy, has_holder_noise=True)
    return accounting.create_noise_budget(query.privacy, account).series["evaluation"]


def measure_coverage(query, invited_count, shares, slow_rate, generator):
    """`shares` has the fraction of the fast and of the slow devices whose value is 1, not 0."""
    state = QueryState(query, "query", 0, len(query.stages) - 1, words=["a"])
    deviation = get_noise_series(query).total_multiplier
    expected = shares[0] * (1 - SLOW_SHARE) + shares[1] * SLOW_SHARE
    rates = [1 - SLOW_SHARE, SLOW_SHARE * slow_rate]
    covered = []
    for _ in range(TRIAL_COUNT):
        counts = generator.multinomial(invited_count, [*rates, 1 - sum(rates)])[:2]
        weights = np.repeat([slow_rate, 1.0], counts)
        total = generator.binomial(counts, shares) @ [slow_rate, 1.0]
        values = np.array([total, weights.sum() - total])
        if query.kind == "mean":
            values = np.array([weights.sum(), 2 * total - weights.sum()]) / math.sqrt(2)
        noised = RoundSum(values + generator.normal(0, deviation, 2), deviation, weights.tolist())
        rows = advance_state(state, {}, noised)[0].result.rows
        covered += [abs(row.value - expected) <= row.error_bound for row in rows[:1]]
    return np.mean(covered)


def main():
    for epsilon in 0.1, 1, 10:
        query = QueryConfig("heavy-hitters", epsilon)
        multiplier = get_noise_series(query).noise_multiplier
        exact = mechanism_zoo.ExactGaussianMechanism(multiplier).get_approxDP(query.delta)
        print(f"epsilon {epsilon}: multiplier {multiplier}, epsilon by autodp {exact:.3f}")
    generator = np.random.default_rng(0)
    for shares, slow_rate in [
        ((0.3, 0.3), 1),
        ((0.002, 0.002), 1),
        ((0.3, 0.3), SLOW_RATE),
        ((0, 0.2), SLOW_RATE),
    ]:
        for epsilon in 1, 10:
            coverages = {
                kind: measure_coverage(
                    QueryConfig(kind, epsilon, **QUERY_SETTINGS.get(kind, {})),
                    *(6000, shares, slow_rate, generator),
                )
                for kind in ("histogram", "mean", "heavy-hitters")
            }
            text = ", ".join(f"{kind} {coverage:.3f}" for kind, coverage in coverages.items())
            print(f"shares {shares}, slow rate {slow_rate}, epsilon {epsilon}: {text}", flush=True)


if __name__ == "__main__":
    main()
