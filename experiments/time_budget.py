"""The options of journal/time-budget.md, on the accuracy benchmark's virtual clock.

python -m experiments.time_budget timing [--small] [--arm ARM] [CASE...]
python -m experiments.time_budget accuracy [--small] [--arm ARM] [--seed SEED] [CASE...]
"""

import contextlib
import functools
from typing import Annotated
from unittest import mock

import numpy as np
import typer

from benchmarks.accuracy.cases import CASES, draw_invitations
from benchmarks.accuracy.in_process import InProcessJob
from rookfl.core.config import JobConfig
from rookfl.core.rounds import arrival_history, budget, close_rule, coverage
from rookfl.core.rounds.coverage import Coverage
from rookfl.simulator.virtual import timeline
from testkit.round_timing import Trait, time_rounds

# The sizes of a download of 2 bits per value and an upload of a quarter of the rows.
SMALL_SIZES = (2**19, 2**18)
ROUND_COUNT = 16
OLD, IGNORING = {"is_old_client": True}, {"ignores_plan": True, "declares_plan": False}
FLEETS = {
    "plain": [],
    "2% stragglers": [Trait(0.02, delay_seconds=90)],
    "2% slow reports": [Trait(0.02, report_factor=0.05)],
    "cohort 4 reports slowly": [Trait(0.2, (4,), report_factor=0.2)],
    "round 4 delayed 20 s": [Trait(round_ids=(4,), delay_seconds=20)],
    "rounds 3-8 2x slower": [Trait(round_ids=range(3, 9), time_factor=2)],
    "all 1.5x slower": [Trait(time_factor=1.5)],
    "10% 2x slower": [Trait(0.1, time_factor=2)],
    "all ignore": [Trait(**IGNORING)],
    "all ignore, undeclared": [Trait(ignores_plan=True)],
    "all old": [Trait(**OLD)],
    "10% old": [Trait(0.1, **OLD)],
    "1% old": [Trait(0.01, **OLD)],
    "old, 2% stragglers": [Trait(0.02, delay_seconds=120, **OLD), Trait(**OLD)],
    "old, round 1 delayed": [Trait(round_ids=(1,), delay_seconds=40, **OLD), Trait(**OLD)],
    "old, 10% +60 s from 4": [
        Trait(0.1, range(4, 99), delay_seconds=60, **OLD),
        Trait(**OLD),
    ],
}


def set_coverage(module, name, device_level, stratum_level):
    return [(module, name, (Coverage(device_level), Coverage(stratum_level, 0.75)))]


ARMS = {
    "default": [],
    "coverage-90": set_coverage(budget, "_REPORT_COVERAGES", 0.9, 0.5),
    "no-late-strata": set_coverage(arrival_history, "_PLANNED_COVERAGES", 0.97, 0.0),
    "no-increase-limit": [(budget, "_MAX_REPORT_INCREASE", np.inf)],
    "no-outlier-limit": [(coverage, "_OUTLIER_FACTOR", np.inf)],
    "no-late-reports": [(timeline.Timeline, "get_history", lambda self: [])],
    "no-usual-counts": [(close_rule, "has_usual_updates", lambda *_: False)],
    "no-planned-tail": [(close_rule, "_MAX_TAIL_FRACTIONS", {})],
    "median-history": [
        (arrival_history, "_select_repeated_value", lambda x: sorted(x)[(len(x) - 1) // 2])
    ],
    "last-round": [(arrival_history, "_select_repeated_value", lambda values: values[-1])],
    "no-first-wait": [(close_rule, "_UNMEASURED_WAIT_FACTOR", 1)],
    "no-growth": [(timeline, "get_work_level", lambda config, parent: 0.0)],
    "full-work": [(timeline, "get_work_level", lambda config, parent: 1.0)],
}

app = typer.Typer()
CaseNames = Annotated[list[str] | None, typer.Argument()]
IsSmall = Annotated[bool, typer.Option("--small", help="Use SMALL_SIZES.")]


@contextlib.contextmanager
def apply_arm(name):
    with contextlib.ExitStack() as stack:
        for patch in ARMS[name]:
            stack.enter_context(mock.patch.object(*patch))
        yield


@functools.cache
def draw_phones(case_name, round_id):
    return [item[:2] for item in draw_invitations(CASES[case_name], round_id, 6000)]


@app.command("timing")
def print_timing(
    case_names: CaseNames = None, is_small: IsSmall = False, arm: str = "default", fleet: str = ""
) -> None:
    """Print each round's open seconds, and the percentages of the finishers that were counted."""
    for case_name in case_names or ["default"]:
        for name, traits in FLEETS.items():
            if not name.startswith(tuple(fleet.split(";"))):
                continue
            draw = functools.partial(draw_phones, case_name)
            with apply_arm(arm):
                rounds = time_rounds(
                    JobConfig(), draw, ROUND_COUNT, traits, is_small and SMALL_SIZES
                )
            groups = {
                "all": lambda phone, trait: True,
                "slow dialects": lambda phone, trait: phone.dialect >= 20,
                "trait": lambda phone, trait, traits=traits: not traits or trait in traits,
            }
            rounds_with_trait = [r for r in rounds if any(groups["trait"](*f[:2]) for f in r[2])]
            print(
                f"{case_name} {arm} {name:24}", *(f"{r.close_seconds:.1f}" for r in rounds), end=""
            )
            for label, is_selected in groups.items():
                shares = [100 * r.get_counted_share(is_selected) for r in rounds_with_trait]
                print(f" | {label} {shares[0]:.1f} {np.mean(shares):.1f} {shares[-1]:.1f}", end="")
            print(flush=True)


@app.command("accuracy")
def print_accuracy(
    case_names: CaseNames = None,
    is_small: IsSmall = False,
    arm: str = "default",
    seed: int = 1,
    round_count: Annotated[int, typer.Option("--rounds")] = 70,
) -> None:
    """Print each version's accuracy on validation users, and each round's seconds."""
    for case_name in case_names or ["default"]:
        job = InProcessJob(CASES[case_name].replace_seed(seed), JobConfig(), "validation")
        if is_small:
            job.timeline.get_transfer_sizes = lambda config: SMALL_SIZES
        with apply_arm(arm):
            attempts = job.run_attempts(round_count)
        accuracies = np.array([attempt.accuracies for attempt in attempts])
        final = accuracies[-5:].mean(axis=0)
        print(case_name, arm, is_small, seed, f"final {final.mean():.2f} lowest {final.min():.2f}")
        print(" accuracy", *accuracies.mean(axis=1).round(2))
        print(" seconds", *(round(attempt.seconds, 1) for attempt in attempts), flush=True)


if __name__ == "__main__":
    app()
