"""Trains generated cases in private jobs, and prints the largest loss of accuracy."""

import itertools
import json
from typing import Annotated

import typer
from msgspec import structs

from benchmarks.generality.cases import generate_cases
from benchmarks.generality.runs import create_job, run_job
from benchmarks.generality.task import CaseTask
from benchmarks.generality.variants import FAULTS, FaultyTask
from benchmarks.privacy import create_job_table
from rookfl.core.versions.rollback import derive_rollback
from rookfl.protocol.job_config import convert_job_config
from rookfl.simulator.virtual.job import VirtualJob
from testkit.workers import create_worker_pool


class UnlimitedJob(VirtualJob):
    """Every update counts as a new device's, since a case's phones stand for a larger fleet."""

    def derive_version(self, round_id, plan, accumulator):
        for index, entry in accumulator.entries.items():
            pseudonym = f"{self.manifest.version:024x}{int(index):08x}"
            accumulator.entries[index] = structs.replace(entry, pseudonym=pseudonym)
        return super().derive_version(self.manifest.round_id + 1, plan, accumulator)

    def restore_latest_model(self):
        record, blobs = self.latest.record, self.latest.blobs
        arguments = record, self.manifest, self.config, record.version, blobs[record.model_digest]
        self.set_latest(derive_rollback(*arguments, privacy_state=blobs[record.privacy_digest]))


def run_case(case, epsilon, arm, round_count):
    fine_tune = False if case.start == "random" else None
    config = convert_job_config(
        create_job_table(6000, fine_tune, epsilon=epsilon, round_count=round_count)
    )
    task = FaultyTask(case, "test", arm) if arm in FAULTS else CaseTask(case, "test")
    job = create_job(case, config, task, UnlimitedJob)
    if arm == "rollback":
        round_count //= 2
        run_job(job, round_count)
        job.restore_latest_model()
    run = run_job(job, round_count)
    start = run.accuracies[0]
    result = {"start": start, "max_drop": start - min(run.accuracies), "accuracy": run.accuracy}
    result = {name: round(value, 2) for name, value in result.items()}
    return {"case": case.name, "epsilon": epsilon, "arm": arm} | result


def run_experiment(
    patterns: list[str],
    epsilons: Annotated[list[float], typer.Option("--epsilon")],
    arms: Annotated[list[str], typer.Option("--arm", help="default, rollback or a fault.")],
    seed: int = 2,
    round_count: int = 200,
    process_count: int | None = None,
) -> None:
    """A rollback happens halfway, and is then the start."""
    runs = itertools.product(generate_cases(seed, patterns), epsilons, arms)
    with create_worker_pool(process_count) as executor:
        for future in [executor.submit(run_case, *run, round_count) for run in runs]:
            print(json.dumps(future.result()), flush=True)


if __name__ == "__main__":
    typer.run(run_experiment)
