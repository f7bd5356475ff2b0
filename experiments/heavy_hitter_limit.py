"""The signal of the most common unknown words in one noised sum (journal/queries-review.md).

    python -m experiments.heavy_hitter_limit

It counts all unknown words in one round, without weights, like a first round without collisions.
"""

import numpy as np

from experiments.heavy_hitter_methods import NOISE_DEVIATION, Fleet

# The invitations are divided among this many rounds. A query has five.
ROUND_COUNTS = 1, 5
TOP_COUNT = 100


def main():
    for is_skewed in (True, False):
        fleet, generator = Fleet(is_skewed), np.random.default_rng(0)
        top = [fleet.indices[word] for word in list(fleet.shares)[:TOP_COUNT]]
        for round_count in ROUND_COUNTS:
            has_answered = next(fleet.draw_rounds(round_count, generator))
            amplitudes = fleet.sum_amplitudes(has_answered, np.ones(len(fleet.words)))
            signals = amplitudes[top] / NOISE_DEVIATION
            scores = signals + generator.normal(size=(1000, TOP_COUNT))
            recalls = {limit: round(float(np.mean(scores > limit)), 2) for limit in (2, 3.5, 6)}
            quantiles = np.percentile(signals, [10, 50]).round(1)
            print(f"{is_skewed=} {round_count=}: signal {quantiles}, recall by threshold {recalls}")


if __name__ == "__main__":
    main()
