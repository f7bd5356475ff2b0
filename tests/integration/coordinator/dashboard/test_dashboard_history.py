"""Attempts and versions long after they ended: in the dashboard, the operator API and the CLI."""

import asyncio
import json
import signal
import time

import pytest
from playwright.async_api import expect

from rookfl.client import OperatorClient
from rookfl.coordinator.dashboard.archive import ARCHIVE_FILE
from rookfl.protocol.errors import RefusalError
from rookfl.protocol.operator import format_unix_time
from testkit.deployment import run_rookfl
from testkit.jobs import Job, create_config
from tests.integration.coordinator.dashboard.browser import (
    assert_no_horizontal_overflow,
    expect_funnel,
    open_job,
)

UPDATE = {"a": [1, 1], "b": [1]}, 1
REASON = "1 updates arrived; the quorum is 2"


async def test_attempt_outlives_its_job_record_a_restart_and_a_corrupt_archive(
    create_cluster, transport, pages
):
    cluster = create_cluster(aggregator_count=2)
    job, started_at = Job(cluster, transport), time.time()
    await job.create(create_config(2, 2))
    await job.open_round()
    # Only the leader copies the plan's strata, while the round is open, and it may be killed below.
    await open_job(pages[0], job, cluster.operator_urls[1], "&round=1")
    await expect(pages[0].locator("#strata")).to_contain_text("0 of 2")
    await job.report_updates(UPDATE)
    _, abandoned = await job.wait_for_round_end()
    assert started_at < abandoned.ended_unix_time < time.time()
    await job.operator.update_config(job.job_id, {"quorum": 1})
    for page in pages:
        await open_job(page, job)
        await page.get_by_role("link", name="Round 1", exact=True).focus()
        await page.locator("#attempts td", has_text=REASON).evaluate(
            "(cell) => getSelection().selectAllChildren(cell)"
        )

    absent_name, absent_url = cluster.coordinator_names[2], cluster.operator_urls[2]
    await asyncio.to_thread(cluster.stop_node, absent_name, signal.SIGKILL)
    for path in cluster.read_node_config(absent_name).data_directory.glob(f"{ARCHIVE_FILE}*"):
        path.write_bytes(1000 * b"corrupt")
    for _ in range(21):
        await job.open_round()
        await job.report_updates(UPDATE)
    status, _ = await job.wait_for_round_end()
    assert abandoned not in status.ended_rounds
    for page in pages:
        await expect(page.locator("#attempts")).to_contain_text("Version 21")
        await expect(page.get_by_role("link", name="Round 1", exact=True)).to_be_focused()
        assert await page.evaluate("getSelection().toString()") == REASON

    await asyncio.to_thread(cluster.stop)
    await asyncio.to_thread(cluster.start)
    client = OperatorClient([absent_url], cluster.operator_token, transport)
    assert await client.list_rounds(job.job_id, phase="abandoned") == [abandoned]
    assert [r.round_id for r in await client.list_rounds(job.job_id, 5, 3)] == [4, 3, 2]
    with pytest.raises(RefusalError, match="count"):
        await client.list_rounds(job.job_id, count=1001)
    ended_time = format_unix_time(abandoned.ended_unix_time)
    published_time = format_unix_time(status.latest.published_unix_time)
    for page in pages:
        await open_job(page, job, absent_url, "&round=1")
        for text in (f"Abandoned: {REASON}", f"Ended at {ended_time}", "this round's quorum of 2"):
            await expect(page.locator("#funnel")).to_contain_text(text)
        await expect_funnel(page, {"Invited": 2, "Accepted": 1, "Aborted": 1})
        await expect(page.locator("#strata")).to_contain_text("1 of 2")
        await expect(page.locator("#summary")).to_contain_text(f"Published {published_time}")
        await assert_no_horizontal_overflow(page)
        await page.get_by_role("link", name="Older").click()
        await expect(page.locator("#attempts [data-label=Quorum]")).to_have_text(["1", "2"])
        await page.get_by_role("link", name="Only abandoned").click()
        await expect(page.locator("#attempts tbody th")).to_have_text(["Round 1"])

    option = f"--cluster={cluster.directory}"
    _, line = (await run_rookfl("job", "rounds", "--round=1", option)).splitlines()
    assert line.split()[:2] == ["1", ended_time] and line.endswith(f"abandoned: {REASON}")
    await job.operator.roll_back_job(job.job_id, 3)
    versions = json.loads(await run_rookfl("job", "versions", "--count=99", "--json", option))
    times = [started_at, *(record["published_unix_time"] for record in versions[::-1]), time.time()]
    assert len(versions) == 23 and times == sorted(times)


async def test_new_job_has_no_attempt_of_a_deleted_job_with_its_id(create_job, pages):
    job = await create_job(1, 1)
    await job.open_round()
    await job.operator.stop_job(job.job_id)
    assert [round_.round_id for round_ in await job.operator.list_rounds(job.job_id)] == [1]
    await job.operator.delete_job(job.job_id)
    await job.create(create_config(1, 1))
    assert [round_.round_id for round_ in await job.operator.list_rounds(job.job_id)] == [2]
    for page in pages:
        await open_job(page, job)
        await expect(page.locator("#summary")).to_be_visible()
        await expect(page.locator("main")).not_to_contain_text("belong to a deleted job")
    await job.open_round()
    await job.report_updates(UPDATE)
    for page in pages:
        await expect(page.locator("#strata")).to_contain_text("Effective sample size: 1 of 1")
