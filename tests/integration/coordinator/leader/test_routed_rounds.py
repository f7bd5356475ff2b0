"""A device that is routed from each of its jobs trains each round once."""

import asyncio
from collections import Counter

import pytest

from rookfl.client import AsyncDeviceClient, issue_device_token
from rookfl.client.other_jobs import OtherJobs
from rookfl.core.config import TargetingConfig
from testkit.conformance import list_check_ins
from testkit.device_process import start_device_process
from testkit.fault_proxy import FaultProxy
from testkit.waiting import WAIT_TIMEOUT_SECONDS, wait_until
from tests.integration.client.device_programs import get_device_command


@pytest.mark.parametrize("language", ["python", "javascript", "kotlin"])
async def test_device_trains_each_routed_round_once(create_job, tmp_path, language):
    command = await asyncio.to_thread(get_device_command, language)
    main, other = await create_job(1, 1), await create_job(1, 1, max_version=1)
    cluster, routed_ids = main.cluster, []
    arguments = main.devices[0].token, tmp_path, [other.job_id]
    await main.operator.pause_job(main.job_id)
    async with (
        FaultProxy(cluster) as proxy,
        start_device_process(command, main.job_id, proxy.urls, *arguments),
    ):
        await other.operator.wait_for_version(other.job_id, 1, WAIT_TIMEOUT_SECONDS)
        for entry in (main, other):
            job = await create_job(2, 2, targeting=TargetingConfig(entry_job=entry.job_id))
            routed_ids.append(job.job_id)
            # This device never reports, so the round stays open.
            token = issue_device_token(cluster.device_key, "silent")
            client = AsyncDeviceClient(cluster.device_urls, job.job_id, token, job.transport)
            await asyncio.wait_for(client.wait_for_assignment(), WAIT_TIMEOUT_SECONDS)
            # The selection of round 2 would keep the device from the next job.
            await job.operator.pause_job(job.job_id)

        def count_updates():
            uploads = [item.request for item in proxy.list_exchanges("upload")]
            updates = {(r.path.split("/")[3], r.headers["Rookfl-Update-Id"]) for r in uploads}
            counts = Counter(job_id for job_id, _ in updates)
            return [counts[job_id] for job_id in routed_ids]

        def get_round_ids():
            return list_check_ins(proxy)[-1]["routed_round_ids"]

        await wait_until(
            lambda: max(count_updates()) > 1 or get_round_ids().keys() >= {*routed_ids}
        )
        expected = dict.fromkeys([other.job_id, *routed_ids], 1)
        assert (count_updates(), get_round_ids()) == ([1, 1], expected)


@pytest.mark.parametrize("language", ["python", "javascript", "kotlin"])
async def test_routed_round_keeps_the_entry_of_its_named_job(create_job, tmp_path, language):
    command = await asyncio.to_thread(get_device_command, language)
    main, other = await create_job(1, 1), await create_job(1, 1, max_version=1)
    arguments = main.devices[0].token, tmp_path, [other.job_id]
    await main.operator.pause_job(main.job_id)
    async with (
        FaultProxy(main.cluster) as proxy,
        start_device_process(command, main.job_id, proxy.urls, *arguments),
    ):
        await other.operator.wait_for_version(other.job_id, 1, WAIT_TIMEOUT_SECONDS)
        arm = await create_job(1, 1, targeting=TargetingConfig(entry_job=other.job_id))
        await wait_until(lambda: arm.job_id in list_check_ins(proxy)[-1]["routed_round_ids"])
        assert list_check_ins(proxy)[-1]["routed_round_ids"].keys() == {other.job_id, arm.job_id}


def test_rounds_of_one_named_job_do_not_evict_those_of_another():
    jobs, round_ids = OtherJobs("main"), {}
    jobs.set_functions({"other": print})
    for job_id, entry_job_id in [("arm", "main"), ("other", "other"), ("other-arm", "other")]:
        round_ids = jobs.add_round_id(round_ids, job_id, 1, entry_job_id)
    assert round_ids == {"arm": 1, "other": 1, "other-arm": 1}
    round_ids = jobs.add_round_id(round_ids, "other", 2, "other")
    assert round_ids == {"arm": 1, "other": 2, "other-arm": 1}
    round_ids = jobs.add_round_id(round_ids, "next-arm", 1, "other")
    assert round_ids == {"arm": 1, "other": 2, "next-arm": 1}
