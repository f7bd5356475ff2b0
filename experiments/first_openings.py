"""Opens the first rounds before slow phones have prefetched (journal/cold-start.md).

    python -m experiments.first_openings SEED 0.75 0.9

Round `i` waits for quantile `i` of its prefetch times, and the other phones start late.
"""

import numpy as np
import typer

from benchmarks.accuracy.cases import CASES
from benchmarks.accuracy.in_process import InProcessJob
from rookfl.core.config import JobConfig
from rookfl.simulator.virtual.timeline import Timeline


class EarlyTimeline(Timeline):
    quantiles = ()

    def open_round(self, round_id, *arguments):
        round_ = super().open_round(round_id, *arguments)
        if round_id <= len(self.quantiles):
            phones = round_._phones
            times = [phone.prefetch_seconds for phone in phones if phone.report]
            wait_seconds = float(np.quantile(times, self.quantiles[round_id - 1]))
            print(f"round {round_id} waits {wait_seconds:.1f} s", end="; ")
            for index in round_.arrival_times:
                delay_seconds = max(0, phones[index].prefetch_seconds - wait_seconds)
                round_.arrival_times[index] += delay_seconds
                phones[index].upload_start += delay_seconds
        return round_


def run_experiment(seed: int, quantiles: list[float], round_count: int = 30) -> None:
    job = InProcessJob(CASES["default"].replace_seed(seed), JobConfig(), "validation")
    job.timeline = EarlyTimeline(seed)
    job.timeline.quantiles = quantiles
    attempts = job.run_attempts(round_count)
    print("updates", [attempt.update_count for attempt in attempts[:4]])
    print("seconds", [round(attempt.seconds, 1) for attempt in attempts[:8]])
    print("mean", [round(np.mean(attempt.accuracies).item(), 1) for attempt in attempts[4::5]])
    print("worst", [round(min(attempt.accuracies), 1) for attempt in attempts[4::5]])


if __name__ == "__main__":
    typer.run(run_experiment)
