"""The promises about operator commands (C1 to C4), their audit (A1) and evaluation metrics (E1)."""

import itertools
import json
import math
from collections import Counter, defaultdict

from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import Manifest
from rookfl.protocol import device as wire
from rookfl.protocol.operator import IDEMPOTENCY_KEY_HEADER
from testkit.reference.metric_weights import compute_metric_factors
from tests.robustness.history import AuditLog
from tests.robustness.index import HistoryIndex
from tests.robustness.update_checks import Violations

# Each value is rounded to at least 20 bits of its range.
_METRIC_TOLERANCE = 2.0**-20


def check_pauses(index: HistoryIndex) -> Violations:
    """C1: no round opens after a pause or a stop is acknowledged."""
    for position, command in enumerate(index.commands):
        if command.name in ("pause", "stop"):
            resumes = [item for item in index.commands[position:] if item.name == "resume"]
            end = resumes[0].start if resumes else math.inf
            for attempt in index.attempts.values():
                if attempt.round_id > command.last_round_id and attempt.start < end:
                    yield "C1", f"round {attempt.round_id} opened after a {command.name}"


def check_configs(index: HistoryIndex) -> Violations:
    """C2: a round uses the last configuration that was set before it opened."""
    updates = [command for command in index.commands if command.name == "update"]
    for manifest in index.round_manifests:
        start, configs = index.attempts[manifest.round_id].start, [index.run.config]
        for update in updates:
            if update.last_round_id < manifest.round_id:
                configs = [update.config]
            elif update.start < start:
                configs.append(update.config)
        if manifest.config not in configs:
            yield "C2", f"version {manifest.version} declares another configuration"


def check_rollbacks(index: HistoryIndex) -> Violations:
    """C3: each acknowledged rollback publishes the requested model exactly once."""
    commands = [command for command in index.commands if command.name == "rollback"]
    manifests = [item for item in index.manifests if item.rollback_version is not None]
    expected, actual = [c.version for c in commands], [m.rollback_version for m in manifests]
    if actual != expected:
        yield "C3", f"the manifests restore the versions {actual}; expected {expected}"
        return
    for command, manifest in zip(commands, manifests, strict=True):
        subject, models = f"version {manifest.version}", index.history.models
        if models[manifest.version] != models[command.version] or manifest.updates:
            yield "C3", f"{subject} is not just the model of version {command.version}"
        if not command.start <= index.get_publication_time(manifest.version) <= command.end:
            yield "C3", f"{subject} was not published during its rollback command"


def check_refusals(index: HistoryIndex) -> Violations:
    """C4: a valid command is not refused."""
    for command in index.refused_commands:
        is_pruned = command.name == "rollback" and index.is_pruned(command.version, command.end)
        is_finished = command.refusal_code == "job_finished" and _has_finished(index, command.end)
        if not (is_pruned or is_finished):
            yield "C4", f"{command} was refused"


def check_audit_log(index: HistoryIndex) -> Violations:
    """A1: each coordinator lists exactly the acknowledged commands, once each and in order."""
    starts, ends = {}, {}
    for exchange in index.exchanges:
        if key := exchange.headers.get(IDEMPOTENCY_KEY_HEADER):
            starts.setdefault(key, exchange.start)
            if exchange.status == 200:
                ends.setdefault(key, exchange.end)
    for log in index.history.select_events(AuditLog):
        keys = [key for key in log.keys if key is not None]
        if keyless_count := log.keys.count(None):
            yield "A1", f"the audit log has entries without an idempotency key: {keyless_count}"
        if sorted(keys) != sorted(ends):
            yield "A1", f"the audit log has the commands {keys}; expected {list(ends)}"
        elif any(ends[later] < starts[key] for key, later in itertools.combinations(keys, 2)):
            yield "A1", "the audit log lists a command before one that had ended at its start"


def _has_finished(index: HistoryIndex, time: float) -> bool:
    """Return whether the job's last possible round had opened by `time`."""
    config, last = index.run.config, index.round_manifests[-1]
    is_spent = config.privacy and config.privacy.round_count == len(index.round_manifests)
    is_last = is_spent or last.version == config.max_version
    return is_last and index.attempts[last.round_id].start < time


def check_evaluations(index: HistoryIndex) -> Violations:
    """E1: each metric is the weighted mean of what the listed updates reported."""
    for manifest in index.round_manifests:
        for name in manifest.config.metrics.keys() | manifest.evaluation.keys():
            summary = manifest.evaluation.get(name)
            actual = {"": summary, **summary.strata} if summary else {}
            groups = _group_reports(index, manifest, name)
            subject = f"metric {name} of version {manifest.version}"
            if actual.keys() != groups.keys():
                yield "E1", f"{subject} has the groups {sorted(actual)}; expected {sorted(groups)}"
                continue
            minimum, maximum = manifest.config.metrics[name]
            for key, reports in groups.items():
                mean = sum(w * value for w, value in reports) / sum(w for w, _ in reports)
                is_close = abs(actual[key].mean - mean) <= _METRIC_TOLERANCE * (maximum - minimum)
                if not is_close or actual[key].device_count != len(reports):
                    yield "E1", f"{subject} is {actual[key]}; expected {mean} of {len(reports)}"


def _group_reports(
    index: HistoryIndex, manifest: Manifest, name: str
) -> dict[str, list[tuple[int, float]]]:
    """Return the weights and values of each published group. The key of the total is empty."""
    config: JobConfig = manifest.config
    strata = defaultdict(list)
    completed = Counter((entry.stratum, entry.device_class) for entry in manifest.updates)
    factors = dict.fromkeys(completed, 1)
    if config.format_version >= 5 and config.correct_dropout and completed:
        factors = compute_metric_factors(Counter(manifest.plan.cell_counts), completed)
    for entry in manifest.updates:
        uploads = index.uploads_by_id.get(entry.update_id)
        headers = uploads[0].exchange.headers if uploads else {}
        value = json.loads(headers.get(wire.METRICS_HEADER, "{}")).get(name)
        if value is not None and name in config.metrics:
            minimum, maximum = config.metrics[name]
            if config.format_version < 3 or minimum <= value <= maximum:
                weight = entry.weight
                if config.format_version >= 7:
                    example_count = min(int(headers[wire.EXAMPLE_COUNT_HEADER]), 10_000)
                    weight = factors[entry.stratum, entry.device_class] * example_count
                elif config.format_version >= 5:
                    weight = factors[entry.stratum, entry.device_class] * entry.example_count
                elif manifest.plan.directions:
                    planned = manifest.plan.strata[entry.stratum].classes[entry.device_class]
                    weight = planned.correction_weight * entry.example_count
                strata[entry.stratum].append((weight, min(max(value, minimum), maximum)))
    pooled = defaultdict(list)
    for stratum, reports in strata.items():
        pooled[stratum if len(reports) >= config.min_metric_group_size else "other"] += reports
    # The total would reveal a pool below the minimum size, so the smallest stratum joins it.
    named = sorted((len(reports), key) for key, reports in pooled.items() if key != "other")
    if named and 0 < len(pooled["other"]) < config.min_metric_group_size:
        pooled["other"] += pooled.pop(named[0][1])
    groups = {
        key: item for key, item in pooled.items() if len(item) >= config.min_metric_group_size
    }
    total = [report for reports in groups.values() for report in reports]
    return groups | {"": total} if groups else {}
