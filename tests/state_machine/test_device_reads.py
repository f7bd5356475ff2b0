"""How many etcd transactions a stream of devices causes."""

import asyncio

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
