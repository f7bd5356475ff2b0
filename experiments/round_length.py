"""The runs of journal/shorter-rounds.md and journal/small-languages.md.

    python -m experiments.round_length WORKLOAD SEED ROUND_COUNT TARGET [ARM=VALUE...]

A workload is one of `WORKLOADS`, or a real-text preset such as `lstm-small`.
"""

import contextlib
from random import Random
from typing import Annotated
from unittest.mock import patch

import numpy as np
import typer

from benchmarks.accuracy.cases import CASES
from benchmarks.accuracy.in_process import InProcessJob
from benchmarks.accuracy.metrics import interpolate_costs
from benchmarks.real_text.tasks import TextTask
from benchmarks.release_comparison.curve import SMALL_COHORTS, create_heavy_case
from rookfl.core.config import JobConfig
from rookfl.core.devices import work_plan
from rookfl.core.records import budgets
from rookfl.core.records.manifest import GroupStatistics
from rookfl.core.rounds import budget
from rookfl.core.weighting import completion, main_effects, measured_weights, weight_limit
from rookfl.simulator.language import DIALECT_COUNT
from rookfl.simulator.virtual import timeline

_GAP_SECONDS = 1.0
_ORACLE_SETTINGS = {
    "correct_dropout": False,
    "max_example_count": 4096,
    "close_tail_fraction": 0,
    "upload_encoding": "float32",
    "download_encoding": "float32",
    "deadline_seconds": 1000,
}


WORKLOADS = {
    "default": (CASES["default"], 6000),
    "heavy": (create_heavy_case(1), 6000),
    **SMALL_COHORTS,
}


class OracleJob(InProcessJob):
    """Every finisher does its full work and sends it exactly. The true dialects count equally."""

    _step_totals = 0

    def train_phones(self, base, training, invitations, round_id):
        phones = [phone for phone, _, _ in invitations]
        dialects = [phone.dialect for phone in phones]
        steps = [
            work_plan.plan_full_work(phone.example_count, training).step_count for phone in phones
        ]
        self._step_totals += np.bincount(dialects, steps, DIALECT_COUNT)
        weights = 1 / self._step_totals[dialects]
        counts = np.ceil(_ORACLE_SETTINGS["max_example_count"] * weights / weights.max())
        for update in super().train_phones(base, training, invitations, round_id):
            yield update._replace(example_count=int(counts[update.index]))


def patch_stratum_weights(exponent):
    """Raise the weights within a stratum to `exponent`, and keep the stratum's weighted steps."""
    compute_weights = measured_weights.compute_weights

    def compute_flatter_weights(config, state, cell_counts, rows):
        weights, cells = compute_weights(config, state, cell_counts, rows), sorted(cell_counts)
        groups = state.groups or GroupStatistics()
        steps = main_effects.predict_ratios(groups.steps, rows.group_features, 50).clip(0.25, 4)
        steps *= [cell_counts[cell] for cell in cells]
        steps /= completion.predict_represented_counts(groups.missing, rows)
        stratum, flatter = main_effects.Feature("stratum", (n for n, _ in cells)), weights**exponent
        scales = stratum.sum_by_level(steps * weights) / stratum.sum_by_level(steps * flatter)
        return flatter * scales[stratum.indices]

    return patch.object(measured_weights, "compute_weights", compute_flatter_weights)


def patch_delays(scale):
    """Add `scale` times the queueing of journal/main-job.md to each download and upload."""
    run_round, random = timeline.VirtualPhone.run_round, Random(1)

    def run_delayed_round(phone, *arguments):
        delays = iter([2.2 * random.lognormvariate(0, 0.27), 0.6 * random.lognormvariate(0, 0.7)])
        draw_seconds = phone._draw_seconds
        phone._draw_seconds = lambda *transfer: draw_seconds(*transfer) + scale * next(delays)
        run_round(phone, *arguments)

    return patch.object(timeline.VirtualPhone, "run_round", run_delayed_round)


@contextlib.contextmanager
def patch_planned_fraction(fraction):
    with contextlib.ExitStack() as stack:
        for module in work_plan, budgets, budget:
            stack.enter_context(patch.object(module, "PLANNED_FRACTION", fraction))
        yield


ARMS = {
    "delay": patch_delays,
    "majority": lambda level: patch.object(budget, "_MAJORITY_COVERAGE", budget.Coverage(level)),
    "majority_ratio": lambda ratio: patch.object(budget, "get_majority_ratio", lambda _: ratio),
    "examples": lambda count: patch.object(budget, "_MAX_COVERED_EXAMPLE_COUNT", count),
    "row_ratio": lambda ratio: patch.object(budget, "_MAX_ROW_FRACTION_RATIO", ratio),
    "planned": patch_planned_fraction,
    "weight_limit": lambda limit: patch.object(weight_limit, "_MAX_SHORT_RELATIVE_WEIGHT", limit),
    "work_level": lambda level: patch.object(timeline, "get_work_level", lambda *_: level),
    "stratum_exponent": patch_stratum_weights,
}


def create_job(workload, seed, is_oracle):
    if workload not in WORKLOADS:
        return TextTask(workload, seed).create_job(JobConfig())
    case, cohort_size = WORKLOADS[workload]
    job_type, settings = (OracleJob, _ORACLE_SETTINGS) if is_oracle else (InProcessJob, {})
    config = JobConfig(cohort_size=cohort_size, **settings)
    return job_type(case.replace_seed(seed), config, "validation")


def run_experiment(
    workload: str,
    seed: int,
    round_count: int,
    target: float,
    arms: Annotated[list[str] | None, typer.Argument()] = None,
    is_oracle: Annotated[bool, typer.Option("--oracle")] = False,
) -> None:
    with contextlib.ExitStack() as stack:
        stack.enter_context(patch.object(timeline, "ROUND_OVERHEAD_SECONDS", _GAP_SECONDS))
        for name, value in (arm.split("=") for arm in arms or ()):
            stack.enter_context(ARMS[name](float(value)))
        attempts = create_job(workload, seed, is_oracle).run_attempts(round_count)
    final = np.mean([item.accuracies for item in attempts if item.accuracies][-5:], axis=0)
    costs = "{:.1f} rounds, {:.0f} s, {:.0f} GB".format(
        *interpolate_costs(attempts, target) / [1, 1, 1e9]
    )
    print(f"{costs}; final {final.mean():.2f}, lowest {final.min():.2f}")


if __name__ == "__main__":
    typer.run(run_experiment)
