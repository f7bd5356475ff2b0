"""Compares methods for finding unknown words, in one process (journal/queries.md).

    python -m experiments.heavy_hitter_methods

The phones, text and dropout are those of `benchmarks.word_discovery`. The sums are computed in
bulk, without rounding, and the weights use each stratum's true completion rate.
"""

import math
from statistics import NormalDist

import numpy as np

from benchmarks.word_discovery import MIN_HOLDER_SHARE, VOCABULARY_SIZE, score_words
from rookfl.core.config import QueryConfig
from rookfl.core.queries.stages import RoundSum, advance_state
from rookfl.core.records.queries import QueryState
from rookfl.core.secure import answers
from rookfl.simulator.population import Population
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.text.corpus import BUILT_IN_CORPUS, load_corpus
from rookfl.simulator.text.phones import WRITER_GROUP, list_query_values

QUERY = QueryConfig("heavy-hitters", 1)
NOISE_DEVIATION = 7.7
INVITATION_COUNT = 325_000
MAX_RELATIVE_WEIGHT = 1.5
# The tree is told the alphabet, has a vector of any length, and keeps this many false prefixes.
ALPHABET_SIZE, FALSE_PREFIX_COUNT = 40, 500
# A table of 100 KB has cells of 32 bytes, and needs 1.23 cells per word.
TABLE_WORD_COUNT = 2500
# A word that is new in one of two data sets passes it with a probability below 1e-8.
TABLE_THRESHOLD = 19


class Fleet:
    """`phone_indices` and `word_indices` have one item per distinct unknown word of a phone."""

    def __init__(self, is_skewed):
        population = Population(
            Scenario(groups=(WRITER_GROUP,)), load_corpus(BUILT_IN_CORPUS, VOCABULARY_SIZE)
        )
        phones = list(map(population.derive_phone, range(INVITATION_COUNT)))
        held = [sorted(set(list_query_values(QUERY, population, phone))) for phone in phones]
        self.words = sorted(set().union(*held))
        self.indices = {word: index for index, word in enumerate(self.words)}
        self.phone_indices = np.repeat(np.arange(len(held)), list(map(len, held)))
        self.word_indices = np.array([self.indices[word] for words in held for word in words])
        self.rates = np.array([1 - (p.dropout_probability if is_skewed else 0.4) for p in phones])
        strata = np.unique([f"{p.locale}/{p.link_class}" for p in phones], return_inverse=True)[1]
        self.stratum_rates = (np.bincount(strata, self.rates) / np.bincount(strata))[strata]
        shares = np.bincount(self.word_indices) / len(phones)
        self.shares = {self.words[index]: shares[index] for index in np.argsort(-shares)}

    def draw_rounds(self, round_count, generator):
        """Yield which phones answer."""
        rounds = generator.permutation(INVITATION_COUNT) % round_count
        for index in range(round_count):
            yield (rounds == index) & (generator.random(INVITATION_COUNT) < self.rates)

    def sum_amplitudes(self, has_answered, entry_counts, weights=1.0):
        """`entry_counts` is by word, and 0 omits it. Each phone's vector has the norm 1."""
        counts = entry_counts[self.word_indices]
        squares = np.maximum(1, np.bincount(self.phone_indices, counts, INVITATION_COUNT))
        amplitudes = has_answered * weights / np.sqrt(squares)
        return np.bincount(self.word_indices, amplitudes[self.phone_indices] * (counts > 0))


def run_spelling(fleet, generator):
    state, evidence = QueryState(QUERY, "query", int(generator.integers(2**32))), {}
    encoded = [word.encode() for word in fleet.words]
    buckets = np.array([answers.compute_bucket(state.seed, word) for word in encoded])
    for has_answered in fleet.draw_rounds(len(QUERY.stages), generator):
        total = generator.normal(0, NOISE_DEVIATION, answers.STAGE_SIZES[state.stage][0])
        weights = np.minimum(1, fleet.rates.mean() / MAX_RELATIVE_WEIGHT / fleet.stratum_rates)
        if state.stage == "locate":
            np.add.at(total, buckets, fleet.sum_amplitudes(has_answered, np.ones(len(buckets))))
        elif state.stage == "spell":
            sizes = np.isin(buckets, state.buckets) * list(map(len, encoded))
            amplitudes = fleet.sum_amplitudes(has_answered, sizes)
            for index in np.flatnonzero(amplitudes):
                for cell, sign in answers.iterate_spelling(
                    state.seed, state.round_index, encoded[index]
                ):
                    total[cell] += sign * amplitudes[index]
        else:
            amplitudes = fleet.sum_amplitudes(
                has_answered, np.isin(fleet.words, state.words), weights
            )
            for cell, word in enumerate(state.words):
                total[cell] += amplitudes[fleet.indices[word]] if word in fleet.indices else 0
        round_sum = RoundSum(total, NOISE_DEVIATION, weights[has_answered].tolist())
        state, evidence = advance_state(state, evidence, round_sum)
    return [row.label for row in state.result.rows]


def run_prefix_tree(fleet, generator, round_count, step_size):
    """Its false words are not returned, so its precision is overstated."""
    texts, live, found = [f"{word}\n" for word in fleet.words], {""}, {}
    for index, has_answered in enumerate(fleet.draw_rounds(round_count, generator)):
        size = index * step_size
        amplitudes = fleet.sum_amplitudes(has_answered, np.array([t[:size] in live for t in texts]))
        prefixes, inverse = np.unique([t[: size + step_size] for t in texts], return_inverse=True)
        totals = np.bincount(inverse, amplitudes)
        child_count = (len(live) + FALSE_PREFIX_COUNT * (index > 0)) * ALPHABET_SIZE**step_size
        threshold = -NormalDist().inv_cdf(min(0.5, FALSE_PREFIX_COUNT / child_count))
        scores = totals / NOISE_DEVIATION + generator.normal(size=len(totals))
        passed = {
            p: s
            for p, s in zip(prefixes, scores, strict=True)
            if s > threshold and p[:size] in live
        }
        found |= {prefix[:-1]: score for prefix, score in passed.items() if prefix.endswith("\n")}
        live = {prefix for prefix in passed if not prefix.endswith("\n")}
    return sorted(found, key=found.get, reverse=True)


def run_lookup_table(fleet, generator):
    """Each round's table has a sample that fits. Servers decode it, and then add the noise."""
    counts, exposed = np.zeros(len(fleet.words)), set()
    for has_answered in fleet.draw_rounds(len(QUERY.stages), generator):
        held = generator.permutation(fleet.word_indices[has_answered[fleet.phone_indices]])
        sample = held[: np.sort(np.unique(held, return_index=True)[1])[TABLE_WORD_COUNT]]
        counts += np.bincount(sample, minlength=len(counts))
        exposed |= {fleet.words[index] for index in sample}
    rare_count = sum(fleet.shares[word] < MIN_HOLDER_SHARE / 10 for word in exposed)
    print(f"lookup table: servers read {rare_count} words that under 0.005% of the phones hold")
    counts += generator.laplace(size=len(counts))
    return [fleet.words[i] for i in np.argsort(-counts) if counts[i] > TABLE_THRESHOLD]


def compare_methods():
    for is_skewed in (True, False):
        fleet = Fleet(is_skewed)
        for seed in range(3):
            generator = np.random.default_rng(seed)
            results = {"hash and spell": run_spelling(fleet, generator)}
            for step_size in (1, 2, 3):
                round_count = max(5, math.ceil(12 / step_size))
                name = f"prefix tree, {round_count} rounds of {step_size} letters"
                results[name] = run_prefix_tree(fleet, generator, round_count, step_size)
            results["lookup table"] = run_lookup_table(fleet, generator)
            for name, words in results.items():
                print(
                    f"{is_skewed=} {seed=} {name}: {score_words(words, fleet.shares)}", flush=True
                )


if __name__ == "__main__":
    compare_methods()
