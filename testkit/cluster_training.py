"""Trains a job on a local cluster with simulated phones, and verifies every version."""

import asyncio
import json
import signal

import numpy as np
from msgspec import structs
from threadpoolctl import threadpool_limits

from rookfl.client.http.transport import HttpTransport
from rookfl.simulator.devices.participation import Target
from rookfl.simulator.simulation import Simulation
from rookfl.simulator.virtual.timeline import PARAMETER_COUNT
from rookfl.tensors import decode_tensors, encode_tensors
from testkit.clusters import create_operator, start_cluster

JOB_ID = "accuracy"
# The phones of the open round and of the two cohorts that are invited ahead cannot join another.
_PHONES_PER_INVITATION = 4
_VERSION_TIMEOUT_SECONDS = 900
_NODE_TIMEOUT_SECONDS = 6.0


async def kill_nodes(cluster, operator, config):
    """Kill an aggregator, and later the leader, in the middle of a round. Neither returns."""
    for fraction in (1 / 4, 1 / 2):
        await operator.wait_for_version(JOB_ID, int(fraction * config.max_version))
        while (await operator.get_job(JOB_ID)).progress.update_count < config.quorum // 2:  # noqa: ASYNC110
            await asyncio.sleep(0.2)
        leader = (await operator.get_cluster()).leader
        name = cluster.aggregator_names[0] if fraction < 1 / 2 else leader
        await asyncio.to_thread(cluster.stop_node, name, signal.SIGKILL)
        print(f"killed {name}", flush=True)


async def evaluate_versions(operator, config, scenario, compute_accuracies):
    """Verify and score every version. Times are in simulated seconds since the first opening."""
    blob_cache, ended_rounds, rows = {}, {}, []
    for version in range(1, config.max_version + 1):
        record = await operator.wait_for_version(JOB_ID, version, _VERSION_TIMEOUT_SECONDS)
        job = await operator.get_job(JOB_ID)
        ended_rounds |= {round_.round_id: round_ for round_ in job.ended_rounds}
        verification = await operator.verify_version(JOB_ID, version, blob_cache)
        model = decode_tensors(await operator.get_model(JOB_ID, version))
        accuracies = await asyncio.to_thread(compute_accuracies, model)
        round_ = ended_rounds[record.round_id]
        seconds = round_.phase_started_at - ended_rounds[1].opened_at
        rows.append(
            {
                "version": version,
                "round_id": record.round_id,
                "seconds": round(seconds * scenario.time_scale, 1),
                "invited_count": round_.invited_count,
                "update_count": verification.update_count,
                "is_rederived": verification.is_rederived,
                "accuracy": round(np.mean(accuracies), 2),
                "worst_dialect_accuracy": round(min(accuracies), 2),
            }
        )
        print(json.dumps(rows[-1]), flush=True)
    return rows


async def train_on_cluster(
    cluster,
    config,
    scenario,
    model,
    compute_accuracies,
    process_count,
    kills_nodes=False,
    **simulation_options,
):
    """Return one row per version. `config` and `scenario` are in simulated seconds."""
    config = structs.replace(
        config,
        deadline_seconds=config.deadline_seconds / scenario.time_scale,
        selection_window_seconds=config.selection_window_seconds / scenario.time_scale,
    )
    scenario = structs.replace(
        scenario,
        available_count=int(_PHONES_PER_INVITATION * config.cohort_size),
        ramp_up_seconds=10,
        emulated_model_size=4 * PARAMETER_COUNT,
    )
    target = Target(cluster.device_urls, JOB_ID, cluster.device_key)
    async with HttpTransport() as transport, asyncio.TaskGroup() as tasks:
        operator = create_operator(cluster, transport)
        await operator.create_job(JOB_ID, config, encode_tensors(model))
        simulation = tasks.create_task(
            Simulation(scenario, target, process_count, **simulation_options).run()
        )
        if kills_nodes:
            tasks.create_task(kill_nodes(cluster, operator, config))
        rows = await evaluate_versions(operator, config, scenario, compute_accuracies)
        simulation.cancel()
    return rows


def train_on_new_cluster(*arguments, **options):
    """Call `train_on_cluster` with three new coordinators and four new aggregators."""
    threadpool_limits(1)
    with start_cluster(aggregator_count=4, node_timeout_seconds=_NODE_TIMEOUT_SECONDS) as cluster:
        return asyncio.run(train_on_cluster(cluster, *arguments, **options))


def summarize_versions(rows, last_version_count=5):
    return {
        "accuracy": np.mean([row["accuracy"] for row in rows[-last_version_count:]]),
        "seconds_per_version": rows[-1]["seconds"] / len(rows),
        "mean_update_count": np.mean([row["update_count"] for row in rows]),
        "abandoned_count": rows[-1]["round_id"] - len(rows),
        "rederived_count": sum(row["is_rederived"] for row in rows),
    }
