"""How many etcd transactions a stream of devices causes, and what a read sees."""

import asyncio

import pytest

from rookfl.protocol.errors import UnavailableError
from tests.state_machine.devices import JOB_ID
from tests.state_machine.environment import ETCD
from tests.state_machine.scenarios import run_scenario


async def measure_read(view, is_deferrable):
    loop, transaction_count = asyncio.get_running_loop(), view.transaction_count
    started_at = loop.time()
    await view.read_since(transaction_count, is_deferrable)
    assert view.transaction_count > transaction_count
    return loop.time() - started_at


def test_stream_of_deferrable_reads_shares_the_heartbeats():
    async def check_cluster(environment):
        view, loop = environment.get_hosts("aggregator")[0].view, asyncio.get_running_loop()
        burst_delays = [await measure_read(view, is_deferrable=True) for _ in range(5)]
        assert max(burst_delays) < view.poll_seconds / 2

        started_at, transaction_count = loop.time(), view.transaction_count
        delays = [await measure_read(view, is_deferrable=True) for _ in range(100)]
        assert max(delays) < 1.5 * view.poll_seconds
        rate = (view.transaction_count - transaction_count) / (loop.time() - started_at)
        assert rate < 1.2 / view.poll_seconds

        delays = await asyncio.gather(measure_read(view, True), measure_read(view, False))
        assert max(delays) < view.poll_seconds / 2

    run_scenario(check_cluster)


@pytest.mark.parametrize("event_delay_seconds", [0.1, 3600])
def test_node_with_a_delayed_watch_serves_the_latest_version_or_refuses(event_delay_seconds):
    async def check_cluster(environment):
        host = environment.get_hosts("aggregator")[0]
        commands = environment.get_hosts("coordinator")[0].service.commands
        environment.event_delays[host.name] = event_delay_seconds
        for version in range(1, 6):
            await commands.roll_back(JOB_ID, str(version), 0)
            assert (await host.service.models.read_latest_version(JOB_ID, 0)).version == version

        environment.blocked_links.add((host.name, ETCD))
        await commands.roll_back(JOB_ID, "partitioned", 0)
        with pytest.raises(UnavailableError):
            await host.service.models.read_latest_version(JOB_ID, 0)

    run_scenario(check_cluster)
