"""When the leader blames a missing quorum on devices that may not train the base."""

from types import SimpleNamespace

import pytest

from rookfl.core.records.rounds import Phase, Progress, Round
from rookfl.core.records.secure import BaseCounts
from rookfl.core.rounds.secure_rounds import find_exhausted_base


@pytest.mark.parametrize(
    ("invited_at", "is_inherited", "is_exhausted"),
    [(5, False, False), (5, True, True), (10, False, True), (None, False, True)],
)
def test_aborts_of_a_cohort_that_is_disjoint_from_the_lost_sum_are_no_declines(
    invited_at, is_inherited, is_exhausted
):
    job = SimpleNamespace(
        next_config=None,
        config=SimpleNamespace(max_version=None, quorum=20, invitation_limit=30),
        latest=SimpleNamespace(version=3),
        base_counts=BaseCounts(3, (0, 0, 0, 0), True, is_inherited),
        ended_rounds=[
            Round(1, Phase.PUBLISHED, 2, base_version=2, invited_count=30),
            Round(2, Phase.ABANDONED, 10, base_version=3, invited_count=30),
        ],
        active_round=Round(
            3, Phase.SEALED, 20, invited_at=invited_at, base_version=3, invited_count=30
        ),
    )
    assert bool(find_exhausted_base(job, Progress(0, 30))) == is_exhausted


@pytest.mark.parametrize(
    ("update_counts", "invited_at", "is_exhausted"),
    [
        ([36], 15, False),
        ([15, 36], 25, False),
        ([36, 15], 15, False),
        ([36, 15], 25, True),
        ([36, 15], None, True),
        ([36, 15, 15], 25, True),
    ],
)
@pytest.mark.parametrize("invited_count", [40, 61])
def test_base_is_exhausted_only_by_a_cohort_that_was_selected_after_a_shortage(
    update_counts, invited_at, is_exhausted, invited_count
):
    job = SimpleNamespace(
        next_config=None,
        config=SimpleNamespace(max_version=None, quorum=20, invitation_limit=80),
        latest=SimpleNamespace(version=0),
        base_counts=BaseCounts(0, (0, 0, 0, 0), True, False),
        ended_rounds=[
            Round(i, Phase.ABANDONED, 10 * i, invited_count=40, sealed_at=10 * i, update_count=n)
            for i, n in enumerate(update_counts, start=1)
        ],
        active_round=Round(4, Phase.SEALED, 40, invited_at=invited_at, invited_count=invited_count),
    )
    assert bool(find_exhausted_base(job, Progress(15, 25))) == is_exhausted
    assert bool(find_exhausted_base(job, Progress(0, 40))) == is_exhausted


@pytest.mark.parametrize(("listed_count", "is_exhausted"), [(0, False), (19, False), (20, True)])
def test_aborts_count_only_up_to_the_devices_in_earlier_sums(listed_count, is_exhausted):
    job = SimpleNamespace(
        config=SimpleNamespace(quorum=20, invitation_limit=30, privacy=None),
        latest=SimpleNamespace(version=3),
        base_counts=BaseCounts(3, (0, 0, 0, 0), listed_device_count=listed_count),
        ended_rounds=[],
        active_round=Round(3, Phase.SEALED, 20, base_version=3, invited_count=30),
    )
    assert ("too few devices" in str(find_exhausted_base(job, Progress(0, 30)))) == is_exhausted
