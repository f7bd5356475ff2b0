"""The dashboard's charts and tables. Each test uses both screens."""

import asyncio
import re

import msgspec
import pytest
from playwright.async_api import expect

from rookfl.client import AsyncDeviceClient
from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job
from rookfl.coordinator.dashboard.history import SeriesPage
from rookfl.coordinator.dashboard.series import MetricPoint, VersionSummary
from rookfl.protocol.device import METRICS_HEADER
from testkit.jobs import encode_values
from testkit.operations import delete_job
from tests.integration.coordinator.dashboard.browser import (
    assert_no_horizontal_overflow,
    open_job,
    wait_for_refresh,
)

DELTA = {"a": [1, 1], "b": [1]}


def locate_chart(page):
    return page.locator("metric-chart[data-metric=accuracy]")


async def serve_series(page, version_count):
    """Answer the page's requests with versions whose accuracy is their number / 10,000."""
    summaries = [
        VersionSummary(number + 1, None, None, dict.fromkeys(("accuracy", "loss"), point))
        for number in range(version_count)
        for point in [MetricPoint(number / 10_000, {})]
    ]
    body = msgspec.json.encode(SeriesPage(str(version_count), summaries, 0))
    await page.route("**/series?*", lambda route: route.fulfill(body=body))
    await expect(locate_chart(page).locator("output")).to_contain_text(f" {version_count - 1}:")


async def test_each_version_is_reached_by_pointer_touch_and_keyboard(create_job, pages):
    job = await create_job(1, 1)
    await job.operator.pause_job(job.job_id)

    async def check_page(page, action):
        await open_job(page, job)
        canvas, output = (locate_chart(page).locator(name) for name in ("canvas", "output"))
        await serve_series(page, 95)
        x = await canvas.evaluate(
            "(canvas) => Chart.getChart(canvas).scales.x.getPixelForValue(40)"
        )
        await getattr(canvas, action)(position={"x": round(x), "y": 20})
        await wait_for_refresh(page)
        await expect(output).to_have_text("version 40: 0.004")
        for version_count in (330, 5000):
            await canvas.press("End")
            await serve_series(page, version_count)
            await locate_chart(page).get_by_role("spinbutton").fill("301")
            await expect(output).to_have_text("version 301: 0.0301")
            await page.keyboard.press("Shift+Tab")
            await page.keyboard.press("ArrowRight")
            await expect(output).to_have_text("version 302: 0.0302")

    await asyncio.gather(*map(check_page, pages, ("hover", "tap")))


async def test_selected_version_stays_in_every_chart_and_the_url(create_job, page):
    job = await create_job(1, 1)
    await job.operator.pause_job(job.job_id)
    await open_job(page, job)
    await serve_series(page, 95)
    canvas, outputs = locate_chart(page).locator("canvas"), page.locator("metric-chart output")
    x = await canvas.evaluate("(canvas) => Chart.getChart(canvas).scales.x.getPixelForValue(40)")

    await canvas.click(position={"x": round(x), "y": 20})
    await canvas.hover(position={"x": round(x) + 100, "y": 20})
    await page.get_by_role("link", name="Only abandoned").click()
    await page.reload()
    await expect(outputs).to_have_text(2 * ["version 40: 0.004"])

    await canvas.press("End")
    await expect(outputs).to_have_text(2 * ["version 94: 0.0094"])
    assert "version=" not in page.url


async def test_readout_returns_to_the_latest_version_after_a_pointer_or_a_scroll(create_job, pages):
    job = await create_job(1, 1)
    await job.operator.pause_job(job.job_id)
    desktop, phone = pages
    for page in pages:
        await open_job(page, job)
        await serve_series(page, 95)
        await locate_chart(page).locator("canvas").scroll_into_view_if_needed()
    await locate_chart(desktop).locator("canvas").hover()
    await expect(locate_chart(desktop).locator("output")).not_to_contain_text("version 94")
    await desktop.mouse.move(0, 0)
    box = await locate_chart(phone).locator("canvas").bounding_box()
    x, y = box["x"] + box["width"] / 2, box["y"] + box["height"] / 2
    session = await phone.context.new_cdp_session(phone)
    for kind, offset in [("Start", 0), ("Move", 5), ("Move", 40), ("Move", 80), ("End", None)]:
        points = [] if offset is None else [{"x": x, "y": y - offset}]
        await session.send(
            "Input.dispatchTouchEvent", {"type": f"touch{kind}", "touchPoints": points}
        )
    for page in pages:
        await wait_for_refresh(page)
        await expect(locate_chart(page).locator("output")).to_have_text("version 94: 0.0094")
        assert "version=" not in page.url


async def test_numbers_of_a_restored_job_are_not_cut_off(create_job, pages, tmp_path):
    job = await create_job(1, 1, min_metric_group_size=1)
    await back_up_job(job.operator, job.job_id, tmp_path)
    await delete_job(job)
    await restore_job(job.operator, job.job_id, tmp_path)
    version = (await job.operator.resume_job(job.job_id)).latest.version
    [device] = await job.open_round()
    await device.send_upload(encode_values(DELTA), {METRICS_HEADER: '{"accuracy":0.5}'})
    await job.operator.wait_for_version(job.job_id, version + 1)
    await job.operator.update_config(job.job_id, {"targeting": {"locales": ["de"]}})
    await job.operator.release_version(job.job_id, version, skip_gate=True)
    for page in pages:
        await open_job(page, job)
        await expect(locate_chart(page).locator("output")).to_have_text(f"version {version}: 0.5")
        await expect(page.get_by_text(f"of {job.job_id}, for locales de")).to_be_visible()
        await assert_no_horizontal_overflow(page)
        field = locate_chart(page).get_by_role("spinbutton")
        assert await field.evaluate("(field) => field.scrollWidth <= field.clientWidth")


async def test_chart_is_marked_while_only_its_request_fails(create_job, page):
    await open_job(page, await create_job(1, 1))
    await serve_series(page, 5)
    await page.route("**/series?*", lambda route: route.fulfill(status=502))
    await expect(locate_chart(page).locator(".status")).to_contain_text("may be stale")
    await expect(locate_chart(page)).to_have_class("stale")
    await serve_series(page, 6)
    await expect(locate_chart(page).locator(".status")).to_be_empty()


async def test_jump_of_a_restore_takes_one_step_of_the_axis(create_job, page):
    await open_job(page, await create_job(1, 1))
    first = 1_800_000_000_000
    summaries = [VersionSummary(first, None, 9, {})] + [
        VersionSummary(version, None, None, {"accuracy": MetricPoint(version % 100 / 100, {})})
        for version in [*range(1, 10), *range(first + 1, first + 10)]
    ]
    body = msgspec.json.encode(SeriesPage("restored", summaries, 0))
    await page.route("**/series?*", lambda route: route.fulfill(body=body))
    canvas, output = (locate_chart(page).locator(name) for name in ("canvas", "output"))
    await expect(output).to_have_text(f"version {first + 8}: 0.09")
    for position, expected in [(4, "version 4: 0.05"), (12, f"version {first + 2}: 0.03")]:
        script = f"(canvas) => Chart.getChart(canvas).scales.x.getPixelForValue({position})"
        await canvas.hover(position={"x": round(await canvas.evaluate(script)), "y": 20})
        await expect(output).to_have_text(expected)


async def test_row_with_selected_text_does_not_stay_in_another_job(create_job, page):
    job, other_job = await create_job(1, 1), await create_job(1, 1)
    await job.open_round()
    await open_job(page, job, query="&jobs=all")
    row = page.locator(f"[id='attempt-{job.job_id}/1']")
    await row.evaluate("(row) => getSelection().selectAllChildren(row)")

    await page.locator("#jobs").get_by_role("link", name=other_job.job_id).click()

    await expect(page.locator("#jobs [aria-current]")).to_contain_text(other_job.job_id)
    await expect(row).to_have_count(0)


async def test_reordered_strata_do_not_scroll_the_page(create_job, pages):
    job = await create_job(8, 1)
    for index, device in enumerate(job.devices):
        arguments = job.cluster.device_urls, job.job_id, device.token, job.transport
        device.client = AsyncDeviceClient(
            *arguments, link_class=index % 4, locale=["de", "fr"][index // 4]
        )
    await job.open_round()
    for page in pages:
        await open_job(page, job)
        rows = page.locator("#strata tbody tr")
        await expect(rows).to_have_count(8)
        await page.route("**/content?*", lambda route: None)
        await page.wait_for_event("request", lambda request: "/content" in request.url)
        distance = await rows.first.evaluate(
            """async (row) => {
                const waitForFrame = () => new Promise(requestAnimationFrame);
                document.body.style.paddingBottom = "1000px";
                scrollBy(0, row.getBoundingClientRect().top + 1);
                await waitForFrame();
                const before = scrollY;
                row.before(row.parentElement.lastElementChild);
                await waitForFrame();
                await waitForFrame();
                return scrollY - before;
            }"""
        )
        assert distance == 0


async def test_totals_by_locale_and_link_class_and_the_stages_of_a_round(create_job, pages):
    job = await create_job(6, 2, min_metric_group_size=1)
    strata = [("en-us", 1), ("en-us", 2), ("hi-in", 2), ("hi-in", 1), ("hi-in", 1), ("hi-in", 3)]
    for device, (locale, link_class) in zip(job.devices, strata, strict=True):
        arguments = job.cluster.device_urls, job.job_id, device.token, job.transport
        device.client = AsyncDeviceClient(*arguments, locale=locale, link_class=link_class)
    for version, accuracies in enumerate([(0.1, 0.5, 0.3), (0.5, 0.9, 0.4)], 1):
        devices = await job.open_round()
        for device, accuracy, count in zip(devices, accuracies, "311", strict=False):
            headers = {METRICS_HEADER: f'{{"accuracy":{accuracy}}}', "Rookfl-Example-Count": count}
            assert (await device.send_upload(encode_values(DELTA), headers)).status == 200
        await devices[3].send_upload(encode_values({"a": [1]}))
        await asyncio.gather(*(device.abort_update() for device in devices[3:]))
        await job.wait_for_values(version)
    second, first = await job.operator.list_rounds(job.job_id)

    for page in pages:
        await open_job(page, job)
        chart, table = locate_chart(page), page.locator("#strata")
        # en-us has (3 * 0.5 + 0.9) / 4, and before that (3 * 0.1 + 0.5) / 4.
        legend = chart.locator(".series label")
        await expect(legend).to_have_text(["All devices 0.56", "en-us 0.6", "hi-in 0.4"])
        await chart.get_by_role("spinbutton").fill("0")
        await expect(legend).to_have_text(["All devices 0.22", "en-us 0.2", "hi-in 0.3"])
        await expect(chart.locator("time")).to_have_text(re.compile(r"published \d{4}-.*Z"))

        names, rates = table.locator("tbody th"), table.locator("[data-label=Completion]")
        await table.get_by_role("link", name="By link class").click()
        await expect(names).to_have_text(["1", "2", "3"])
        await table.get_by_role("link", name="Completion").click()
        await expect(names).to_have_text(["3", "1", "2"])
        await expect(rates).to_have_text(["0.0%", "33.3%", "100.0%"])
        await table.get_by_role("link", name="By locale").click()
        await expect(names).to_have_text(["hi-in", "en-us"])
        await table.get_by_role("link", name="Completion").click()
        await expect(table.locator("[data-label=Accepted]")).to_have_text(["2 of 2", "1 of 4"])

        await expect(page.locator("#timing h2")).to_have_text("Where the time went in round 2")
        stage_seconds = await page.locator("#timing canvas").evaluate(
            "(canvas) => Chart.getChart(canvas).data.datasets.map((dataset) => dataset.data[1])"
        )
        assert len(stage_seconds) == 5 and min(stage_seconds) >= 0
        assert sum(stage_seconds) == pytest.approx(second.phase_started_at - first.phase_started_at)

        await page.route("**/content?*", lambda route: None)
        await page.locator("#funnel strong, #attempts td.number").evaluate_all(
            "(cells) => cells.forEach((cell) => { cell.textContent = '60,000'; })"
        )
        await assert_no_horizontal_overflow(page)


async def test_chart_drops_the_locales_of_an_earlier_series(create_job, page):
    await open_job(page, await create_job(1, 1))
    for locale in ("hi-in", "en-us"):
        summary = VersionSummary(1, None, None, {"accuracy": MetricPoint(0.5, {locale: (0.5, 9)})})
        body = msgspec.json.encode(SeriesPage(locale, [summary], 0))
        await page.route("**/series?*", lambda route, _, body=body: route.fulfill(body=body))
        await expect(locate_chart(page).locator(".series label")).to_have_text(
            ["All devices 0.5", f"{locale} 0.5"]
        )
