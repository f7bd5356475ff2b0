"""The parsers of command-line values."""

import json

import pytest
import typer
from hypothesis import given
from hypothesis import strategies as st

from rookfl.cli.common.options import CommandError
from rookfl.cli.job.assignments import parse_assignment
from rookfl.cli.simulate import parse_process_range
from rookfl.cli.verify import parse_version_range


@given(st.integers(0, 50), st.integers(0, 50))
def test_version_range_is_inclusive_and_never_empty(first, last):
    assert list(parse_version_range(str(first))) == [first]
    if first <= last:
        assert parse_version_range(f"{first}-{last}") == range(first, last + 1)
    else:
        with pytest.raises(typer.BadParameter):
            parse_version_range(f"{first}-{last}")


@given(st.integers(0, 20), st.integers(0, 20), st.integers(1, 20))
def test_process_range_is_inclusive_and_bounded(first, last, process_count):
    if first <= last < process_count:
        assert parse_process_range(f"{first}-{last}", process_count) == range(first, last + 1)
    else:
        with pytest.raises(CommandError, match="--process-range"):
            parse_process_range(f"{first}-{last}", process_count)


@pytest.mark.parametrize(("text", "process_count"), [("3", 8), ("a-b", 8), ("0-3", None)])
def test_malformed_process_range_is_rejected(text, process_count):
    with pytest.raises(CommandError, match="--process-range"):
        parse_process_range(text, process_count)


@given(st.integers(-9, 10**6) | st.floats(allow_nan=False) | st.booleans() | st.text("abz=._ "))
def test_assignment_keeps_the_type_of_its_value(value):
    assert parse_assignment(f"training.key = {json.dumps(value).replace('Infinity', 'inf')}") == (
        "training.key",
        value,
    )


@pytest.mark.parametrize(
    ("text", "expected"),
    [(".05", 0.05), ("5.", 5.0), ("007", 7), ("False", False), ("sgd", "sgd"), ('"0,5"', "0,5")],
)
def test_assignment_accepts_common_spellings(text, expected):
    _, value = parse_assignment(f"training.key={text}")
    assert (value, type(value)) == (expected, type(expected))


@pytest.mark.parametrize("text", ["new=0,05", "new=5%", "new=[1,", "new=None", "new=", "flag=yes"])
def test_ambiguous_assignment_is_refused(text):
    with pytest.raises(typer.BadParameter, match="is not a number"):
        parse_assignment(f"training.{text}", {"training": {"flag": True}})
