"""The promises about cohorts (P21) and about the time budget (P11)."""

import bisect
import itertools
import math
from collections import defaultdict, deque
from urllib.parse import urlsplit

import jwt

from rookfl.core.records.rounds import get_next_cohort_size
from tests.robustness.deadlines import CLOCK_ERROR_SECONDS
from tests.robustness.history import Exchange
from tests.robustness.index import Attempt, HistoryIndex
from tests.robustness.phones import INELIGIBLE_CLIENT
from tests.robustness.update_checks import Violations

# When a cohort is fixed, this many earlier rounds can be active or invited.
_MAX_PRECEDING_ROUND_COUNT = 5


def check_cohort_sizes(index: HistoryIndex) -> Violations:
    """P21. A cohort has at most the size that followed from the last attempt to end before it.

    Invited and assigned phones count together, so a ticket for an uninvited phone exceeds the size.
    """
    config = index.run.config
    # `limits[n]` applies once `n` attempts have ended. The times are on the cluster clock.
    limits, end_times, ended_count = [config.cohort_size], [], 0
    for attempt in index.attempts.values():
        report, count = attempt.report, len(attempt.members)
        if report:
            ended_count = bisect.bisect_right(end_times, report.invited_at or report.opened_at)
            limit = min(limits[ended_count], report.invited_count)
        else:
            # A cancelled round has no record. Its cohort was fixed after the previous one.
            limit = max(limits[ended_count:])
        if count > limit:
            yield "P21", f"round {attempt.round_id} invited {count} phones; expected {limit}"
        if report:
            size = get_next_cohort_size(config, report.invited_count, report.update_count)
            # An attempt that is abandoned before its seal leaves the size as it was.
            size = max(limits[-1], size) if attempt.is_abandoned else size
            limits.append(min(size, config.max_cohort_size or 2 * config.cohort_size))
            end_times.append(report.phase_started_at)


def check_members(index: HistoryIndex) -> Violations:
    """P21: each member is eligible, was a candidate in time, and has one ticket of its own."""
    first_check_in_times: dict[str, float] = defaultdict(lambda: math.inf)
    for item in index.check_ins:
        first_check_in_times[item.client] = min(first_check_in_times[item.client], item.start)
    for attempt in index.attempts.values():
        subject = f"round {attempt.round_id}"
        fixed_time = min((item[0].end for item in attempt.members.values()), default=math.inf)
        for client, exchanges in attempt.members.items():
            if client == INELIGIBLE_CLIENT:
                yield "P21", f"{subject} invited a phone with a forged token"
            if any(item.request["completed_round_id"] >= attempt.round_id for item in exchanges):
                yield "P21", f"{subject} invited {client} after it had completed the round"
            # The history of a simulated fleet omits the check-ins of candidates.
            if first_check_in_times[client] > fixed_time and not index.run.uses_simulator:
                yield "P21", f"{subject} added {client} after its cohort was fixed"
        for client, exchanges in attempt.invitations.items():
            if not all(item.request.get("can_prefetch") for item in exchanges):
                yield "P21", f"{subject} sent an invitation to {client} without can_prefetch"
        pseudonyms = set()
        for client, exchanges in attempt.assignments.items():
            pseudonym = _read_claims(exchanges[0])["pseudonym"]
            if pseudonym in pseudonyms or not all(
                _are_tickets_equivalent(*pair) for pair in itertools.combinations(exchanges, 2)
            ):
                yield "P21", f"{subject} gave {client} several tickets, or another phone's"
            pseudonyms.add(pseudonym)


def _read_claims(check_in: Exchange) -> dict:
    return jwt.decode(check_in.reply["ticket"], options={"verify_signature": False})


def _are_tickets_equivalent(first: Exchange, second: Exchange) -> bool:
    """The signature follows the current key, and `timing_class` the check-in's report."""
    keys = "can_prefetch", "ready"
    is_same_report = all(first.request.get(key) == second.request.get(key) for key in keys)
    ignored = {} if is_same_report else {"timing_class": None}
    return _read_claims(first) | ignored == _read_claims(second) | ignored


def check_disjoint_cohorts(index: HistoryIndex) -> Violations:
    """P21: no phone is invited to a round while an earlier round of its own has not ended."""
    attempts_by_client: dict[str, deque[Attempt]] = defaultdict(
        lambda: deque(maxlen=_MAX_PRECEDING_ROUND_COUNT)
    )
    for attempt in index.attempts.values():
        for client, exchanges in attempt.members.items():
            for earlier in attempts_by_client[client]:
                if exchanges[0].end < earlier.last_accepted_start:
                    round_ids = f"{earlier.round_id} and {attempt.round_id}"
                    yield "P21", f"{client} was in the cohorts of rounds {round_ids} at once"
            attempts_by_client[client].append(attempt)


def check_retained_members(index: HistoryIndex) -> Violations:
    """P21: until the round closes, the aggregator that invited a phone does not reject it."""
    rejections: dict[tuple[str, str], list[Exchange]] = defaultdict(list)
    for item in index.check_ins:
        if item.reply.get("status") == "rejected":
            rejections[item.client, urlsplit(item.url).netloc].append(item)
    for attempt in index.attempts.values():
        for client, (invitation, *_) in attempt.invitations.items():
            if any(
                invitation.end < item.start
                and item.end < attempt.last_accepted_start
                and item.request["completed_round_id"] < attempt.round_id
                and index.is_fault_free(invitation.start, item.end)
                for item in rejections[client, urlsplit(invitation.url).netloc]
            ):
                yield "P21", f"{client} was invited to round {attempt.round_id} and then rejected"


def check_budgets(index: HistoryIndex) -> Violations:
    """P11: a fault-free round stays open for `budget_seconds`, unless every member reported."""
    for attempt in index.attempts.values():
        report = attempt.report
        if not (report and report.closed_at and index.is_fault_free(attempt.start, attempt.end)):
            continue
        latest_close = attempt.latest_deadline - (report.deadline - report.closed_at)
        latest_close += CLOCK_ERROR_SECONDS
        reporters = {
            item.client
            for item in attempt.replies
            if item.method != "GET" and item.start < latest_close
        }
        goal_count = index.run.config.goal_count or math.inf
        if len(reporters) >= min(report.invited_count, goal_count):
            continue
        if (seconds := attempt.earliest_budget_end - latest_close) > 0:
            yield "P11", f"round {attempt.round_id} closed {seconds:.1f} s before its budget ended"
