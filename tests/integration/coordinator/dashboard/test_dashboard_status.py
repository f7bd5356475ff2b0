"""The dashboard never shows an outdated or a misleading status. Each test uses both screens."""

import asyncio
import os
import re
import signal

from playwright.async_api import expect

from rookfl.core.formats import FORMAT_VERSION
from rookfl.core.rounds.nodes import Heartbeat, Node
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state import records
from testkit.jobs import Job, create_config
from testkit.operations import connect_store
from tests.integration.coordinator.dashboard.browser import (
    assert_no_horizontal_overflow,
    locate_node,
    open_job,
    sign_in,
)
from tests.integration.node.observation import change_node_files

AGE_PATTERN = re.compile(r"This page is stale: [1-9]\d* s old")


async def create_jobs(cluster, transport, count):
    jobs = sorted((Job(cluster, transport) for _ in range(count)), key=lambda job: job.job_id)
    for job in jobs:
        await job.create(create_config(2, 2))
    return jobs


def locate_job_state(page):
    return page.locator("#summary .value").first


async def test_paused_or_killed_coordinator_and_lost_majority_mark_the_view_stale(
    create_cluster, transport, pages
):
    cluster = create_cluster(aggregator_count=2)
    [job] = await create_jobs(cluster, transport, 1)
    first, second, third = cluster.coordinator_names

    async def expect_stale_view(message):
        for page in pages:
            banner = page.get_by_role("alert")
            await expect(banner).to_contain_text(message)
            await expect(banner).to_contain_text(AGE_PATTERN)
            await expect(banner).to_be_in_viewport(ratio=0.99)
            await expect(page.locator("#nodes")).to_be_in_viewport()
            await expect(page.locator("#nodes")).not_to_contain_text("ready")
            await expect(locate_job_state(page)).to_have_text("unknown", ignore_case=True)
            url = f"{cluster.operator_urls[1]}/dashboard/?job={job.job_id}"
            await expect(banner.get_by_role("link", name=second)).to_have_attribute("href", url)

    for page in pages:
        await open_job(page, job)
        await page.locator("#nodes").scroll_into_view_if_needed()
    process_id = cluster.get_process_ids()[first]
    os.kill(process_id, signal.SIGSTOP)
    try:
        await expect_stale_view("This coordinator does not answer")
    finally:
        os.kill(process_id, signal.SIGCONT)
    for page in pages:
        await expect(locate_node(page, first)).to_have_text("ready")
        await expect(page.get_by_role("alert")).to_be_hidden()

    for name in (second, third):
        await asyncio.to_thread(cluster.stop_node, name, signal.SIGKILL)
    await expect_stale_view("cannot reach an etcd majority")
    await asyncio.to_thread(cluster.stop_node, first, signal.SIGKILL)
    await expect_stale_view("This coordinator does not answer")


async def test_every_pause_and_resume_is_one_event_on_every_coordinator(create_job, pages):
    job = await create_job(2, 2)
    for _ in range(3):
        await job.operator.pause_job(job.job_id)
        await job.operator.resume_job(job.job_id)
    await job.operator.pause_job(job.job_id)
    states = 3 * ["paused", "running"] + ["paused"]
    for page, url in zip(pages, job.cluster.operator_urls[1:], strict=True):
        await open_job(page, job, url)
        await expect(page.locator("#events li > span", has_text=job.job_id)).to_have_text(
            [f"job {job.job_id} is {state} at version 0" for state in states]
        )


async def test_page_keeps_its_job_and_shows_the_problems_of_other_jobs_and_nodes(
    create_cluster, transport, pages
):
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    watched, other = await create_jobs(cluster, transport, 2)
    await other.operator.pause_job(other.job_id)
    for page in pages:
        await sign_in(page, cluster.operator_urls[0], cluster.monitoring_token)
        await expect(page.locator("nav [aria-current]")).to_contain_text(watched.job_id)
    await other.operator.resume_job(other.job_id)
    await watched.operator.pause_job(watched.job_id)
    for page in pages:
        await expect(page.locator("#alerts")).to_contain_text(
            f"Job {other.job_id} is waiting: 0 eligible devices are waiting; the quorum is 2"
        )
        await expect(locate_job_state(page)).to_have_text("Paused")
        await expect(page.locator("#summary")).to_contain_text(re.compile(r"Disk full in\s*\d"))
        await page.get_by_role("link", name=other.job_id).click()
        await expect(locate_job_state(page)).to_have_text("Waiting")

    change_node_files(cluster, cluster.aggregator_names, min_free_disk_bytes=2**60)
    for name in cluster.aggregator_names:
        await asyncio.to_thread(cluster.stop_node, name, signal.SIGKILL)
        cluster.start_node(name)
    node = Node("old", "old:1", "aggregator", "domain-0", *2 * cluster.device_urls[:1])
    puts = {
        records.NODE_PREFIX + node.name: node,
        records.HEARTBEAT_PREFIX + node.name: Heartbeat(node.instance, 0.0, False, []),
    }
    async with connect_store(cluster) as store:
        encoded = {key: records.encode_record(value) for key, value in puts.items()}
        await store.transact(Transaction(records.LEADER_KEY, puts=encoded))
    for page in pages:
        alerts = page.locator("#alerts")
        await expect(locate_node(page, "aggregator-0")).to_have_text("low disk")
        await expect(alerts).to_contain_text("aggregator-1 is short of disk")
        await expect(alerts).to_contain_text(f"Job {other.job_id} is blocked")
        await expect(alerts).to_contain_text("No job is upgraded beyond format 2")
        formats = [str(number) for number in (FORMAT_VERSION, FORMAT_VERSION, 2, FORMAT_VERSION)]
        await expect(page.locator("#nodes [data-label=Format]")).to_have_text(formats)
        await assert_no_horizontal_overflow(page)


async def test_links_and_tokens_as_users_copy_them(create_job, cluster, pages):
    job = await create_job(1, 1)
    for _ in range(2):
        await job.open_round()
        await job.report_updates()
    token, url = cluster.monitoring_token, f"{cluster.operator_urls[0]}/dashboard?job={job.job_id}"
    for page in pages:
        await sign_in(page, url, f"{token[:8]}…")
        await expect(page.get_by_role("alert")).to_contain_text("only visible ASCII characters")
        await sign_in(page, url, "Bearer abc")
        await expect(page.get_by_role("alert")).to_contain_text("The token was refused")
        await sign_in(page, url, f' "Authorization: Bearer {token}" ')
        for suffix in ("1", "1.", "1).", "1&utm_source=chat&before="):
            await page.goto(f"{url}&round={suffix}")
            await expect(page.locator("#funnel h2")).to_have_text("Round 1")
        await page.goto(f"{url}&round=99")
        await expect(page.locator("#funnel")).to_contain_text("Round 99 has not opened")
        await page.goto(f"{url}&round=<b>two")
        await expect(page.get_by_role("alert")).to_contain_text("invalid: round is '<b>two'")
        await expect(page.get_by_role("alert")).not_to_contain_text("{")
        await page.get_by_role("link", name="Open the live view").click()
        await expect(page.locator("#funnel h2")).to_have_text("Round 2")


async def test_pause_during_a_round_names_the_version_that_may_follow(create_job, page):
    job = await create_job(1, 1)
    await job.open_round()
    await job.operator.pause_job(job.job_id)
    await open_job(page, job)
    await expect(page.locator("#events li > span", has_text=job.job_id)).to_contain_text(
        "round 1 may still publish version 1"
    )


async def test_stale_banner_omits_a_coordinator_that_is_down(create_cluster, transport, page):
    cluster = create_cluster(aggregator_count=2)
    [job] = await create_jobs(cluster, transport, 1)
    first, second, third = cluster.coordinator_names
    await open_job(page, job)
    await asyncio.to_thread(cluster.stop_node, third, signal.SIGKILL)
    await expect(page.locator("#events")).to_contain_text(f"{third} stopped sending heartbeats")
    await expect(page.locator("#source")).to_contain_text(second)
    await asyncio.to_thread(cluster.stop_node, first, signal.SIGKILL)
    await expect(page.get_by_role("alert").get_by_role("link")).to_have_text([second])
