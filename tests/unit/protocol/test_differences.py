"""The difference format is lossless for any pair of files, compact, and refuses damaged input."""

import contextlib
import zlib

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.aggregator.downloads.difference_encoder import encode_difference, has_same_layout
from rookfl.protocol.differences import InvalidDifferenceError, apply_difference
from rookfl.protocol.encodings import encode_quantized
from rookfl.tensors import LENGTH_SIZE, get_header

SEEDS = st.integers(0, 2**32 - 1)


def create_model(seed, sizes=(1500, 7, 1024)):
    generator = np.random.default_rng(seed)
    return {f"t{i}": generator.normal(size=size).astype(np.float32) for i, size in enumerate(sizes)}


def add_step(model, deviation, seed=1):
    steps = create_model(seed, [tensor.size for tensor in model.values()])
    return {name: tensor + np.float32(deviation) * steps[name] for name, tensor in model.items()}


def replace_data(content, generator):
    """Random bytes include NaN, infinite, negative and subnormal scales, and the code -128."""
    offset = LENGTH_SIZE + len(get_header(content))
    return content[:offset] + generator.bytes(len(content) - offset)


@given(
    SEEDS,
    st.lists(st.integers(0, 3000), min_size=1, max_size=4),
    st.sampled_from([0, 1e-3, 1e-2, 0.1, 10]),
    st.sampled_from(["int8", "int4", "float32"]),
)
def test_difference_rebuilds_the_file(seed, sizes, deviation, encoding):
    model = create_model(seed, sizes)
    base = encode_quantized(model, encoding)
    content = encode_quantized(add_step(model, deviation), encoding)
    assert has_same_layout(content, base)
    for held in (base, None):
        assert apply_difference(encode_difference(content, held), held, len(content)) == content


@given(SEEDS)
def test_difference_is_lossless_for_any_data_bytes(seed):
    generator, template = np.random.default_rng(seed), encode_quantized(create_model(0), "int8")
    content, base = replace_data(template, generator), generator.bytes(len(template))
    assert apply_difference(encode_difference(content, base), base, len(content)) == content


@pytest.mark.parametrize("code_deviation", [1, 2, 8])
def test_size_is_near_the_entropy_of_the_step(code_deviation):
    model = create_model(0, [2**18])
    # Equal maxima give both files the grid 1/16.
    model["t0"][::128] = 127 / 16
    stepped = add_step(model, code_deviation / 16)
    stepped["t0"][::128] = 127 / 16
    content, base = (encode_quantized(item, "int8") for item in (stepped, model))
    # Each file's rounding adds a variance of 1/12.
    entropy = np.log2(2 * np.pi * np.e * (code_deviation**2 + 2 / 12)) / 2
    difference = encode_difference(content, base)
    assert 8 * len(difference) / 2**18 < entropy + 0.1
    assert apply_difference(difference, base, len(content)) == content


def test_unchanged_tensors_cost_almost_nothing():
    content = encode_quantized(create_model(0, [2**16, 2**16]), "int8", exact_tensors=["t1"])
    assert len(encode_difference(content, content)) < len(content) / 500


def test_files_of_other_tensors_have_another_layout():
    first, second = (create_model(0, sizes) for sizes in ([2048, 1024], [1024, 2048]))
    assert not has_same_layout(encode_quantized(first, "int8"), encode_quantized(second, "int8"))


@given(st.data())
def test_damaged_payload_is_refused_or_gives_a_file_of_the_right_size(data):
    base, content = (encode_quantized(create_model(seed), "int8") for seed in (0, 1))
    payload = bytearray(zlib.decompress(encode_difference(content, base)))
    start = data.draw(st.integers(0, 150) | st.integers(0, len(payload)))
    payload[start : start + data.draw(st.integers(0, 4))] = data.draw(st.binary(max_size=4))
    with contextlib.suppress(InvalidDifferenceError):
        assert len(apply_difference(zlib.compress(payload), base, len(content))) == len(content)


def test_invalid_input_names_its_cause():
    content = encode_quantized(create_model(0), "int8")
    difference, size = encode_difference(content), len(content)
    for message, arguments in {
        "not a zlib stream": (b"\xff" * 9, None, size),
        "is cut": (difference[:-1], None, size),
        "too long": (zlib.compress(bytes(2**24)), None, size),
        "the base has 3 bytes": (difference, b"abc", size),
        "exceed the file": (difference, None, size - 200),
    }.items():
        with pytest.raises(InvalidDifferenceError, match=message):
            apply_difference(*arguments)
