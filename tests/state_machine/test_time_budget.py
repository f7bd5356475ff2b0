"""Budgets, late reports and closes of the real leader and aggregators, on the virtual clock."""

import asyncio
import contextlib
from collections import defaultdict

import pytest
from msgspec import structs

from rookfl.aggregator.uploads.handler import Upload
from rookfl.coordinator.leader import classification, training_task
from rookfl.core.devices.readiness import ReadyReport
from rookfl.core.rounds import close_rule, pipeline
from rookfl.core.rounds.nodes import get_node_name
from rookfl.core.weighting import round_weights
from rookfl.protocol.device import Assignment, CheckIn, Invitation
from rookfl.protocol.errors import RefusalError, RetryableError
from rookfl.storage.state import records
from tests.state_machine.environment import DEVICE
from tests.state_machine.schedule import CONFIG, create_job
from tests.state_machine.test_regressions import run_scenario
from tests.state_machine.test_round_gap import BODY

JOB_ID = "budgeted"
COHORT_SIZE = 48
BUDGETED_CONFIG = structs.replace(
    CONFIG, cohort_size=COHORT_SIZE, max_cohort_size=COHORT_SIZE, quorum=20, deadline_seconds=60
)
# The full work takes 3.2 s, so the budget is 4.6 s.
REPORT = ReadyReport(1e9, 1e9, examples_per_second=10, example_count=32, follows_plan=True)
WORK_SECONDS = 3
FINISHER_COUNT = 40


class PacedBody:
    """Sends one byte at a time for `seconds`, and stalls after `sent_fraction`."""

    size = len(BODY)

    def __init__(self, seconds, sent_fraction=1.0):
        self._seconds, self._sent_fraction, self._offset = seconds, sent_fraction, 0

    async def read_into(self, target):
        if self._offset == self.size:
            return 0
        is_stalled = self._offset > self._sent_fraction * self.size
        await asyncio.sleep(1e6 if is_stalled else self._seconds / self.size)
        target[0], self._offset = BODY[self._offset], self._offset + 1
        return 1


class Fleet:
    """A device's index is its rank among its round's assignments. The last ones stay silent."""

    def __init__(self, environment, can_prefetch=True):
        self.environment = environment
        self.assignments = defaultdict(list)
        self.silent_devices = defaultdict(list)
        self.get_work_seconds = lambda round_id, index: WORK_SECONDS
        self.create_body = lambda index: PacedBody(0.01)
        request = CheckIn(can_prefetch=can_prefetch)
        self._tasks = [
            asyncio.create_task(self._run_device(str(index), request))
            for index in range(3 * COHORT_SIZE)
        ]

    async def wait_until(self, condition):
        key = records.JOB_PREFIX + JOB_ID
        while not condition(job := records.decode_job(self.environment.values[key])):  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        return job

    async def wait_for_rounds(self, count):
        return (await self.wait_until(lambda job: len(job.ended_rounds) >= count)).ended_rounds

    async def request_status(self, device_id, assignment):
        async def get_status(service):
            ticket = await service.updates.check_ticket(
                JOB_ID, assignment.round_id, device_id, assignment.ticket
            )
            return await service.updates.get_status(ticket)

        with pytest.raises(RefusalError, match="stale"):
            await self._call(None, get_status)

    async def _run_device(self, device_id, request):
        while True:
            reply = None
            with contextlib.suppress(RetryableError):
                reply = await self._call(
                    None, lambda s, r=request: s.check_ins.check_in(JOB_ID, device_id, r)
                )
            if isinstance(reply, Invitation) and reply.prefetch:
                digest = reply.prefetch.digest
                request = structs.replace(request, ready=REPORT, prefetched_digest=digest)
            elif isinstance(reply, Assignment):
                request = CheckIn(
                    can_prefetch=request.can_prefetch, completed_round_id=reply.round_id
                )
                self.assignments[reply.round_id].append(reply)
                index = len(self.assignments[reply.round_id]) - 1
                if index < FINISHER_COUNT:
                    self._tasks.append(asyncio.create_task(self._upload(device_id, reply, index)))
                else:
                    self.silent_devices[reply.round_id].append((device_id, reply))
            elif not isinstance(reply, Invitation):
                await asyncio.sleep(0.5)

    async def _upload(self, device_id, assignment, index):
        async def upload(service):
            ticket = await service.updates.check_ticket(
                JOB_ID, assignment.round_id, device_id, assignment.ticket
            )
            base, body = assignment.model, self.create_body(index)
            return await service.updates.upload_update(
                ticket, Upload("0" * 32, base.version, base.digest, 1, 0, body)
            )

        await asyncio.sleep(self.get_work_seconds(assignment.round_id, index))
        url = assignment.update_url
        while True:
            try:
                return await self._call(url, upload)
            except RefusalError:
                # The first device repeats its request, and must still count once.
                for _ in range(5 * (index == 0)):
                    with contextlib.suppress(RefusalError, RetryableError):
                        await self._call(url, upload)
                return None
            except RetryableError as error:
                url = error.url
                await asyncio.sleep(0.3)

    async def _call(self, url, operation):
        environment = self.environment
        hosts = [host for host in environment.get_hosts("aggregator") if not host.process.is_killed]
        host = environment.hosts[url.split("/")[0]] if url else environment.rng.choice(hosts)
        timeout_seconds = 200 if url else 5
        return await environment.send(
            DEVICE, host.name, lambda: operation(host.service), timeout_seconds
        )


def run_fleet(check_fleet, can_prefetch=True):
    async def check_cluster(environment):
        await create_job(environment, JOB_ID, BUDGETED_CONFIG)
        await check_fleet(Fleet(environment, can_prefetch))

    run_scenario(check_cluster)


def list_open_seconds(rounds):
    return [round_.closed_at - round_.opened_at for round_ in rounds]


def kill_leader(environment):
    snapshot = environment.get_hosts("aggregator")[0].view.snapshot
    environment.hosts[get_node_name(snapshot.leader.instance)].process.kill()


def test_straggler_stalled_uploads_and_a_delayed_round_do_not_slow_later_rounds():
    async def check_fleet(fleet):
        fleet.get_work_seconds = lambda round_id, index: (
            30 if index == 0 else WORK_SECONDS + 10 * (round_id == 2)
        )
        fleet.create_body = lambda index: PacedBody(0.1, 0.5 if index in range(1, 9) else 1)
        rounds = await fleet.wait_for_rounds(10)

        assert [round_.update_count for round_ in rounds] == [FINISHER_COUNT - 9] * 10
        first, delayed, *later = list_open_seconds(rounds)
        assert delayed > 13
        assert [first, *later] == pytest.approx([4.7] * 9, abs=0.2)
        budgets = [assignment.budget_seconds for assignment in fleet.assignments[1]]
        assert 4 < min(budgets) <= max(budgets) <= rounds[0].budget.seconds

    run_fleet(check_fleet)


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_late_reports_lengthen_later_budgets_also_for_a_new_leader(is_interrupted):
    async def check_fleet(fleet):
        if is_interrupted:
            fleet.create_body = lambda index: PacedBody(5 if index < 6 else 0.01)
        else:
            fleet.get_work_seconds = lambda round_id, index: 8 if index < 6 else WORK_SECONDS
        first, *_, adapted = await fleet.wait_for_rounds(6)
        assert (first.update_count, adapted.update_count) == (FINISHER_COUNT - 6, FINISHER_COUNT)
        assert adapted.budget.seconds > 1.1 * first.budget.seconds

        kill_leader(fleet.environment)
        later_rounds = (await fleet.wait_for_rounds(9))[6:]
        assert [round_.update_count for round_ in later_rounds] == [FINISHER_COUNT] * 3
        assert max(list_open_seconds(later_rounds[1:])) < 12

    run_fleet(check_fleet)


@pytest.mark.parametrize("change", [None, "reports", "work level"])
def test_cohort_is_classified_before_the_close_unless_its_inputs_change(monkeypatch, change):
    plan_round, late_plans = training_task.plan_round, []

    def record_plan(*arguments):
        late_plans.append(plan_round(*arguments))
        return late_plans[-1]

    async def check_fleet(fleet):
        await fleet.wait_for_rounds(4)
        late_plans.clear()
        first, *_, last = await fleet.wait_for_rounds(7)

        assert bool(late_plans) == bool(change)
        assert (last.budget.seconds, last.update_count) == (first.budget.seconds, FINISHER_COUNT)

    monkeypatch.setattr(training_task, "plan_round", record_plan)
    monkeypatch.setattr(classification, "_MIN_COHORT_SIZE", 0)
    if change != "reports":
        # Otherwise this fleet's reports arrive in the last second of the previous round.
        monkeypatch.setattr(pipeline, "_LEAD_MARGIN_SECONDS", 8)
    if change == "work level":
        monkeypatch.setattr(classification, "get_work_level", lambda *_: 0.5)
    run_fleet(check_fleet)


def test_status_requests_about_earlier_rounds_do_not_lengthen_later_rounds():
    """After the loss of a site, each stalled upload of the last rounds asks for its status."""

    async def check_fleet(fleet):
        await fleet.wait_for_rounds(6)
        for round_id in range(1, 7):
            for device_id, assignment in fleet.silent_devices[round_id]:
                await fleet.request_status(device_id, assignment)
        rounds = await fleet.wait_for_rounds(9)

        assert list_open_seconds(rounds) == pytest.approx([4.7] * 9, abs=0.2)

    run_fleet(check_fleet)


def test_round_waits_for_the_devices_of_an_aggregator_that_fails_just_before_the_close():
    async def check_fleet(fleet):
        fleet.get_work_seconds = lambda round_id, index: 4.2 if index < 12 else 1
        job = await fleet.wait_until(lambda job: job.active_round and job.latest.version == 1)
        host = fleet.environment.get_hosts("aggregator")[0]
        await asyncio.sleep(job.active_round.opened_at + 4 - host.view.clock.get_time())
        host.process.kill()
        rounds = await fleet.wait_for_rounds(4)

        assert [round_.update_count for round_ in rounds] == [FINISHER_COUNT] * 4
        _, disturbed, *later = list_open_seconds(rounds)
        assert max(later) < 6 < disturbed < 10

    run_fleet(check_fleet)


@pytest.mark.parametrize(("late_count", "is_awaited"), [(1, False), (12, True)])
def test_large_round_waits_after_a_failover_only_for_many_updates(
    monkeypatch, late_count, is_awaited
):
    async def check_fleet(fleet):
        fleet.get_work_seconds = lambda round_id, index: 4.2 if index < late_count else 1
        job = await fleet.wait_until(lambda job: job.active_round and job.latest.version == 1)
        await fleet.wait_until(lambda job: fleet.assignments[2])
        host = fleet.environment.hosts[fleet.assignments[2][0].update_url.split("/")[0]]
        await asyncio.sleep(job.active_round.opened_at + 4 - host.view.clock.get_time())
        host.process.kill()
        _, disturbed = await fleet.wait_for_rounds(2)

        # The wait ends with 95% of the usual updates, although the others are about to arrive.
        assert disturbed.update_count >= FINISHER_COUNT - (2 if is_awaited else 1)
        assert (disturbed.closed_at - disturbed.opened_at > 6) == is_awaited

    monkeypatch.setattr(close_rule, "_MIN_NEARLY_COMPLETE_COUNT", 0)
    run_fleet(check_fleet)


def test_old_clients_are_counted_from_the_first_round_without_waiting_for_the_deadline():
    async def check_fleet(fleet):
        fleet.get_work_seconds = lambda round_id, index: 13 if index < 3 else 1
        rounds = await fleet.wait_for_rounds(4)

        assert [round_.update_count for round_ in rounds] == [FINISHER_COUNT] * 4
        assert max(list_open_seconds(rounds)) < BUDGETED_CONFIG.deadline_seconds / 2
        assert fleet.assignments[4][0].budget_seconds is None

    run_fleet(check_fleet, can_prefetch=False)


@pytest.mark.parametrize("is_reached", [True, False])
def test_round_waits_for_its_weight_quorum_and_publishes_without_it(monkeypatch, is_reached):
    add_weights = round_weights.add_weights

    def add_weight_quorum(config, state, plan, cell_counts):
        plan = add_weights(config, state, plan, cell_counts)
        weight = max(item.correction_weight for item in plan.strata.values())
        weight_quorum = (FINISHER_COUNT + (not is_reached)) * weight
        return plan if state.groups else structs.replace(plan, weight_quorum=weight_quorum)

    async def check_fleet(fleet):
        fleet.get_work_seconds = lambda round_id, index: 30 if index == 0 else WORK_SECONDS
        first = (await fleet.wait_for_rounds(1))[0]

        assert (first.update_count, first.abandon_reason) == (FINISHER_COUNT, None)
        [open_seconds] = list_open_seconds([first])
        assert open_seconds == pytest.approx(30 if is_reached else 60, abs=2)

    monkeypatch.setattr(round_weights, "add_weights", add_weight_quorum)
    run_fleet(check_fleet)
