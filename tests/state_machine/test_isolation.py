"""One job fails in each of several ways, beside a healthy job."""

import asyncio
import contextlib
from unittest import mock

import pytest

from rookfl.aggregator.artifacts import ArtifactStore
from rookfl.aggregator.shards.shard import Shard
from rookfl.coordinator.leader.derivation import VersionDeriver
from rookfl.coordinator.leader.opening import RoundOpener
from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.nodes import get_node_name
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.checksums import decode_fields
from rookfl.storage.state.snapshot import Snapshot
from tests.state_machine import environment as environment_module
from tests.state_machine.concurrent_jobs import get_job, get_snapshot, run_jobs, wait_for_versions
from tests.state_machine.devices import JOB_ID
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import create_job

FAILING_JOB_ID = "failing"


@contextlib.contextmanager
def fail_method(owner, name, get_job_id, error):
    """Yield the times of the calls that fail, which are those for `FAILING_JOB_ID`."""
    method, call_times = getattr(owner, name), []

    async def call(*arguments, **options):
        if get_job_id(*arguments) == FAILING_JOB_ID:
            call_times.append(asyncio.get_running_loop().time())
            raise error
        return await method(*arguments, **options)

    with mock.patch.object(owner, name, call):
        yield call_times


@pytest.mark.parametrize("error", [MemoryError("injected"), UnavailableError("injected")])
@pytest.mark.parametrize(
    "method",
    [
        (RoundOpener, "open_round", lambda opener, snapshot, job, *_: job.job_id),
        (VersionDeriver, "_run_derivation", lambda deriver, job, *_: job.job_id),
        (Shard, "_load_state", lambda shard: shard.head.job_id),
    ],
    ids=lambda method: method[1],
)
def test_error_blocks_only_its_job_until_it_ends(method, error):
    async def check_cluster(environment):
        view = environment.get_hosts("coordinator")[0].view
        leader, reasons = view.snapshot.leader, set()
        await create_job(environment, FAILING_JOB_ID)
        async with run_jobs(environment, JOB_ID, FAILING_JOB_ID):
            with fail_method(*method, error):
                while get_job(environment).latest.version < 12:
                    await view.events.changed.wait()
                    assert len(view.snapshot.get_ready_nodes()) == len(environment.hosts)
                    job = view.snapshot.jobs[FAILING_JOB_ID]
                    reasons.add((job.state, "injected" in (job.blocked_reason or "")))
            assert ("blocked", True) in reasons
            assert get_job(environment, FAILING_JOB_ID).latest.version == 0
            await wait_for_versions(environment, FAILING_JOB_ID, 5)
        assert get_job(environment, FAILING_JOB_ID).state == "running"
        assert view.snapshot.leader == leader
        environment.errors[:] = [other for other in environment.errors if other is not error]

    run_scenario(check_cluster)


def test_retries_back_off_and_keep_the_sealed_round():
    async def check_cluster(environment):
        method = VersionDeriver, "derive_version", lambda deriver, job, *_: job.job_id
        async with run_jobs(environment, FAILING_JOB_ID):
            with fail_method(*method, UnavailableError("injected")) as call_times:
                await asyncio.sleep(200)
            assert len(call_times) < 50
            assert call_times[-1] - call_times[-2] == pytest.approx(30, abs=1)
            sealed = get_job(environment, FAILING_JOB_ID).active_round
            await wait_for_versions(environment, FAILING_JOB_ID, 1)
        assert get_job(environment, FAILING_JOB_ID).latest.round_id == sealed.round_id

    run_scenario(check_cluster)


@pytest.mark.parametrize("role", ["coordinator", "aggregator"])
def test_leader_that_reaches_no_peer_of_a_role_resigns(role):
    async def check_cluster(environment):
        leader_name = get_node_name(get_snapshot(environment).leader.instance)
        environment.blocked_links |= {(leader_name, h.name) for h in environment.get_hosts(role)}
        async with run_jobs(environment, JOB_ID), asyncio.timeout(40):
            await wait_for_versions(environment, JOB_ID, 1)
        assert get_node_name(get_snapshot(environment).leader.instance) != leader_name

    run_scenario(check_cluster)


def test_leader_that_reaches_no_coordinator_is_replaced_before_its_store_fails():
    async def check_cluster(environment):
        view, leader = environment.get_hosts("aggregator")[0].view, get_snapshot(environment).leader
        hosts = environment.get_hosts("coordinator")
        environment.blocked_links |= {(get_node_name(leader.instance), h.name) for h in hosts}
        async with run_jobs(environment, JOB_ID):
            while not ((active := get_job(environment).active_round) and active.sealed_at):
                await view.events.changed.wait()
            await asyncio.sleep(9 * view.timeout_seconds)
            assert get_snapshot(environment).get_job_leader(JOB_ID) != leader

    run_scenario(check_cluster)


def test_successor_does_not_wait_for_the_leader_that_cannot_reach_it(monkeypatch):
    rank_coordinators = Snapshot.rank_coordinators

    async def check_cluster(environment):
        view, leader = environment.get_hosts("aggregator")[0].view, get_snapshot(environment).leader
        name = get_node_name(leader.instance)

        def rank_partitioned_leader_first(snapshot, job_id):
            return sorted(rank_coordinators(snapshot, job_id), key=lambda node: node.name != name)

        monkeypatch.setattr(Snapshot, "rank_coordinators", rank_partitioned_leader_first)
        environment.blocked_links |= {(name, h.name) for h in environment.get_hosts("coordinator")}
        async with run_jobs(environment, JOB_ID):
            while view.snapshot.get_job_leader(JOB_ID) == leader:
                await view.events.changed.wait()
            async with asyncio.timeout(view.timeout_seconds):
                await wait_for_versions(environment, JOB_ID, 1)

    run_scenario(check_cluster)


@pytest.mark.parametrize("key", ["state/jobs/failing", "state/shards/failing/00"])
def test_undecodable_record_blocks_only_its_job(key):
    async def check_cluster(environment):
        view = environment.get_hosts("coordinator")[0].view
        leader = view.snapshot.leader
        async with run_jobs(environment, JOB_ID, FAILING_JOB_ID):
            while not get_job(environment, FAILING_JOB_ID).active_round:
                await view.events.changed.wait()
            fields = decode_fields(environment.values[key])
            await view.commit({}, {key: fields | {"job_id": 1}})
            await wait_for_versions(environment, JOB_ID, 3)
            for host in environment.hosts.values():
                with pytest.raises(UnavailableError, match=r"cannot be decoded.*job_id"):
                    await host.view.read_job(FAILING_JOB_ID)
            await view.commit({}, {key: fields})
            await wait_for_versions(environment, FAILING_JOB_ID, 1)
        assert view.snapshot.leader == leader

    run_scenario(check_cluster)


def test_each_of_many_active_jobs_fetches_a_model_once(monkeypatch):
    fetch_model, fetches = ArtifactStore.fetch_shared_file, []

    async def record_fetch(cache, blob_id, size):
        fetches.append((cache, blob_id))
        return await fetch_model(cache, blob_id, size)

    async def check_cluster(environment):
        job_ids = [f"job-{index}" for index in range(12)]
        async with run_jobs(environment, *job_ids):
            await wait_for_versions(environment, job_ids[-1], 2)

    monkeypatch.setattr(ArtifactStore, "fetch_shared_file", record_fetch)
    run_scenario(check_cluster)
    assert len(fetches) == len(set(fetches)) >= 2 * 12


@pytest.mark.parametrize("lost_names", [["aggregator-0", "aggregator-1"], ["aggregator-2"]])
def test_two_failure_domains_survive_the_loss_of_either(monkeypatch, lost_names):
    async def check_cluster(environment):
        view = environment.get_hosts("coordinator")[0].view
        async with run_jobs(environment, JOB_ID):
            while not view.snapshot.get_progress(JOB_ID).update_count:
                await view.events.changed.wait()
            for name in lost_names:
                environment.hosts[name].process.kill()
            await wait_for_versions(environment, JOB_ID, 3)
        assert get_job(environment).ended_rounds[0].phase is Phase.PUBLISHED

    monkeypatch.setattr(environment_module, "FAILURE_DOMAINS", {"aggregator-1": "aggregator-0"})
    run_scenario(check_cluster)
