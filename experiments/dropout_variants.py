"""Variants of the dropout correction on generated cases (journal/dropout-correction.md).

The arms change the rules of format 3. Run them at commit 89660e7.
"""

import contextlib
import json
from typing import Annotated
from unittest.mock import patch

import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.generality import cases
from benchmarks.generality.runs import run_arm
from rookfl.core.legacy.weighting import arrival_times
from rookfl.core.legacy.weighting import format_3 as dropout_correction
from rookfl.simulator.scenario import Distribution, DropoutConfig
from rookfl.simulator.virtual.job import VirtualJob
from testkit.cache import ensure_cache_directory
from testkit.workers import create_worker_pool


def create_rare_case(random, case, index):
    """The slow dialects have the fewest phones and the most text, and nothing declares them."""
    case = cases.create_slow_text_case(random, case, index)
    count, exponent = case.scenario.language.dialect_count, random.uniform(1, 2.5)
    return cases.replace_groups(
        case,
        dialect_weights=tuple(np.exp(-exponent * np.arange(count) / count).tolist()),
        example_count=Distribution(100, 0.5, -random.uniform(0.4, 0.8), 8, 500),
    )


def create_fast_case(random, case, index):
    """The fast phones hold the most text, and the declared attributes say almost nothing."""
    return cases.replace_groups(
        cases.create_hidden_case(random, case, 1),
        stale_link_class_probability=0.9,
        example_count=cases.draw_example_counts(random, 0.3, 0.7),
    )


def create_mcar_case(random, case, index):
    """Phones are missing completely at random, so any weight by arrival time is a bias."""
    return cases.replace_groups(
        case,
        dropout=DropoutConfig(0.42, 0),
        locale_match_probability=0.1,
        stale_link_class_probability=(0, 0.5, 0.8, 0.9, 1)[index],
    )


def patch_lateness(exponent, offset=0.02):
    levels = np.array([0, *arrival_times._CLASS_LEVELS, 1])
    values = (1 + offset - (levels[1:] + levels[:-1]) / 2) ** -exponent
    lateness = tuple((values / (values @ np.diff(levels))).tolist())
    return patch.object(dropout_correction, "CLASS_LATENESS", lateness)


def patch_step_normalization(class_exponent, stratum_exponent):
    """Divide each group's weight by a power of its mean step count, guessed from example counts."""
    sum_updates = VirtualJob.sum_updates

    def sum_normalized_updates(job, round_id, plan, invitations, strata, times):
        steps = np.clip([phone.example_count for phone, _, _ in invitations], 8, 64)
        steps, factors = steps / steps.mean(), np.array(plan.arrival_factors)
        classes, size = np.searchsorted(plan.arrival_bounds, times), len(factors)
        class_steps = (np.bincount(classes, steps, size) + 1) / (
            np.bincount(classes, None, size) + 1
        )
        normalized, stratum_plans = factors / class_steps**class_exponent, dict(plan.strata)
        names, indices = np.unique(strata, return_inverse=True)
        for index, name in enumerate(names):
            members = indices == index
            ratio = normalized[classes[members]].sum() / factors[classes[members]].sum()
            ratio *= steps[members].mean() ** stratum_exponent
            mean_factor = float(ratio * plan.strata[name].mean_arrival_factor)
            stratum_plans[name] = replace(plan.strata[name], mean_arrival_factor=mean_factor)
        plan = replace(plan, arrival_factors=tuple(normalized.tolist()), strata=stratum_plans)
        return sum_updates(job, round_id, plan, invitations, strata, times)

    return patch.object(VirtualJob, "sum_updates", sum_normalized_updates)


# Each arm has job settings, a patch of the core, or both.
SETTINGS = {
    "no-short-rounds": {"short_round_count": 0},
    **{f"cap-{count}": {"max_example_count": count} for count in (1, 8, 64)},
    **{f"boost-{boost}": {"max_locale_boost": boost} for boost in (1, 3)},
    "example-weights": {
        "correct_dropout": False,
        "max_example_count": 512,
        "close_tail_fraction": 0,
    },
}
PATCHES = {
    **{f"exponent-{exponent}": patch_lateness(exponent) for exponent in (0, 1, 1.25)},
    "offset-0.05": patch_lateness(1.5, 0.05),
    "no-step-ratio": patch.object(dropout_correction, "_MAX_STEP_RATIO", 1.0),
    "class-steps-0.5": patch_step_normalization(0.5, 0),
    "class-steps-1": patch_step_normalization(1, 0),
    "all-steps-0.5": patch_step_normalization(0.5, 0.5),
}
ARMS = ["default", *SETTINGS, *PATCHES]


def run_variant(case, arm):
    # The step normalizations are alternatives to the step ratio.
    ratio_patch = PATCHES["no-step-ratio"] if "-steps-" in arm else contextlib.nullcontext()
    with ratio_patch, PATCHES.get(arm, contextlib.nullcontext()):
        run = run_arm(case, settings=SETTINGS.get(arm))
    return {
        "case": case.name,
        "arm": arm,
        "accuracy": run.accuracy,
        "seconds": run.seconds_per_round,
    }


def compare_variants(
    patterns: Annotated[list[str], typer.Argument(help="Globs of case names.")],
    arms: Annotated[list[str], typer.Option("--arm")] = ARMS,
    seed: int = 1,
) -> None:
    """Print a line of JSON per case and arm."""
    if unknown_arms := set(arms) - set(ARMS):
        raise typer.BadParameter(f"unknown arms {sorted(unknown_arms)}; expected any of {ARMS}")
    cases.FAMILIES.update(rare=create_rare_case, fast=create_fast_case, mcar=create_mcar_case)
    with ensure_cache_directory(), create_worker_pool() as executor:
        selected = cases.generate_cases(seed, patterns)
        for future in [
            executor.submit(run_variant, case, arm) for arm in arms for case in selected
        ]:
            print(json.dumps(future.result()), flush=True)


if __name__ == "__main__":
    typer.run(compare_variants)
