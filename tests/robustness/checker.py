"""Checks recorded histories against the promises. The check is a pure function of the history.

Usage: python -m tests.robustness.checker HISTORY_DIRECTORY...
"""

import json
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import typer

from tests.robustness import read_checks, update_checks
from tests.robustness.failover_cost import measure_faults, summarize_costs
from tests.robustness.history import Fault, Finding, History, RoundKind, read_history
from tests.robustness.index import HistoryIndex

_CHECKS = [
    update_checks.check_models,
    update_checks.check_manifests,
    update_checks.check_replies,
    update_checks.check_attempts,
    update_checks.check_selection,
    update_checks.check_privacy,
    read_checks.check_chain,
    read_checks.check_freshness,
    read_checks.check_downloads,
    read_checks.check_progress,
    read_checks.check_memory,
]
_MAX_PRINTED_PER_PROMISE = 5


@dataclass(frozen=True)
class Report:
    # Pairs of promise number and message.
    violations: list[tuple[str, str]]
    counts: dict[str, int]
    max_publication_gap_seconds: float
    fault_costs: list[tuple[Fault, dict[str, float]]]


def check_history(history: History) -> Report:
    index = HistoryIndex(history)
    violations = [(item.promise, item.message) for item in history.select_events(Finding)]
    violations += [violation for check in _CHECKS for violation in check(index)]
    attempts = index.attempts.values()
    abandoned = [attempt for attempt in attempts if attempt.is_abandoned and attempt.assignments]
    unintended = [
        attempt
        for attempt in abandoned
        if attempt.kind not in (RoundKind.SHORT, RoundKind.SHORT_SILENT) and attempt.replies
    ]
    counts = {
        "violation_count": len(violations),
        "lost_update_count": sum(len(update_checks.find_lost_updates(index, a)) for a in attempts),
        "published_count": len(index.manifests[1:]),
        "fault_count": len(index.faults),
        "request_count": len(index.exchanges),
        "accepted_count": sum(len(attempt.accepted_ids) for attempt in attempts),
        "abandoned_count": len(abandoned),
        "abandoned_within_fault_model_count": sum(map(index.is_within_fault_model, unintended)),
        "abandoned_beyond_fault_model_count": sum(
            not index.is_within_fault_model(attempt) for attempt in unintended
        ),
    }
    gaps = read_checks.find_gaps(index, read_checks.list_publications(index))
    max_gap_seconds = max((end - start for start, end in gaps), default=0.0)
    return Report(violations, counts, round(max_gap_seconds, 2), measure_faults(index))


def check_directories(history_directories: list[Path]) -> None:
    """Print each fault's cost and the violations, then the totals as one line of JSON."""
    reports = []
    for directory in history_directories:
        reports.append(report := check_history(read_history(directory)))
        for fault, gaps in report.fault_costs:
            print(f"{fault.end - fault.start:.1f} s {fault.description or fault.kind}: {gaps}")
        printed_counts: Counter[str] = Counter()
        for promise, message in report.violations:
            printed_counts[promise] += 1
            if printed_counts[promise] <= _MAX_PRINTED_PER_PROMISE:
                print(f"{directory}: VIOLATION {promise}: {message}")
    summary = {name: sum(item.counts[name] for item in reports) for name in reports[0].counts}
    summary |= {
        "max_publication_gap_seconds": max(item.max_publication_gap_seconds for item in reports),
        "failover_cost": summarize_costs([cost for item in reports for cost in item.fault_costs]),
    }
    print(json.dumps(summary))
    if summary["violation_count"]:
        raise typer.Exit(1)


if __name__ == "__main__":
    typer.run(check_directories)
