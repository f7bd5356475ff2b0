"""Two ways to publish before the deadline of a round that lacks its quorum.

    python -m experiments.short_rounds

Both are prototypes on the virtual clock, and neither is in the product
(journal/bugs/silent-dropouts-cost-a-deadline.md). They act once a round is three budgets old.
`replace` abandons it for the next cohort, but never twice in a row. `substitute` gives the next
cohort's members tickets of the open round, which only the aggregators' memory records.
"""

import asyncio
import contextlib
import itertools
from unittest import mock

from msgspec import structs

from rookfl.aggregator.checkin.decision import Membership
from rookfl.aggregator.checkin.handler import CheckInService
from rookfl.aggregator.checkin.replies import MemberReplies
from rookfl.aggregator.tasks import TrainingTask
from rookfl.coordinator.leader.budget_monitor import BudgetMonitor
from rookfl.core.records.rounds import Phase
from tests.state_machine.budgeted_fleet import (
    BUDGETED_CONFIG,
    COHORT_SIZE,
    FINISHER_COUNT,
    WORK_SECONDS,
    run_fleet,
)
from tests.state_machine.test_reopening import read_manifest

QUORUM = BUDGETED_CONFIG.quorum
NEVER = 1e6


def get_slow_device_seconds(index):
    return WORK_SECONDS if index < QUORUM - 1 else 30 if index == QUORUM - 1 else NEVER


# By name: the work seconds of a member of round 2 by its index, and those of every later device.
FLEETS = {
    "silent dropouts": (lambda index: WORK_SECONDS if index < QUORUM - 1 else NEVER, WORK_SECONDS),
    "one slow device": (get_slow_device_seconds, WORK_SECONDS),
    "a delay of one round": (lambda index: 18, WORK_SECONDS),
    "a lasting delay": (lambda index: 18, 18),
}


def is_short(view, job):
    active = job.active_round
    if not (active and active.phase is Phase.OPEN and active.budget.seconds and job.invited_rounds):
        return False
    is_old = view.clock.get_time() > active.opened_at + 3 * active.budget.seconds
    return is_old and view.snapshot.get_progress(job.job_id).update_count < job.config.quorum


def patch_replacement():
    is_close_due = BudgetMonitor.is_close_due

    async def close_short_round(monitor, snapshot, job, active):
        is_retry = any(round_.phase is Phase.ABANDONED for round_ in job.ended_rounds[-1:])
        is_due = await is_close_due(monitor, snapshot, job, active)
        return is_due or (is_short(monitor._view, job) and not is_retry)

    return mock.patch.object(BudgetMonitor, "is_close_due", close_short_round)


@contextlib.contextmanager
def patch_substitution():
    # Without a limit, every short round counted more updates than it had invited.
    get_device_state, substitutes = CheckInService.get_device_state, set()
    create_assignment, validate = MemberReplies.create_assignment, TrainingTask.validate_report

    def admit_substitute(service, target, job, *arguments):
        state = get_device_state(service, target, job, *arguments)
        member = state.membership
        if member and member.round in job.invited_rounds[:1] and is_short(service._view, job):
            job_key, active = service._caches.get_job_key(job), job.active_round
            pseudonym = job.compute_pseudonym(job_key, active.round_id, target.device_id)
            is_needed = len(substitutes) < active.invited_count - job.config.quorum
            if target.request.completed_round_id != active.round_id and (
                is_needed or pseudonym in substitutes
            ):
                substitutes.add(pseudonym)
                membership = Membership(active, pseudonym, member.stratum)
                return structs.replace(state, membership=membership)
        return state

    async def assign_shard(replies, job, member, *arguments):
        context = await replies._caches.rounds.load_round(job.job_id, member.round.round_id)
        index = member.pseudonym[0] % member.round.shard_count
        context.shard_indices.setdefault(member.pseudonym, index)
        return await create_assignment(replies, job, member, *arguments)

    def assign_class(task, report):
        """The plan has weights only for its members' classes."""
        classes = task.plan.strata[report.ticket.stratum].get_classes()
        task.device_classes.setdefault(bytes.fromhex(report.ticket.pseudonym), min(classes))
        return validate(task, report)

    with (
        mock.patch.object(TrainingTask, "validate_report", assign_class),
        mock.patch.object(CheckInService, "get_device_state", admit_substitute),
        mock.patch.object(MemberReplies, "create_assignment", assign_shard),
    ):
        yield


def measure_fleet(get_member_seconds, later_seconds):
    results = []

    def get_work_seconds(round_id, index):
        if round_id == 1:
            return WORK_SECONDS if index < FINISHER_COUNT else NEVER
        if index % COHORT_SIZE >= FINISHER_COUNT:
            return NEVER
        return get_member_seconds(index) if round_id == 2 and index < COHORT_SIZE else later_seconds

    async def check_fleet(fleet):
        fleet.get_finisher_count, fleet.get_work_seconds = lambda _: NEVER, get_work_seconds
        async with asyncio.timeout(2 * BUDGETED_CONFIG.deadline_seconds):
            job = await fleet.wait_until(lambda job: job.latest.version == 2)
        first, *_, last = job.ended_rounds
        manifest = await read_manifest(fleet.environment, 2)
        results.append(
            f"{last.phase_started_at - first.phase_started_at:5.1f} s, "
            f"{len(job.ended_rounds) - 2} abandoned, "
            f"{len(manifest.updates)} updates of {sum(manifest.plan.cell_counts.values())} planned"
        )

    try:
        run_fleet(check_fleet)
    except ValueError as error:
        return f"no version: {error!r}"
    return results[0]


def run_experiment():
    arms = {
        "deadline": contextlib.nullcontext,
        "replace": patch_replacement,
        "substitute": patch_substitution,
    }
    for (name, fleet), (arm, create_patch) in itertools.product(FLEETS.items(), arms.items()):
        with create_patch():
            print(f"{name:20} {arm:10}", measure_fleet(*fleet), flush=True)


if __name__ == "__main__":
    run_experiment()
