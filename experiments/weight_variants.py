"""Variants of the measured weights on generated and adverse cases (journal/measured-weights.md).

Each run prints one line of JSON, with the pooled baseline and every version's accuracy.
"""

import contextlib
import json
from concurrent.futures import as_completed
from fnmatch import fnmatchcase
from random import Random
from unittest.mock import patch

import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.generality import cases, segments
from benchmarks.generality.centralized import compute_baseline, prepare_case
from benchmarks.generality.runs import ARMS, create_job, run_arm, run_job
from benchmarks.generality.segments import Segment
from benchmarks.generality.task import CaseTask
from benchmarks.privacy import create_job_table
from experiments.private_safety import UnlimitedJob
from experiments.writer_weights import WRITER_PATCHES
from rookfl.core import formats
from rookfl.core.aggregation import planning
from rookfl.core.records.budgets import RoundBudget
from rookfl.core.weighting import device_classes, main_effects, measured_weights
from rookfl.protocol.job_config import convert_job_config
from rookfl.simulator.scenario import Distribution
from rookfl.simulator.virtual import timeline
from testkit.cache import ensure_cache_directory
from testkit.workers import create_worker_pool

_FEW, _MANY, _TIERS = (0, 1), tuple(range(2, 12)), (0.3, 0.4, 0.3)
_LIGHT, _USUAL, _HEAVY = (Distribution(m, 1.0, min=1, max=5000) for m in (14, 40, 70))
# In each, the pooled text favors the family of ten dialects, and one bias favors the other.
ADVERSE_SEGMENTS = {
    "fast-dropout": [
        Segment(0.58, "en", _MANY, "fiber", _TIERS, 0.6, _USUAL),
        Segment(0.42, "en", _FEW, "dsl", _TIERS, 0.14, _USUAL),
    ],
    "writers-drop-out": [
        Segment(0.45, "en", _MANY, "cable", _TIERS, 0.62, _HEAVY),
        Segment(0.55, "en", _FEW, "cable", _TIERS, 0.23, _LIGHT),
    ],
    "slow-writers": [
        Segment(0.35, "en", _MANY, "weak", (0.7, 0.3, 0), 0.6, _HEAVY),
        Segment(0.65, "en", _FEW, "fiber", (0, 0.3, 0.7), 0.3, _LIGHT),
    ],
    "long-texts": segments.list_heavy_typist_segments(text_factor=6),
    "small-locale": [
        Segment(0.64, "en-US", _MANY, "dsl", _TIERS, 0.52, _USUAL),
        Segment(0.36, "en-GB", _FEW, "cable", _TIERS, 0.2, _USUAL),
    ],
    "writers-locale": [
        Segment(0.62, "en-US", _MANY, "dsl", _TIERS, 0.52, _USUAL),
        Segment(0.38, "en-GB", _FEW, "cable", _TIERS, 0.22, Distribution(48, 1.0, min=1, max=5000)),
    ],
}


def generate_adverse_cases(seed):
    for name, items in ADVERSE_SEGMENTS.items():
        case = cases.draw_case(Random(f"{seed}/{name}"), f"adverse-{name}", "bilinear")
        yield segments.create_segment_case(case, items)


@contextlib.contextmanager
def patch_ratios(name, transform):
    """Apply `transform` to the ratios of `GroupStatistics.name` in every plan."""
    compute_weights = measured_weights.compute_weights

    def compute_patched_weights(config, state, *arguments):
        predict_ratios = main_effects.predict_ratios

        def predict_patched_ratios(statistics, *arguments):
            ratios = predict_ratios(statistics, *arguments)
            return transform(ratios) if statistics is getattr(state.groups, name, None) else ratios

        with patch.object(main_effects, "predict_ratios", predict_patched_ratios):
            return compute_weights(config, state, *arguments)

    with patch.object(measured_weights, "compute_weights", compute_patched_weights):
        yield


@contextlib.contextmanager
def patch_budget(seconds):
    """Fix the budget, with transfers of a quarter of the size."""

    def choose_budget(config, members, level, history, download_size, upload_size):
        sizes = {"download_size": download_size, "upload_size": upload_size}
        return RoundBudget(seconds=seconds, planned_close_seconds=seconds, **sizes)

    with patch.multiple(timeline, choose_budget=choose_budget, PARAMETER_COUNT=2**19):
        yield


def patch_private_quantile(level):
    return patch.dict(
        formats._RULES, {4: replace(formats._RULES[4], private_weight_quantile=level)}
    )


# An arm is a list such as "low=1.4+high=2+max_locale_boost=1". Other keys are job settings.
PATCHES = {
    "unmeasured": lambda _: patch.object(
        planning, "classify_members", lambda config, members, budget: [0] * len(members)
    ),
    "speed_classes": lambda n: patch.object(device_classes, "_MAX_SPEED_CLASS_COUNT", n),
    "decay": lambda decay: patch.object(main_effects, "DECAY", decay),
    "low": lambda low: patch_ratios("text", lambda ratios: np.maximum(ratios, 1 / low)),
    "high": lambda high: patch_ratios("text", lambda ratios: np.minimum(ratios, high)),
    "step_exponent": lambda exponent: patch_ratios("steps", lambda ratios: ratios**exponent),
    "budget": patch_budget,
    "cap": patch_private_quantile,
    **WRITER_PATCHES,
}


@contextlib.contextmanager
def apply_arm(arm):
    """Yield the arm's job settings."""
    items = [] if arm == "default" else [item.split("=") for item in arm.split("+")]
    values = {key: json.loads(text) for key, text in items}
    with contextlib.ExitStack() as stack:
        for key in PATCHES.keys() & values.keys():
            stack.enter_context(PATCHES[key](values.pop(key)))
        yield values


def run_variant(case, arm, round_count):
    if arm in ARMS:
        return run_arm(case, arm, None, round_count, "validation")
    with apply_arm(arm) as settings:
        if "epsilon" not in settings:
            return run_arm(case, "default", settings, round_count, "validation")
        config = convert_job_config(create_job_table(6000, case.start != "random", **settings))
        job = create_job(case, config, CaseTask(case, "validation"), UnlimitedJob)
        return run_job(job, round_count)


def run_experiment(
    patterns: list[str],
    arms: str = "default",
    seed: int = 1,
    rounds: int = 80,
    shard_index: int = 0,
    shard_count: int = 1,
) -> None:
    selected = [*cases.omit_link_classes(cases.generate_cases(seed)), *generate_adverse_cases(seed)]
    selected = [case for case in selected if any(fnmatchcase(case.name, p) for p in patterns)]
    selected = selected[shard_index::shard_count]
    with ensure_cache_directory(), create_worker_pool() as executor:
        list(executor.map(prepare_case, selected))
        baselines = {
            case: executor.submit(compute_baseline, case, ("pooled",)) for case in selected
        }
        futures = {
            executor.submit(run_variant, case, arm, rounds): (case, arm)
            for arm in arms.split(",")
            for case in selected
        }
        for future in as_completed(futures):
            (case, arm), run = futures[future], future.result()
            row = {"case": case.name, "seed": seed, "arm": arm, "seconds": run.seconds_per_round}
            row["pooled"] = baselines[case].result()["validation"]
            print(
                json.dumps(row | {"accuracies": np.round(run.accuracies, 2).tolist()}), flush=True
            )


if __name__ == "__main__":
    typer.run(run_experiment)
