"""Properties of the parsers of path segments and header values."""

import json
import math
import string
from types import SimpleNamespace

import pytest
from hypothesis import example, given
from hypothesis import strategies as st

from rookfl.aggregator.routes.downloads import _parse_range
from rookfl.aggregator.routes.uploads import _parse_metrics
from rookfl.node.listener import parse_bearer_token, parse_integer
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.protocol.operator import parse_job_id

ENTITY_TAG = '"digest"'
OFFSETS = st.integers(0, 30)
# The server decodes a header as Latin-1.
HEADER_TEXTS = st.text(st.characters(codec="latin-1"))


def parse_range(text, size, if_range=ENTITY_TAG):
    request = SimpleNamespace(headers={"range": text, "if-range": if_range})
    return _parse_range(request, size, ENTITY_TAG)


def parse_metrics(text):
    return _parse_metrics(SimpleNamespace(headers={"rookfl-metrics": text}))


@given(st.integers(-5, 2**54).map(str) | st.text("0123456789 +-_.e٣\n", max_size=16))
@example(str(2**53 - 1))
@example(str(2**53))
@example("1\n")
def test_integer_is_ascii_digits_below_2_to_the_53(text):
    if text.isascii() and text.isdigit() and int(text) < 2**53:
        assert parse_integer(text, "offset") == int(text)
    else:
        with pytest.raises(RefusalError, match="offset is"):
            parse_integer(text, "offset")


@given(st.sampled_from(["Bearer", "bearer", "BEARER", "Basic", "Bearer:", ""]), st.text("aZ9.-_="))
def test_token_is_returned_only_for_the_bearer_scheme(scheme, token):
    if scheme.lower() == "bearer":
        assert parse_bearer_token(f"{scheme}  {token} ") == token
    else:
        with pytest.raises(RefusalError, match="no bearer token"):
            parse_bearer_token(f"{scheme} {token}")


@given(st.text("az09_-A./ \né", max_size=4))
@example("a" * 63)
@example("a" * 64)
@example("a\n")
def test_job_id_is_a_safe_file_name(text):
    allowed_characters = set(string.ascii_lowercase + string.digits + "_-")
    if 1 <= len(text) <= 63 and set(text) <= allowed_characters and text[0].isalnum():
        assert parse_job_id(text) == text
    else:
        with pytest.raises(RefusalError, match="the job ID"):
            parse_job_id(text)


@given(st.integers(1, 20), OFFSETS, OFFSETS)
def test_range_selects_the_requested_offsets_that_exist(size, first, last):
    cases = {
        f"bytes={first}-{last}": [offset for offset in range(size) if first <= offset <= last],
        f"bytes={first}-": [offset for offset in range(size) if first <= offset],
        f"bytes=-{last}": [offset for offset in range(size) if size - offset <= last],
    }
    for text, expected_offsets in cases.items():
        assert parse_range(text, size, if_range='"other"') is None
        if expected_offsets:
            assert list(parse_range(text, size)) == expected_offsets
        else:
            with pytest.raises(RefusalError, match=ErrorCode.INVALID_RANGE):
                parse_range(text, size)


@given(st.text("0123456789-", max_size=5), st.sampled_from(",x+.²"), st.text("0123456789-"))
def test_unsupported_range_is_ignored(prefix, foreign_character, suffix):
    assert parse_range(f"bytes={prefix}{foreign_character}{suffix}", 10) is None


@given(st.dictionaries(st.text(), st.floats(allow_nan=False, allow_infinity=False)))
def test_metrics_survive_a_round_trip(metrics):
    assert parse_metrics(json.dumps(metrics)) == metrics


@given(
    HEADER_TEXTS
    | st.floats().map(json.dumps)
    | st.sampled_from(["1e999", '"1"', "true", "[1]", "null"])
)
def test_metric_is_a_finite_number_or_nan_or_is_refused(value):
    text = f'{{"loss": {value}}}'
    try:
        metrics = parse_metrics(text)
    except RefusalError as error:
        assert "JSON object of numbers" in error.message
    else:
        if type(json.loads(text)["loss"]) not in (int, float):
            assert math.isnan(metrics["loss"])
            return
        assert metrics == json.loads(text)
        assert abs(metrics["loss"]) < float("inf")
