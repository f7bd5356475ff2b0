"""The criteria: what a case's runs say, in percentage points."""

import json
import sys

import numpy as np
from msgspec import Struct

from benchmarks.generality.runs import Run
from benchmarks.generality.variants import FAULTS

LIMITS = {
    "pooled_gap": 3.0,
    "gap": 3.0,
    "deficit_to_fedadam": 0.5,
    "faulty_phone_cost": 0.5,
    "drop_below_start": 1.0,
}
ORACLE_ARM = "observable-oracle"
_POOLED_VERSION_COUNT = 5


class CaseResult(Struct):
    # The test accuracy of centralized training on the better mix, and on the pooled text.
    baseline: float
    pooled_baseline: float
    is_pretrained: bool
    # By arm.
    runs: dict[str, Run]

    def get_pooled_gap(self, arm="default"):
        accuracies = self.runs[arm].accuracies[-_POOLED_VERSION_COUNT:]
        return self.pooled_baseline - float(np.mean(accuracies))

    def misses_pooled_baseline(self, arm="default"):
        return arm in self.runs and self.get_pooled_gap(arm) > LIMITS["pooled_gap"]

    @property
    def is_missed_by_oracle(self):
        """The oracle has the same optimizer, so its miss shows only that weights are no cure."""
        return self.misses_pooled_baseline() and self.misses_pooled_baseline(ORACLE_ARM)


def measure_case(result):
    """A figure is None without the runs that it needs."""
    runs = result.runs
    run, control = runs["default"], runs.get("fedadam")
    costs = [run.accuracy - runs[fault].accuracy for fault in FAULTS if fault in runs]
    drop = run.accuracies[0] - min(run.accuracies)
    return {
        "pooled_gap": result.get_pooled_gap(),
        "gap": result.baseline - min(run.last_accuracies),
        "deficit_to_fedadam": control and control.accuracy - run.accuracy,
        "faulty_phone_cost": max(costs, default=None),
        "drop_below_start": drop if result.is_pretrained else None,
    }


def has_failed(figures):
    return any((figures[name] or 0) > limit for name, limit in LIMITS.items())


def summarize_cases(results):
    """`results` is by case name."""
    figures_by_case = {name: measure_case(result) for name, result in results.items()}
    summary = {"case_count": len(results)}
    for name in LIMITS:
        values = [figures[name] for figures in figures_by_case.values()]
        summary[f"max_{name}"] = max((round(v, 2) for v in values if v is not None), default=None)
    return summary | {
        "failed_cases": [name for name, figures in figures_by_case.items() if has_failed(figures)],
        "pooled_gap_failed_cases": [n for n, r in results.items() if r.misses_pooled_baseline()],
        "oracle_failed_cases": [n for n, r in results.items() if r.is_missed_by_oracle],
    }


def print_summary(results):
    """Exits with 1 if a case misses a criterion."""
    summary = summarize_cases(results)
    print(json.dumps(summary))
    if summary["failed_cases"]:
        sys.exit(1)


def format_header(arms):
    columns = "baseline", "pooled", "pool gap", "max gap", "deficit", "faulty", "drop", "result"
    return _format_row("case", (*columns, "s/round", *arms))


def format_result(name, result, arms):
    figures, runs = measure_case(result), result.runs
    verdict = "FAIL" if has_failed(figures) else "pass"
    gaps = [result.baseline - runs[arm].accuracy if arm in runs else None for arm in arms]
    cells = result.baseline, result.pooled_baseline, *figures.values(), verdict
    return _format_row(name, (*cells, runs["default"].seconds_per_round, *gaps))


def _format_row(name, cells):
    texts = (f"{cell:.2f}" if isinstance(cell, float) else (cell or "-")[:8] for cell in cells)
    return f"{name:29}" + "".join(f"{text:>9}" for text in texts)
