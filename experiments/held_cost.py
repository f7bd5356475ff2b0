"""An aggregator's CPU time per waiting member and second (journal/held-responses.md).

    python -m experiments.held_cost

A cohort waits behind a round that stays open. It polls and holds alternately, over TLS.
"""

import asyncio
import time

import typer

from rookfl.client import HttpTransport
from testkit.clusters import start_cluster
from testkit.jobs import Device, Job, create_config
from testkit.load.server_meter import ServerMeter


async def measure_core_count(meter, seconds):
    started_at, before = time.monotonic(), meter.get_cpu_seconds_by_role()["aggregator"]
    await asyncio.sleep(seconds)
    cpu_seconds = meter.get_cpu_seconds_by_role()["aggregator"] - before
    return cpu_seconds / (time.monotonic() - started_at)


async def measure_costs(cluster, member_count, seconds):
    hold_seconds = 0

    async def wait_in_cohort(index):
        await asyncio.sleep(4 * index / member_count)
        client = Device(job, f"member-{index}").client
        while True:
            await client.check_in(hold_seconds=hold_seconds)

    async with HttpTransport(cluster.ca_file) as transport:
        job, meter = Job(cluster, transport), ServerMeter(cluster)
        await job.create(create_config(member_count, 1))
        await job.open_round()
        await asyncio.sleep(12)
        idle_count = await measure_core_count(meter, 10)
        tasks = [asyncio.create_task(wait_in_cohort(index)) for index in range(member_count)]
        await asyncio.sleep(6)
        for _ in range(3):
            for hold_seconds in (0, seconds + 5):
                await asyncio.sleep(5)
                core_count = await measure_core_count(meter, seconds) - idle_count
                microseconds = 1e6 * core_count / member_count
                print(f"hold_seconds {hold_seconds}: {microseconds:.0f} µs", flush=True)
                # The held responses end.
                hold_seconds, delay_seconds = 0, 4 if hold_seconds else 0
                await asyncio.sleep(delay_seconds)
        for task in tasks:
            task.cancel()


def run_experiment(member_count: int = 2000, seconds: float = 28) -> None:
    with start_cluster(2, use_tls=True, coordinator_count=1) as cluster:
        asyncio.run(measure_costs(cluster, member_count, seconds))


if __name__ == "__main__":
    typer.run(run_experiment)
