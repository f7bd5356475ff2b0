"""Open bugs of budgets, weights and outlier tests. Each mark names its journal file."""

import pytest

from testkit.known_bugs import expect_bug, mark_known_bug
from tests.unit.test_measured_weights import Fleet, Group
from tests.unit.test_outliers import HONEST_DELTAS, Job


@mark_known_bug("overlapping-speeds-hide-dropout")
def test_groups_with_overlapping_speeds_regain_their_shares():
    shares = Fleet(Group(), Group(completion_rate=0.35, training=55)).run_rounds()
    with expect_bug():
        assert shares[1] == pytest.approx(0.5, abs=0.035)


@mark_known_bug("flipped-updates-are-accepted")
def test_flipped_update_is_rejected():
    job = Job()
    job.run_attempt(HONEST_DELTAS)
    rejections = job.run_attempt([*HONEST_DELTAS, -HONEST_DELTAS[0]])
    with expect_bug():
        assert rejections.total() == 1
