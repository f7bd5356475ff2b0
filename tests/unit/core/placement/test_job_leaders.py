"""The placement of the jobs' leaders."""

import random
from collections import Counter

import pytest

from rookfl.core.config import JobConfig
from rookfl.core.placement.job_leaders import (
    LedJob,
    estimate_load,
    is_movable,
    plan_moves,
    select_candidates,
)
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.transitions import create_job, invite_round


@pytest.mark.parametrize("seed", range(20))
def test_moves_empty_the_other_coordinators_and_end_in_a_balance(seed):
    rng, candidates = random.Random(seed), ["b", "c", "d"]
    jobs = [
        LedJob(str(index), rng.choice([*"aaab", "dead", "slow"]), rng.choice([0, 1.2, 3]), False)
        for index in range(rng.randint(1, 30))
    ]
    forced = plan_moves(jobs, "a", candidates, {"dead"})
    assert forced.keys() == {job.job_id for job in jobs if job.leader == "dead"}

    move_counts = Counter()
    for _ in range(200):
        jobs = [job._replace(is_movable=rng.random() < 0.2) for job in jobs]
        moves = plan_moves(jobs, "a", candidates, {"dead"})
        move_counts.update(moves.keys())
        jobs = [job._replace(leader=moves.get(job.job_id, job.leader)) for job in jobs]
    assert {job.leader for job in jobs} <= {"a", *candidates}
    assert {job.leader for job in jobs if not job.load} <= {"a"}
    loads = [sum(job.load for job in jobs if job.leader == name) for name in ("a", *candidates)]
    assert max(loads) - min(loads) <= 1.5 * 3
    assert max(move_counts.values(), default=0) <= 2


@pytest.mark.parametrize(
    ("instances", "excluded", "expected"),
    [("abcde", "de", "abc"), ("abcde", "cde", "abcde"), ("abc", "c", "abc"), ("abcd", "de", "abc")],
)
def test_jobs_never_gather_on_a_minority_of_five_coordinators(instances, excluded, expected):
    assert select_candidates(instances, excluded, 5) == list(expected)


def test_only_job_stays_with_the_cluster_leader():
    assert plan_moves([LedJob("job", "a", 3.0, True)], "a", ["b", "c"], ()) == {}


def test_job_with_a_large_model_moves_before_its_first_round():
    for model_size, has_load in [(2**20, False), (8 * 2**20, True)]:
        job = create_job(
            "a", "", JobConfig(), VersionRecord(0, 0, "", "", model_size, None, None), 0
        )
        assert estimate_load(job, 1) == 0
        job = invite_round(job, job.selecting_round, 6000, 1)
        assert (bool(estimate_load(job, 2)), is_movable(job, 2)) == (has_load, True)


@pytest.mark.parametrize(
    ("leader", "partitioned", "expected"),
    [
        ("a", "a", {"job": "b"}),
        ("a", "ab", {"job": "c"}),
        ("dead", "ab", {"job": "c"}),
        ("dead", "", {"job": "a"}),
        ("a", "abc", {}),
        ("c", "ab", {}),
        ("c", "", {"job": "a"}),
    ],
)
def test_fallback_leads_only_while_every_candidate_is_partitioned(leader, partitioned, expected):
    jobs = [LedJob("job", leader, 1.0, True, set(partitioned))]
    assert plan_moves(jobs, "a", ["a", "b"], {"dead"}, ["a", "b", "c"]) == expected
