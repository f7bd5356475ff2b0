"""S5: a secure job blames a missing quorum on earlier sums or lost counts only if it must."""

import re
from collections import defaultdict
from itertools import takewhile

from tests.robustness.history import Endorsement
from tests.robustness.index import FAULT_LEAD_SECONDS, Attempt, HistoryIndex
from tests.robustness.secure_reports import replaces_declining_phones
from tests.robustness.update_checks import Violations

_HOLDER_NAMES = [f"key-holder-{index}" for index in range(4)]
_HOLDER_QUORUM = 3
_LEADER_LINK_FAULT_PATTERN = re.compile(
    r"(?:drop_\w+|\w+_link|partition|pause) \S*(coordinator-\d+).*'leader': '\1'"
)


def is_rollback_advised(reason: str | None) -> bool:
    return "`rookfl job rollback" in (reason or "")


def _is_fleet_blamed(reason: str | None) -> bool:
    return (reason or "").startswith("too few devices are left")


def check_lost_sums(index: HistoryIndex) -> Violations:
    """No cause is stated for a round that other phones could have saved, and none is omitted."""
    for attempt in index.attempts.values():
        reason, subject = _get_reason(attempt), f"round {attempt.round_id} blocks the job"
        if not (is_rollback_advised(reason) or _is_fleet_blamed(reason)):
            if attempt.is_abandoned and reason and _is_fleet_exhausted(index, attempt):
                yield "S5", f"round {attempt.round_id} does not state why all phones aborted"
            continue
        if problem := _find_missing_shortage(index, attempt):
            yield "S5", f"{subject} although {problem}"
        if _is_fleet_blamed(reason):
            versions = {item.base_version for item in index.find_earlier_lists(attempt)}
            if not versions:
                yield "S5", f"{subject} although no list of its model was endorsed"
            # A retry can omit the only endorser of its base's list, but a later version cannot.
            elif versions == {attempt.base_version} and (
                problem := _find_usable_quorum(index, attempt)
            ):
                yield "S5", f"{subject} although {problem}"
            continue
        if f"rollback --to {attempt.report.base_version}`" not in reason:
            yield "S5", f"{subject} to restore another version than its base"
        if problem := _find_usable_quorum(index, attempt):
            yield "S5", f"{subject} although {problem}"
        if index.find_earlier_lists(attempt) and not _find_wiped_holders(index, attempt):
            yield "S5", f"{subject} for a rollback, after which the holders would refuse its phones"


def _is_fleet_exhausted(index: HistoryIndex, attempt: Attempt) -> bool:
    """Return whether every phone of a cohort of the maximum size declined or was refused."""
    report, config = attempt.report, index.run.config
    max_size = config.max_cohort_size or 2 * config.cohort_size
    excluded_count = len(attempt.excluded_clients)
    return bool(report.sealed_at) and excluded_count >= max_size and not report.update_count


def check_blocked_reasons(index: HistoryIndex) -> Violations:
    """A status states either cause only for a round that `check_lost_sums` has checked."""
    reasons = {
        (_get_reason(attempt), attempt.report.base_version)
        for attempt in index.attempts.values()
        if attempt.report
    }
    advised = {
        (reason, exchange.reply["latest"]["version"])
        for exchange in index.exchanges
        if is_rollback_advised(reason := exchange.reply.get("blocked_reason"))
        or _is_fleet_blamed(reason)
    }
    for reason, version in sorted(advised - reasons):
        yield "S5", f"no round on version {version} ended with its blocked_reason {reason!r}"


def _find_missing_shortage(index: HistoryIndex, attempt: Attempt) -> str | None:
    """Return None if `attempt` lacked its quorum for phones that may not train its model."""
    listed = index.find_listed_clients(attempt) & attempt.members.keys()
    excluded_count = len(attempt.excluded_clients | listed)
    update_count = max(attempt.report.update_count, len(attempt.accepted_ids))
    if not update_count < index.run.config.quorum <= update_count + excluded_count:
        return f"its round had {update_count} updates and {excluded_count} excluded phones"
    if _has_enough_other_devices(index, attempt):
        return f"a larger cohort was not tried after {update_count} updates"
    return None


def _find_usable_quorum(index: HistoryIndex, attempt: Attempt) -> str | None:
    """Return None if the leader could not avoid the counts that made phones decline."""
    *earlier, counts = _list_stated_counts(index, attempt)
    stated = defaultdict(set)
    for item in earlier:
        for name, count in item.items():
            stated[name].add(count)
    changed_names = {name for name, count in counts.items() if stated[name] - {count}}
    endorser_names = {
        item.holder_name
        for item in index.history.select_events(Endorsement)
        if (item.job_id, item.base_version) == (index.run.job_id, attempt.report.base_version)
        and item.round_id < attempt.round_id
    }
    if names := changed_names - endorser_names - _find_wiped_holders(index, attempt):
        return f"the counts of {sorted(names)} changed without an endorsement or a disk loss"
    available_names = counts.keys() | (set(_HOLDER_NAMES) - _find_faulty_holders(index, attempt))
    if not changed_names or len(available_names - changed_names) >= _HOLDER_QUORUM:
        return f"only the counts of {sorted(changed_names)} had changed, so a quorum was usable"
    return None


def _has_enough_other_devices(index: HistoryIndex, attempt: Attempt) -> bool:
    """Without a retry, only a cohort of the maximum size with no update exhausts a fixed fleet."""
    config, report = index.run.config, attempt.report
    max_size = config.max_cohort_size or 2 * config.cohort_size
    earlier = [a.report for a in index.attempts.values() if a.round_id < attempt.round_id]
    sealed = [r for r in earlier if r and r.sealed_at and r.base_version == report.base_version]
    has_grown = any(
        report.invited_count >= min(item.invited_count + 1, max_size)
        and (report.invited_at is None or item.phase_started_at <= report.invited_at)
        for item in takewhile(lambda item: item.update_count < config.quorum, reversed(sealed))
    )
    return not has_grown and (
        replaces_declining_phones(index.run, report.base_version)
        or report.update_count > 0
        or report.invited_count < max_size
    )


def _find_faulty_holders(index: HistoryIndex, attempt: Attempt) -> set[str]:
    """Return the holders that a fault of theirs or of the leader's links may have omitted."""
    start, names = index.get_publication_time(attempt.report.base_version), set()
    for fault in index.faults:
        end = fault.end + fault.recovery_seconds
        if fault.start - FAULT_LEAD_SECONDS <= attempt.start and start <= end:
            has_link_fault = _LEADER_LINK_FAULT_PATTERN.search(fault.description)
            names |= {name for name in _HOLDER_NAMES if has_link_fault or name in fault.description}
    return names


def _find_wiped_holders(index: HistoryIndex, attempt: Attempt) -> set[str]:
    start = index.get_publication_time(attempt.report.base_version) - 1
    return {
        name
        for fault in index.faults
        if start < fault.end and fault.start < attempt.start
        for names in re.findall(r"wipe_disk (key-holder\S+)", fault.description)
        for name in names.split(",")
    }


def _list_stated_counts(index: HistoryIndex, last: Attempt) -> list[dict[str, int]]:
    """Return the endorsement counts that phones got in each attempt on a base, by holder name."""
    return [
        {
            _HOLDER_NAMES[key["holder_index"]]: key["endorsement_count"]
            for check_in, *_ in attempt.assignments.values()
            if check_in.reply["model"]["version"] == last.report.base_version
            for key in check_in.reply["secure"]["descriptor"]["attempt_keys"]
        }
        for attempt in index.attempts.values()
        if attempt.round_id <= last.round_id
    ]


def _get_reason(attempt: Attempt) -> str:
    return (attempt.report and attempt.report.abandon_reason) or ""
