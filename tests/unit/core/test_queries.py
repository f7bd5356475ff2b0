"""A query's bounded contributions, budget and estimates, and the remapping of a vocabulary."""

import math
import random

import msgspec
import numpy as np
import pytest

from rookfl.core.config import JobConfig, QueryConfig
from rookfl.core.masking.descriptor import Attempt, MaskingError
from rookfl.core.masking.noise_plans import EVALUATION_SERIES, NoisePlan
from rookfl.core.privacy import accounting
from rookfl.core.queries.rounds import create_query_descriptor, derive_query_plan
from rookfl.core.queries.stages import RoundSum, advance_state
from rookfl.core.records.manifest import LearningState
from rookfl.core.records.queries import QueryState
from rookfl.core.secure.answers import (
    create_vector,
    decode_answer_plan,
    encode_answer,
    filter_values,
)
from rookfl.protocol.job_config import convert_job_config
from rookfl.system.serialization.config_files import ConfigError
from rookfl.tensors import InvalidModelError
from rookfl.tensors.vocabulary import parse_vocabulary, remap_vocabulary

HEAVY_HITTERS = QueryConfig("heavy-hitters", 1)
HISTOGRAM = QueryConfig("histogram", 1, bounds=(3,))
MEAN = QueryConfig("mean", 1, bounds=(0, 10))
# That of a sum at epsilon 1 and delta 1e-8.
NOISE_DEVIATION = 7.7


def create_descriptor(state, invited_count=65_536):
    config = JobConfig(query=state.query)
    account = accounting.open_account(config.privacy, has_holder_noise=True)
    noise = NoisePlan(accounting.create_noise_budget(config.privacy, account), EVALUATION_SERIES, 1)
    plan = derive_query_plan(config, LearningState(1.0), {("en/0", 0): invited_count})
    return create_query_descriptor(state.stage, plan, Attempt("query", 1, 0, ""), [], noise), noise


def run_rounds(state, draw_values, device_count, generator, deviation=NOISE_DEVIATION):
    evidence = {}
    while state.result is None:
        total = sum(create_vector(state, draw_values(), generator) for _ in range(device_count))
        total += generator.normal(0, deviation, total.size)
        state, evidence = advance_state(
            state, evidence, RoundSum(total, deviation, [1.0] * device_count)
        )
        yield state


@pytest.mark.parametrize("query", [HEAVY_HITTERS, MEAN])
def test_all_rounds_together_have_the_budget(query):
    _, noise = create_descriptor(QueryState(query, "query", 0))
    assert noise.budget.is_exclusive
    assert not noise.series.is_correlated
    assert 0.99 < accounting.compute_budget_epsilon(noise.budget, query.delta) <= 1
    assert noise.series.total_multiplier == pytest.approx(NOISE_DEVIATION, abs=0.1)


@pytest.mark.parametrize(
    ("query", "round_index"),
    [(HEAVY_HITTERS, 0), (HEAVY_HITTERS, 1), (HEAVY_HITTERS, 4), (HISTOGRAM, 1), (MEAN, 1)],
)
def test_no_values_exceed_the_norm_that_the_noise_covers(query, round_index):
    source, generator = random.Random(round_index), np.random.default_rng(0)
    words = ["".join(source.choices("aab🙂", k=source.randint(1, 9))) for _ in range(2000)]
    state = QueryState(query, "query", 1, round_index, words=words)
    descriptor, _ = create_descriptor(state)
    plan = decode_answer_plan(descriptor)
    pool = [-math.inf, -1e300, 0, 3, 10, 10**400, math.inf] if query.bounds else words
    norms = []
    for count in [0, 1, 1, 1, 2, 3, 4, 50, 5000]:
        update = encode_answer(
            descriptor, plan.max_weight, state, source.choices(pool, k=count), generator
        )
        norms.append(np.linalg.norm(update.body.astype(float)))
    assert 0.95 * plan.unit < max(norms) <= plan.max_norm
    # Every invited device can send the largest word, and the sum does not wrap around.
    assert 65_536 * plan.unit < 2 ** (descriptor.bits - 1)

    understated = descriptor.plan.replace(f'"max_norm":{plan.unit + 1}', '"max_norm":1')
    with pytest.raises(MaskingError, match="max_norm is 1,"):
        encode_answer(
            msgspec.structs.replace(descriptor, plan=understated), 1, state, [], generator
        )


@pytest.mark.parametrize(
    ("bounds", "values"),
    [((math.nextafter(0.1, 0), 0.1), [5] * 3), ((0.1, 0.1 + 1e-11), [np.float32(0.1)])],
)
def test_rounding_error_of_a_mean_does_not_exceed_the_norm(bounds, values):
    state = QueryState(QueryConfig("mean", 1, bounds=bounds), "query", 0)
    assert create_vector(state, values, np.random.default_rng(0))[1] == pytest.approx(0.5**0.5)


def test_float16_infinities_are_clipped_to_wider_bounds():
    state = QueryState(QueryConfig("mean", 1, bounds=(-1e6, 1e6)), "query", 0)
    values = np.array([-np.inf, np.inf], np.float16)
    vector = create_vector(state, values, np.random.default_rng(0))
    assert vector[:2] == pytest.approx([0.5**0.5, 0])


@pytest.mark.parametrize(
    ("query", "values"),
    [
        (MEAN, ["secret"]),
        (MEAN, [math.nan]),
        (HISTOGRAM, ["secret"]),
        (QueryConfig("histogram", 1, categories=("a",)), [1]),
        (HEAVY_HITTERS, [1]),
        (HEAVY_HITTERS, 1),
        (HEAVY_HITTERS, "secret"),
        (HEAVY_HITTERS, [b"secret"]),
        (HEAVY_HITTERS, ["x" * 65]),
        (MEAN, np.array(3.0)),
        (MEAN, np.ma.masked_all(1)),
    ],
)
def test_invalid_values_give_the_vector_of_a_device_without_values(query, values):
    assert not create_vector(QueryState(query, "query", 0), values, np.random.default_rng(0)).any()
    assert filter_values(query, values) == ([], 1)


def test_numpy_scalars_count_like_those_of_python():
    values = [*np.array([True, False]), np.array(3.0), True]
    assert filter_values(MEAN, values) == ([1, 0, 3, 1], 0)


def test_default_size_includes_thai_and_tamil_words():
    words = ["มหาวิทยาลัย", "பல்கலைக்கழகம்"]
    generator, state = np.random.default_rng(0), QueryState(HEAVY_HITTERS, "query", 0)
    *_, state = run_rounds(state, lambda: words, 300, generator)
    assert {row.label for row in state.result.rows} == set(words)


@pytest.mark.parametrize(("first_letter", "noise_deviation"), [("\u0430", 0.2), ("ก", 0.05)])
def test_low_noise_loses_no_common_word(first_letter, noise_deviation):
    generator, frequencies = np.random.default_rng(0), 1 / np.arange(1, 3001)
    words = [
        "".join(map(chr, ord(first_letter) + generator.integers(32, size=size)))
        for size in generator.integers(4, 12, len(frequencies))
    ]

    def draw_values():
        return [words[n] for n in generator.choice(len(words), 10, p=probabilities)]

    state, probabilities = QueryState(HEAVY_HITTERS, "query", 0), frequencies / frequencies.sum()
    *_, state = run_rounds(state, draw_values, 600, generator, noise_deviation)
    assert set(words[:70]) <= {row.label for row in state.result.rows} <= set(words)


@pytest.mark.parametrize(("bin_count", "answer_rate"), [(3, 0.05), (3, 1), (50, 0.5), (1024, 0.5)])
def test_bins_are_shares_among_the_devices_with_values(bin_count, answer_rate):
    query = QueryConfig("histogram", 1, bounds=tuple(range(bin_count - 1)))
    generator, state = np.random.default_rng(0), QueryState(query, "query", 0, round_index=1)
    rows = []
    for _ in range(60):
        total = generator.normal(0, NOISE_DEVIATION, 1024)
        total[:2] += generator.multinomial(generator.binomial(9000, answer_rate), [0.8, 0.2])
        result = advance_state(state, {}, RoundSum(total, NOISE_DEVIATION, [1.0] * 9000))[0].result
        rows.append(result.rows[0])
    errors, bounds = np.array([(abs(row.value - 0.8), row.error_bound) for row in rows]).T
    assert np.mean(errors <= bounds) >= 0.9
    assert np.mean(bounds) < 0.12


@pytest.mark.parametrize("seed", range(2))
def test_common_words_are_found_and_rare_ones_are_never_decoded(seed):
    source, generator = random.Random(seed), np.random.default_rng(seed)
    alphabets = ["abcdefghijklmnopqrstuvwxyz'", "привет", "あいう🙂"]
    common = ["".join(source.choices(alphabets[n % 3], k=4 + n % 3)) for n in range(12)]
    common += ["a", "an", "antidisestablishmentaria"]

    def draw_values():
        rare = [f"secret{source.randrange(1000)}"]
        return rare + [word for word in common if source.random() < 0.15]

    states = list(
        run_rounds(QueryState(HEAVY_HITTERS, "query", seed), draw_values, 2000, generator)
    )

    assert {row.label for row in states[-1].result.rows} == set(common)
    assert not any("secret" in word for state in states for word in state.words)


@pytest.mark.parametrize(("wrong_count", "min_recall"), [(50, 0.9), (3000, 0.45)])
def test_count_threshold_follows_the_share_of_wrong_spellings(wrong_count, min_recall):
    generator, true_count = np.random.default_rng(0), 1000
    words = [str(index) for index in range(true_count + wrong_count)]
    state = QueryState(HEAVY_HITTERS, "query", 0, round_index=4, words=words)
    for _ in range(10):
        # A fixed threshold of 3 would report half of the true words.
        counts = generator.normal(3.0 * (np.arange(len(words)) < true_count))
        rows = advance_state(state, {}, RoundSum(counts, 1.0, [1.0] * 1000))[0].result.rows
        found_count = sum(int(row.label) < true_count for row in rows)
        assert found_count >= max(min_recall * true_count, 0.95 * len(rows))


@pytest.mark.parametrize(("query", "expected"), [(HISTOGRAM, 0.3), (MEAN, 5.0)])
def test_error_bounds_cover_the_true_value(query, expected):
    generator, state = np.random.default_rng(0), QueryState(query, "query", 0, round_index=1)

    def draw_values():
        return [generator.uniform(0, 10)] if generator.random() < 0.5 else []

    rows = [next(run_rounds(state, draw_values, 300, generator)).result.rows[0] for _ in range(150)]
    errors, bounds = np.array([(abs(row.value - expected), row.error_bound) for row in rows]).T
    assert np.mean(errors <= bounds) >= 0.9
    assert np.mean(bounds) < 5 * np.mean(errors)


def test_error_bounds_cover_a_value_that_only_the_heaviest_devices_have():
    generator, state = np.random.default_rng(0), QueryState(HISTOGRAM, "query", 0, round_index=1)
    weights, is_covered = [0.25] * 900 + [1.0] * 100, []
    for count in generator.binomial(100, 0.2, 300):
        total = RoundSum(np.array([count, sum(weights) - count]), 0.0, weights)
        row = advance_state(state, {}, total)[0].result.rows[0]
        is_covered.append(abs(row.value - 0.2 * 100 / sum(weights)) <= row.error_bound)
    assert np.mean(is_covered) >= 0.93


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ({"query": {"kind": "mean", "epsilon": 1}}, "expected only two bounds"),
        ({"query": {"kind": "mean", "epsilon": 1, "bounds": [1, 1]}}, "ascending"),
        ({"query": {"kind": "histogram", "epsilon": 1, "categories": ["a", "a"]}}, "twice"),
        ({"query": {"kind": "heavy-hitters", "epsilon": 0}}, "epsilon"),
        ({"query": {"kind": "heavy-hitters", "epsilon": 1}, "max_version": 1}, "excludes"),
    ],
)
def test_invalid_query_is_refused(table, message):
    with pytest.raises(ConfigError, match=message):
        convert_job_config(table)


def test_remapping_keeps_each_words_values():
    model = {"rows": np.float32([[1, 2], [3, 4], [8, 0]]), "columns": np.float32([[1, 3, 8]])}
    words = parse_vocabulary("\ufeffc\r\nnew\u2028\r\na\rnew\n\n".encode(), "words.txt")
    remapped = remap_vocabulary(model, ["a", "b", "c"], words, ["*"])
    assert remapped["rows"].tolist() == [[8, 0], [4, 2], [1, 2], [4, 2]]
    assert remapped["columns"].tolist() == [[8, 4, 1, 4]]


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"", "line 1"),
        (b"a\n\nb\n", "line 2"),
        (b"a\nb\na", "'a' more than once"),
        (b"a \nb\n", "trailing whitespace"),
        (b"\xff", "UTF-8"),
    ],
)
def test_ambiguous_vocabulary_file_is_refused(content, message):
    with pytest.raises(InvalidModelError, match=message):
        parse_vocabulary(content, "words.txt")
