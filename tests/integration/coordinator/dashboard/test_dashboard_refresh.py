"""What a refresh of the dashboard preserves and removes. Each test uses both screens."""

import asyncio
import re

import msgspec
from playwright.async_api import expect

from rookfl.coordinator.dashboard.history import SeriesPage
from rookfl.coordinator.dashboard.series import MetricPoint, VersionSummary
from testkit.operations import delete_job
from tests.integration.coordinator.dashboard.browser import open_job, wait_for_refresh

POINT = MetricPoint(0.123456, {})
SUMMARY = VersionSummary(1, None, None, {"accuracy": POINT, "loss": POINT})
SERIES_BODY = msgspec.json.encode(SeriesPage("series", [SUMMARY], 0))
UPDATE = {"a": [1, 1], "b": [1]}, 1


async def edit_content(page, pattern, replacement):
    """Change the first match in each later reply, and wait until the page shows one."""

    async def fulfill_request(route):
        text, count = re.subn(pattern, replacement, await (await route.fetch()).text(), count=1)
        assert count
        await route.fulfill(body=text, content_type="text/html")

    await page.route("**/content?*", fulfill_request)
    await wait_for_refresh(page)


async def test_link_shows_its_round_and_a_legend_value_stays_selected(create_job, pages):
    job = await create_job(1, 1)
    await job.open_round()

    async def check_page(page):
        can_send_series = asyncio.Event()

        async def send_series(route):
            await can_send_series.wait()
            await route.fulfill(body=SERIES_BODY)

        await page.route("**/series?*", send_series)
        await open_job(page, job, query="&round=1")
        can_send_series.set()
        value = page.locator("metric-chart .series strong").first
        await expect(value).to_be_visible()
        assert await page.locator("#funnel table").evaluate(
            "(table) => table.getBoundingClientRect().bottom <= innerHeight"
        )
        await expect(page.locator("#funnel h2")).to_be_in_viewport()

        await page.evaluate("scrollTo(0, 0)")
        await value.evaluate("(value) => getSelection().selectAllChildren(value)")
        await wait_for_refresh(page)
        assert await page.evaluate("[getSelection().toString(), scrollY]") == ["0.12346", 0]

    await asyncio.gather(*map(check_page, pages))


async def test_deleted_job_leaves_the_list_while_its_link_has_the_focus(create_job, pages):
    job, deleted_job = await create_job(1, 1), await create_job(1, 1)
    for page in pages:
        await open_job(page, job, query="&jobs=all")
        await page.locator(f"#job-{deleted_job.job_id} a").focus()
    await delete_job(deleted_job)
    for page in pages:
        await expect(page.locator(f"#job-{deleted_job.job_id}")).to_have_count(0)


async def test_link_of_a_banner_keeps_the_focus(create_job, pages):
    job = await create_job(1, 1)
    [device] = await job.open_round()
    await device.abort_update()
    await job.wait_for_round_end()
    await job.operator.pause_job(job.job_id)

    async def check_page(page):
        await open_job(page, job, query="&round=99")
        link = page.get_by_role("link", name="Show its funnel")
        await link.focus()
        await edit_content(page, '<section id="alerts">', r'\g<0><p class="banner">New</p>')
        await expect(link).to_be_focused()

        await edit_content(page, '<p id="source"', r'\g<0> data-problem="No majority."')
        link = page.locator("#error a").first
        await link.focus()
        await wait_for_refresh(page)
        await expect(link).to_be_focused()
        await page.unroute_all(behavior="ignoreErrors")

    await asyncio.gather(*map(check_page, pages))


async def test_attempts_do_not_move_when_a_row_is_added_or_the_funnel_grows(create_job, pages):
    job = await create_job(1, 1)
    for _ in range(12):
        await job.open_round()
        await job.report_updates(UPDATE)
    await job.wait_for_values(12)
    rows = [page.locator(f"[id='attempt-{job.job_id}/9']") for page in pages]
    for page, row in zip(pages, rows, strict=True):
        await open_job(page, job)
        await wait_for_refresh(page)
        await row.evaluate(
            """(row) => {
                document.body.style.paddingBottom = "1000px";
                row.closest(".scroll").scrollTop = 40;
                scrollBy(0, row.closest("section").getBoundingClientRect().top - 100);
            }"""
        )
    tops = [(await row.bounding_box())["y"] for row in rows]
    await job.open_round()

    async def check_page(page, row, top):
        await expect(page.locator("#attempts")).to_contain_text("Round 13")
        assert abs((await row.bounding_box())["y"] - top) < 2
        pattern = '<section id="timing" class="card">'
        await edit_content(page, pattern, r"\g<0>" + 20 * "<p>A line</p>")
        assert abs((await row.bounding_box())["y"] - top) < 2
        await page.unroute_all(behavior="ignoreErrors")
        await page.route("**/content?*", lambda route: route.abort())
        await expect(page.locator("#job-counts")).to_have_text("unknown")
        assert abs((await row.bounding_box())["y"] - top) < 2

    await asyncio.gather(*map(check_page, pages, rows, tops))
