"""False alarms and detection delays of the regression guard, on models that are really trained.

Each phone scores the run's versions on its own text. A faulty run flips a share of the updates.
"""

import functools
import itertools
from typing import Annotated

import typer

from benchmarks.accuracy.cases import CASES
from benchmarks.accuracy.in_process import InProcessJob
from rookfl.core.config import JobConfig
from rookfl.simulator.model import evaluate_model
from testkit.cache import ensure_cache_directory
from testkit.guarded_job import Device, GuardedJob
from testkit.workers import create_worker_pool

_ONSET_VERSION = 30
_FLIPPED_SHARES = 0.0, 0.6, 1.0


class FlippedJob(InProcessJob):
    flipped_share = 0.0

    def train_phones(self, base, training, invitations, round_id):
        # This round publishes the next version.
        is_faulty = self.latest.record.version + 1 >= _ONSET_VERSION
        for update in super().train_phones(base, training, invitations, round_id):
            is_flipped = is_faulty and update.index % 10 < 10 * self.flipped_share
            yield update._replace(delta=-update.delta) if is_flipped else update


def run_case(cohort_size, round_count, name, seed, flipped_share):
    """Return the guarded job after `round_count` rounds or a pause, and each version's accuracy."""
    job = FlippedJob(CASES[name].replace_seed(seed), JobConfig(cohort_size), "test")
    job.flipped_share = flipped_share
    guarded, models, accuracies = GuardedJob(cohort_size, seed), [job.model], [0.0]

    def score(examples, version):
        return evaluate_model(models[version], examples)

    for round_id in range(1, round_count + 1):
        if guarded.job.is_running and (result := job.run_attempt(round_id).accuracies):
            models.append(job.model)
            accuracies.append(sum(result) / len(result))
            guarded.run_round(
                Device(job.get_stratum(phone), functools.partial(score, examples))
                for phone, _, examples in job.draw_invitations(round_id, cohort_size)
                if examples is not None
            )
    return guarded, accuracies


def run_benchmark(
    names: Annotated[list[str] | None, typer.Argument(help="Accuracy cases.")] = None,
    seed: int = 1,
    cohort_size: int = 1000,
    round_count: int = 70,
    process_count: Annotated[int | None, typer.Option(min=1)] = None,
) -> None:
    """Print each run's outcome. Flipped updates first enter version 30."""
    runs = list(itertools.product(names or CASES, [seed], _FLIPPED_SHARES))
    with ensure_cache_directory(), create_worker_pool(process_count) as executor:
        run = functools.partial(run_case, cohort_size, round_count)
        results = executor.map(run, *zip(*runs, strict=True))
        for (name, _, share), (guarded, accuracies) in zip(runs, results, strict=True):
            print(
                f"{name:14} flipped {share:4.0%}: {guarded.job.state} at version "
                f"{guarded.version}, accuracy {accuracies[-1]:.1f} (best {max(accuracies):.1f}), "
                f"{guarded.scorer_count} scorers; {guarded.job.regression or 'no regression'}",
                flush=True,
            )


if __name__ == "__main__":
    typer.run(run_benchmark)
