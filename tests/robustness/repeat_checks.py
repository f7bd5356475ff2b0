"""S5: after a lost sum, a secure job repeats its base or asks for a rollback only if it must."""

import re
from collections import Counter, defaultdict
from itertools import takewhile

from tests.robustness.history import Decline, Endorsement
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


def find_base_repeats(index: HistoryIndex) -> dict[int, Attempt]:
    """Return the attempts whose end published their base again, by the new version."""
    return {
        int(match[1]): attempt
        for attempt in index.attempts.values()
        if (match := re.search(r"version (\d+) repeats the model", _get_reason(attempt)))
    }


def check_base_repeat(index: HistoryIndex, version: int, attempt: Attempt) -> Violations:
    subject = f"version {version}"
    if not 0 < version < len(index.manifests) or attempt.report.base_version != version - 1:
        yield "S5", f"{subject} does not follow the base of round {attempt.round_id}"
        return
    base, manifest = index.manifests[version - 1 : version + 1]
    actual = manifest.rollback_version, manifest.model_digest, index.history.models[version]
    expected = base.version, base.model_digest, index.history.models[base.version]
    if actual != expected or manifest.updates:
        yield "S5", f"{subject} is not just the model of its parent"
    if index.get_publication_time(version) < attempt.start:
        yield "S5", f"{subject} was published before round {attempt.round_id} had opened"
    counts = _count_endorsements(index, base.version).values()
    sum_count = sum(count >= _HOLDER_QUORUM for count in counts)
    if base.rollback_version is not None or not counts or sum_count > 1:
        yield "S5", f"{subject} repeats a model that has not had exactly one sum"
    if problem := _find_missing_cause(index, attempt):
        yield "S5", f"{subject} repeats its parent although {problem}"


def check_lost_sums(index: HistoryIndex) -> Violations:
    """The leader repeats a base after one lost sum. Only other cases wait for an operator."""
    for version, attempt in find_base_repeats(index).items():
        yield from check_base_repeat(index, version, attempt)
    for attempt in index.attempts.values():
        if is_rollback_advised(reason := _get_reason(attempt)):
            subject = f"round {attempt.round_id} waits for an operator"
            if f"rollback --to {attempt.report.base_version}`" not in reason:
                yield "S5", f"{subject} to restore another version than its base"
            if problem := _find_missing_cause(index, attempt):
                yield "S5", f"{subject} although {problem}"
            if _can_repeat_base(index, attempt):
                yield "S5", f"{subject} after one lost sum"


def check_blocked_reasons(index: HistoryIndex) -> Violations:
    """A status advises a rollback only for a round that `check_lost_sums` has checked."""
    reasons = {
        (_get_reason(attempt), attempt.report.base_version)
        for attempt in index.attempts.values()
        if attempt.report
    }
    advised = {
        (reason, exchange.reply["latest"]["version"])
        for exchange in index.exchanges
        if is_rollback_advised(reason := exchange.reply.get("blocked_reason"))
    }
    for reason, version in sorted(advised - reasons):
        yield "S5", f"no round on version {version} ended with its blocked_reason {reason!r}"


def _find_missing_cause(index: HistoryIndex, attempt: Attempt) -> str | None:
    """Return None if `attempt` lacked its quorum for declines that the leader could not avoid."""
    declines = index.history.select_events(Decline)
    decline_count = len({item.client for item in declines if item.round_id == attempt.round_id})
    update_count = max(attempt.report.update_count, len(attempt.accepted_ids))
    if not update_count < index.run.config.quorum <= update_count + decline_count:
        return f"its round had {update_count} updates and {decline_count} declines"
    if _has_enough_other_devices(index, attempt):
        return f"a larger cohort was not tried after {update_count} updates"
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


def _can_repeat_base(index: HistoryIndex, attempt: Attempt) -> bool:
    version, wiped_names = attempt.report.base_version, _find_wiped_holders(index, attempt)
    return not (
        index.manifests[version].rollback_version is not None
        or len(_count_endorsements(index, version)) > 1
        or version + 1 == index.run.config.max_version
        or any(
            counts and len(counts.keys() - wiped_names) < _HOLDER_QUORUM
            for counts in _list_stated_counts(index, attempt)
        )
    )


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


def _count_endorsements(index: HistoryIndex, base_version: int) -> Counter[int]:
    """Return the number of endorsing key holders, by round ID."""
    pairs = {
        (item.round_id, item.holder_name)
        for item in index.history.select_events(Endorsement)
        if (item.job_id, item.base_version) == (index.run.job_id, base_version)
    }
    return Counter(round_id for round_id, _ in pairs)


def _get_reason(attempt: Attempt) -> str:
    return (attempt.report and attempt.report.abandon_reason) or ""
