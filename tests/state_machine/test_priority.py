"""Jobs share saturated nodes by their `priority`, on the virtual clock."""

import asyncio
import logging

from msgspec import structs

from tests.state_machine.concurrent_jobs import get_job
from tests.state_machine.devices import Device, History
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import CONFIG, DEVICE_COUNT, create_job

PRIORITIES = {"high": 100, "middle": 25, "low": 1}
SECONDS = 45


def test_lower_priorities_yield_only_while_a_node_is_saturated_and_never_starve(caplog):
    caplog.set_level(logging.INFO, "rookfl.coordinator.leader.throttle")

    async def count_rounds(environment, is_saturated, settling_seconds):
        for host in environment.get_hosts("aggregator"):
            host.view.status.is_saturated = is_saturated
        await asyncio.sleep(settling_seconds)
        caplog.clear()
        before = {key: get_job(environment, key).last_round_id for key in PRIORITIES}
        await asyncio.sleep(SECONDS)
        return [get_job(environment, key).last_round_id - before[key] for key in PRIORITIES]

    def sum_delay_seconds(job_id):
        records = (
            record for record in caplog.records if "s for jobs of a higher" in str(record.msg)
        )
        return sum(record.args[1] for record in records if record.args[0] == job_id)

    async def check_cluster(environment):
        async with asyncio.TaskGroup() as task_group:
            tasks = []
            for job_id, priority in PRIORITIES.items():
                config = structs.replace(CONFIG, priority=priority, deadline_seconds=4)
                await create_job(environment, job_id, config)
                devices = [
                    Device(environment, History(job_id), str(n)) for n in range(DEVICE_COUNT)
                ]
                tasks += [task_group.create_task(device.run()) for device in devices]
            high, middle, low = await count_rounds(environment, True, 25)
            assert 0.3 * high < middle < 0.7 * high
            assert 0 < low < middle
            assert sum_delay_seconds("middle") > 0.2 * SECONDS
            counts = [await count_rounds(environment, False, 45)]
            assert sum_delay_seconds("middle") < 0.2 * SECONDS
            # One window has about 11 rounds, and a job's count varies by 2 without any delay.
            for _ in range(3):
                counts.append(await count_rounds(environment, False, 0))
                assert sum_delay_seconds("middle") == 0
            high, middle, _ = map(sum, zip(*counts, strict=True))
            assert middle > 0.8 * high
            for task in tasks:
                task.cancel()

    run_scenario(check_cluster)
