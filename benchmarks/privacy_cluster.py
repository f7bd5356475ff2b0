"""Trains a private job on a local cluster through two node failures, and in one process."""

import json
from typing import Annotated

import numpy as np
import typer
from msgspec import structs

from benchmarks.accuracy.cases import CASES
from benchmarks.accuracy.cluster import train_preset
from benchmarks.privacy import create_job_table, run_private_job
from rookfl.protocol.job_config import convert_job_config
from testkit.cluster_training import summarize_versions


def run_benchmark(
    epsilon: float = 5,
    cohort_size: int = 6000,
    round_count: Annotated[int, typer.Option("--rounds", min=5)] = 30,
    time_scale: Annotated[float, typer.Option(min=0.01, help="Lower it on few cores.")] = 1.0,
    process_count: Annotated[int, typer.Option(min=1)] = 12,
) -> None:
    """The last line is JSON."""
    case = CASES["default"]
    table = create_job_table(cohort_size, epsilon=epsilon, round_count=round_count)
    config = convert_job_config(table | {"max_version": round_count})
    scenario = structs.replace(case.scenario, time_scale=time_scale)
    rows = train_preset(config, scenario, "small", process_count, kills_nodes=True)
    published = [a.accuracies for a in run_private_job(case, table) if a.accuracies]
    summary = summarize_versions(rows) | {"in_process_accuracy": np.mean(published[-5:])}
    print(json.dumps({name: round(value, 2) for name, value in summary.items()}))


if __name__ == "__main__":
    typer.run(run_benchmark)
