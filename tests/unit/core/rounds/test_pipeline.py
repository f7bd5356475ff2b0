"""The prefetch estimate, and the cohort's record of which members can prefetch."""

import random

import msgspec
import pytest

from rookfl.core.config import JobConfig
from rookfl.core.devices.selection import select_cohort
from rookfl.core.records.budgets import RoundBudget
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.rounds.pipeline import (
    estimate_prefetch_seconds,
    get_selection_time,
    is_same_selection,
)
from rookfl.core.rounds.transitions import create_job

SIZE = 2_000_000


@pytest.mark.parametrize(
    ("speeds", "prefetcher_count", "expected_seconds"),
    [
        pytest.param([], 0, 0, id="old clients"),
        pytest.param([1e6] * 24, 100, 30, id="too few reports"),
        pytest.param([1e6] * 25, 100, 0.74**2 * 30, id="only the fastest reports"),
        pytest.param([1e6] * 75, 100, 1.25 * 2 + 0.5, id="enough reports"),
        pytest.param([1, 1e6, 2e6], 3, 1.25 * 2 + 0.5, id="one straggler"),
        pytest.param([1] * 9 + [2e5] * 20 + [1e7] * 971, 1000, 1.125 * 10 + 0.5, id="slow tail"),
        pytest.param([1] * 100, 100, 30, id="bounded"),
    ],
)
def test_prefetch_estimate(speeds, prefetcher_count, expected_seconds):
    seconds = estimate_prefetch_seconds(JobConfig(), speeds, prefetcher_count, SIZE)
    assert seconds == expected_seconds


@pytest.mark.parametrize("seed", range(20))
def test_prefetch_flags_follow_the_members_and_do_not_affect_the_selection(seed):
    rng = random.Random(seed)
    candidates = {rng.randbytes(16): "en/0" for _ in range(rng.randint(1, 40))}
    prefetchers = set(rng.sample(list(candidates), rng.randint(0, len(candidates))))
    cohort = select_cohort(candidates, 17, prefetchers)
    assert cohort.members == select_cohort(candidates, 17).members
    assert cohort.decode_prefetch_flags() == [key in prefetchers for key in cohort.decode_members()]


def test_cohort_without_prefetchers_has_the_fields_of_format_3():
    assert msgspec.to_builtins(select_cohort({bytes(16): "en/0"}, 1)).keys() == {
        "strata",
        "members",
    }


def test_cohort_is_selected_again_if_a_round_changes_its_size_meanwhile():
    job = create_job("job", "salt", JobConfig(), VersionRecord(0, 0, "m", "d", 1, None, None), 0)
    grown = msgspec.structs.replace(job, cohort_size=job.cohort_size + 1)
    assert (is_same_selection(job, job), is_same_selection(job, grown)) == (True, False)


@pytest.mark.parametrize(
    ("invited_count", "prefetch_seconds", "expected_time"),
    [
        pytest.param(6000, 10, 104.5, id="in the publication"),
        pytest.param(6000, 16, 102.6, id="before it"),
        pytest.param(6000, 4, 116.4, id="after it"),
        pytest.param(100, 10, 109.5, id="small cohort"),
    ],
)
def test_large_cohort_is_not_invited_around_a_close(invited_count, prefetch_seconds, expected_time):
    job = create_job("job", "salt", JobConfig(), VersionRecord(0, 0, "m", "d", 1, None, None), 0)
    budget = RoundBudget(seconds=7, planned_close_seconds=8)
    job = msgspec.structs.replace(
        job,
        ended_rounds=[Round(1, Phase.PUBLISHED, 100, opened_at=89, sealed_at=100)],
        active_round=Round(
            2, Phase.OPEN, 100, opened_at=100, invited_count=invited_count, budget=budget
        ),
        invited_rounds=(Round(3, Phase.INVITED, 95),),
        prefetch_seconds=prefetch_seconds,
    )
    assert get_selection_time(job, 100) == pytest.approx(expected_time)


@pytest.mark.parametrize(
    ("version", "invited_count", "cohort_count", "has_differences", "is_deferred"),
    [
        (0, 6000, 2, True, True),
        (1, 6000, 2, True, False),
        (0, 100, 2, True, False),
        (0, 6000, 1, True, False),
        (0, 6000, 2, False, False),
    ],
)
def test_fourth_large_cohort_waits_for_the_first_preview(
    version, invited_count, cohort_count, has_differences, is_deferred
):
    config = JobConfig(download_differences=has_differences)
    job = create_job("job", "salt", config, VersionRecord(version, 0, "m", "d", 1, None, None), 0)
    budget = RoundBudget(seconds=3, planned_close_seconds=3)
    job = msgspec.structs.replace(
        job,
        active_round=Round(
            1, Phase.OPEN, 100, opened_at=100, invited_count=invited_count, budget=budget
        ),
        invited_rounds=tuple(Round(2 + index, Phase.INVITED, 85) for index in range(cohort_count)),
        prefetch_seconds=20,
    )
    assert max(100, get_selection_time(job, 100)) == (110 if is_deferred else 100)
