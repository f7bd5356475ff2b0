"""Prints each attempt of one run with the default settings, as a line of JSON.

    python -m benchmarks.real_text.curve PRESET SEED ROUND_COUNT

`comparison` also runs this file with the modules of d4def0b, so it imports only what that has.
"""

import msgspec
import typer

from benchmarks.real_text.tasks import TextTask
from rookfl.core.config import JobConfig


def print_attempts(job, round_count):
    for round_id in range(1, round_count + 1):
        print(msgspec.json.encode(job.run_attempt(round_id), enc_hook=float).decode(), flush=True)


def run_benchmark(preset: str, seed: int, round_count: int) -> None:
    print_attempts(TextTask(preset, seed, "test").create_job(JobConfig()), round_count)


if __name__ == "__main__":
    typer.run(run_benchmark)
