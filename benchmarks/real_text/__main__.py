"""Compares the default job with tuned FedAdam and centralized training.

    python -m benchmarks.real_text [--corpus FILE] [--set optimizer.learning_rate=0.1]

The last line is JSON. journal/real-text.md has the method, and docs/performance.md the results.
"""

import json
import math
import os
import statistics
import tomllib
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import typer

from benchmarks.accuracy.metrics import summarize_run
from benchmarks.real_text.controls import BASELINE_SETTINGS, FEDADAM_SETTINGS
from benchmarks.real_text.runs import create_case, run_baseline, run_control, run_job
from rookfl.protocol.job_config import convert_job_config
from rookfl.simulator.text.corpus import BUILT_IN_CORPUS
from testkit.workers import create_worker_pool

PRESETS = tuple(FEDADAM_SETTINGS)
CONTROLS = ("fedadam",)


def select_baseline(candidates):
    """Return the test accuracies of the candidate that is best on validation authors."""
    best = max(candidates, key=lambda accuracies: np.mean(accuracies["validation"]))
    return [round(accuracy, 2) for accuracy in best["test"]]


def summarize_arm(runs, baseline, round_count):
    """A run that misses the target counts as `round_count` rounds, which is a lower bound."""
    summaries = [summarize_run(attempts, baseline) for attempts in runs]
    return {
        "rounds": [min(summary.rounds_to_target, round_count) for summary in summaries],
        "missed_count": sum(math.isinf(summary.rounds_to_target) for summary in summaries),
        "final_gaps": [round(np.mean(baseline) - summary.accuracy, 2) for summary in summaries],
        "worst_source_gaps": [round(summary.worst_dialect_gap, 2) for summary in summaries],
    }


def summarize_benchmark(arms):
    """`arms` maps (preset, arm) to `summarize_arm`. The ratios are 0 if the default ever missed."""
    defaults = [arms[preset, "default"] for preset in PRESETS]
    rounds = {
        arm: statistics.geometric_mean(np.mean(arms[preset, arm]["rounds"]) for preset in PRESETS)
        for arm in ("default", *CONTROLS)
    }
    if any(arm["missed_count"] for arm in defaults):
        rounds["default"] = math.inf
    return {
        **{f"rounds_ratio_to_{arm}": round(rounds[arm] / rounds["default"], 2) for arm in CONTROLS},
        "max_final_gap": max(max(arm["final_gaps"]) for arm in defaults),
        "max_worst_source_gap": max(max(arm["worst_source_gaps"]) for arm in defaults),
        "missed_count": sum(arm["missed_count"] for arm in arms.values()),
        "rounds": {"/".join(key): arm["rounds"] for key, arm in arms.items()},
    }


def run_benchmark(
    corpus: str = BUILT_IN_CORPUS,
    round_count: Annotated[int, typer.Option("--rounds", min=1)] = 300,
    seed_count: Annotated[int, typer.Option("--seeds", min=1)] = 3,
    assignments: Annotated[list[str] | None, typer.Option("--set", help="A job.toml line.")] = None,
    core_count: Annotated[int, typer.Option(min=1)] = len(os.sched_getaffinity(0)),
    output_file: Annotated[Path | None, typer.Option("--output", help="Curves, as JSON.")] = None,
) -> None:
    config = convert_job_config(tomllib.loads("\n".join(assignments or [])))
    cases = {
        preset: [create_case(preset, seed, corpus) for seed in range(1, seed_count + 1)]
        for preset in PRESETS
    }
    process_count = min(4, max(1, core_count // (seed_count * len(PRESETS))))
    with create_worker_pool(core_count) as pool:
        candidates = {
            preset: [pool.submit(run_baseline, cases[preset][0], s) for s in BASELINE_SETTINGS]
            for preset in PRESETS
        }
        futures = {
            (preset, "default"): [
                pool.submit(run_job, case, config, "test", round_count, process_count)
                for case in cases[preset]
            ]
            for preset in PRESETS
        }
        baselines = {}
        for preset in PRESETS:
            baseline = baselines[preset] = select_baseline(c.result() for c in candidates[preset])
            print(f"{preset} centralized: {np.mean(baseline):.2f} {baseline}", flush=True)
            settings = FEDADAM_SETTINGS[preset]
            futures[preset, "fedadam"] = [
                pool.submit(run_control, case, settings, "test", baseline, round_count)
                for case in cases[preset]
            ]
        arms, curves = {}, {}
        for preset, arm in sorted(futures):
            runs = curves[f"{preset}/{arm}"] = [future.result() for future in futures[preset, arm]]
            summary = arms[preset, arm] = summarize_arm(runs, baselines[preset], round_count)
            # A control stops at the target, so its last accuracy means nothing.
            print(f"{preset} {arm}:", json.dumps(summary["rounds"] if arm in CONTROLS else summary))
    if output_file:
        output_file.write_bytes(msgspec.json.encode(curves, enc_hook=float))
    print(json.dumps(summarize_benchmark(arms)))


if __name__ == "__main__":
    typer.run(run_benchmark)
