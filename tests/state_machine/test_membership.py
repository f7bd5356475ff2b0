"""A removed coordinator cannot return by itself."""

import asyncio

import pytest

from rookfl.storage.state import records
from tests.state_machine.scenarios import run_scenario


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("outdated_file_count", [0, 1])
def test_removed_coordinator_writes_nothing(is_restarted, outdated_file_count):
    async def check_cluster(environment):
        *others, removed = environment.get_hosts("coordinator")
        removed.process.kill() if is_restarted else removed.process.pause()
        for host in others[outdated_file_count:]:
            del host.view.status.coordinator_names[removed.name]
        await asyncio.sleep(10)
        keys = [prefix + removed.name for prefix in (records.NODE_PREFIX, records.HEARTBEAT_PREFIX)]
        await others[0].view.commit({}, {}, (), keys)

        environment.start_host(removed) if is_restarted else removed.process.resume()
        await asyncio.sleep(15)
        assert not environment.values.keys() & keys
        assert (removed.view.is_connected, removed.view.is_ready) == (True, False)
        assert others[-1].service.replicator.count_coordinators() == 2

        others[-1].view.status.coordinator_names[removed.name] = removed.name
        others[0].view.status.coordinator_names[removed.name] = removed.name
        await asyncio.sleep(15)
        assert removed.view.node.instance in others[0].view.snapshot.get_ready_nodes()

    run_scenario(check_cluster)
