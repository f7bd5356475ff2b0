"""Nodes and jobs of different formats, on the virtual clock."""

import asyncio

import pytest
from msgspec import structs

from rookfl.core.formats import FORMAT_VERSION
from rookfl.core.rounds.nodes import get_node_name
from rookfl.storage.state.local_status import LocalStatus
from testkit.formats import downgrade_config
from tests.state_machine.invited_fleet import JOB_ID, PIPELINED_CONFIG, run_fleet


@pytest.fixture
def outdated_names(monkeypatch):
    """The nodes in this set report the previous format."""
    names, create_heartbeat = set(), LocalStatus.create_heartbeat

    def create_outdated_heartbeat(self, instance, *arguments):
        heartbeat = create_heartbeat(self, instance, *arguments)
        is_outdated = get_node_name(instance) in names
        return structs.replace(heartbeat, format_version=FORMAT_VERSION - is_outdated)

    monkeypatch.setattr(LocalStatus, "create_heartbeat", create_outdated_heartbeat)
    return names


def test_job_waits_for_the_last_node_and_names_it(outdated_names, monkeypatch):
    async def check_fleet(fleet):
        fleet.add_devices(6 * PIPELINED_CONFIG.cohort_size)
        await asyncio.sleep(60)
        job = await fleet.wait_until(lambda job: job.state == "blocked")
        assert job.blocked_reason.startswith("waiting for the upgrade of aggregator-0;")
        assert (job.format_version, job.last_used_round_id) == (FORMAT_VERSION - 1, 0)
        outdated_names.clear()
        job = await fleet.wait_for_version(2)
        assert (job.format_version, job.state) == (FORMAT_VERSION, "running")

    # A coordinator of the earlier release would have created the job.
    monkeypatch.setattr("rookfl.coordinator.api.commands.check_upgraded", lambda snapshot: None)
    outdated_names.add("aggregator-0")
    run_fleet(check_fleet, downgrade_config(PIPELINED_CONFIG, FORMAT_VERSION - 1))


def test_node_of_an_earlier_format_gets_no_work(outdated_names):
    async def check_fleet(fleet):
        view = fleet.environment.get_hosts("aggregator")[0].view
        fleet.add_devices(2 * PIPELINED_CONFIG.cohort_size)
        await fleet.wait_for_version(1)
        outdated_names.update({"aggregator-1", get_node_name(view.snapshot.leader.instance)})
        await asyncio.sleep(20)
        await fleet.wait_until(lambda job: view.snapshot.shard_heads.get(JOB_ID))
        owners = [head.owner for head in view.snapshot.shard_heads[JOB_ID]]
        assert outdated_names.isdisjoint(
            map(get_node_name, [view.snapshot.leader.instance, *owners])
        )

    run_fleet(check_fleet)
