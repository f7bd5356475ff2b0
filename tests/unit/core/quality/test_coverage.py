import pytest

from rookfl.core.config import JobConfig
from rookfl.core.records import rounds

CONFIG = JobConfig()


@pytest.mark.parametrize(
    ("config", "invited_count", "update_count", "expected"),
    [
        (CONFIG, 6000, 3600, 6000),
        (CONFIG, 6000, 3000, 6465),  # (3000 + 6 * sqrt(3000 * 0.5)) / 0.5
        (CONFIG, 9000, 5400, 6000),
        (CONFIG, 6000, 600, 12_000),
        (CONFIG, 6000, 0, 12_000),
        (JobConfig(max_cohort_size=6000), 6000, 2000, 6000),
        (JobConfig(goal_count=3000), 6000, 3000, 6000),
        (JobConfig(goal_count=3000), 8000, 3000, 7600),
        (JobConfig(cohort_size=2, quorum=2), 2, 2, 2),
    ],
)
def test_cohort_grows_only_near_the_quorum(config, invited_count, update_count, expected):
    assert rounds.get_next_cohort_size(config, invited_count, update_count) == expected


@pytest.mark.parametrize(
    ("candidate_count", "quorum_seconds", "expected"),
    [(7000, 0, True), (6999, 19, False), (6000, 20, True), (5999, 20, False)],
)
def test_wait_for_a_grown_cohort_is_short(candidate_count, quorum_seconds, expected):
    assert rounds.is_selection_complete(CONFIG, candidate_count, quorum_seconds, 7000) is expected


def test_max_cohort_size_below_cohort_size_is_refused():
    with pytest.raises(ValueError, match=r"exceeds max_cohort_size \(5999\)"):
        JobConfig(max_cohort_size=5999)
