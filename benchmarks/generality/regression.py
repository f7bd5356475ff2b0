"""Compares the default arm of every recorded case with d4def0b (journal/format-6-runs.md)."""

import csv
import fnmatch
import gc
import time
from concurrent.futures import as_completed
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import typer

from benchmarks.generality.cases import generate_cases, omit_link_classes
from benchmarks.generality.centralized import compute_baseline, prepare_case
from benchmarks.generality.runs import Run, run_arm
from testkit.workers import create_worker_pool

BASELINE_FILE = Path(__file__).parents[2] / "journal/format-6-generality.tsv"
MAX_LOSS_POINTS = 0.5

_ROUND_COUNT = 180


class Result(msgspec.Struct):
    run: Run
    # The accuracy of centralized training on the pooled text.
    baseline: float
    cpu_seconds: float


def measure_case(seed, name, output_file):
    [case] = [item for item in omit_link_classes(generate_cases(seed, ["*"])) if item.name == name]
    start = time.process_time()
    prepare_case(case)
    # Scans of the modules and the dataset would take a tenth of the run.
    gc.collect()
    gc.freeze()
    gc.set_threshold(100_000)
    run = run_arm(case, round_count=_ROUND_COUNT)
    result = Result(run, compute_baseline(case, ("pooled",))["test"], time.process_time() - start)
    temporary_file = output_file.with_suffix(".tmp")
    temporary_file.write_bytes(msgspec.json.encode(result))
    temporary_file.replace(output_file)


def run_benchmark(
    output_directory: Annotated[
        Path, typer.Argument(help="Has one file per finished case, which is not run again.")
    ],
    patterns: Annotated[
        list[str] | None,
        typer.Argument(help="Globs of SEED-CASE, such as '8821-*-lstm', in run order."),
    ] = None,
    process_count: Annotated[int | None, typer.Option(min=1, help="Default: one per core.")] = None,
) -> None:
    """Print each case's accuracy at round 180. Exits with 1 if one lost over 0.5 points."""
    with BASELINE_FILE.open() as file:
        rows = {f"{r['seed']}-{r['case']}": r for r in csv.DictReader(file, delimiter="\t")}
    matches = (key for item in patterns or ["*"] for key in fnmatch.filter(rows, item))
    keys = list(dict.fromkeys(matches))
    if not keys:
        raise typer.BadParameter(f"no recorded case matches {patterns}")
    output_directory.mkdir(parents=True, exist_ok=True)
    files = {key: output_directory / f"{key}.json" for key in keys}
    with create_worker_pool(process_count) as executor:
        futures = [
            executor.submit(measure_case, int(rows[key]["seed"]), rows[key]["case"], files[key])
            for key in keys
            if not files[key].exists()
        ]
        for future in as_completed(futures):
            future.result()
    changes = []
    print("seed\tcase\td4def0b\taccuracy\tchange\tworst_dialect\tgap\tcpu_seconds")
    for key in keys:
        row, result = rows[key], msgspec.json.decode(files[key].read_bytes(), type=Result)
        run = result.run
        changes.append(run.accuracy - float(row["d4def0b"]))
        figures = f"{run.accuracy:.2f}\t{changes[-1]:+.2f}\t{min(run.dialect_accuracies):.2f}"
        figures += f"\t{result.baseline - run.accuracy:.2f}"
        print(
            row["seed"], row["case"], row["d4def0b"], figures, round(result.cpu_seconds), sep="\t"
        )
    print(f"mean change {np.mean(changes):+.2f}, worst {min(changes):+.2f}")
    raise typer.Exit(int(min(changes) < -MAX_LOSS_POINTS))


if __name__ == "__main__":
    typer.run(run_benchmark)
