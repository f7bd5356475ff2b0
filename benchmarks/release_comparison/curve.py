"""Prints each attempt of one run with the default settings, as a line of JSON.

    python -m benchmarks.release_comparison.curve WORKLOAD SEED MAX_ROUND_COUNT

The comparison also runs this file with the modules of d4def0b, so it imports only what that has.
"""

import msgspec
import typer

from benchmarks.accuracy.cases import Case
from benchmarks.accuracy.in_process import InProcessJob
from benchmarks.accuracy.metrics import summarize_run
from benchmarks.real_text.runs import _KEPT_ROUND_COUNT
from benchmarks.real_text.tasks import TextTask
from rookfl.core.config import JobConfig
from rookfl.simulator.scenario import Distribution, Group, Scenario

# The centralized accuracies of journal/large-lstm.md and journal/small-languages.md.
BASELINES = {
    "lstm-small": 18.44,
    "transformer-small": 18.36,
    "lstm-large": 18.90,
    "heavy-2000": 58.57,
    "heavy-600": 58.57,
}


def create_heavy_case(speed_factor):
    group = Group(
        example_count=Distribution(32, 1.4, min=2, max=4000),
        upload_mbit_per_second=Distribution(5 * speed_factor, 0.5, 1.12, 0.5, 100),
        download_mbit_per_second=Distribution(10 * speed_factor, 0.5, 1.12, 0.5, 200),
    )
    return Case(Scenario(language_seed=11, groups=(group,)))


SMALL_COHORTS = {f"heavy-{size}": (create_heavy_case(0.5), size) for size in (2000, 600)}


def create_job(workload, seed):
    if workload not in SMALL_COHORTS:
        return TextTask(workload, seed, "test").create_job(JobConfig())
    case, cohort_size = SMALL_COHORTS[workload]
    return InProcessJob(case.replace_seed(seed), JobConfig(cohort_size=cohort_size), "validation")


def print_attempts(job, baseline, max_round_count):
    """Stop when the job has kept its target for `_KEPT_ROUND_COUNT` rounds."""
    attempts = []
    for round_id in range(1, max_round_count + 1):
        attempts.append(job.run_attempt(round_id))
        print(msgspec.json.encode(attempts[-1], enc_hook=float).decode(), flush=True)
        if summarize_run(attempts, [baseline]).rounds_to_target + _KEPT_ROUND_COUNT - 1 <= round_id:
            break


def run_benchmark(workload: str, seed: int, max_round_count: int) -> None:
    print_attempts(create_job(workload, seed), BASELINES[workload], max_round_count)


if __name__ == "__main__":
    typer.run(run_benchmark)
