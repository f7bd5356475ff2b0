"""Three jobs on aggregator links whose queues delay heartbeats (journal/overload-control.md).

    python -m experiments.congested_links DIRECTORY

The last line is JSON. DIRECTORY keeps the nodes' logs, which list the deaths and the shard moves.
"""

import asyncio
import json
from pathlib import Path
from unittest import mock

import numpy as np
import typer

from benchmarks.placement import _FAST_PHONES
from benchmarks.scaling import create_cluster
from rookfl.client.http.transport import HttpTransport
from rookfl.core.config import JobConfig
from rookfl.core.records.rounds import Phase
from rookfl.simulator.devices.participation import Target
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.simulation import Simulation
from rookfl.tensors import encode_tensors
from testkit.clusters import create_operator
from testkit.network import Network, enter_private_namespaces

_JOB_IDS = [f"job-{index}" for index in range(3)]
_CONFIG = JobConfig(cohort_size=500, quorum=166, check_in_period_seconds=10)
_MEGABYTES_PER_SECOND = {f"machine-{index}": 12 for index in range(3)} | {
    f"coordinator-{index}": 300 for index in range(3)
}
_RATE_LIMIT = "tbf rate {}mbps burst 1mb latency 1500ms"


async def run_jobs(cluster, seconds):
    values = np.random.default_rng(1).normal(size=(2048, 256))
    model = encode_tensors({"weight": values.astype(np.float32)})
    async with HttpTransport(cluster.ca_file) as transport, asyncio.TaskGroup() as tasks:
        operator, simulations = create_operator(cluster, transport), []
        for job_id in _JOB_IDS:
            await operator.create_job(job_id, _CONFIG, model)
        for seed, job_id in enumerate(_JOB_IDS):
            scenario = Scenario(
                seed=seed,
                available_count=3000,
                ramp_up_seconds=1,
                deltas="synthetic",
                groups=(_FAST_PHONES,),
            )
            target = Target(cluster.device_urls, job_id, cluster.device_key, cluster.ca_file)
            simulations.append(tasks.create_task(Simulation(scenario, target, 1).run()))
        await asyncio.sleep(seconds)
        jobs = [await operator.get_job(job_id) for job_id in _JOB_IDS]
        for task in simulations:
            task.cancel()
    rounds = [round_ for job in jobs for round_ in job.ended_rounds]
    published = [round_ for round_ in rounds if round_.phase is Phase.PUBLISHED]
    return {
        "versions": [job.latest.version for job in jobs],
        "update_count": sum(round_.update_count for round_ in published),
        "abandoned_count": len(rounds) - len(published),
    }


def run_experiment(directory: Path, seconds: float = 120) -> None:
    enter_private_namespaces()
    network = Network(list(_MEGABYTES_PER_SECOND))
    with (
        mock.patch("testkit.network.format_rate_limit", _RATE_LIMIT.format),
        create_cluster(directory, network, _MEGABYTES_PER_SECOND, 2, False) as cluster,
    ):
        summary = asyncio.run(run_jobs(cluster, seconds))
    print(json.dumps(summary))


if __name__ == "__main__":
    typer.run(run_experiment)
