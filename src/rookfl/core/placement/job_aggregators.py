"""Which aggregators work for each job (journal/job-aggregators.md)."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from functools import lru_cache
from typing import NamedTuple

from rookfl.core.config import JobConfig
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.nodes import Node
from rookfl.tensors.quantization import CODE_BITS

# With a small model, a process handles the bursts of a round with this many invited devices.
_DEVICES_PER_AGGREGATOR = 700
# A device's connections and requests cost as much as an upload of this size.
_DEVICE_COST_BYTES = 3e6
# What a job's files and checkpoints cost each of its aggregators, as a `JobDemand.load`.
_FIXED_LOAD = 0.1
# A move costs the waiting devices a connection, and the new aggregator the job's files.
_MOVE_COST_FACTOR = 1.3


class JobDemand(NamedTuple):
    # In aggregators that the job could keep busy.
    load: float
    # That of a checkpoint's holders.
    domain_count: int
    # Those of its present aggregators. A job that has all has none.
    names: tuple[str, ...]


class Capacity(NamedTuple):
    failure_domain: str
    host: str
    # 0 unless the aggregator is ready and not set aside.
    weight: float


def estimate_load(config: JobConfig, model_size: int) -> float:
    upload_size = model_size * CODE_BITS.get(config.assigned_upload_encoding, 32) / 32
    return config.cohort_size * (1 + upload_size / _DEVICE_COST_BYTES) / _DEVICES_PER_AGGREGATOR


def plan_job_aggregators(
    jobs: Iterable[Job], nodes: Iterable[Node], weights: Mapping[str, float]
) -> Mapping[str, tuple[str, ...]]:
    """`weights` is by instance. A job without rounds is omitted, as are all without `weights`."""
    capacities = tuple(
        (n.name, Capacity(n.failure_domain, n.host, round(weights.get(n.instance, 0), 1)))
        for n in nodes
        if n.role == "aggregator"
    )
    demands = tuple(
        (job.job_id, _describe_demand(job))
        for job in jobs
        if weights and (job.selecting_round or job.live_rounds)
    )
    return _plan_cached(demands, capacities)


def _describe_demand(job: Job) -> JobDemand:
    load = estimate_load(job.config, job.latest.model_size)
    return JobDemand(load, job.config.checkpoint_replica_count + 1, job.aggregator_names or ())


@lru_cache(maxsize=1)
def _plan_cached(
    demands: tuple[tuple[str, JobDemand], ...], capacities: tuple[tuple[str, Capacity], ...]
) -> Mapping[str, tuple[str, ...]]:
    return plan_aggregators(dict(demands), dict(capacities))


def plan_aggregators(
    demands: Mapping[str, JobDemand], capacities: Mapping[str, Capacity]
) -> dict[str, tuple[str, ...]]:
    """Return each job's `JobDemand.names`. `demands` is by job ID, and `capacities` by name.

    Each job in turn takes the least loaded aggregators. Every leader computes the same plan and
    stores its own jobs' part, so jobs that start together do not choose the same aggregators.
    """
    counts = {job_id: min(_count_aggregators(d), len(capacities)) for job_id, d in demands.items()}
    shares = {key: _FIXED_LOAD + d.load / max(1, counts[key]) for key, d in demands.items()}
    loads, plan = defaultdict[str, float](float), {}
    for job_id, demand in demands.items():
        for name in demand.names:
            loads[name] += shares[job_id]
    for job_id in sorted(demands, key=lambda key: (-demands[key].load, key)):
        demand, share = demands[job_id], shares[job_id]
        for name in demand.names:
            loads[name] -= share
        costs = {
            name: round((loads[name] + share) / (capacity.weight or 1), 6)
            * (1 if name in demand.names else _MOVE_COST_FACTOR)
            for name, capacity in capacities.items()
        }
        names = _choose_aggregators(counts[job_id], demand.domain_count + 1, costs, capacities)
        for name in names:
            loads[name] += share
        plan[job_id] = () if len(names) == len(capacities) else tuple(sorted(names))
    return plan


def _count_aggregators(demand: JobDemand) -> int:
    """With one more than a checkpoint needs, the loss of a domain leaves a job its replicas."""
    return max(demand.domain_count + 1, math.ceil(demand.load))


def _choose_aggregators(
    count: int, domain_count: int, costs: Mapping[str, float], capacities: Mapping[str, Capacity]
) -> list[str]:
    domain_counts, host_counts = Counter[str](), Counter[str]()

    def get_rank(name: str) -> tuple[bool, bool, float, int, int, str]:
        domain, host, weight = capacities[name]
        repeats_domain = domain in domain_counts and len(domain_counts) < domain_count
        return (
            not weight,
            repeats_domain,
            costs[name],
            domain_counts[domain],
            host_counts[host],
            name,
        )

    remaining, names = set(capacities), []
    for _ in range(count):
        names.append(name := min(remaining, key=get_rank))
        remaining.remove(name)
        domain_counts[capacities[name].failure_domain] += 1
        host_counts[capacities[name].host] += 1
    return names
