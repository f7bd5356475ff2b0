"""Quantized bodies: their documented bytes, their statistics and their validation."""

import json
import struct
import subprocess
import sys

import numpy as np
import pytest
import safetensors.numpy
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from rookfl.core.aggregation.kernels import create_encoded_delta
from rookfl.core.config import JobConfig
from rookfl.core.tensor_roles import resolve_roles
from rookfl.protocol.encodings import (
    decode_quantized,
    encode_quantized,
    find_exact_tensors,
)
from rookfl.protocol.errors import RefusalError
from rookfl.simulator.devices.synthetic_deltas import SyntheticBodies, SyntheticDeltas
from rookfl.tensors import (
    QUANTIZATION_KEY,
    compute_digest,
    decode_tensors,
    flatten_tensors,
    get_schema,
)
from rookfl.tensors.quantization import CODE_BITS, dequantize_values, quantize_values
from tests.unit.core.aggregation.decoding import decode_delta, decode_update

MAX_CODES = {"int8": 127, "int4": 7, "int2": 1}
# The distance between adjacent codes, as a fraction of a block's largest magnitude.
STEPS = {"float16": 2**-11} | {name: 1 / max_code for name, max_code in MAX_CODES.items()}
ENCODINGS = st.sampled_from(list(CODE_BITS))
FINITE_FLOATS = st.floats(width=32, allow_nan=False, allow_infinity=False)
VECTORS = arrays(np.float32, st.integers(1, 300), elements=FINITE_FLOATS)

SCHEMA = {"bias": (3,), "norm.running_var": (1024,), "weight": (33, 35)}
TENSORS = {
    name: np.random.default_rng(1).standard_normal(shape, np.float32)
    for name, shape in SCHEMA.items()
}


def round_trip(values, encoding, generator):
    return dequantize_values(quantize_values(values, encoding, generator), encoding, values.size)


def decode_body(body, schema=SCHEMA):
    return decode_update(memoryview(bytes(body)), schema)


def build_body(tensors, description):
    return safetensors.numpy.save(tensors, {QUANTIZATION_KEY: json.dumps(description)})


@given(VECTORS, ENCODINGS, st.booleans())
def test_any_finite_value_returns_within_one_step(values, encoding, is_stochastic):
    decoded = round_trip(values, encoding, np.random.default_rng(0) if is_stochastic else None)
    step = STEPS[encoding] * (1 if is_stochastic else 0.5)
    for start in range(0, values.size, 128):
        expected, actual = (v[start : start + 128].astype(float) for v in (values, decoded))
        scale = np.abs(expected).max()
        assert np.abs(actual).max() == scale
        assert np.abs(actual - expected).max() <= (step + 1e-6) * scale + 2**-149
    assert not decoded[values == 0].any()


@pytest.mark.parametrize("magnitude", [1e-30, 1e30])
def test_float16_keeps_values_outside_its_own_range(magnitude):
    values = np.array([1, -0.3, 0.001], np.float32) * np.float32(magnitude)
    np.testing.assert_allclose(round_trip(values, "float16", None), values, rtol=2**-11)


@pytest.mark.parametrize("encoding", MAX_CODES)
def test_stochastic_rounding_is_unbiased(encoding):
    sample_count, step = 40_000, STEPS[encoding]
    block = np.float32([1, 0.02 * step, -0.02 * step, *np.linspace(-1, 1, 125)])
    samples = round_trip(np.tile(block, sample_count), encoding, np.random.default_rng(0))
    errors = samples.reshape(sample_count, 128).mean(axis=0, dtype=float) - block
    # One rounding has a standard deviation of at most step / 2.
    assert np.abs(errors).max() < 4.5 * step / 2 / sample_count**0.5


@given(st.integers(1, 2500), ENCODINGS, st.integers(0, 2**32))
def test_server_and_sdk_decode_any_codes_to_equal_values(value_count, encoding, seed):
    generator = np.random.default_rng(seed)
    blocks = quantize_values(generator.standard_normal(value_count, np.float32), encoding, None)
    blocks[:, 4:] = generator.integers(0, 256, blocks[:, 4:].shape)
    layout = np.array([[value_count, 0, CODE_BITS[encoding]]])
    values = decode_delta(create_encoded_delta(blocks.data, layout))
    with np.errstate(invalid="ignore"):
        np.testing.assert_array_equal(values, dequantize_values(blocks, encoding, value_count))


@pytest.mark.parametrize(
    ("encoding", "code_bytes", "expected"),
    [
        ("float16", {1: 0xB8, 255: 0x3C}, {0: -0.5, 127: 1}),
        ("int8", {0: 0x7F, 5: 0xFE}, {0: 1, 5: -2 / 127}),
        ("int4", {1: 0x97, 63: 0x20}, {1: 1, 65: -1, 127: 2 / 7}),
        ("int2", {2: 0b01_00_11_01}, {2: 1, 34: -1, 98: 1}),
    ],
)
def test_block_written_from_the_protocol_document(encoding, code_bytes, expected):
    codes = bytes(code_bytes.get(index, 0) for index in range(16 * CODE_BITS[encoding]))
    block = np.frombuffer(struct.pack("<f", 3) + codes, np.uint8)[None]
    body = build_body({"w": block}, {"encoding": encoding, "shapes": {"w": [2, 64]}})
    expected_values = [3 * expected.get(index, 0) for index in range(128)]
    assert decode_body(body, {"w": (2, 64)}).tolist() == pytest.approx(expected_values)


@pytest.mark.parametrize("encoding", CODE_BITS)
def test_small_and_averaged_tensors_stay_exact(encoding):
    config = JobConfig(averaged_tensors=("bias",))
    roles = resolve_roles(config, TENSORS, {})
    exact_tensors = find_exact_tensors(config, TENSORS, roles, is_download=False)
    body = encode_quantized(TENSORS, encoding, exact_tensors)
    decoded = decode_quantized(body)
    assert exact_tensors == ("norm.running_var",)
    assert get_schema(decoded) == SCHEMA
    assert [name for name in SCHEMA if (decoded[name] != TENSORS[name]).any()] == ["weight"]
    assert decode_body(body).tobytes() == flatten_tensors(decoded).tobytes()


def test_model_copy_is_identical_in_every_process():
    """Aggregators must agree on a copy's digest. The model's values are exact in float32."""
    program = (
        "import sys, numpy as np, rookfl.client\n"
        "from rookfl.protocol.encodings import encode_quantized\n"
        "model = {name: np.arange(2000, dtype=np.float32) - 700 for name in 'cab'}\n"
        "sys.stdout.buffer.write(encode_quantized(model, 'int8'))\n"
    )
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, check=True)
    model = {name: np.arange(2000, dtype=np.float32) - 700 for name in "abc"}
    assert compute_digest(result.stdout) == compute_digest(encode_quantized(model, "int8"))


def test_sdk_encodes_without_numba():
    program = "import sys; sys.modules['numba'] = None; from rookfl.client import encode_delta"
    assert subprocess.run([sys.executable, "-c", program], check=False).returncode == 0


@pytest.mark.parametrize("encoding", CODE_BITS)
@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_non_finite_delta_is_refused(encoding, value):
    weight = TENSORS["weight"].copy()
    weight[-1, -1] = value
    body = encode_quantized(TENSORS | {"weight": weight}, encoding, (), np.random.default_rng(0))
    with pytest.raises(RefusalError, match="non_finite_update: block 9 of tensor 'weight'"):
        decode_body(body)


def test_negative_scale_is_refused():
    blocks = quantize_values(np.ones(256, np.float32), "int8", None)
    blocks[1, 3] |= 0x80
    body = build_body({"w": blocks}, {"encoding": "int8", "shapes": {"w": [256]}})
    with pytest.raises(RefusalError, match=r"invalid_encoding: block 1 .* negative scale"):
        decode_body(body, {"w": (256,)})


@pytest.mark.parametrize(
    ("description", "message_part"),
    [
        ({"encoding": "int8", "shapes": {"w": [2, 64]}}, r"wrong_tensor_shape.*\[1, 132\]"),
        ({"encoding": "int4", "shapes": {"w": [64, 2]}}, r"wrong_tensor_shape.*\[2, 64\]"),
        ({"encoding": "int4", "shapes": {}}, "wrong_tensor_dtype.*expected F32"),
        ({"encoding": "int4", "shapes": {"w": [2, 64], "b": [1]}}, "wrong_tensor_dtype.*U8"),
        ({"encoding": "int4", "shapes": {"w": [2, 64], "x": [1]}}, "wrong_tensor_names.*'x'"),
        ({"encoding": "int3", "shapes": {"w": [2, 64]}}, "invalid_encoding.*'int3'"),
        ({"encoding": "float32", "shapes": {"w": [2, 64]}}, "invalid_encoding.*'float32'"),
        ({"encoding": "int4"}, "invalid_encoding.*shapes"),
        ("int4", "invalid_encoding.*object"),
    ],
)
def test_description_that_disagrees_with_the_tensors_is_refused(description, message_part):
    blocks = quantize_values(np.ones(128, np.float32), "int4", None)
    body = build_body({"w": blocks, "b": np.ones(1, np.float32)}, description)
    with pytest.raises(RefusalError, match=message_part):
        decode_body(body, {"w": (2, 64), "b": (1,)})


@given(ENCODINGS, st.data())
def test_mutated_body_is_refused_or_read_as_the_sdk_reads_it(encoding, data):
    body = bytearray(encode_quantized(TENSORS, encoding))
    for _ in range(data.draw(st.integers(1, 3))):
        index = data.draw(st.integers(0, 400) | st.integers(0, len(body) - 1))
        body[index] = data.draw(st.integers(0, 255))
    size = data.draw(st.just(len(body)) | st.integers(0, len(body)))
    try:
        delta = decode_body(body[:size])
    except RefusalError:
        return
    with np.errstate(invalid="ignore", over="ignore"):
        np.testing.assert_array_equal(delta, flatten_tensors(decode_quantized(bytes(body))))


@pytest.mark.parametrize("encoding", ["float32", *CODE_BITS])
def test_synthetic_bodies_are_valid_and_distinct(encoding):
    bodies = SyntheticBodies(SyntheticDeltas(SCHEMA, seed=1), encoding, ["norm.running_var"])
    contents = [b"".join(bodies.get_buffers(f"device-{index}", 1)) for index in range(200)]
    assert decode_tensors(contents[0])["norm.running_var"].dtype == np.float32
    assert len({decode_body(content)[-1155:].tobytes() for content in contents}) == 200
    assert all(0.8e-3 < decode_body(content).std() < 1.3e-3 for content in contents)


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_sdk_refuses_a_truncated_file(encoding):
    content = encode_quantized({"weight": np.ones((64, 128), np.float32)}, encoding)
    with pytest.raises(safetensors.SafetensorError):
        decode_quantized(content[:-4])
