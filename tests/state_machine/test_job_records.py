"""A job's round, release and quality records, on the virtual clock."""

import asyncio

import pytest
from msgspec import structs

from rookfl.coordinator.leader.writer import JobWriter
from rookfl.storage.state import records
from rookfl.storage.state.job_records import list_job_keys, load_job
from tests.state_machine.concurrent_jobs import run_jobs, wait_for_versions
from tests.state_machine.devices import JOB_ID
from tests.state_machine.environment import decode_snapshot
from tests.state_machine.scenarios import get_leader_host, run_scenario

ROUND_KEY, RELEASE_KEY, QUALITY_KEY = list_job_keys(JOB_ID)


def test_rounds_do_not_write_the_release_record():
    async def check_cluster(environment):
        revision = environment.key_revisions[RELEASE_KEY]
        async with run_jobs(environment, JOB_ID):
            await wait_for_versions(environment, JOB_ID, 3)
        assert environment.key_revisions[RELEASE_KEY] == revision
        assert environment.key_revisions[ROUND_KEY] > revision

    run_scenario(check_cluster)


@pytest.mark.parametrize(
    ("changes", "is_applied"),
    [({"prefetch_seconds": 7.0}, True), ({"first_model_version": 1}, False)],
)
def test_pin_fails_only_a_concurrent_write_that_depends_on_it(changes, is_applied):
    async def check_cluster(environment):
        await asyncio.sleep(10)
        leader = get_leader_host(environment)
        follower = next(host for host in environment.get_hosts("coordinator") if host is not leader)
        view, run_transaction = leader.view, leader.view.store.run_transaction

        async def pin_and_run(transaction):
            if ROUND_KEY in transaction.puts:
                await follower.service.retention.pin_version(JOB_ID, "key", 0)
            return await run_transaction(transaction)

        view.store.run_transaction = pin_and_run
        async with asyncio.TaskGroup() as task_group:
            changed = structs.replace(view.snapshot.jobs[JOB_ID], **changes)
            await JobWriter(view, view.store, task_group).commit_job(view.snapshot, changed)
        stored = load_job(environment.values, JOB_ID)
        assert stored.pinned_versions == (0,)
        assert (structs.replace(stored, **changes) == stored) == is_applied

    run_scenario(check_cluster)


@pytest.mark.parametrize("key", [RELEASE_KEY, QUALITY_KEY])
def test_job_without_one_of_its_records_is_unreadable(key):
    async def check_cluster(environment):
        values = {name: value for name, value in environment.values.items() if name != key}
        assert key in decode_snapshot(values).unreadable_jobs[JOB_ID]
        with pytest.raises(ValueError, match="expected a whole job"):
            records.decode_job(values[ROUND_KEY])

    run_scenario(check_cluster)
