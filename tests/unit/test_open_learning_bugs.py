"""Open bugs of budgets, weights and outlier tests. Each mark names its journal file."""

import pytest

from testkit.known_bugs import expect_bug, mark_known_bug
from tests.unit.test_measured_weights import Fleet, Group


@mark_known_bug("overlapping-speeds-hide-dropout")
def test_groups_with_overlapping_speeds_regain_their_shares():
    shares = Fleet(Group(), Group(completion_rate=0.35, training=55)).run_rounds()
    with expect_bug():
        assert shares[1] == pytest.approx(0.5, abs=0.035)
