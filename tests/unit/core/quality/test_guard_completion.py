"""When a check of the regression guard may end before all of its devices have scored."""

from rookfl.core.config import JobConfig
from rookfl.core.quality.checks import conclude_check
from rookfl.core.quality.paired_scores import ScoreCounts
from rookfl.core.records.guard import Check, GuardState, Reference, Rise
from rookfl.core.records.quality import ALL_DEVICES


def test_check_before_a_rise_does_not_end_without_a_verdict():
    """Version 8 would otherwise be compared with version 0, and become the last good one."""
    state = GuardState(
        references={ALL_DEVICES: Reference(0, 0)},
        check=Check(9, 4, 1.0, 3, elapsed_round_count=1),
        rise=Rise("loss", ALL_DEVICES, 4, 8),
        due_versions=(8,),
    )

    def conclude(scored_count):
        counts = ScoreCounts(scored_count, pending_count=4, better_count=scored_count)
        return conclude_check(JobConfig(), state, {ALL_DEVICES: {"loss": counts}}, 10)

    assert conclude(6) is None
    next_state, _ = conclude(10)
    assert next_state.references[ALL_DEVICES].version == 4
    assert next_state.check.candidate_version == 8
