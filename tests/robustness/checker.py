"""Checks recorded histories against the promises. The check is a pure function of the history.

Usage: python -m tests.robustness.checker HISTORY_DIRECTORY...
"""

import gc
import itertools
import json
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import typer

from tests.robustness import (
    class_checks,
    command_checks,
    invitation_checks,
    privacy_checks,
    read_checks,
    release_checks,
    repeat_checks,
    secure_checks,
    update_checks,
)
from tests.robustness.failover_cost import measure_faults, summarize_costs
from tests.robustness.history import (
    CallCounts,
    Decline,
    Fault,
    Finding,
    History,
    ReleaseCommand,
    RotationStep,
    RoundKind,
    read_history,
)
from tests.robustness.index import HistoryIndex

_PLAIN_CHECKS = [update_checks.check_models, command_checks.check_evaluations]
_SECURE_CHECKS = [
    secure_checks.check_sums,
    secure_checks.check_released_sums,
    secure_checks.check_repeated_devices,
    secure_checks.check_declines,
    repeat_checks.check_lost_sums,
    repeat_checks.check_blocked_reasons,
    secure_checks.check_disclosure,
    secure_checks.check_metrics,
    secure_checks.check_metric_factors,
]
_CHECKS = [
    update_checks.check_manifests,
    update_checks.check_replies,
    update_checks.check_attempts,
    update_checks.check_early_abandonment,
    update_checks.check_array_reuse,
    update_checks.check_privacy,
    class_checks.check_device_classes,
    class_checks.check_invited_counts,
    invitation_checks.check_cohort_sizes,
    invitation_checks.check_members,
    invitation_checks.check_disjoint_cohorts,
    invitation_checks.check_retained_members,
    invitation_checks.check_budgets,
    read_checks.check_chain,
    read_checks.check_freshness,
    read_checks.check_downloads,
    read_checks.check_progress,
    read_checks.check_memory,
    command_checks.check_pauses,
    command_checks.check_configs,
    command_checks.check_rollbacks,
    command_checks.check_refusals,
    command_checks.check_audit_log,
    release_checks.check_release_reads,
    release_checks.check_release_order,
    privacy_checks.check_separation,
    privacy_checks.check_invitations,
    privacy_checks.check_noise_keys,
    privacy_checks.check_released_separation,
    privacy_checks.check_budget,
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
    checks = _SECURE_CHECKS if index.run.config.secure_aggregation else _PLAIN_CHECKS
    violations += [violation for check in checks + _CHECKS for violation in check(index)]
    attempts = index.attempts.values()
    abandoned = [attempt for attempt in attempts if attempt.is_abandoned and attempt.assignments]
    unintended = [
        attempt
        for attempt in abandoned
        if attempt.kind not in (RoundKind.SHORT, RoundKind.SHORT_SILENT)
        and attempt.replies
        and not index.is_ended_by_operator(attempt)
        and not index.is_ended_by_excluded_phones(attempt)
    ]
    counts = {
        "violation_count": len(violations),
        "lost_update_count": sum(len(update_checks.find_lost_updates(index, a)) for a in attempts),
        "published_count": len(index.round_manifests),
        "fault_count": len(index.faults),
        "request_count": len(index.exchanges),
        "accepted_count": sum(len(attempt.accepted_ids) for attempt in attempts),
        "abandoned_count": len(abandoned),
        "abandoned_within_fault_model_count": sum(map(index.is_within_fault_model, unintended)),
        "abandoned_beyond_fault_model_count": sum(
            not index.is_within_fault_model(attempt) for attempt in unintended
        ),
    }
    counts |= _count_features(index)
    gaps = read_checks.find_gaps(index, read_checks.list_publications(index), index.list_pauses())
    max_gap_seconds = max((end - start for start, end in gaps), default=0.0)
    return Report(violations, counts, round(max_gap_seconds, 2), measure_faults(index))


def _count_features(index: HistoryIndex) -> dict[str, int]:
    """Count what the run exercised, since a promise that was never at risk is not checked."""
    entries = [entry for manifest in index.round_manifests for entry in manifest.updates]
    listed_uploads = [item for e in entries for item in index.uploads_by_id.get(e.update_id, [])]
    copies = filter(None, (item.reply.get("quantized_model") for item in index.check_ins))
    differences = [d for copy in copies if (d := copy.get("difference")) and d["base_digest"]]
    difference_digests = {difference["digest"] for difference in differences}
    attempts = index.attempts.values()
    secure_records = [manifest.secure for manifest in index.round_manifests if manifest.secure]
    published = [a.report for a in attempts if a.version and a.report]
    round_ids = {item.round_id for item in index.history.select_events(Decline)}
    declined = {a.report.base_version for a in attempts if a.report and a.round_id in round_ids}
    return {
        "early_close_count": sum(item.phase_started_at < item.deadline for item in published),
        "grown_cohort_count": sum(
            r.invited_count > index.run.config.cohort_size for r in published
        ),
        "invitation_count": sum(len(attempt.invitations) for attempt in attempts),
        "invited_ahead_count": sum(
            any(item[0].end < earlier.last_accepted_start for item in later.invitations.values())
            for earlier, later in itertools.pairwise(attempts)
        ),
        "cancelled_invitation_count": sum(
            len(attempt.invitations) for attempt in attempts if not attempt.assignments
        ),
        "difference_count": len(differences),
        "difference_download_count": sum(
            item.content_digest in difference_digests for item in index.exchanges
        ),
        "steered_round_count": sum(item.config.is_steered for item in index.round_manifests),
        "sampled_upload_count": sum(bool(entry.sample_norm) for entry in entries),
        "old_client_update_count": sum(entry.device_class == 0 for entry in entries),
        "multi_job_assignment_count": sum(
            bool(item[0].reply.get("entry_job_id"))
            for a in attempts
            for item in a.assignments.values()
        ),
        "direction_round_count": sum(bool(m.plan.directions) for m in index.round_manifests),
        "prefetch_count": sum(read.model_digest is None for read in index.reads),
        "ready_report_count": sum(bool(item.request.get("ready")) for item in index.check_ins),
        "measured_update_count": sum(entry.device_class > 15 for entry in entries),
        "budgeted_round_count": sum(attempt.earliest_budget_end > 0 for attempt in attempts),
        "resumed_upload_count": sum(upload.offset > 0 for upload in listed_uploads),
        "resumed_download_count": sum(exchange.status == 206 for exchange in index.exchanges),
        "evaluated_count": sum(bool(manifest.evaluation) for manifest in index.manifests),
        "private_count": len(index.noise_keys),
        "secure_count": len(secure_records),
        "three_key_count": sum(len(r.descriptor.attempt_keys) == 3 for r in secure_records),
        "decline_count": len(index.history.select_events(Decline)),
        "repeated_device_count": sum(u.is_refused_as_repeated for a in attempts for u in a.uploads),
        "published_after_decline_count": sum(
            m.version - 1 in declined for m in index.round_manifests
        ),
        "rotation_step_count": len(index.history.select_events(RotationStep)),
        **{
            f"{label}_count": count
            for event in index.history.select_events(CallCounts)
            for label, count in sorted(event.counts.items())
        },
        "release_read_count": sum(bool(item.reply.get("release")) for item in index.exchanges),
        **Counter(f"{c.name}_command_count" for c in index.history.select_events(ReleaseCommand)),
        **Counter(f"{command.name}_command_count" for command in index.commands),
        **Counter(
            f"{encoding}_upload_count"
            for upload in listed_uploads
            if (encoding := upload.exchange.payload.encoding)
        ),
    }


def check_directories(history_directories: list[Path]) -> None:
    """Print each fault's cost and the violations, then the totals as one line of JSON."""
    # A full-size history has 100 million objects and no cycle, and each collection scans them all.
    gc.disable()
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
    names = {name: None for report in reports for name in report.counts}
    summary = {name: sum(item.counts.get(name, 0) for item in reports) for name in names}
    # The jobs of one run share its faults.
    summary["fault_count"] = len({fault for item in reports for fault, _ in item.fault_costs})
    summary |= {
        "max_publication_gap_seconds": max(item.max_publication_gap_seconds for item in reports),
        "failover_cost": summarize_costs([cost for item in reports for cost in item.fault_costs]),
    }
    print(json.dumps(summary))
    if summary["violation_count"]:
        raise typer.Exit(1)


if __name__ == "__main__":
    typer.run(check_directories)
