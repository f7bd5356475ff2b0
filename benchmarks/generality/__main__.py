"""Compares the default settings with centralized training and tuned FedAdam on generated cases."""

import tomllib
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from benchmarks.generality import report
from benchmarks.generality.cases import generate_cases, omit_link_classes
from benchmarks.generality.centralized import compute_baselines, prepare_case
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
    """Yield each case with its `CaseResult`. The oracle also runs where the defaults miss."""
    # These also generate the datasets, which all later tasks read.
    list(executor.map(prepare_case, cases))
    # Tuning a control is the longest task, so those start first.
    keys = sorted(((c, arm) for c in cases for arm in arms), key=lambda key: key[1] != "fedadam")
    futures = {key: submit_run(executor, *key, settings, round_count) for key in keys}
    results = {}
    for case, baselines in zip(cases, executor.map(compute_baselines, cases), strict=True):
        runs = {arm: futures[case, arm].result() for arm in arms}
        results[case] = report.CaseResult(*baselines, case.start != "random", runs)
        if results[case].misses_pooled_baseline() and report.ORACLE_ARM not in arms:
            key = case, report.ORACLE_ARM
            futures[key] = submit_run(executor, *key, settings, round_count)
    for case, result in results.items():
        if future := futures.get((case, report.ORACLE_ARM)):
            result.runs[report.ORACLE_ARM] = future.result()
        yield case, result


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
    omits_link_classes: Annotated[
        bool, typer.Option("--omit-link-class", help="No phone of every second case declares one.")
    ] = False,
    shard_index: Annotated[int, typer.Option(min=0, help="Run every nth case from this.")] = 0,
    shard_count: Annotated[int, typer.Option(min=1, help="The n of --shard-index.")] = 1,
    process_count: Annotated[int | None, typer.Option(min=1, help="Default: one per core.")] = None,
    output_file: Annotated[
        Path | None, typer.Option("--output", help="Write JSON for `generality.merge`.")
    ] = None,
) -> None:
    """Print each case's criteria, then each arm's mean gap. The last line is JSON.

    Exits with 1 if a case misses a criterion.
    """
    cases = generate_cases(seed, patterns or ["*"])
    if not cases:
        raise typer.BadParameter(f"no case of seed {seed} matches {patterns}")
    if shard_index >= shard_count:
        raise typer.BadParameter(f"--shard-index is {shard_index}; expected under {shard_count}")
    cases = (omit_link_classes(cases) if omits_link_classes else cases)[shard_index::shard_count]
    arms = list(dict.fromkeys(["default", *filter(None, arm_list.split(","))]))
    if unknown_arms := set(arms) - set(_ARM_NAMES):
        raise typer.BadParameter(f"unknown arms {sorted(unknown_arms)}", param_hint="--arms")
    try:
        settings = tomllib.loads("\n".join(assignments or []))
        convert_job_config(settings)
    except (tomllib.TOMLDecodeError, ConfigError) as error:
        raise typer.BadParameter(str(error), param_hint="--set") from error

    print(report.format_header(arms), flush=True)
    results = {}
    with ensure_cache_directory(), create_worker_pool(process_count) as executor:
        for case, result in iterate_results(executor, cases, arms, settings, round_count):
            results[case.name] = result
            print(report.format_result(case.name, result, arms), flush=True)
    if output_file:
        output_file.write_bytes(msgspec.json.encode(results))
    report.print_summary(results)


if __name__ == "__main__":
    typer.run(run_benchmark)
