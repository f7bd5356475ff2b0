"""Compares the defaults of two source trees on the virtual clock (journal/real-text-targets.md).

    mkdir OLD && git archive d4def0b | tar x -C OLD
    python -m benchmarks.real_text.comparison OUTPUT_DIRECTORY OLD . --seed 31 --seed 32

A run reaches the target at the first version from which all versions, and at least 5, are within
3 points of the baseline on test authors.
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

from benchmarks.accuracy.metrics import summarize_run
from rookfl.simulator.virtual.job import Attempt
from testkit.workers import limit_numeric_threads

# The centralized test accuracy (journal/large-lstm.md), and the length of a run.
BASELINES = {"lstm-small": 18.44, "transformer-small": 18.36, "lstm-large": 18.90}
_ROUND_COUNTS = {"lstm-small": 32, "transformer-small": 56}
_CURVE_SCRIPT = Path(__file__).with_name("curve.py")


def record_curve(source_directory, preset, seed, output_file):
    """Run `curve` with the modules of `source_directory`, unless `output_file` exists."""
    if output_file.exists():
        return
    environment = os.environ | {"PYTHONPATH": f"{source_directory}/src:{source_directory}"}
    command = [sys.executable, "-P", _CURVE_SCRIPT, preset, str(seed), str(_ROUND_COUNTS[preset])]
    temporary_file = output_file.with_suffix(".tmp")
    with temporary_file.open("wb") as file:
        subprocess.run(command, env=environment, stdout=file, check=True)
    temporary_file.replace(output_file)


def compute_costs(curve_file, baseline):
    """Return the rounds, seconds and phone GB to target, and the last 5 versions' accuracy."""
    attempts = msgspec.json.Decoder(Attempt).decode_lines(curve_file.read_bytes())
    summary = summarize_run(attempts, [baseline])
    gigabytes = summary.phone_bytes_to_target / 1e9
    return summary.rounds_to_target, summary.seconds_to_target, gigabytes, summary.accuracy


def run_benchmark(
    output_directory: Annotated[
        Path, typer.Argument(help="Has one file per finished run, which is not run again.")
    ],
    old_directory: Path,
    new_directory: Path,
    seeds: Annotated[list[int], typer.Option("--seed")],
) -> None:
    limit_numeric_threads()
    output_directory.mkdir(parents=True, exist_ok=True)
    sources = {"old": old_directory.resolve(), "new": new_directory.resolve()}
    files = {
        (preset, seed, arm): output_directory / f"{preset}-{seed}-{arm}.jsonl"
        for seed in seeds
        for preset in _ROUND_COUNTS
        for arm in sources
    }
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        futures = [
            executor.submit(record_curve, sources[arm], preset, seed, file)
            for (preset, seed, arm), file in files.items()
        ]
        for future in futures:
            future.result()
    print("preset\tarm\tseed\trounds\tseconds\tphone_gb\tlast_accuracy")
    for preset in _ROUND_COUNTS:
        medians = {}
        for arm in sources:
            rows = [compute_costs(files[preset, seed, arm], BASELINES[preset]) for seed in seeds]
            medians[arm] = np.median(rows, axis=0)
            for label, row in zip([*seeds, "median"], [*rows, medians[arm]], strict=True):
                print(preset, arm, label, "{:.1f}\t{:.0f}\t{:.0f}\t{:.2f}".format(*row), sep="\t")
        ratios = (medians["new"] / medians["old"])[:3]
        print(preset, "new/old", "median", *(f"{ratio:.2f}" for ratio in ratios), sep="\t")


if __name__ == "__main__":
    typer.run(run_benchmark)
