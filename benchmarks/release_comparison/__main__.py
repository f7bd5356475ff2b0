"""Runs the default settings of two source trees with the same seeds, and compares their costs.

    mkdir OLD && git archive d4def0b | tar x -C OLD
    python -m benchmarks.release_comparison OUTPUT_DIRECTORY OLD . lstm-small --seed 31 --seed 32

A run has the costs until the version from which it keeps its target, and in parentheses those until
the mean of three versions first reaches it. A missed target costs infinity.
"""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import typer

from benchmarks.accuracy.metrics import TARGET_GAP, interpolate_costs, summarize_run
from benchmarks.release_comparison import curve
from rookfl.simulator.virtual.job import Attempt
from testkit.workers import limit_numeric_threads

_MAX_ROUND_COUNT = 180


def record_curve(source_directory, workload, seed, output_file):
    """Run `curve` with the modules of `source_directory`, unless `output_file` exists."""
    if output_file.exists():
        return
    environment = os.environ | {"PYTHONPATH": f"{source_directory}/src:{source_directory}"}
    command = [sys.executable, "-P", curve.__file__, workload, str(seed), str(_MAX_ROUND_COUNT)]
    temporary_file = output_file.with_suffix(".tmp")
    with temporary_file.open("wb") as file:
        subprocess.run(command, env=environment, stdout=file, check=True)
    temporary_file.replace(output_file)


def compute_costs(curve_file, baseline):
    """Return the rounds, seconds and phone bytes until the target is kept, then first reached."""
    attempts = msgspec.json.Decoder(Attempt).decode_lines(curve_file.read_bytes())
    summary = summarize_run(attempts, [baseline])
    kept_costs = summary.rounds_to_target, summary.seconds_to_target, summary.phone_bytes_to_target
    return np.array([kept_costs, interpolate_costs(attempts, baseline - TARGET_GAP)])


def print_row(labels, costs):
    print(*labels, *(f"{kept:.4g} ({reached:.4g})" for kept, reached in costs.T), sep="\t")


def run_benchmark(
    output_directory: Annotated[
        Path, typer.Argument(help="Has one file per finished run, which is not run again.")
    ],
    old_directory: Path,
    new_directory: Path,
    workloads: Annotated[list[str], typer.Argument(help=", ".join(curve.BASELINES))],
    seeds: Annotated[list[int], typer.Option("--seed")],
) -> None:
    if unknown := set(workloads) - set(curve.BASELINES):
        raise typer.BadParameter(f"{sorted(unknown)} is not among {list(curve.BASELINES)}")
    limit_numeric_threads()
    output_directory.mkdir(parents=True, exist_ok=True)
    sources = {"old": old_directory.resolve(), "new": new_directory.resolve()}
    files = {
        (workload, seed, arm): output_directory / f"{workload}-{seed}-{arm}.jsonl"
        for seed in seeds
        for workload in workloads
        for arm in sources
    }
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        futures = [
            executor.submit(record_curve, sources[arm], workload, seed, file)
            for (workload, seed, arm), file in files.items()
        ]
        for future in futures:
            future.result()
    print("workload\tarm\tseed\trounds\tseconds\tphone_gb")
    for workload in workloads:
        means, baseline = {}, curve.BASELINES[workload]
        for arm in sources:
            rows = [compute_costs(files[workload, seed, arm], baseline) for seed in seeds]
            means[arm] = np.mean(rows, axis=0)
            for label, costs in zip([*seeds, "mean"], [*rows, means[arm]], strict=True):
                print_row([workload, arm, label], costs / [1, 1, 1e9])
        print_row([workload, "new/old", "mean"], (means["new"] / means["old"]).round(2))


if __name__ == "__main__":
    typer.run(run_benchmark)
