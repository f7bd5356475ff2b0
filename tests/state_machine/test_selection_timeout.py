"""`selection_timeout_seconds` spans the terms of several leaders, on the virtual clock."""

import asyncio
import contextlib

from msgspec import structs

from rookfl.protocol.device import CheckIn
from rookfl.protocol.errors import RetryableError
from tests.state_machine.schedule import CONFIG, create_job
from tests.state_machine.test_regressions import run_scenario
from tests.state_machine.test_round_survival import (
    JOB_ID,
    get_leader,
    read_snapshot,
    restart_hosts,
    wait_until,
)

WAITING_CONFIG = structs.replace(CONFIG, selection_timeout_seconds=30, deadline_seconds=200)


async def check_in_repeatedly(environment, index):
    while True:
        await asyncio.sleep(0.3)
        with contextlib.suppress(RetryableError):
            check_ins = environment.get_hosts("aggregator")[0].service.check_ins
            await check_ins.check_in(JOB_ID, str(index), CheckIn())


def start_devices(environment, indices):
    return [asyncio.create_task(check_in_repeatedly(environment, index)) for index in indices]


def get_active_round(environment):
    return read_snapshot(environment).jobs[JOB_ID].active_round


def test_quorum_gets_its_round_although_each_leader_fails_before_the_timeout():
    async def check_cluster(environment):
        await create_job(environment, JOB_ID, WAITING_CONFIG)
        start_devices(environment, range(CONFIG.quorum))
        for _ in range(2):
            assert get_active_round(environment) is None
            await asyncio.sleep(23)
            await restart_hosts(environment, [get_leader(environment)])
        assert get_active_round(environment).invited_count == CONFIG.quorum

    run_scenario(check_cluster)


def test_new_leader_waits_for_the_devices_that_return_after_the_first_quorum():
    async def check_cluster(environment):
        await create_job(environment, JOB_ID, WAITING_CONFIG)
        start_devices(environment, range(CONFIG.quorum))
        await asyncio.sleep(29.5)
        term = read_snapshot(environment).leader.term
        get_leader(environment).process.kill()
        await wait_until(lambda: read_snapshot(environment).leader.term > term)
        await asyncio.sleep(5)
        start_devices(environment, range(CONFIG.quorum, CONFIG.cohort_size))
        await wait_until(lambda: get_active_round(environment))
        assert get_active_round(environment).invited_count == CONFIG.cohort_size

    run_scenario(check_cluster)
