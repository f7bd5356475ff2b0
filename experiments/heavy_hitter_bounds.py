"""The recall of word discovery with other decoders, noise, rounds and cohorts (journal/queries.md).

    python -m experiments.heavy_hitter_bounds

A threshold replaces the beam search, so a query takes a fraction of a second. A word is decoded
once the squared signal of one byte, summed over the rounds, exceeds `min_energy` times the variance
of the noise and of the words that are not decoded. With 7, the counts match the real search's.
"""

from typing import NamedTuple

import numpy as np

from benchmarks.word_discovery import TOP_COUNT
from experiments.heavy_hitter_methods import (
    INVITATION_COUNT,
    MAX_RELATIVE_WEIGHT,
    NOISE_DEVIATION,
    Fleet,
)
from rookfl.core.secure.answers import BUCKET_COUNT

SEED_COUNT = 3
SELECTED_COUNTS = 900, 1400, 2200
# Of the logarithm of a word's threshold, which depends on its spelling.
THRESHOLD_DEVIATION = 0.35
MIN_WORD_COUNT = 2.0
RELOCATED_COUNT, RELOCATION_WEIGHT = 4000, 3.0


class Variant(NamedTuple):
    min_energy: float = 7.0
    noise_deviation: float = NOISE_DEVIATION
    round_count: int = 5
    cohort_size: int = INVITATION_COUNT // 5
    # A second round counts the strongest buckets again, in place of one that spells.
    locates_twice: bool = False
    weights_spelling: bool = False
    # A stratum is invited in proportion to its completion rate to the power of minus this.
    oversampling_exponent: float = 0.0


VARIANTS = {
    "as built": Variant(),
    "two rounds locate": Variant(locates_twice=True),
    "dropout weights in the spelling": Variant(weights_spelling=True),
    "a decoder that needs half the energy": Variant(min_energy=3.5),
    "4/3 of the accounted variance": Variant(noise_deviation=6.3),
    "only the accounted variance": Variant(noise_deviation=5.44),
    "four larger rounds": Variant(round_count=4, cohort_size=INVITATION_COUNT // 4),
    "three larger rounds": Variant(round_count=3, cohort_size=INVITATION_COUNT // 3),
    "oversampling": Variant(oversampling_exponent=1.0),
    "oversampling, eight rounds": Variant(oversampling_exponent=1.0, round_count=8),
}


def run_query(fleet, variant, selected_count, seed):
    """Return the recall, the number of decoded words and the number of answers."""
    generator, word_count = np.random.default_rng(seed), len(fleet.words)
    buckets = generator.integers(BUCKET_COUNT, size=word_count)
    sizes = np.array([len(word.encode()) for word in fleet.words])
    thresholds = variant.min_energy * generator.lognormal(0, THRESHOLD_DEVIATION, word_count)
    weights = np.minimum(1, fleet.rates.mean() / MAX_RELATIVE_WEIGHT / fleet.stratum_rates)
    shares = fleet.stratum_rates**-variant.oversampling_exponent
    rates, answer_counts = fleet.rates * shares * variant.cohort_size / shares.sum(), []

    def run_round(entry_counts, is_weighted):
        has_answered = generator.random(INVITATION_COUNT) < rates
        answer_counts.append(has_answered.sum())
        amplitudes = fleet.sum_amplitudes(has_answered, entry_counts, weights if is_weighted else 1)
        return amplitudes / variant.noise_deviation

    def locate_words(entry_counts, is_weighted):
        signals = np.bincount(buckets, run_round(entry_counts, is_weighted), BUCKET_COUNT)
        return generator.normal(signals)

    strengths = locate_words(np.ones(word_count), False)
    ranking = np.argsort(-strengths)
    if variant.locates_twice:
        ranking = ranking[:RELOCATED_COUNT]
        strengths += RELOCATION_WEIGHT * locate_words(np.isin(buckets, ranking), True)
        ranking = ranking[np.argsort(-strengths[ranking])]
    is_decoded, energies = np.zeros(word_count, bool), []
    while len(answer_counts) < variant.round_count - 1:
        selected = ranking[~np.isin(ranking, buckets[is_decoded])][:selected_count]
        energies.append(
            run_round(np.isin(buckets, selected) * sizes, variant.weights_spelling) ** 2
        )
        while True:
            total = sum(e / (1 + (e * sizes)[~is_decoded].sum() / BUCKET_COUNT) for e in energies)
            if not (is_new := (total > thresholds) & ~is_decoded).any():
                break
            is_decoded |= is_new
    is_reported = is_decoded & (generator.normal(run_round(is_decoded, True)) > MIN_WORD_COUNT)
    top_indices = [fleet.indices[word] for word in list(fleet.shares)[:TOP_COUNT]]
    return is_reported[top_indices].mean(), is_decoded.sum(), sum(answer_counts)


def compare_variants():
    fleet = Fleet(is_skewed=True)
    for name, variant in VARIANTS.items():
        recall, word_count, answer_count = max(
            tuple(np.mean([run_query(fleet, variant, count, s) for s in range(SEED_COUNT)], axis=0))
            for count in SELECTED_COUNTS
        )
        print(f"{name}: {recall=:.2f} {word_count=:.0f} {answer_count=:.0f}", flush=True)


if __name__ == "__main__":
    compare_variants()
