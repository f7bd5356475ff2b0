import itertools

import pytest

from rookfl.core.config import JobConfig
from rookfl.core.records import rounds
from rookfl.core.records.rounds import Phase, Round

CONFIG = JobConfig()
OPEN_ROUND = Round(1, Phase.OPEN, 0.0, deadline=150.0, invited_count=6000, shard_count=3)
LEGAL_TRANSITIONS = {
    ("selecting", "invited"),
    ("selecting", "open"),
    ("invited", "open"),
    ("open", "draining"),
    ("open", "abandoned"),
    ("draining", "open"),
    ("draining", "sealed"),
    ("draining", "abandoned"),
    ("sealed", "published"),
    ("sealed", "evaluated"),
    ("sealed", "abandoned"),
}


@pytest.mark.parametrize(("source", "target"), list(itertools.product(Phase, Phase)))
def test_only_listed_transitions_are_legal(source, target):
    round_ = Round(1, source, 0.0)
    if (source, target) in LEGAL_TRANSITIONS:
        assert rounds.advance_round(round_, target, 5.0) == Round(1, target, 5.0)
    else:
        with pytest.raises(rounds.IllegalTransitionError):
            rounds.advance_round(round_, target, 5.0)


def test_updates_are_refused_from_the_deadline_without_a_transition():
    assert rounds.is_accepting_updates(OPEN_ROUND, 149.9)
    assert not rounds.is_accepting_updates(OPEN_ROUND, 150.0)


@pytest.mark.parametrize(("window_seconds", "expected"), [(0.1, 2), (5, 2), (20, 20 / 5)])
def test_arrival_allowance_has_a_minimum(window_seconds, expected):
    config = JobConfig(selection_window_seconds=window_seconds)
    assert rounds.get_allowance_seconds(config) == expected


@pytest.mark.parametrize(
    ("candidate_count", "quorum_seconds", "expected"),
    [(6000, 0, True), (5999, 29, False), (3000, 30, True), (2999, 300, False)],
)
def test_short_cohort_opens_only_after_the_timeout(candidate_count, quorum_seconds, expected):
    assert rounds.is_selection_complete(CONFIG, candidate_count, quorum_seconds, 6000) is expected
