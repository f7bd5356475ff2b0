"""Compares the default settings with centralized training and tuned FedAdam on generated cases."""

import json
import tomllib
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from benchmarks.generality import report
from benchmarks.generality.cases import generate_cases
from benchmarks.generality.centralized import compute_baseline
from benchmarks.generality.control import run_tuned_control
from benchmarks.generality.runs import ARMS, ROUND_COUNT, run_arm
from benchmarks.generality.variants import FAULTS
from rookfl.protocol.job_config import convert_job_config
from rookfl.system.serialization.config_files import ConfigError
from testkit.cache import ensure_cache_directory
from testkit.workers import create_worker_pool

_CONTROL_GOAL_COUNTS = {"fedadam": None, "first-3000": 3000}
_ARM_NAMES = (*_CONTROL_GOAL_COUNTS, *ARMS)


def submit_run(executor, case, arm, settings, round_count):
    if arm in _CONTROL_GOAL_COUNTS:
        return executor.submit(run_tuned_control, case, round_count, _CONTROL_GOAL_COUNTS[arm])
    return executor.submit(run_arm, case, arm, settings, round_count)


def iterate_results(executor, cases, arms, settings, round_count):
    """Yield each case with its baseline's test accuracy and its `Run` per arm."""
    # The baselines also generate the datasets and initial models that all later runs read.
    baselines = [result["test"] for result in executor.map(compute_baseline, cases)]
    # Tuning a control is the longest task, so those start first.
    keys = sorted(((c, arm) for c in cases for arm in arms), key=lambda key: key[1] != "fedadam")
    futures = {key: submit_run(executor, *key, settings, round_count) for key in keys}
    for case, baseline in zip(cases, baselines, strict=True):
        yield case, baseline, {arm: futures[case, arm].result() for arm in arms}


def run_benchmark(
    patterns: Annotated[
        list[str] | None, typer.Argument(help="Globs of case names, such as '*-lstm'.")
    ] = None,
    seed: Annotated[int, typer.Option(help="Each seed generates other cases.")] = 1,
    arm_list: Annotated[
        str, typer.Option("--arms", help=f"Any of {', '.join(_ARM_NAMES)}. `default` always runs.")
    ] = ",".join(["fedadam", *FAULTS]),
    assignments: Annotated[
        list[str] | None,
        typer.Option("--set", help="A line of TOML that changes the job's settings."),
    ] = None,
    round_count: Annotated[int, typer.Option("--rounds", min=1)] = ROUND_COUNT,
    process_count: Annotated[int | None, typer.Option(min=1, help="Default: one per core.")] = None,
    output_file: Annotated[
        Path | None, typer.Option("--output", help="Write every version's accuracy as JSON.")
    ] = None,
) -> None:
    """Print each case's criteria, then each arm's mean gap. The last line is JSON."""
    cases = generate_cases(seed, patterns or ["*"])
    if not cases:
        raise typer.BadParameter(f"no case of seed {seed} matches {patterns}")
    arms = list(dict.fromkeys(["default", *filter(None, arm_list.split(","))]))
    if unknown_arms := set(arms) - set(_ARM_NAMES):
        raise typer.BadParameter(f"unknown arms {sorted(unknown_arms)}", param_hint="--arms")
    try:
        settings = tomllib.loads("\n".join(assignments or []))
        convert_job_config(settings)
    except (tomllib.TOMLDecodeError, ConfigError) as error:
        raise typer.BadParameter(str(error), param_hint="--set") from error

    columns = "baseline", "max gap", "deficit", "faulty", "drop", "result", "s/round", *arms
    print(report.format_row("case", columns), flush=True)
    figures_by_case, results = {}, {}
    with ensure_cache_directory(), create_worker_pool(process_count) as executor:
        for case, baseline, runs in iterate_results(executor, cases, arms, settings, round_count):
            figures = figures_by_case[case.name] = report.measure_case(case, baseline, runs)
            results[case.name] = {"baseline": baseline, "runs": runs}
            result = "FAIL" if report.has_failed(figures) else "pass"
            gaps = [baseline - run.accuracy for run in runs.values()]
            cells = baseline, *figures.values(), result, runs["default"].seconds_per_round, *gaps
            print(report.format_row(case.name, cells), flush=True)
    print(json.dumps(report.summarize_cases(figures_by_case)))
    if output_file:
        output_file.write_bytes(msgspec.json.encode(results))


if __name__ == "__main__":
    typer.run(run_benchmark)
