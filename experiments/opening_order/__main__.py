"""Two aggregators that are as busy as the main job's twelve on separate machines.

    python -m experiments.opening_order queue,release,prefetch

The argument names the rules that stay on, or `none`. `threads` moves the handshakes and the long
TLS writes to threads. A run needs 10 cores. Times are seconds from the opening, in rounds 4 to 12.
"""

import asyncio
import json
import os
from pathlib import Path

import numpy as np
import psutil
import typer

from benchmarks.time_to_target.host_samples import read_process
from benchmarks.time_to_target.phases import read_events, read_trace, split_seconds
from rookfl.client.http.transport import HttpTransport
from rookfl.core.config import JobConfig
from rookfl.simulator.devices.participation import Target
from rookfl.simulator.model import create_model
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.simulation import Simulation
from rookfl.tensors import encode_tensors
from testkit.clusters import create_operator, start_cluster

_JOB_ID = "model"
_ROUND_IDS = range(4, 13)
_SLOW_BYTES_PER_SECOND = 3e6 / 8


def read_cpu_seconds(cluster):
    """Return the aggregators' mean times: of the event loop, and of the process."""
    process_ids = map(cluster.get_process_ids().get, cluster.aggregator_names)
    samples = [read_process(psutil.Process(item), "aggregator") for item in process_ids]
    return np.mean([(item["loop_seconds"], item["cpu_seconds"]) for item in samples], axis=0)


async def run_job(cluster, cohort_size, seed):
    scenario = Scenario(
        seed=seed,
        available_count=cohort_size * 800 // 6,
        deltas="synthetic",
        trace_directory=str(cluster.directory / "trace"),
    )
    target = Target(cluster.device_urls, _JOB_ID, cluster.device_key, cluster.ca_file)
    async with HttpTransport(cluster.ca_file) as transport, asyncio.TaskGroup() as tasks:
        operator, samples = create_operator(cluster, transport), []
        model = encode_tensors(create_model("large", seed))
        config = JobConfig(cohort_size=cohort_size, min_row_fraction=1 / 16)
        await operator.create_job(_JOB_ID, config, model)
        phones = tasks.create_task(Simulation(scenario, target, 5).run())
        for version in (_ROUND_IDS[0] - 1, _ROUND_IDS[-1]):
            await operator.wait_for_version(_JOB_ID, version, 150)
            samples.append(read_cpu_seconds(cluster))
        await asyncio.sleep(2)
        phones.cancel()
    return (samples[1] - samples[0]) / len(_ROUND_IDS)


def summarize_round(events, members):
    opened_at, rows = events["is open"][0], []
    for member in members:
        assigned, downloaded = member.marks["assigned"], member.marks["downloaded"]
        is_slow = member.download_bytes_per_second < _SLOW_BYTES_PER_SECOND
        rows.append(
            (assigned.unix_time - opened_at, split_seconds(assigned, downloaded)[2], is_slow)
        )
    assigned_seconds, wait_seconds, is_slow = np.transpose(rows)
    return {
        "assigned": assigned_seconds.mean(),
        "download_wait": wait_seconds.mean(),
        "slow_delay": np.average(assigned_seconds + wait_seconds, weights=is_slow),
        "93% received": np.percentile(events["arrival"], 93) - opened_at,
        "closed": events["is draining"][0] - opened_at,
        "counted": len(rows),
        "slow_counted": is_slow.sum(),
    }


def run_experiment(rules: str, cohort_size: int = 1500, seed: int = 1):
    os.environ["OPENING_RULES"] = rules
    os.environ["PYTHONPATH"] = f"{Path(__file__).parent}:{os.environ.get('PYTHONPATH', '')}"
    with start_cluster(2, use_tls=True, selector_count=2) as cluster:
        loop_seconds, cpu_seconds = asyncio.run(run_job(cluster, cohort_size, seed))
        times, _ = read_events(cluster.directory, _JOB_ID)
        members, _ = read_trace(cluster.directory, _JOB_ID)
    rows = [summarize_round(times[key], members[key]) for key in _ROUND_IDS if members[key]]
    summary = {key: np.mean([row[key] for row in rows]) for key in rows[0]}
    summary |= {"loop": loop_seconds, "cpu": cpu_seconds}
    print(rules, json.dumps({key: round(value, 2) for key, value in summary.items()}))


if __name__ == "__main__":
    typer.run(run_experiment)
