"""A Chromium tab at desktop and at phone size, and the steps that dashboard tests share."""

import contextlib
import shutil

from playwright.async_api import async_playwright, expect

from testkit.waiting import WAIT_TIMEOUT_SECONDS

SCREENS = {
    "desktop": {"viewport": {"width": 1280, "height": 720}},
    "phone": {"viewport": {"width": 360, "height": 640}, "is_mobile": True, "has_touch": True},
}

expect.set_options(timeout=1000 * WAIT_TIMEOUT_SECONDS)


@contextlib.asynccontextmanager
async def open_tabs():
    """Yield a tab per screen. Fails on a script error or a violation of the security policy."""
    executable = shutil.which("chromium")
    assert executable, "these tests need chromium on PATH"
    messages, script_errors = [], []
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=executable)
        tabs = [await browser.new_page(**options) for options in SCREENS.values()]
        for tab in tabs:
            tab.set_default_timeout(1000 * WAIT_TIMEOUT_SECONDS)
            tab.on("console", lambda message: messages.append(message.text))
            tab.on("pageerror", lambda error: script_errors.append(error))
        yield tabs
        await browser.close()
    assert script_errors == []
    assert [text for text in messages if "Content Security Policy" in text] == []


async def sign_in(page, url, token):
    await page.goto(url)
    await page.get_by_label("Token").fill(token)
    await page.get_by_role("button", name="Sign in").click()


async def open_job(page, job, operator_url=None, query=""):
    url = f"{operator_url or job.cluster.operator_urls[0]}/dashboard/?job={job.job_id}{query}"
    await sign_in(page, url, job.cluster.monitoring_token)
    await expect(page.locator("#summary")).to_be_visible()


async def expect_funnel(page, counts):
    for label, count in counts.items():
        row = page.locator("#funnel tr", has=page.get_by_role("rowheader", name=label, exact=True))
        await expect(row.locator("strong")).to_have_text(str(count))


def locate_node(page, name):
    return page.locator("#nodes tr", has_text=name).locator(".pill")


async def wait_for_refresh(page):
    """The page requests its content again only after it has rendered the previous reply."""
    for _ in range(2):
        await page.wait_for_event("request", lambda request: "/content" in request.url)


async def assert_no_horizontal_overflow(page):
    overflowing = await page.evaluate(
        """() => [...document.querySelectorAll("body, .card, .scroll, td, th")]
            .filter((element) => element.scrollWidth > element.clientWidth + 1)
            .map((element) => element.outerHTML.slice(0, 200))"""
    )
    assert overflowing == []
    assert await page.evaluate("innerWidth") == page.viewport_size["width"]
