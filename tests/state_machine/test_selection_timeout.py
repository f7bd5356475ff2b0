"""`selection_timeout_seconds` spans the terms of several leaders, on the virtual clock."""

import asyncio

from tests.state_machine.round_steps import (
    JOB_ID,
    get_leader,
    read_snapshot,
    restart_hosts,
    wait_until,
)
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import CONFIG, create_job
from tests.state_machine.waiting_devices import WAITING_CONFIG, start_devices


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
