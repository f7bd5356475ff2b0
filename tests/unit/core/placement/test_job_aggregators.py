"""The plan of every job's aggregators."""

import random
from collections import Counter

import pytest

from rookfl.core.config import JobConfig
from rookfl.core.placement.job_aggregators import (
    Capacity,
    JobDemand,
    estimate_load,
    plan_aggregators,
)

MODEL_SIZE = 8 * 2**20
COHORT_SIZES = [6000] * 3 + [2000] * 6 + [600] * 15


def create_capacities(count):
    return {
        f"a{index}": Capacity(f"region-{index % 3}", f"h{index}", 1.0) for index in range(count)
    }


def create_demands(cohort_sizes):
    loads = (estimate_load(JobConfig(cohort_size=size), MODEL_SIZE) for size in cohort_sizes)
    return {f"job-{index}": JobDemand(load, 2, ()) for index, load in enumerate(loads)}


def converge_plan(demands, capacities, rng=None):
    """With `rng`, only some leaders store their part of each plan."""
    for _ in range(100):
        plan = plan_aggregators(demands, capacities)
        if not (changed := [key for key in plan if plan[key] != demands[key].names]):
            return demands
        for key in rng.sample(changed, rng.randint(1, len(changed))) if rng else changed:
            demands = demands | {key: demands[key]._replace(names=plan[key])}
    raise AssertionError("the plan does not converge")


def sum_loads(demands):
    loads = Counter()
    for demand in demands.values():
        loads.update(dict.fromkeys(demand.names, demand.load / len(demand.names)))
    return loads


def test_jobs_get_aggregators_by_size_in_every_region_and_evenly():
    capacities = create_capacities(72)
    demands = converge_plan(create_demands(COHORT_SIZES), capacities)
    assert [len(demand.names) for demand in demands.values()] == [12] * 3 + [4] * 6 + [3] * 15
    for demand in demands.values():
        assert len({capacities[name].failure_domain for name in demand.names}) == 3
    loads = sum_loads(demands)
    assert loads.keys() == capacities.keys()
    assert max(loads.values()) < 1.5 * loads.total() / len(loads)


def test_job_that_needs_every_aggregator_stores_no_names():
    assert plan_aggregators(create_demands([10]), create_capacities(3)) == {"job-0": ()}
    assert plan_aggregators(create_demands([6000]), create_capacities(8)) == {"job-0": ()}


def test_failure_moves_every_job_of_the_failed_region_and_keeps_its_other_aggregators():
    capacities = create_capacities(9)
    demands = converge_plan(create_demands([200] * 12), capacities)
    failed = {name for name, item in capacities.items() if item.failure_domain == "region-0"}
    capacities |= {name: capacities[name]._replace(weight=0) for name in failed}
    for job_id, names in plan_aggregators(demands, capacities).items():
        assert len(names) == 3
        assert failed.isdisjoint(names)
        assert set(demands[job_id].names) - failed <= set(names)


@pytest.mark.parametrize(("weight", "job_count"), [(0.9, 8), (0.3, 4)])
def test_only_a_much_busier_aggregator_loses_jobs(weight, job_count):
    capacities = create_capacities(9)
    demands = converge_plan(create_demands([200] * 24), capacities)
    capacities["a0"] = capacities["a0"]._replace(weight=weight)
    demands = converge_plan(demands, capacities)
    assert sum("a0" in demand.names for demand in demands.values()) == job_count


@pytest.mark.parametrize("seed", range(60))
def test_plan_converges_when_the_leaders_write_in_any_order(seed):
    rng = random.Random(seed)
    capacities = {
        f"a{index}": Capacity(rng.choice("abcd"), rng.choice("xyz"), rng.choice([0, 0.3, 1, 1]))
        for index in range(rng.randint(4, 16))
    }
    demands = {
        f"job-{index}": JobDemand(
            rng.lognormvariate(0, 1), rng.randint(2, 3), tuple(rng.sample([*capacities, "gone"], 3))
        )
        for index in range(rng.randint(1, 24))
    }
    ready_domains = {item.failure_domain for item in capacities.values() if item.weight}
    for demand in converge_plan(demands, capacities, rng).values():
        chosen = [capacities[name] for name in demand.names or capacities]
        domains = {item.failure_domain for item in chosen if item.weight}
        assert len(domains) >= min(demand.domain_count + 1, len(ready_domains))
