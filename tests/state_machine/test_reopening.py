"""A round closes on received updates, and reopens if a fault loses them, on the virtual clock."""

import asyncio
from unittest import mock

import pytest
from msgspec import structs

from rookfl.aggregator.shards import shard
from rookfl.aggregator.shards.checkpoints import CheckpointStore
from rookfl.coordinator.leader import budget_monitor, derivation, training_task
from rookfl.core.records.manifest import decode_manifest
from rookfl.core.records.rounds import Phase
from rookfl.core.rounds import commit_schedule, transitions
from rookfl.core.rounds.nodes import get_node_name
from rookfl.core.weighting.weight_limit import sum_correction_weights
from rookfl.node.peers import slices
from rookfl.node.peers.tasks import CloseShard
from rookfl.protocol.device import Receipt
from rookfl.protocol.errors import UnavailableError
from tests.state_machine import devices, schedule
from tests.state_machine.budgeted_fleet import (
    BUDGETED_CONFIG,
    COHORT_SIZE,
    FINISHER_COUNT,
    JOB_ID,
    Fleet,
    kill_leader,
)
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import create_job

# As in the main job, the other failure domains' updates alone are fewer than the quorum.
CONFIG = structs.replace(BUDGETED_CONFIG, quorum=FINISHER_COUNT * 5 // 6)
REPLICATION_SECONDS = 1.0


@pytest.fixture(autouse=True, params=[0, 2**19], ids=["large", "small"])
def delay_checkpoints(request, monkeypatch):
    """As at full size, no periodic commit precedes the close."""
    replicate = CheckpointStore.replicate_checkpoint

    async def replicate_slowly(*arguments):
        await asyncio.sleep(REPLICATION_SECONDS)
        return await replicate(*arguments)

    monkeypatch.setattr(CheckpointStore, "replicate_checkpoint", replicate_slowly)
    monkeypatch.setattr(commit_schedule, "_CHECKPOINT_BYTES_PER_SECOND", 1)
    monkeypatch.setattr(commit_schedule, "_MAX_PAUSE_SECONDS", 10)
    monkeypatch.setattr(commit_schedule, "_PAUSE_FRACTION", 1)
    monkeypatch.setattr(derivation, "_MIN_PARALLEL_MODEL_SIZE", request.param)
    if request.param == 0:
        monkeypatch.setattr(slices, "MAX_SLICE_LENGTH", 3)
        monkeypatch.setattr(shard, "_MIN_DEFERRED_SIZE", 0)


class ProbingFleet(Fleet):
    """Like the SDKs, it repeats a request elsewhere once the cluster reports its server as dead."""

    async def _call(self, url, operation):
        if url is None:
            return await super()._call(url, operation)
        instance = self.environment.hosts[url.split("/")[0]].view.node.instance
        task = asyncio.create_task(super()._call(url, operation))
        while not (await asyncio.wait([task], timeout=1.5))[0]:
            hosts = self.environment.get_hosts("aggregator")
            view = next(h.view for h in (hosts[1], hosts[2]) if not h.process.is_killed)
            if instance not in view.snapshot.live_nodes:
                task.cancel()
                raise UnavailableError(f"{instance} is dead")
        return task.result()


async def wait_for_close(environment, config=CONFIG, **fleet_settings):
    """Return the fleet, a surviving aggregator's view, and the third round as etcd closes it."""
    await create_job(environment, JOB_ID, config)
    fleet, view = ProbingFleet(environment), environment.get_hosts("aggregator")[1].view
    vars(fleet).update(fleet_settings)
    await fleet.wait_until(lambda job: job.active_round and job.latest.version == 2)
    closed = asyncio.Future()

    def observe_job(job_id, before, job):
        if job.active_round and job.active_round.phase is Phase.DRAINING and not closed.done():
            closed.set_result(job.active_round)

    for host in environment.get_hosts("coordinator"):
        host.view.events.job_listeners.append(observe_job)
    return fleet, view, await closed


async def read_manifest(environment, version):
    host = next(h for h in environment.get_hosts("coordinator") if not h.process.is_killed)
    job = await host.view.read_job(JOB_ID)
    record = await host.service.replicator.versions.read_version(job, version)
    blob_id = job.create_blob_id(version, record.manifest_digest)
    return decode_manifest(await host.service.replicator.read_blob(blob_id))


def kill_uncommitted_owner(environment, view):
    """A shard whose members have all reported is committed before the close, and loses nothing."""
    head = min(view.snapshot.shard_heads[JOB_ID], key=lambda head: head.update_count)
    environment.hosts[get_node_name(head.owner)].process.kill()


def list_receipts(fleet, round_id):
    results = (task.result() for task in fleet._tasks if task.done())
    return [item for item in results if isinstance(item, Receipt) and item.round_id == round_id]


def test_round_closes_at_its_budget_without_a_committed_quorum():
    async def check_cluster(environment):
        # A shard whose members have all reported commits at once, which must end after the close.
        fleet, view, closed = await wait_for_close(environment, get_work_seconds=lambda *_: 4)

        assert view.snapshot.get_progress(JOB_ID).update_count < CONFIG.quorum
        assert closed.closed_at - closed.opened_at < closed.budget.seconds + 0.2
        assert (await fleet.wait_for_rounds(3))[2].update_count == FINISHER_COUNT

    run_scenario(check_cluster)


@pytest.mark.parametrize("delay_seconds", [0, 0.5])
@pytest.mark.parametrize("is_leader_lost", [False, True])
@pytest.mark.parametrize("fault", ["kill", "pause", "restart"])
def test_domain_lost_after_the_close_costs_no_attempt(fault, is_leader_lost, delay_seconds):
    async def check_cluster(environment):
        fleet, _, closed = await wait_for_close(environment)
        await asyncio.sleep(delay_seconds)
        host = environment.get_hosts("aggregator")[0]
        if is_leader_lost:
            kill_leader(environment)
        if fault == "pause":
            host.process.pause()
            asyncio.get_running_loop().call_later(6, host.process.resume)
        else:
            host.process.kill()
        if fault == "restart":
            environment.start_host(host)
        rounds = await fleet.wait_for_rounds(5)

        assert {round_.phase for round_ in rounds} == {Phase.PUBLISHED}
        manifest = await read_manifest(environment, 3)
        assert manifest.round_id == closed.round_id
        receipts = list_receipts(fleet, closed.round_id)
        assert len(receipts) >= CONFIG.quorum
        assert {item.pseudonym for item in receipts} == {u.pseudonym for u in manifest.updates}

    run_scenario(check_cluster)


def test_delayed_request_does_not_close_a_reopened_shard():
    async def check_cluster(environment):
        config = structs.replace(CONFIG, quorum=FINISHER_COUNT)
        fleet, view, closed = await wait_for_close(environment, config)
        kill_uncommitted_owner(environment, view)
        head = max(reversed(view.snapshot.shard_heads[JOB_ID]), key=lambda head: head.update_count)
        view = environment.hosts[get_node_name(head.owner)].view
        await fleet.wait_until(lambda job: job.active_round.phase is Phase.OPEN)
        await view.read()
        manager = environment.hosts[view.node.name].service.shards
        key = JOB_ID, closed.round_id, head.index

        with pytest.raises(UnavailableError, match="in epoch 0"):
            manager.close_shard(CloseShard(*key, head.epoch))
        assert manager._shards[key][0].is_accepting

    run_scenario(check_cluster)


def set_weight_quorum(monkeypatch, update_count):
    plan_round = training_task.TrainingTask.plan_round

    async def plan_with_weight_quorum(*arguments):
        planned = await plan_round(*arguments)
        weight = min(stratum.correction_weight for stratum in planned.plan.strata.values())
        plan = structs.replace(planned.plan, weight_quorum=update_count * weight)
        return planned._replace(plan=plan)

    monkeypatch.setattr(training_task.TrainingTask, "plan_round", plan_with_weight_quorum)


def test_round_that_loses_its_weight_quorum_after_the_close_reopens(monkeypatch):
    async def check_cluster(environment):
        config = structs.replace(CONFIG, quorum=10, correct_dropout=False)
        fleet, view, closed = await wait_for_close(environment, config)
        kill_uncommitted_owner(environment, view)
        ended = (await fleet.wait_for_rounds(3))[2]

        assert ended.closed_at > closed.closed_at
        manifest = await read_manifest(environment, 3)
        assert sum_correction_weights(manifest.updates) >= manifest.plan.weight_quorum

    set_weight_quorum(monkeypatch, FINISHER_COUNT)
    run_scenario(check_cluster)


@pytest.mark.parametrize("is_domain_lost", [False, True])
def test_round_that_closes_without_its_weight_quorum_keeps_every_update(
    monkeypatch, is_domain_lost
):
    async def check_cluster(environment):
        config = structs.replace(CONFIG, quorum=COHORT_SIZE - 4, correct_dropout=False)
        fleet, _, closed = await wait_for_close(
            environment,
            config,
            get_finisher_count=lambda _: COHORT_SIZE,
            get_work_seconds=lambda *_: 8,
        )
        if is_domain_lost:
            environment.get_hosts("aggregator")[0].process.kill()
        ended = (await fleet.wait_for_rounds(3))[2]

        assert (ended.phase, ended.update_count) == (Phase.PUBLISHED, COHORT_SIZE)
        assert (ended.closed_at > closed.closed_at) == is_domain_lost
        assert ended.closed_at < ended.deadline

    set_weight_quorum(monkeypatch, 100 * COHORT_SIZE)
    run_scenario(check_cluster)


def test_schedules_with_reopened_rounds_keep_every_invariant(monkeypatch):
    """Their rounds have no budget, so the leader is made to poll, and closes at a bare quorum."""
    config = structs.replace(
        schedule.CONFIG, goal_count=schedule.CONFIG.quorum, deadline_seconds=20
    )
    reopen_round = mock.Mock(wraps=transitions.reopen_round)
    monkeypatch.setattr(transitions, "reopen_round", reopen_round)
    decide = budget_monitor.decide_without_arrivals
    monkeypatch.setattr(budget_monitor, "decide_without_arrivals", lambda *x: decide(*x) or None)
    for seed in range(75):
        print(f"seed {seed}")
        schedule.run_schedule(seed, seed % 2 == 1, {devices.JOB_ID: config})
    assert reopen_round.call_count > 0
