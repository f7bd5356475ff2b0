"""Sampled rows, from a device's encoder to the aggregator's sum."""

import json
from pathlib import Path
from random import Random

import numpy as np
import pytest
from msgspec import structs

from rookfl import tensors
from rookfl.aggregator.uploads.parser import UpdateParser
from rookfl.core.aggregation.accumulator import Accumulator, NonFiniteUpdateError, is_checksum_valid
from rookfl.core.aggregation.clipping import get_max_amplification
from rookfl.core.aggregation.outliers import create_base_vector, measure_update
from rookfl.core.config import JobConfig
from rookfl.core.records.outliers import OutlierLimits
from rookfl.protocol.encodings import decode_quantized
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.simulator.devices.synthetic_deltas import SyntheticBodies, SyntheticDeltas
from rookfl.simulator.virtual.codecs import Codec
from rookfl.tensors import sampling
from tests.unit.core.aggregation.sampled_updates import (
    CONFIG,
    PLAN,
    SCHEMA,
    create_delta,
    encode_update,
    parse_update,
)
from tests.unit.core.rounds.budgeted_rounds import PRIVATE_CONFIG

VECTORS = json.loads((Path(__file__).parents[4] / "clients/sampling_vectors.json").read_text())


def decode_vector(body):
    return tensors.flatten_tensors(decode_quantized(body))


def queue_update(accumulator, body, pseudonym="a", plan=PLAN, schema=SCHEMA):
    fields = {"pseudonym": pseudonym, "update_id": "", "stratum": "en/0", "example_count": 3}
    accumulator.queue_update(parse_update(body, schema), CONFIG, plan, **fields)


def replace_words(body, name, change):
    stored = tensors.decode_tensors(body)
    stored[name] = stored[name].copy()
    change(stored[name].view("<u4"))
    return tensors.encode_tensors(stored, tensors.get_metadata(body))


@pytest.mark.parametrize("vector", VECTORS, ids=lambda vector: vector["name"])
def test_published_vector(vector):
    class FixedGenerator:
        def random(self, shape=None, dtype=None):
            return np.zeros(shape, dtype) if shape else vector["offset"]

    shapes, encoding = vector["shapes"], vector["encoding"]
    sizes = sampling.allocate_sample_sizes(shapes, encoding, vector["row_fraction"])
    assert sizes == vector["sizes"]
    tensor = np.reshape(np.float32(vector["values"]), shapes["w"])
    sample = sampling.encode_sample(tensor, encoding, sizes["w"], FixedGenerator())
    assert sample.view("<u4")[: len(vector["words"])].tolist() == vector["words"]


@pytest.mark.parametrize("fraction", [1 / 16, 0.3, 0.9])
def test_size_does_not_depend_on_the_values(fraction):
    zero = {name: np.zeros(shape, np.float32) for name, shape in SCHEMA.items()}
    by_column = {name: np.cumsum(tensor, axis=0) for name, tensor in create_delta(2).items()}
    [size] = {len(encode_update(item, fraction)) for item in (zero, create_delta(1), by_column)}
    assert size == pytest.approx(fraction * len(encode_update(zero, 1)), abs=1000)


def test_samples_and_their_squared_norms_are_unbiased():
    delta = create_delta(0)
    expected = tensors.flatten_tensors(delta)
    bodies = [encode_update(delta, 1 / 8, seed, "int8") for seed in range(400)]
    vectors = np.array([decode_vector(body) for body in bodies])
    variance = np.mean(np.sum((vectors - expected) ** 2, axis=1))
    assert np.sum((vectors.mean(axis=0) - expected) ** 2) < 1.3 * variance / len(bodies)
    # Uniform probabilities would give 7.
    assert variance < np.sum(expected**2)
    norms = [parse_update(body).compute_norms().estimated_norm for body in bodies]
    assert norms == pytest.approx([np.linalg.norm(expected)] * len(norms), rel=0.05)


def test_compiled_twin_of_the_experiments_has_the_variance_of_the_encoder():
    delta, variances = create_delta(0), []
    expected = tensors.flatten_tensors(delta)
    codec = Codec(SCHEMA, "int4", np.random.default_rng(0))
    for seed in range(100):
        twin = expected.copy()
        codec.apply_sampling(twin, 1 / 8)
        vectors = np.array([twin, decode_vector(encode_update(delta, 1 / 8, seed))])
        variances.append(np.sum((vectors - expected) ** 2, axis=1))
    twin_variance, variance = np.mean(variances, axis=0)
    assert twin_variance == pytest.approx(variance, rel=0.03)


@pytest.mark.parametrize("fraction", [1 / 16, 0.95])
def test_synthetic_samples_are_valid_and_distinct(fraction):
    bodies = SyntheticBodies(SyntheticDeltas(SCHEMA, seed=1), "int4", ())
    first, second = (b"".join(bodies.get_buffers(name, 1, fraction)) for name in "ab")
    assert len(first) == len(encode_update(create_delta(0), fraction))
    norms = [parse_update(body).compute_norms().norm for body in (first, second)]
    assert norms[0] != norms[1] == pytest.approx(norms[0], rel=0.1)


def test_tied_tensors_stay_equal():
    delta = create_delta(0, {"input": (600, 24), "other": (600, 24)})
    decoded = decode_quantized(encode_update(delta | {"output": delta["input"].copy()}))
    assert np.array_equal(decoded["input"], decoded["output"])
    assert not np.array_equal(decoded["input"], decoded["other"])


def test_sum_is_exact_for_every_mix_of_encodings_and_fractions():
    random, accumulator = Random(0), Accumulator(tensors.count_parameters(SCHEMA))
    encodings, fractions = ["float16", "int8", "int4", "int2"], [1 / 64, 1 / 16, 0.4, 0.95, 1]
    bodies = {
        str(i): encode_update(
            create_delta(i), random.choice(fractions), i, random.choice(encodings)
        )
        for i in range(30)
    }
    for pseudonym, body in bodies.items():
        queue_update(accumulator, body, pseudonym)
    accumulator.flush_updates()
    expected = np.zeros_like(accumulator.total)
    for pseudonym, entry in accumulator.entries.items():
        vector = decode_vector(bodies[pseudonym]).astype(np.float64)
        assert (entry.sample_norm or entry.norm) == pytest.approx(np.linalg.norm(vector))
        expected += entry.weight * np.rint(vector * entry.scale).astype(np.int64)
    assert len(accumulator.entries) == len(bodies)
    assert np.array_equal(accumulator.total, expected)
    assert is_checksum_valid(accumulator.total, accumulator.entries.values())


@pytest.mark.parametrize("is_concentrated", [False, True])
def test_false_probabilities_gain_a_bounded_influence(is_concentrated):
    schema = {"w": (600, 24)}
    tensor = np.full(schema["w"], 0 if is_concentrated else 1e6, np.float32)
    tensor[5, 5] = 1e6

    def lower_probabilities(words):
        words[3 : 3 + words[2]] = words[3 : 3 + words[2]] >> 8 << 8 | 1

    accumulator = Accumulator(tensor.size)
    body = replace_words(encode_update({"w": tensor}), "w", lower_probabilities)
    queue_update(accumulator, body, schema=schema)
    accumulator.flush_updates()
    added = accumulator.total / accumulator.entries["a"].weight
    assert 0 < added.max() <= 2**CONFIG.fixed_point_bits
    limit = get_max_amplification(CONFIG) * PLAN.clip_norm * PLAN.unit_scale
    assert np.linalg.norm(added) <= limit * (1 + 1e-6)


@pytest.mark.parametrize("fraction", [1 / 16, 0.5])
def test_outlier_rule_gives_a_sample_the_verdict_of_the_whole_delta(fraction):
    generator = np.random.default_rng(0)
    model, noise = (
        {
            name: generator.normal(0, scale, shape).astype(np.float32)
            for name, shape in SCHEMA.items()
        }
        for scale in (0.1, 0.01)
    )
    honest = measure_update(parse_update(encode_update(create_delta(0), 1)), None)
    limits = OutlierLimits(20 * honest.norm, 0.65, 1.5 * honest.norm, "")
    rule = structs.replace(PLAN, outlier_rule=structs.replace(PLAN.outlier_rule, limits=limits))
    accumulator = Accumulator(tensors.count_parameters(SCHEMA), create_base_vector(rule, model))
    large = {name: 100 * tensor for name, tensor in create_delta(1).items()}
    deltas = {"weights": model, "density": noise, "norm": large}
    for name, delta in (deltas | {str(seed): create_delta(seed) for seed in range(20)}).items():
        queue_update(accumulator, encode_update(delta, fraction), name, rule)
    assert {name: entry.cause for name, entry in accumulator.outliers.items()} == {
        name: name for name in deltas
    }


@pytest.mark.parametrize(
    ("index", "value", "message"),
    [
        (0, 0, "row_length 0"),
        (0, 7, "row_length 7"),
        (1, 2, "is_strided 2"),
        (2, 0, "kept_count 0"),
        (2, 2**32 - 1, "bytes; expected at least"),
        (3, 599 << 8 | 1, "repeated or descending"),
        (3, 0, "probability of 0"),
        ("last", 600 << 8 | 1, "row index 600"),
        ("scale", 0xBF800000, "negative scale"),
    ],
)
def test_invalid_sample_is_refused(index, value, message):
    def change_word(words):
        words[{"last": 2 + words[2], "scale": 3 + words[2]}.get(index, index)] = value

    with pytest.raises(RefusalError, match=message) as caught:
        parse_update(replace_words(encode_update(create_delta(0)), "tall", change_word))
    assert caught.value.code == ErrorCode.INVALID_ENCODING


def test_corrupt_body_is_refused_or_added_exactly():
    random, schema = Random(0), {"a": (40, 32), "b": (16, 100)}
    valid, added_count = encode_update(create_delta(0, schema), 0.3), 0
    for _ in range(3000):
        body, accumulator = bytearray(valid), Accumulator(tensors.count_parameters(schema))
        for _ in range(random.randint(1, 3)):
            body[random.randrange(len(body))] = random.choice(
                [0, 1, 49, 255, random.getrandbits(8)]
            )
        try:
            queue_update(accumulator, bytes(body), schema=schema)
        except (RefusalError, NonFiniteUpdateError):
            continue
        accumulator.flush_updates()
        added_count += 1
        assert is_checksum_valid(accumulator.total, accumulator.entries.values())
    assert added_count > 300


def test_non_finite_value_is_never_hidden_in_an_omitted_row():
    delta = create_delta(0)
    delta["tall"][7, 7] = np.nan
    with pytest.raises(RefusalError) as caught:
        parse_update(encode_update(delta))
    assert caught.value.code == ErrorCode.NON_FINITE_UPDATE


@pytest.mark.parametrize(
    "options", [{}, {"tensor_scales": {"tall": 0.5}}, {"frozen_tensors": ["tall"]}]
)
def test_sample_is_refused_where_the_job_does_not_sample(options):
    parser = UpdateParser(SCHEMA, **options, accepts_samples=bool(options))
    with pytest.raises(RefusalError, match=r"accepts no sampled rows of .*'tall'"):
        parser.parse_update(memoryview(encode_update(create_delta(0))))


def test_private_jobs_do_not_sample_and_small_rounds_sample_less():
    private = structs.replace(PRIVATE_CONFIG, min_row_fraction=0.1)
    configs = private, JobConfig(cohort_size=150), JobConfig(cohort_size=300), CONFIG
    assert [config.row_fraction_limit for config in configs] == [1, 1, 0.25, 1 / 16]
    assert JobConfig(cohort_size=1500, format_version=5).row_fraction_limit == 0.25


def test_probabilities_sum_to_the_kept_count():
    generator = np.random.default_rng(0)
    for _ in range(300):
        norms = generator.lognormal(0, 3, 50) * (generator.random(50) < generator.random())
        count = int(generator.integers(1, 50))
        probabilities = sampling.compute_probabilities(norms, count)
        assert probabilities.sum() == pytest.approx(count)
        assert len(sampling.select_rows(probabilities, generator.random())) == count
