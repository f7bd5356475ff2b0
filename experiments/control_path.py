"""The commits between two rounds, on the virtual clock (journal/control-path.md).

    python -m experiments.control_path --commit-seconds 0.3 --store-seconds 1.3

No step costs CPU time. Each of the leader's transactions and stores takes the given time, and a
commit like that of a job's pacing starts at random times. A cohort is invited `lead_seconds` early.
"""

import asyncio
import json
import random
import statistics
from unittest import mock

import typer
from msgspec import structs

from rookfl.coordinator.leader import derivation
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.rounds import pipeline
from rookfl.storage.state.job_records import load_job
from tests.state_machine.budgeted_fleet import JOB_ID, run_fleet
from tests.state_machine.environment import Connection
from tests.state_machine.scenarios import get_leader_host


async def run_background_commits(view, interval_seconds, rng):
    while True:
        await asyncio.sleep(rng.expovariate(1 / interval_seconds))
        async with view.lock_job(JOB_ID):
            job, key = view.snapshot.jobs[JOB_ID], f"state/jobs/{JOB_ID}"
            job = structs.replace(job, selection_seconds=job.selection_seconds + 1e-6)
            await view.commit(view.snapshot.get_expected(key), {key: job})


def run_experiment(
    commit_seconds: float = 0.3,
    store_seconds: float = 1.3,
    background_interval_seconds: float = 4.0,
    lead_seconds: float = 4.0,
    round_count: int = 30,
    seed: int = 0,
):
    run_transaction, store_publication = (
        Connection.run_transaction,
        BlobReplicator.store_publication,
    )

    async def run_slow_transaction(connection, transaction):
        is_commit = any(key.startswith("state/jobs/") for key in transaction.puts)
        await asyncio.sleep(is_commit * commit_seconds / 2)
        reply = await run_transaction(connection, transaction)
        await asyncio.sleep(is_commit * commit_seconds / 2)
        return reply

    async def store_slowly(*arguments):
        await asyncio.sleep(store_seconds)
        return await store_publication(*arguments)

    async def measure_gaps(fleet):
        view, rounds, opening_times = get_leader_host(fleet.environment).view, {}, {}

        def record_rounds(_, values):
            job = load_job(values, JOB_ID)
            rounds.update((round_.round_id, round_) for round_ in job.ended_rounds)
            if job.active_round:
                opening_times.setdefault(job.active_round.round_id, view.clock.get_time())

        fleet.environment.write_listeners.append(record_rounds)
        commits = run_background_commits(view, background_interval_seconds, random.Random(seed))
        task = asyncio.create_task(commits)
        await fleet.wait_until(lambda job: job.latest.version > round_count)
        task.cancel()
        gaps = [opening_times[n + 1] - rounds[n].closed_at for n in range(3, round_count)]
        quantiles = statistics.quantiles(gaps, n=10)
        print(json.dumps({"median": round(quantiles[4], 2), "p90": round(quantiles[8], 2)}))

    with (
        mock.patch.object(derivation, "_MIN_PARALLEL_MODEL_SIZE", 0),
        mock.patch.object(pipeline, "_LEAD_MARGIN_SECONDS", lead_seconds),
        mock.patch.object(Connection, "run_transaction", run_slow_transaction),
        mock.patch.object(BlobReplicator, "store_publication", store_slowly),
    ):
        run_fleet(measure_gaps)


if __name__ == "__main__":
    typer.run(run_experiment)
