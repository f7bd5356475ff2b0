import json
from unittest import mock

import numpy as np
import pytest
import safetensors
import safetensors.numpy
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import array_shapes, arrays

from rookfl.aggregator.uploads import parser
from rookfl.aggregator.uploads.parser import UpdateParser
from rookfl.protocol.encodings import encode_quantized
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.tensors import encode_tensors, flatten_tensors, get_header, get_schema
from tests.unit.core.aggregation.decoding import decode_update

TENSORS = st.dictionaries(
    st.text(st.characters(codec="utf-8"), max_size=8),
    arrays(np.float32, array_shapes(min_dims=0, min_side=0, max_side=3)),
    min_size=1,
    max_size=4,
)
MODEL = {"a": np.array([1, 2], np.float32), "b": np.array([[3]], np.float32)}
JSON_VALUES = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.text(max_size=4),
    lambda values: st.lists(values, max_size=3) | st.dictionaries(st.text(max_size=3), values),
    max_leaves=5,
)


def decode(body, tensors=MODEL):
    return decode_update(memoryview(bytearray(body)), get_schema(tensors))


def build_body(header, data, padding=0):
    text = json.dumps(header).encode() + b" " * padding
    return len(text).to_bytes(8, "little") + text + data


def build_parts(tensors, names):
    header, data = {}, b""
    for name in names:
        offsets = [len(data), len(data) + tensors[name].nbytes]
        header[name] = {"dtype": "F32", "shape": tensors[name].shape, "data_offsets": offsets}
        data += tensors[name].tobytes()
    return header, data


@given(TENSORS)
def test_library_output_is_decoded(tensors):
    assert decode(encode_tensors(tensors), tensors).tobytes() == flatten_tensors(tensors).tobytes()


@given(TENSORS, st.randoms(), st.integers(0, 7))
def test_tensor_order_metadata_and_alignment_do_not_matter(tensors, rng, padding):
    header, data = build_parts(tensors, rng.sample(list(tensors), len(tensors)))
    delta = decode(build_body({"__metadata__": {"k": "v"}, **header}, data, padding), tensors)
    assert delta.tobytes() == flatten_tensors(tensors).tobytes()


def test_every_prefix_is_truncated_and_an_extra_byte_is_oversized():
    body = encode_tensors(MODEL)
    for content in [*(body[:size] for size in range(len(body))), body + b"\0"]:
        with pytest.raises(RefusalError) as caught:
            decode(content)
        is_short = len(content) < len(body)
        assert caught.value.code == ("truncated_body" if is_short else "oversized_body")


@given(st.data())
def test_mutated_body_is_refused_or_read_as_the_library_reads_it(data):
    body = bytearray(encode_tensors(MODEL))
    for _ in range(data.draw(st.integers(1, 3))):
        body[data.draw(st.integers(0, len(body) - 1))] = data.draw(st.integers(0, 255))
    try:
        delta = decode(body)
    except RefusalError:
        return
    assert delta.tobytes() == flatten_tensors(safetensors.numpy.load(bytes(body))).tobytes()


@given(st.sampled_from(["dtype", "shape", "data_offsets"]), JSON_VALUES)
def test_any_other_header_value_is_refused(field, value):
    header, data = build_parts(MODEL, ["a", "b"])
    if json.dumps(value) != json.dumps(header["b"][field]):
        header["b"][field] = value
        with pytest.raises(RefusalError):
            decode(build_body(header, data))


@pytest.mark.parametrize("offsets", [[0, 4], [4, 8], [12, 16], [-4, 0], [12, 8]])
def test_overlapping_or_detached_tensor_is_refused(offsets):
    header, data = build_parts(MODEL, ["a", "b"])
    header["b"]["data_offsets"] = offsets
    with pytest.raises(RefusalError, match=ErrorCode.MALFORMED_UPDATE):
        decode(build_body(header, data))


def test_deeply_nested_header_is_refused():
    text = b'{"a":' + b"[" * 30_000 + b"]" * 30_000 + b"}"
    with pytest.raises(RefusalError, match=ErrorCode.MALFORMED_UPDATE):
        decode(len(text).to_bytes(8, "little") + text)


@pytest.mark.parametrize("encoding", ["float32", "float16", "int8", "int4"])
def test_frozen_tensor_must_be_finite_unless_its_base_is_not(encoding):
    delta = dict.fromkeys(("base", "head", "mask"), np.ones(1024, np.float32))
    parser = UpdateParser(get_schema(delta), None, ("base", "mask"), ("base",))
    invalid = np.float32([1] * 1023 + [np.nan])

    def parse_delta(tensors):
        return parser.parse_update(memoryview(encode_quantized(tensors, encoding)))

    for tensors in (delta, {"head": delta["head"]}, delta | {"mask": invalid}):
        assert parse_delta(tensors).size == 1024
    with pytest.raises(RefusalError, match="non_finite_update"):
        parse_delta(delta | {"base": invalid})


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_header_of_many_tensors_is_parsed_once(encoding, monkeypatch):
    model = {f"{index:070}": np.ones((4, 16), np.float32) for index in range(4096)}
    body = encode_tensors(model) if encoding == "float32" else encode_quantized(model, encoding)
    assert len(get_header(body)) > 2**18
    parse_headers = mock.Mock(wraps=parser._parse_tensor_headers)
    monkeypatch.setattr(parser, "_parse_tensor_headers", parse_headers)
    update_parser = UpdateParser(get_schema(model))
    for _ in range(3):
        update_parser.parse_update(memoryview(bytearray(body)))
    assert parse_headers.call_count == 1
