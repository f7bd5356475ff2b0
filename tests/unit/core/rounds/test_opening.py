import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.core.config import JobConfig
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.rounds import blocking, opening

CONFIG = JobConfig(cohort_size=6, quorum=3, check_in_period_seconds=0, selection_window_seconds=1)


@pytest.mark.parametrize(
    ("reasons", "blocked_reason", "delay_seconds"),
    [
        ([None] * 3, None, 1),
        (["error"] * 3, None, 1),
        (["error"] * 3, "disk", 1),
        (["error", None, "error", "error"], "error", 2**2),
        (["error"] * 16, "error", 600),
    ],
)
def test_only_consecutive_failed_rounds_delay_the_opening(reasons, blocked_reason, delay_seconds):
    ended = [Round(0, Phase.ABANDONED, 100, abandon_reason=reason) for reason in reasons]
    selecting = Round(1, Phase.SELECTING, 100)
    assert opening.get_opening_time(CONFIG, selecting, ended, blocked_reason) == 100 + delay_seconds


def test_selection_timeout_restarts_when_the_quorum_is_lost():
    reached_at, opening_times = None, []
    for now, count in [(0, 3), (29, 5), (30, 2), (31, 3), (60, 5), (61, 3)]:
        reached_at = opening.update_quorum_time(CONFIG, count, reached_at, now)
        if not opening.find_candidate_shortage(CONFIG, 6, count, reached_at, now):
            opening_times.append(now)
    assert opening_times == [31 + CONFIG.selection_timeout_seconds]


@pytest.mark.parametrize(
    ("config", "registered_count", "ready_count", "opens"),
    [
        (CONFIG, 2, 1, True),
        (CONFIG, 2, 0, False),
        (CONFIG, 1, 1, False),
    ],
)
def test_round_opens_while_a_registered_domain_is_down(
    config, registered_count, ready_count, opens
):
    assert (opening.find_domain_shortage(config, registered_count, ready_count) is None) == opens


@given(st.text(st.characters()), st.integers(1, 1000))
def test_reason_is_one_short_printable_line(text, repeat_count):
    reason = blocking.format_reason(text * repeat_count)
    assert reason.isprintable() and len(reason.encode("ascii")) <= 450
    assert blocking.format_reason(reason) == reason
