"""One generated case with a small cohort. `benchmarks.generality` is the full test."""

import pytest
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from benchmarks.generality.cases import generate_cases
from benchmarks.generality.cluster import create_cluster_job
from benchmarks.generality.runs import run_arm
from testkit.cluster_training import train_on_cluster


async def test_cluster_agrees_with_the_virtual_job(cluster):
    (case,) = generate_cases(1, ["scale-1-bigram"])
    case = replace(
        case, scenario=replace(case.scenario, population_size=5000, available_count=5000)
    )
    settings = {"cohort_size": 100, "quorum": 25, "max_version": 8, "deadline_seconds": 30}
    settings |= {"check_in_period_seconds": 0, "selection_window_seconds": 1}
    with threadpool_limits(1):
        expected = run_arm(case, settings=settings, round_count=8).accuracies
        rows = await train_on_cluster(cluster, *create_cluster_job(case, 1, settings, 10), 1)

    assert all(row["is_rederived"] for row in rows)
    # The two runs invite different phones.
    assert expected[-1] > expected[0] + 15
    assert rows[-1]["accuracy"] == pytest.approx(expected[-1], abs=7)
