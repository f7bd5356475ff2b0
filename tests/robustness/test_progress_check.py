"""The time that the check of P18 excuses for a rollback."""

from types import SimpleNamespace

import pytest

from tests.robustness.history import Command
from tests.robustness.index import Attempt
from tests.robustness.read_checks import _count_cancelled_seconds


@pytest.mark.parametrize(
    ("changes", "expected_seconds"),
    [
        ({}, 3),
        ({"end": 200}, 15),
        ({"name": "prune"}, 0),
        ({"version": 3}, 0),
        ({"last_round_id": 6}, 0),
        ({"start": 150, "end": 151}, 0),
    ],
)
def test_attempt_is_excused_only_until_its_recorded_rollback(changes, expected_seconds):
    report = SimpleNamespace(abandon_reason="an operator rolled back to version 2")
    attempt = Attempt(7, report=report, start=100, end=140, latest_deadline=115)
    fields = {"name": "rollback", "version": 2, "start": 102, "end": 103, "last_round_id": 7}
    index = SimpleNamespace(attempts={7: attempt}, commands=[Command(**fields | changes)])

    assert _count_cancelled_seconds(index, 0, 1000) == expected_seconds
