"""Trains the default recipe on a local cluster, with simulated phones that train for real.

    python -m benchmarks.accuracy.cluster [--preset large] [--kill]

The last line is JSON. With the small model, it compares the run with the in-process one.
"""

import asyncio
import json
import signal
import tempfile
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from msgspec import structs
from threadpoolctl import threadpool_limits

from benchmarks.accuracy.cases import CASES
from benchmarks.accuracy.centralized import compute_bayes_accuracy
from benchmarks.accuracy.in_process import run_recipe
from benchmarks.accuracy.recipes import create_default_recipe
from rookfl.client.operator import OperatorClient
from rookfl.client.transport import HttpTransport
from rookfl.cluster.local import LocalCluster
from rookfl.core.tensors import decode_tensors, encode_tensors
from rookfl.simulator.language import Language
from rookfl.simulator.model import Preset, compute_accuracies, create_model
from rookfl.simulator.participation import Target
from rookfl.simulator.simulation import Simulation
from testkit.timeline import PARAMETER_COUNT

JOB_ID = "accuracy"
# Phones that are still busy with one round cannot join the next one.
_PHONES_PER_INVITATION = 1.4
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


async def evaluate_versions(operator, config, scenario):
    """Verify and score every version. Times are in simulated seconds since the first opening."""
    held_out_set = Language(scenario.language_seed).generate_held_out_set()
    blob_cache, ended_rounds, rows = {}, {}, []
    for version in range(1, config.max_version + 1):
        record = await operator.wait_for_version(JOB_ID, version, _VERSION_TIMEOUT_SECONDS)
        job = await operator.get_job(JOB_ID)
        ended_rounds |= {round_.round_id: round_ for round_ in job.ended_rounds}
        verification = await operator.verify_version(JOB_ID, version, blob_cache)
        model = decode_tensors(await operator.get_model(JOB_ID, version))
        accuracies = await asyncio.to_thread(compute_accuracies, model, held_out_set)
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


async def train_on_cluster(cluster, config, scenario, preset, process_count, kills_nodes=False):
    """Return one row per version. `config` and `scenario` are in simulated seconds."""
    config = structs.replace(
        config,
        deadline_seconds=config.deadline_seconds / scenario.time_scale,
        check_in_period_seconds=0,
        selection_window_seconds=1 / scenario.time_scale,
    )
    scenario = structs.replace(
        scenario,
        available_count=int(_PHONES_PER_INVITATION * config.cohort_size),
        ramp_up_seconds=10,
        emulated_model_size=4 * PARAMETER_COUNT,
    )
    target = Target(cluster.device_urls, JOB_ID, cluster.device_key)
    async with HttpTransport() as transport, asyncio.TaskGroup() as tasks:
        operator = OperatorClient(cluster.operator_urls, cluster.operator_token, transport)
        model_content = encode_tensors(create_model(preset, scenario.seed))
        await operator.create_job(JOB_ID, config, model_content)
        simulation = tasks.create_task(Simulation(scenario, target, process_count).run())
        if kills_nodes:
            tasks.create_task(kill_nodes(cluster, operator, config))
        rows = await evaluate_versions(operator, config, scenario)
        simulation.cancel()
    return rows


def run_benchmark(
    preset: Preset = "small",
    round_count: Annotated[int, typer.Option("--rounds", min=5)] = 32,
    time_scale: Annotated[float, typer.Option(min=0.01, help="Lower it on few cores.")] = 1.0,
    process_count: Annotated[int, typer.Option(min=1)] = 12,
    kills_nodes: Annotated[bool, typer.Option("--kill")] = False,
    seed: int = 1,
) -> None:
    """Train at full size on three coordinators and four aggregators."""
    threadpool_limits(1)
    case = CASES["default"].replace_seed(seed)
    config = create_default_recipe(max_version=round_count)
    scenario = structs.replace(case.scenario, time_scale=time_scale)
    with (
        tempfile.TemporaryDirectory(prefix="rookfl-accuracy-") as directory,
        LocalCluster.create(
            Path(directory), aggregator_count=4, node_timeout_seconds=_NODE_TIMEOUT_SECONDS
        ) as cluster,
    ):
        rows = asyncio.run(
            train_on_cluster(cluster, config, scenario, preset, process_count, kills_nodes)
        )
    summary = {
        "bayes_accuracy": compute_bayes_accuracy(Language(scenario.language_seed)),
        "accuracy": np.mean([row["accuracy"] for row in rows[-5:]]),
        "seconds_per_version": rows[-1]["seconds"] / round_count,
        "mean_update_count": np.mean([row["update_count"] for row in rows]),
        "abandoned_count": rows[-1]["round_id"] - round_count,
        "rederived_count": sum(row["is_rederived"] for row in rows),
    }
    if preset == "small":
        attempts = run_recipe(case, config, round_count, "test")
        summary |= {
            "in_process_accuracy": np.mean([attempt.accuracies for attempt in attempts[-5:]]),
            "in_process_seconds_per_version": np.mean([attempt.seconds for attempt in attempts]),
            "in_process_mean_update_count": np.mean([attempt.update_count for attempt in attempts]),
        }
    print(json.dumps({name: round(value, 2) for name, value in summary.items()}))


if __name__ == "__main__":
    typer.run(run_benchmark)
