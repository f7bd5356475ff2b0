"""Several sums of one model, and the leader's decision to ask for another."""

from types import SimpleNamespace

import numpy as np
import pytest

from rookfl.core.masking.policy import HolderPolicy
from rookfl.core.records.rounds import Phase, Progress, Round
from rookfl.core.records.secure import BaseCounts
from rookfl.core.rounds.secure_rounds import find_exhausted_base

POLICY = HolderPolicy()


def draw_lists(generator, list_count):
    """Each list has half of a fleet of 400 devices."""
    weights = generator.integers(1, 50, 400).tolist()
    samples = [generator.choice(400, 200, replace=False).tolist() for _ in range(list_count)]
    return [{key: weights[key] for key in sample} for sample in samples]


@pytest.mark.parametrize("list_count", range(2, 9))
def test_independent_or_repeated_list_is_accepted(list_count):
    *earlier, weights = draw_lists(np.random.default_rng(list_count), list_count + 1)
    assert POLICY.find_combination_violation(earlier, weights) is None
    repeated = {key: 7 * weight for key, weight in earlier[0].items()}
    assert POLICY.find_combination_violation(earlier, repeated) is None


@pytest.mark.parametrize("group_size", [1, 2, 10])
@pytest.mark.parametrize("list_count", range(2, 9))
def test_list_that_differs_from_a_combination_in_few_devices_is_refused(list_count, group_size):
    generator = np.random.default_rng(list_count)
    earlier, factors = draw_lists(generator, list_count), generator.integers(1, 1000, list_count)
    weights = factors @ [[item.get(key, 0) for key in range(400)] for item in earlier]
    weights[generator.choice(400, group_size, replace=False)] += 1
    listed = {key: weight for key, weight in enumerate(weights.tolist()) if weight}
    assert "in a combination" in POLICY.find_combination_violation(earlier, listed)


@pytest.mark.parametrize("changed_weight", [15_936, 15_000, 13_500])
def test_small_changes_of_many_weights_do_not_hide_a_missing_device(changed_weight):
    earlier = dict.fromkeys(range(400), 16_384)
    weights = earlier | dict.fromkeys(range(200, 400), changed_weight)
    assert POLICY.find_overlap_violation(earlier, weights) is None
    remaining = {key: weights[key] for key in range(1, 400)}
    assert "one device has" in POLICY.find_overlap_violation(earlier, remaining)


def test_heavy_device_does_not_prevent_a_second_independent_list():
    earlier, weights = (dict.fromkeys(range(start, start + 1000), 10) for start in (0, 900))
    earlier[0] = weights[1500] = 1000
    assert POLICY.find_overlap_violation(earlier, weights) is None


def test_other_clip_norm_needs_other_devices():
    earlier = dict.fromkeys(range(400), 100)
    for weights in earlier, earlier | dict.fromkeys(range(200), 97):
        assert "its clip norm" in POLICY.find_clipping_violation(earlier, weights)
        assert HolderPolicy(1, 1, 1).find_clipping_violation(earlier, weights) is None
    assert POLICY.find_clipping_violation(earlier, dict.fromkeys(range(375), 100)) is None


def test_disjoint_lists_of_the_minimum_size_are_accepted():
    *earlier, weights = (dict.fromkeys(range(start, start + 25), 3) for start in (0, 25, 50))
    assert POLICY.find_combination_violation(earlier, weights) is None


@pytest.mark.parametrize(
    ("invited_at", "is_inherited", "is_exhausted"),
    [(5, False, False), (5, True, True), (10, False, True), (None, False, True)],
)
def test_aborts_of_a_cohort_that_is_disjoint_from_the_lost_sum_are_no_declines(
    invited_at, is_inherited, is_exhausted
):
    job = SimpleNamespace(
        config=SimpleNamespace(quorum=20, invitation_limit=30),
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
        config=SimpleNamespace(quorum=20, invitation_limit=80),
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
