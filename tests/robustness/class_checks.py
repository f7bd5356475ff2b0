"""P2 for device classes: classes, step counts and invited counts follow from what phones sent."""

import itertools
import math
from collections import Counter, defaultdict

from rookfl.core.records.manifest import Manifest, UpdateEntry
from tests.robustness.history import Exchange
from tests.robustness.index import Attempt, HistoryIndex
from tests.robustness.update_checks import Violations

# By hexadecimal digit of a class. Digit 3 is the example count's bit length, and digits 4 to 6 are
# the step count of a reduced work plan.
_RATE_POSITION = 7
_QUANTILE_KEYS = {
    0: "download_bytes_per_second",
    1: "upload_bytes_per_second",
    2: "examples_per_second",
    _RATE_POSITION: "interruption_rate",
}
_OLD_CLIENT_CLASS, _UNREPORTED_CLASS = 0, 15
_PRIVATE_CLASS_LIMIT = 16**2
_BATCH_SIZE = 16
# A device with time to spare gets up to this many steps, unless the job sets `max_step_count`.
_MAX_EXTENDED_STEP_COUNT = 8


def check_device_classes(index: HistoryIndex) -> Violations:
    check_ins = _group_check_ins(index)
    for manifest in index.round_manifests:
        attempt, reported = index.attempts[manifest.round_id], []
        selection_start = _find_selection_start(index, attempt)
        for entry in manifest.updates:
            uploads = index.uploads_by_id.get(entry.update_id)
            # `check_manifests` reports an entry that has no upload or ticket.
            if not uploads or (client := uploads[0].exchange.client) not in attempt.assignments:
                continue
            subject = f"update {entry.update_id} in version {manifest.version}"
            expected = _compute_step_count(manifest, entry, uploads[0].example_count)
            if manifest.format_version >= 3 and entry.step_count != expected:
                yield "P2", f"{subject} should have step_count {expected}"
            if manifest.config.privacy and entry.device_class >= _PRIVATE_CLASS_LIMIT:
                yield "D1", f"{subject} has a class that depends on its phone's data"
            requests = _list_requests(attempt, client, check_ins[client])
            reports = [request["ready"] for request in requests if request.get("ready")]
            flags = _list_prefetch_flags(attempt, client, check_ins[client], selection_start)
            if not _is_class_possible(manifest, entry.device_class, flags, reports):
                yield "P2", f"{subject} has device_class {entry.device_class:#x} for {reports}"
            elif entry.device_class not in (_OLD_CLIENT_CLASS, _UNREPORTED_CLASS):
                reported.append((entry.device_class, reports))
        for position, key in _QUANTILE_KEYS.items():
            if not _are_classes_ordered(reported, position, key):
                yield "P2", f"the classes of version {manifest.version} are not ordered by {key}"


def check_invited_counts(index: HistoryIndex) -> Violations:
    """P2: a plan's invited counts, from which weights and metrics follow, are its cohort's.

    A phone that never learned of its invitation may be in any cell.
    """
    check_ins = _group_check_ins(index)
    for manifest in index.round_manifests:
        attempt, planned = index.attempts[manifest.round_id], Counter(manifest.plan.cell_counts)
        subject = f"the plan of version {manifest.version}"
        if attempt.report and planned.total() != (expected := attempt.report.invited_count):
            yield "P2", f"{subject} has {planned.total()} phones; expected {expected}"
        requests = {c: attempt.assignments.get(c, e)[0].request for c, e in attempt.members.items()}
        strata = {client: "{locale}/{link_class}".format(**r) for client, r in requests.items()}
        unknown_counts = Counter(manifest.plan.invited_counts)
        unknown_counts.subtract(strata.values())
        planned.subtract((entry.stratum, entry.device_class) for entry in manifest.updates)
        if omitted_counts := -unknown_counts | -planned:
            yield "P2", f"{subject} omits invited phones: {dict(omitted_counts)}"
        for entry in manifest.updates:
            for upload in index.uploads_by_id.get(entry.update_id, []):
                strata.pop(upload.exchange.client, None)
        selection_start, candidates = _find_selection_start(index, attempt), defaultdict(list)
        for client, stratum in strata.items():
            flags = _list_prefetch_flags(attempt, client, check_ins[client], selection_start)
            reports = [r.get("ready") for r in _list_requests(attempt, client, check_ins[client])]
            candidates[stratum].append((flags, list(filter(None, reports))))
        for (stratum, device_class), missing_count in planned.items():
            count = sum(_is_class_possible(manifest, device_class, *c) for c in candidates[stratum])
            if missing_count > (limit := count + max(0, unknown_counts[stratum])):
                cell = f"class {device_class:#x} of {stratum}"
                yield "P2", f"{subject} has {missing_count} dropouts in {cell}; at most {limit} fit"


def _group_check_ins(index: HistoryIndex) -> dict[str, list[Exchange]]:
    check_ins: dict[str, list[Exchange]] = defaultdict(list)
    for exchange in index.check_ins:
        check_ins[exchange.client].append(exchange)
    return check_ins


def _list_requests(attempt: Attempt, client: str, check_ins: list[Exchange]) -> list[dict]:
    """Return the check-ins whose reports the plan may have used."""
    start, assignments = attempt.members[client][0].start, attempt.assignments.get(client)
    end = assignments[0].end if assignments else attempt.start
    return [item.request for item in check_ins if start <= item.start < end]


def _find_selection_start(index: HistoryIndex, attempt: Attempt) -> float:
    """The members of the previous cohort had checked in before this one's candidates."""
    earlier = [a for a in index.attempts.values() if a.members and a.round_id < attempt.round_id]
    return min(item[0].start for item in earlier[-1].members.values()) if earlier else 0.0


def _list_prefetch_flags(
    attempt: Attempt, client: str, check_ins: list[Exchange], selection_start: float
) -> set[bool]:
    """Return `can_prefetch` of each check-in that may have made `client` a candidate."""
    first = attempt.members[client][0]
    held = [
        item
        for item in check_ins
        if selection_start < item.end and item.start < first.end and "round_id" not in item.reply
    ]
    return {bool(item.request.get("can_prefetch")) for item in (first, *held)}


def _get_digit(device_class: int, position: int) -> int:
    return device_class // 16**position % 16


def _get_planned_step_count(device_class: int) -> int:
    return device_class % 16**_RATE_POSITION // 16**4


def _compute_step_count(manifest: Manifest, entry: UpdateEntry, example_count: int) -> int:
    if manifest.format_version >= 4 and manifest.config.privacy:
        return 1
    max_step_count = manifest.config.assigned_training["max_step_count"]
    planned_count = _get_planned_step_count(entry.device_class) or max_step_count
    step_limit = manifest.config.training.get("max_step_count", _MAX_EXTENDED_STEP_COUNT)
    return min(math.ceil(example_count / _BATCH_SIZE), planned_count, step_limit)


def _is_class_possible(
    manifest: Manifest, device_class: int, prefetch_flags: set[bool], reports: list[dict]
) -> bool:
    if manifest.format_version < 4 or True not in prefetch_flags:
        return device_class == _OLD_CLIENT_CLASS
    if device_class in (_OLD_CLIENT_CLASS, _UNREPORTED_CLASS):
        # A report may be late or lost, but the selection knows whether a phone can report.
        return device_class == _UNREPORTED_CLASS or False in prefetch_flags
    # Formats before 6 ignore the interruption rate.
    uses_rate = manifest.format_version >= 6
    has_rate = _get_digit(device_class, _RATE_POSITION) > 0
    return device_class < 16 ** (_RATE_POSITION + 1) and any(
        _get_digit(device_class, 3) == min((item.get("example_count") or 0).bit_length(), 15)
        and (item.get("follows_plan") or not _get_planned_step_count(device_class))
        and (uses_rate and item.get("interruption_rate") is not None) == has_rate
        for item in reports
    )


def _are_classes_ordered(reported: list[tuple[int, list[dict]]], position: int, key: str) -> bool:
    """A phone that revised its report may be classed by either value."""
    ranges: dict[int, list[tuple[float, float]]] = defaultdict(list)
    for device_class, reports in reported:
        if digit := _get_digit(device_class, position):
            if not (values := [item[key] for item in reports if item.get(key) is not None]):
                return False
            ranges[digit].append((min(values), max(values)))
    return all(
        max(low for low, _ in ranges[slower]) < min(high for _, high in ranges[faster])
        for slower, faster in itertools.combinations(sorted(ranges), 2)
    )
