"""The row of each job, the banner of a dead node, and the reader's position."""

import asyncio
import re
import signal

from playwright.async_api import expect

from rookfl.client import TrainingResult
from rookfl.core.config import TargetingConfig
from testkit.deployment import run_rookfl
from testkit.jobs import Job, create_config
from tests.integration.coordinator.dashboard.browser import (
    assert_no_horizontal_overflow,
    open_job,
    sign_in,
    wait_for_refresh,
)


async def get_top(page, selector):
    return (await page.locator(selector).bounding_box())["y"]


async def test_rows_banner_and_position(create_cluster, transport, pages):
    cluster = create_cluster(coordinator_count=1, aggregator_count=3)
    entry, trained, paused = (Job(cluster, transport) for _ in range(3))
    await entry.create(create_config(1, 1), {"w": [1]})
    targeting = TargetingConfig(entry.job_id)
    await trained.create(
        create_config(1, 1, min_metric_group_size=1, targeting=targeting), {"w": [1]}
    )
    await paused.create(create_config(1, 1), {"w": [1]})
    await paused.operator.pause_job(paused.job_id)
    for version, accuracy in [(1, 0.25), (2, 0.375)]:
        [device] = await trained.open_round()
        await device.client.run_round(
            lambda model, _, value=accuracy: TrainingResult(model, 1, metrics={"accuracy": value})
        )
        await trained.operator.wait_for_version(trained.job_id, version)
    await entry.operator.release_version(
        entry.job_id, 2, source_job_id=trained.job_id, skip_gate=True
    )

    output = await run_rookfl("job", "list", f"--cluster={cluster.directory}")
    assert re.search(
        rf"^{trained.job_id} +2 +\d+\.\d +0\.375 \(version 1\) +1 +- ", output, re.MULTILINE
    )
    assert re.search(rf"^{paused.job_id} +0 +- +- +- +- +paused$", output, re.MULTILINE)
    for page in pages:
        await sign_in(page, cluster.operator_urls[0], cluster.monitoring_token)
        row = page.locator(f"#job-{trained.job_id}")
        for label, text in {
            "Version": "2",
            "Accuracy": "0.375 (version 1)",
            "Release": "1",
        }.items():
            await expect(row.locator(f"[data-label={label}]")).to_have_text(text)
        await expect(page.locator("#jobs")).to_be_in_viewport()
        colors = set()
        for job, status in [(entry, "waiting"), (paused, "paused")]:
            pill = page.locator(f"#job-{job.job_id} .pill")
            await expect(pill).to_have_text(status)
            colors.add(await pill.evaluate("pill => getComputedStyle(pill).color"))
        assert len(colors) == 2
        await page.locator(f"#job-{entry.job_id} a").click()
        await expect(page.locator(f"#targeting-{entry.job_id} .pill")).to_have_text("waiting")
        await assert_no_horizontal_overflow(page)
        await page.get_by_role("button", name="Sign out").click()
        await open_job(page, trained, query="&round=1")
        await wait_for_refresh(page)
        await expect(page.locator("#funnel h2")).to_have_text("Round 1")
        await expect(page.locator("#funnel h2")).to_be_in_viewport()
        await page.locator("#attempts").evaluate("section => section.scrollIntoView()")

    tops = [await get_top(page, "#attempts") for page in pages]
    await asyncio.to_thread(cluster.stop_node, "aggregator-2", signal.SIGKILL)
    for page, top in zip(pages, tops, strict=True):
        await expect(page.locator("#dead-nodes")).to_contain_text("aggregator-2 is down")
        assert abs(await get_top(page, "#attempts") - top) < 2
        await page.reload()
        await wait_for_refresh(page)
        assert abs(await get_top(page, "#attempts") - top) < 2


async def test_overview_of_24_jobs_with_a_staged_release(create_cluster, transport, pages):
    cluster = create_cluster(coordinator_count=1, aggregator_count=1)
    jobs = [Job(cluster, transport) for _ in range(24)]
    for job in jobs:
        await job.create(create_config(1, 1), {"w": [1]})
        await job.operator.pause_job(job.job_id)
    full, staged, *_ = jobs
    await full.operator.release_version(full.job_id, 0, skip_gate=True)
    await staged.operator.release_version(staged.job_id, 0, percentage=10, skip_gate=True)

    output = await run_rookfl("job", "list", f"--cluster={cluster.directory}")
    assert re.search(rf"^{staged.job_id} +0 +- +- +1 \(10%\) ", output, re.MULTILINE)
    for page in pages:
        await sign_in(page, cluster.operator_urls[0], cluster.monitoring_token)
        for job, text in [(full, "1"), (staged, "1 (10%)")]:
            await expect(page.locator(f"#job-{job.job_id} [data-label=Release]")).to_have_text(text)
        await expect(page.locator("#job-counts")).to_have_text("24 paused")
    for page, width in [(pages[0], 1260), (pages[0], 1001), (pages[0], 780), (pages[1], 360)]:
        await page.set_viewport_size({"width": width, "height": 720})
        height = await page.locator("#jobs").evaluate(
            """(jobs) => {
                for (const cell of jobs.querySelectorAll("[data-label=Accuracy]")) {
                    cell.textContent = "0.12345 (version 99)";
                    cell.classList.remove("absent");
                }
                return jobs.offsetHeight;
            }"""
        )
        assert height < 720
        await assert_no_horizontal_overflow(page)
