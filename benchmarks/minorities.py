"""Trains two populations in which a small error of the weights flips the contested predictions.

The accuracy of each of the last 10 versions must be within 3 points of centralized training.
"""

import json
from fnmatch import fnmatchcase
from random import Random
from typing import Annotated

import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.generality.cases import draw_case, replace_groups
from benchmarks.generality.centralized import compute_baseline, prepare_case
from benchmarks.generality.runs import create_job, run_job
from benchmarks.generality.segments import Segment, create_segment_case
from benchmarks.generality.task import CaseTask
from rookfl.core.config import JobConfig
from rookfl.simulator.scenario import Distribution
from rookfl.simulator.virtual.job import VirtualJob
from testkit.cache import ensure_cache_directory
from testkit.workers import create_worker_pool

MAX_GAP_POINTS = 3.0

_NORTH, _SOUTH = "en-US", "en-GB"
_NORTH_DIALECTS, _SOUTH_DIALECTS = (2, 3, 4, 5, 6), (7, 8, 9, 10, 11)
_SLOW_TIERS, _MIXED_TIERS, _FAST_TIERS = (0.7, 0.3, 0), (0.2, 0.45, 0.35), (0, 0.3, 0.7)
_LIGHT_TEXT = Distribution(120, 0.7, min=8, max=2000)
_HEAVY_TEXT = Distribution(2520, 0.7, min=80, max=20_000)

POPULATIONS = {
    # Fast phones drop out in one locale and slow ones in the other, and their speeds overlap.
    "overlapping-speeds": [
        Segment(0.3, _NORTH, _NORTH_DIALECTS, "cable", _FAST_TIERS, 0.62, _LIGHT_TEXT),
        Segment(0.2, _NORTH, (0, 1), "cable", _SLOW_TIERS, 0.08, _LIGHT_TEXT),
        Segment(0.3, _SOUTH, _SOUTH_DIALECTS, "cable", _SLOW_TIERS, 0.62, _LIGHT_TEXT),
        Segment(0.2, _SOUTH, (1, 0), "cable", _FAST_TIERS, 0.08, _LIGHT_TEXT),
    ],
    # 7.5% of the phones hold 63% of the text, and differ from the others in nothing else.
    "few-heavy-writers": [
        Segment(0.0375, _NORTH, _NORTH_DIALECTS, "cable", _MIXED_TIERS, 0.4, _HEAVY_TEXT),
        Segment(0.0375, _SOUTH, _SOUTH_DIALECTS, "cable", _MIXED_TIERS, 0.4, _HEAVY_TEXT),
        Segment(0.4625, _NORTH, (0, 1), "cable", _MIXED_TIERS, 0.4, _LIGHT_TEXT),
        Segment(0.4625, _SOUTH, (1, 0), "cable", _MIXED_TIERS, 0.4, _LIGHT_TEXT),
    ],
}


class UnreportedRateJob(VirtualJob):
    """Its phones report no interruption rate."""

    def plan_round(self, members, budget):
        members = [
            replace(member, report=member.report and replace(member.report, interruption_rate=None))
            for member in members
        ]
        return super().plan_round(members, budget)


def create_case(name, seed):
    case = draw_case(Random(f"{seed}/{name}"), name, "bilinear")
    # The link class follows the link, so that it does not reveal the phone's tier.
    return replace_groups(create_segment_case(case, POPULATIONS[name]), link_class=None)


def measure_gaps(case, omits_rates, round_count):
    """Return the last versions' gaps to centralized training on the pooled text, in points."""
    job_type = UnreportedRateJob if omits_rates else VirtualJob
    run = run_job(create_job(case, JobConfig(), CaseTask(case, "test"), job_type), round_count)
    return compute_baseline(case, ("pooled",))["test"] - np.array(run.last_accuracies)


def run_benchmark(
    pattern: Annotated[str, typer.Argument(help=f"A glob of {', '.join(POPULATIONS)}.")] = "*",
    seed: Annotated[int, typer.Option(help="The first of consecutive seeds.")] = 1,
    seed_count: Annotated[int, typer.Option(min=1)] = 3,
    round_count: Annotated[int, typer.Option("--rounds", min=1)] = 80,
    omits_rates: Annotated[
        bool, typer.Option("--omit-interruption-rate", help="No phone reports one.")
    ] = False,
    process_count: Annotated[int | None, typer.Option(min=1, help="Default: one per core.")] = None,
) -> None:
    """Print one line of JSON per run. Exits with 1 if a gap exceeds 3 points."""
    names = [name for name in POPULATIONS if fnmatchcase(name, pattern)]
    if not names:
        raise typer.BadParameter(f"no population matches {pattern!r}")
    cases = {(n, s): create_case(n, s) for n in names for s in range(seed, seed + seed_count)}
    max_gap = -np.inf
    with ensure_cache_directory(), create_worker_pool(process_count) as executor:
        list(executor.map(prepare_case, cases.values()))
        futures = [
            executor.submit(measure_gaps, case, omits_rates, round_count) for case in cases.values()
        ]
        for (name, case_seed), future in zip(cases, futures, strict=True):
            gaps = future.result()
            max_gap = max(max_gap, gaps.max())
            result = {"mean_gap": round(gaps.mean(), 2), "max_gap": round(gaps.max(), 2)}
            print(json.dumps({"population": name, "seed": case_seed} | result), flush=True)
    raise typer.Exit(int(max_gap > MAX_GAP_POINTS))


if __name__ == "__main__":
    typer.run(run_benchmark)
