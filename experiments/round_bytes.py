"""The bytes between nodes per version, by request type (journal/round-bytes.md).

    python -m experiments.round_bytes OUTPUT_DIRECTORY --aggregator-count 12

It runs the cluster of `regional_rounds`. A `sitecustomize` module makes each process of a node log
its requests to peers. The first two versions of each job are omitted.
"""

import asyncio
import contextlib
import os
import time
from collections import Counter, defaultdict
from pathlib import Path

import psutil
import typer

from benchmarks.portfolio.regions import RegionalCluster
from experiments.regional_rounds import create_workload
from experiments.round_gap import summarize_logs
from rookfl.client.http.transport import HttpTransport
from rookfl.cluster.local import LOG_FILE
from rookfl.simulator.devices.participation import Target
from rookfl.simulator.model import PRESET_SIZES, create_model
from rookfl.simulator.simulation import Simulation
from rookfl.tensors import encode_tensors
from testkit.clusters import create_operator
from testkit.network import enter_private_namespaces

_WARM_UP_VERSION_COUNT = 2
_TIMEOUT_SECONDS = 400
_SITE_MODULE = """
import os, time
from rookfl.aggregator.shards import increments
from rookfl.core.placement import job_aggregators
from rookfl.node.peers.transport import HttpPeerTransport

job_aggregators._DEVICES_PER_AGGREGATOR /= {scale}
increments._BYTES_PER_VALUE /= {scale}
call = HttpPeerTransport.call

async def call_and_log(transport, peer_url, request):
    size, started_at = len(getattr(request, "content", b"")), time.time()
    try:
        reply = await call(transport, peer_url, request)
        size += len(reply)
        return reply
    finally:
        with open(os.environ["REQUEST_LOG"], "a") as file:
            print(started_at, time.time(), type(request).__name__, peer_url, size, file=file)

if "REQUEST_LOG" in os.environ:
    HttpPeerTransport.call = call_and_log
"""


def measure_cpu_seconds():
    """Return those of the nodes' processes and their children other than etcd, by role."""
    seconds = Counter()
    for process in psutil.Process().children():
        with contextlib.suppress(psutil.Error):
            for role in {"coordinator", "aggregator"} & {*process.cmdline()}:
                for item in (process, *process.children(recursive=True)):
                    seconds[role] += 0 if "etcd" in item.name() else sum(item.cpu_times()[:2])
    return seconds


async def run_jobs(cluster, job_count, cohort_size, version_count, time_scale):
    """Return the start and the end of the measured period, and its number of versions."""
    config, scenario = create_workload(cohort_size, time_scale)
    job_ids = [f"model-{index}" for index in range(job_count)]

    async def wait_for_version(version):
        while True:
            versions = [(await operator.get_job(job_id)).latest.version for job_id in job_ids]
            if min(versions) >= version:
                return time.time(), sum(versions), measure_cpu_seconds()
            await asyncio.sleep(0.5)

    async with (
        asyncio.timeout(_TIMEOUT_SECONDS),
        HttpTransport(cluster.ca_file) as transport,
        asyncio.TaskGroup() as tasks,
    ):
        operator, fleets = create_operator(cluster, transport), []
        for job_id in job_ids:
            await operator.create_job(job_id, config, encode_tensors(create_model("large", 1)))
            target = Target(cluster.device_urls, job_id, cluster.device_key, cluster.ca_file)
            fleets.append(tasks.create_task(Simulation(scenario, target, 1).run()))
        started_at, first_count, first_seconds = await wait_for_version(_WARM_UP_VERSION_COUNT)
        ended_at, last_count, last_seconds = await wait_for_version(version_count)
        for fleet in fleets:
            fleet.cancel()
        for job_id in job_ids:
            assert (await operator.verify_version(job_id, version_count)).is_rederived
    for role, seconds in sorted((last_seconds - first_seconds).items()):
        print(f"CPU seconds per version: {role} {seconds / (last_count - first_count):.2f}")
    return started_at, ended_at, last_count - first_count


def summarize_requests(cluster, started_at, ended_at, version_count):
    names = {cluster.read_node_config(name).peer_listener.url: name for name in cluster.node_names}
    rows = defaultdict(Counter)
    for name in cluster.node_names:
        for line in (cluster.directory / name / "requests.txt").read_text().splitlines():
            request_at, _, request_type, url, size = line.split()
            if started_at <= float(request_at) < ended_at and url in names:
                is_remote = cluster.regions[name] != cluster.regions[names[url]]
                key = f"{request_type}: {name.partition('-')[0]} to {names[url].partition('-')[0]}"
                for row in (rows[key], rows["all"]):
                    row.update({"count": 1, "remote" if is_remote else "local": int(size) / 1e6})
    print(f"{'Per version':55} {'requests':>9} {'MB within':>10} {'MB across':>10}")
    for key, row in sorted(rows.items()):
        count, local, remote = (
            row[field] / version_count for field in ("count", "local", "remote")
        )
        if local + remote >= 0.1:
            print(f"{key:55} {count:9.1f} {local:10.1f} {remote:10.1f}")


def run_experiment(
    output_directory: Path,
    aggregator_count: int = 12,
    job_count: int = 1,
    cohort_size: int = 300,
    version_count: int = 8,
    time_scale: float = 2.0,
    represented_cohort_size: int = 6000,
    hidden_size: int = PRESET_SIZES["large"][1],
):
    """A job has the aggregators and checkpoints of one with `represented_cohort_size`.

    A `hidden_size` of 896 gives 2 MB, with which a round waits for the network and not for cores.
    """
    PRESET_SIZES["large"] = PRESET_SIZES["large"][0], hidden_size
    enter_private_namespaces()
    cluster = RegionalCluster(output_directory, aggregator_count, 0)
    cluster._network.set_mtu(60_000)
    site_module = _SITE_MODULE.format(scale=represented_cohort_size / cohort_size)
    (output_directory / "sitecustomize.py").write_text(site_module)
    search_path = os.pathsep.join(
        [str(output_directory), *os.environ.get("PYTHONPATH", "").split()]
    )
    for name, prefix in cluster.command_prefixes.items():
        log_path = output_directory / name / "requests.txt"
        log_path.touch()
        prefix += ["env", f"PYTHONPATH={search_path}", f"REQUEST_LOG={log_path}"]
    with cluster:
        period = asyncio.run(run_jobs(cluster, job_count, cohort_size, version_count, time_scale))
    summarize_requests(cluster, *period)
    summarize_logs(list(output_directory.glob(f"*/{LOG_FILE}")))


if __name__ == "__main__":
    typer.run(run_experiment)
