"""Prints the CPU time of `CheckInService.check_in` for a rejection (journal/interfaces.md)."""

import asyncio
import contextlib
import time

from msgspec import UNSET, structs

from rookfl.core.settings.targeting import TargetingConfig
from rookfl.protocol.device import CheckIn, Rejection
from rookfl.protocol.errors import RetryableError
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import CONFIG, create_job

DEVICE_COUNT, PASS_COUNT = 500, 100
CONFIGS = {
    "fixed": structs.replace(CONFIG, check_in_period_seconds=3600.0),
    "steered": structs.replace(CONFIG, check_in_period_seconds=UNSET, deadline_seconds=60),
    "excluded": structs.replace(CONFIG, targeting=TargetingConfig(locales=("de",))),
}


async def measure_rejections(environment):
    check_ins = environment.get_hosts("aggregator")[0].service.check_ins
    request = CheckIn("en", can_evaluate=True)

    async def is_rejected(job_id, device_id):
        with contextlib.suppress(RetryableError):
            return isinstance(await check_ins.check_in(job_id, device_id, request), Rejection)

    for job_id, config in CONFIGS.items():
        await create_job(environment, job_id, config)
        await asyncio.sleep(1)
        device_ids = list(map(str, range(DEVICE_COUNT)))
        # These check-ins use the slots, and fill the cohorts of the steered job.
        for _ in range(4):
            replies = await asyncio.gather(*(is_rejected(job_id, item) for item in device_ids))
        device_ids = [item for item, is_ok in zip(device_ids, replies, strict=True) if is_ok]
        targets = [await check_ins.find_target(job_id, item, request) for item in device_ids]
        job, now = check_ins._view.snapshot.jobs[job_id], check_ins._view.clock.get_time()
        device_ids = [
            item.device_id
            for item in targets
            if check_ins._find_rejection(item, job, check_ins.get_device_state(item, job, now))
        ]
        durations = []
        for _ in range(PASS_COUNT):
            started_at = time.process_time()
            for device_id in device_ids:
                await check_ins.check_in(job_id, device_id, request)
            durations.append((time.process_time() - started_at) / len(device_ids))
        round_count = len(check_ins._view.snapshot.jobs[job_id].live_rounds)
        print(f"{job_id}: {1e6 * min(durations):.2f} us, {round_count} live rounds", end="; ")
    print()


if __name__ == "__main__":
    run_scenario(measure_rejections)
