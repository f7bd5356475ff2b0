"""The steps of the 8 MB model's rounds over real TCP in three regions (journal/regional-rounds.md).

    python -m experiments.regional_rounds OUTPUT_DIRECTORY --mtu 60000

Each node has a network namespace, and the regions are 60, 100 and 150 ms apart. Unlike
`round_gap`, it has the kernel's congestion control and windows. Four cores carry the defaults.
"""

import asyncio
from pathlib import Path

import typer

from benchmarks.portfolio.regions import RegionalCluster
from experiments.round_gap import JOB_ID, summarize_logs
from rookfl.client.http.transport import HttpTransport
from rookfl.cluster.local import LOG_FILE
from rookfl.core.config import JobConfig
from rookfl.simulator.devices.participation import Target
from rookfl.simulator.model import create_model
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.simulation import Simulation
from rookfl.tensors import encode_tensors
from testkit.clusters import create_operator
from testkit.network import enter_private_namespaces

_TIMEOUT_SECONDS = 280


async def disconnect_region(cluster, region, round_id):
    """Cut `region` off for good, as soon as the leader has logged the close of `round_id`."""
    paths = [cluster.directory / name / LOG_FILE for name in cluster.node_names]
    text = f"round {round_id} is draining"
    while not any(text in path.read_text() for path in paths):  # noqa: ASYNC110
        await asyncio.sleep(0.02)
    cluster.set_region_connected(region, False)


def create_workload(cohort_size, time_scale):
    """The quorum is half of the cohort, as in the main job."""
    config = JobConfig(
        cohort_size=cohort_size, check_in_period_seconds=0, selection_window_seconds=1
    )
    scenario = Scenario(
        available_count=5 * cohort_size,
        ramp_up_seconds=3,
        time_scale=time_scale,
        deltas="synthetic",
    )
    return config, scenario


async def run_job(cluster, cohort_size, version_count, time_scale, lost_region):
    config, scenario = create_workload(cohort_size, time_scale)
    target = Target(cluster.device_urls, JOB_ID, cluster.device_key, cluster.ca_file)
    async with (
        asyncio.timeout(_TIMEOUT_SECONDS),
        HttpTransport(cluster.ca_file) as transport,
        asyncio.TaskGroup() as tasks,
    ):
        operator = create_operator(cluster, transport)
        await operator.create_job(JOB_ID, config, encode_tensors(create_model("large", 1)))
        phones = tasks.create_task(Simulation(scenario, target, 2).run())
        if lost_region is not None:
            await disconnect_region(cluster, lost_region, version_count // 2 + 1)
        while (await operator.get_job(JOB_ID)).latest.version < version_count:  # noqa: ASYNC110
            await asyncio.sleep(1)
        await asyncio.sleep(2)
        phones.cancel()
        assert (await operator.verify_version(JOB_ID, version_count)).is_rederived


def run_experiment(
    output_directory: Path,
    aggregator_count: int = 6,
    cohort_size: int = 300,
    version_count: int = 8,
    time_scale: float = 2.0,
    mtu: int = 1500,
    lost_region: int | None = None,
):
    enter_private_namespaces()
    cluster = RegionalCluster(output_directory, aggregator_count, 0)
    cluster._network.set_mtu(mtu)
    with cluster:
        asyncio.run(run_job(cluster, cohort_size, version_count, time_scale, lost_region))
    summarize_logs(list(output_directory.glob(f"*/{LOG_FILE}")))


if __name__ == "__main__":
    typer.run(run_experiment)
