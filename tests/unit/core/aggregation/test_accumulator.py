import itertools

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from rookfl.aggregator.uploads.parser import UpdateParser
from rookfl.core.aggregation import kernels
from rookfl.core.aggregation.accumulator import Accumulator, NonFiniteUpdateError, is_checksum_valid
from rookfl.core.config import MAX_COHORT_SIZE, MAX_CORRECTION_WEIGHT, JobConfig
from rookfl.protocol.encodings import decode_quantized, encode_quantized
from rookfl.tensors import flatten_tensors
from rookfl.tensors.quantization import CODE_BITS
from tests.unit.core.builders import STRATUM, add_update, create_test_plan

FINITE_FLOATS = st.floats(width=32, allow_nan=False, allow_infinity=False)
CONFIG = JobConfig(adaptive_clipping=False, correct_dropout=False, clip_norm=5.0)


def accumulate_updates(updates, size):
    accumulator = Accumulator(size)
    for index, delta in updates:
        add_update(accumulator, CONFIG, index, delta, example_count=index + 1)
    return accumulator


@given(st.lists(arrays(np.float32, 5, elements=FINITE_FLOATS), min_size=1, max_size=8), st.data())
def test_sum_is_independent_of_order_and_shard_count(deltas, data):
    updates = list(enumerate(deltas))
    shuffled = data.draw(st.permutations(updates))
    shard_count = data.draw(st.sampled_from([1, 2, 5]))
    merged = Accumulator(5)
    for shard_index in range(shard_count):
        merged.add_checkpoint(
            accumulate_updates(shuffled[shard_index::shard_count], 5).encode_checkpoint()
        )
    expected = accumulate_updates(updates, 5)
    assert merged.total.tolist() == expected.total.tolist()
    assert merged.entries == expected.entries
    assert is_checksum_valid(merged.total, merged.entries.values())


@given(arrays(np.float32, st.integers(1, 6), elements=FINITE_FLOATS), st.floats(1e-12, 1e12))
def test_fixed_point_values_stay_within_the_proved_bound(delta, clip_norm):
    config = JobConfig(correct_dropout=False, clip_norm=clip_norm)
    accumulator = Accumulator(delta.size)
    add_update(accumulator, config, 0, delta, example_count=1)
    assert np.abs(accumulator.total).max() <= 2**config.fixed_point_bits


@given(st.integers(1, MAX_COHORT_SIZE), st.integers(1, 2**31), st.booleans())
def test_configuration_that_could_overflow_is_refused(cohort_size, max_count, correct_dropout):
    max_weight = cohort_size * max_count * (MAX_CORRECTION_WEIGHT if correct_dropout else 1)
    settings = {"max_example_count": max_count, "correct_dropout": correct_dropout}
    settings["max_cohort_size"] = cohort_size
    if max_weight << 20 >= 2**63:
        with pytest.raises(ValueError, match="max_example_count"):
            JobConfig(cohort_size=1, quorum=1, **settings)
    else:
        config = JobConfig(cohort_size=1, quorum=1, **settings)
        assert max_weight << config.fixed_point_bits < 2**63


@pytest.mark.parametrize("size", [1, 1023, 1024, 1025, 5000])
def test_kernels_match_numpy_across_block_boundaries(size):
    delta = np.random.default_rng(size).normal(size=size).astype(np.float32)
    accumulator = Accumulator(size)
    entry = add_update(accumulator, CONFIG, 0, delta, example_count=3)
    assert entry.norm == pytest.approx(np.linalg.norm(delta.astype(np.float64)), rel=1e-12)
    assert np.array_equal(accumulator.total, 3 * np.rint(delta.astype(np.float64) * entry.scale))
    assert is_checksum_valid(accumulator.total, [entry])


@given(
    st.lists(st.sampled_from([0, 1, 127, 1024, 1025, 2500]), min_size=1, max_size=4),
    st.lists(
        st.tuples(st.sampled_from(["float32", *CODE_BITS]), st.integers(0, 3)),
        min_size=1,
        max_size=2 * kernels.MAX_BATCH_SIZE + 1,
    ),
    st.booleans(),
)
def test_queued_bodies_sum_like_their_decoded_vectors(sizes, uploads, is_uniform):
    schema = {f"tensor{index}": (size,) for index, size in enumerate(sizes)}
    generator, parser = np.random.default_rng(0), UpdateParser(schema)
    queued, expected = Accumulator(sum(sizes)), Accumulator(sum(sizes))
    for index, (encoding, padding_size) in enumerate(uploads):
        tensors = {
            name: generator.normal(0, 10.0 ** (index % 3 - 2), shape).astype(np.float32)
            for name, shape in schema.items()
        }
        body = encode_quantized(tensors, uploads[0][0] if is_uniform else encoding)
        entry = add_update(
            expected, CONFIG, index, flatten_tensors(decode_quantized(body)), index + 1
        )
        # The padding leaves the values at an address that is not a multiple of 4.
        delta = parser.parse_update(memoryview(bytes(padding_size) + body)[padding_size:])
        fields = {"pseudonym": entry.pseudonym, "update_id": entry.update_id, "stratum": STRATUM}
        queued.queue_update(
            delta, CONFIG, create_test_plan(CONFIG), example_count=index + 1, **fields
        )
        assert queued.has_report(entry.pseudonym)
        assert queued.update_count == index + 1
    restored = Accumulator(sum(sizes))
    restored.add_checkpoint(queued.encode_checkpoint())
    assert restored.entries == expected.entries
    assert np.array_equal(restored.total, expected.total)
    assert is_checksum_valid(restored.total, restored.entries.values())


@pytest.mark.parametrize("weight", [1, 2**31 - 1, 2**31, 2**32 + 1])
@pytest.mark.parametrize("count", [1, 4, 7, 8])
def test_ties_round_to_even_with_any_weight(weight, count):
    delta = np.float32([0.5, 1.5, 2.5, -0.5, -1.5, -2.5, 2**30, -(2**30)] * 9)
    total = np.zeros(delta.size, np.int64)
    weights = [*range(1, count), weight]
    kernels.add_fixed_point(total, [kernels.wrap_vector(delta)] * count, [1.0] * count, weights)
    rounded_values = [0, 2, 2, 0, -2, -2, 2**30, -(2**30)] * 9
    assert total.tolist() == [sum(weights) * value for value in rounded_values]


@pytest.mark.parametrize(
    ("delta", "expected"),
    [([30, 40], [3, 4]), ([0.3, -0.4], [0.3, -0.4]), ([3e38, 3e38], [5 / 2**0.5] * 2)],
)
def test_delta_is_clipped_to_the_norm(delta, expected):
    accumulator = accumulate_updates([(0, delta)], 2)
    assert accumulator.total / create_test_plan(CONFIG).unit_scale == pytest.approx(expected)


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_non_finite_delta_leaves_no_trace(value):
    accumulator = Accumulator(3000)
    with pytest.raises(NonFiniteUpdateError):
        add_update(accumulator, CONFIG, 0, [1.0] * 2999 + [value], example_count=1)
    assert not accumulator.total.any()
    assert not accumulator.entries


def test_device_cannot_be_added_twice():
    accumulator = accumulate_updates([(0, [1.0])], 1)
    total = accumulator.total.tolist()
    with pytest.raises(ValueError, match="already reported"):
        add_update(accumulator, CONFIG, 0, [2.0], example_count=1)
    with pytest.raises(ValueError, match="already reported"):
        accumulator.add_checkpoint(accumulator.encode_checkpoint())
    assert accumulator.total.tolist() == total


def test_checksum_detects_the_same_bit_flipped_in_one_or_two_values():
    accumulator = accumulate_updates([(0, [0.5, -1.0, 2.0, 0.0])], 4)
    positions = [*itertools.combinations(range(4), 1), *itertools.combinations(range(4), 2)]
    for bit, indices in itertools.product(range(64), positions):
        corrupt = accumulator.total.copy()
        corrupt.view(np.uint64)[list(indices)] ^= np.uint64(1 << bit)
        assert not is_checksum_valid(corrupt, accumulator.entries.values())


@given(arrays(np.int64, 2100, elements=st.integers(-(2**62), 2**62 - 1)), st.integers(0, 2099))
def test_checksum_is_linear(values, shift):
    other = np.roll(values, shift)
    expected = kernels.compute_checksum(values) + kernels.compute_checksum(other)
    assert kernels.compute_checksum(values + other) == expected % kernels.CHECKSUM_MODULUS


def test_updates_that_arrive_while_a_checkpoint_is_copied_are_only_in_the_next_one():
    deltas = np.random.default_rng(0).random((3 * kernels.MAX_BATCH_SIZE, 5), np.float32)
    expected = accumulate_updates(enumerate(deltas), 5)
    accumulator = accumulate_updates(enumerate(deltas[:1]), 5)
    with accumulator.freeze_checkpoint() as parts:
        content = b"".join(parts)
        for index, entry in list(enumerate(expected.entries.values()))[1:]:
            accumulator.queue_update(
                kernels.wrap_vector(deltas[index]),
                CONFIG,
                create_test_plan(CONFIG),
                pseudonym=entry.pseudonym,
                update_id=entry.update_id,
                stratum=STRATUM,
                example_count=index + 1,
            )
        assert b"".join(parts) == content
    assert accumulator.encode_checkpoint() == expected.encode_checkpoint()
