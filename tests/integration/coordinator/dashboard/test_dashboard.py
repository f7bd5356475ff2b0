"""The dashboard in Chromium, against real clusters."""

import asyncio
import contextlib
import math
import re
import signal

import aiohttp
import pytest
from playwright.async_api import expect

from rookfl.client import issue_device_token
from rookfl.coordinator.dashboard.monitor import ACTIVITY_FILE
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.protocol.device import METRICS_HEADER, UPDATE_PATH
from testkit.jobs import (
    WAIT_TIMEOUT_SECONDS,
    Job,
    create_config,
    encode_values,
    send_request,
)
from testkit.waiting import wait_until
from tests.integration.coordinator.dashboard.browser import (
    assert_no_horizontal_overflow,
    expect_funnel,
    locate_node,
    open_job,
    sign_in,
)

DELTA = {"a": [1, 1], "b": [1]}


async def download_model(device):
    url = device.assignment.model.url
    assert (await send_request(device.transport, "GET", url, device.token)).status == 200


async def test_sign_in_refuses_a_device_token_and_puts_no_token_in_a_url(cluster, page):
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    base_url = cluster.operator_urls[0]
    device_token = issue_device_token(cluster.device_key, "device-0")
    await sign_in(page, base_url, device_token)
    await expect(page.get_by_role("alert")).to_contain_text("The token was refused")
    await expect(page.locator("main")).to_be_empty()

    await sign_in(page, base_url, cluster.operator_token)
    await expect(page.locator("#nodes tbody .pill")).to_have_text(["ready"] * 6)
    await page.reload()
    await expect(page.locator("#nodes")).to_be_visible()
    query_pattern = r"(\?job=[\w-]+(&series_id=[0-9a-f]{0,16}&offset=\d+)?)?"
    url_pattern = re.escape(base_url) + r"/(dashboard/(vendor/)?[a-z.]*)?" + query_pattern
    assert all(re.fullmatch(url_pattern, url) for url in urls)
    assert not any(token in url for url in urls for token in (device_token, cluster.operator_token))
    assert await page.context.cookies() == []

    await page.get_by_role("button", name="Sign out").click()
    await expect(page.locator("main")).to_be_empty()
    assert await page.evaluate("sessionStorage.length") == 0


async def test_abandoned_attempt_is_explained_after_a_failover_and_a_restart(
    create_cluster, transport, page
):
    cluster = create_cluster()
    job = Job(cluster, transport)
    await job.create(create_config(cohort_size=8, quorum=5))
    devices = await job.open_round()
    for device in devices[:7]:
        await download_model(device)
    await asyncio.gather(*(device.upload_values(DELTA) for device in devices[:2]))
    for device in devices[2:6]:
        reply = await device.send_upload(encode_values({"a": [math.nan, 1], "b": [1]}))
        assert reply.json["code"] == "non_finite_update"
    await devices[7].abort_update()
    old_leader = (await job.operator.get_cluster()).leader
    follower = next(name for name in cluster.coordinator_names if name != old_leader)
    await open_job(page, job, cluster.read_node_config(follower).listener.url)
    counts = {"Invited": 8, "Accepted": 2, "Refused: non_finite_update": 4}
    await expect_funnel(page, counts | {"Aborted": 1, "Outstanding": 5})
    await expect(page.locator("#download-count")).to_contain_text("sent 7 files")
    await expect(page.locator("#strata")).to_contain_text("2 of 8")

    for name, event in (("aggregator-0", "moved from aggregator-0"), (old_leader, "the leader")):
        await asyncio.to_thread(cluster.stop_node, name, signal.SIGKILL)
        await expect(locate_node(page, name)).to_have_text("down")
        await expect(page.locator("#funnel")).to_contain_text(event)
    await asyncio.gather(*(device.abort_update() for device in devices[2:7]))

    async def expect_explanation():
        funnel = page.locator("#funnel")
        await expect(funnel).to_contain_text("Abandoned: 2 updates arrived; the quorum is 5.")
        await expect_funnel(page, counts | {"Aborted": 6, "No accepted report": 0})
        await expect(funnel.get_by_text("aggregator-0 stopped sending heartbeats")).to_have_count(1)
        await expect(page.locator("#download-count")).to_contain_text("sent 7 files")
        await expect(page.locator("#strata")).to_contain_text("2 of 8")

    await expect_explanation()
    url = cluster.device_urls[1] + UPDATE_PATH.format(job_id=job.job_id, round_id=1)
    reply = await devices[0].send_upload(encode_values(DELTA), url=url)
    assert reply.json["code"] == "round_abandoned"
    await expect(page.locator("#funnel .banner")).to_contain_text("1 update request came too late")
    # The old leader missed the end of the round, so it needs the records of the others.
    await asyncio.to_thread(cluster.start_node, old_leader)
    await expect(page.locator("#events")).to_contain_text(f"{old_leader} restarted")
    await open_job(page, job, cluster.read_node_config(old_leader).listener.url)
    await expect_explanation()

    # Once every process has restarted, only a coordinator's file has the records.
    path = cluster.read_node_config(old_leader).data_directory / ACTIVITY_FILE
    await wait_until(lambda: path.exists() and b" restarted" in path.read_bytes())
    await asyncio.to_thread(cluster.stop)
    await asyncio.to_thread(cluster.start)
    await page.reload()
    await expect_explanation()


async def test_page_loads_without_a_majority_and_says_so(create_cluster, page):
    cluster = create_cluster(aggregator_count=1)
    remaining_name, *others = cluster.coordinator_names
    for name in others:
        await asyncio.to_thread(cluster.stop_node, name, signal.SIGKILL)
    await sign_in(page, cluster.operator_urls[0], cluster.monitoring_token)
    alerts = page.locator("#alerts")
    await expect(alerts).to_contain_text(f"{remaining_name} cannot reach an etcd majority")
    await expect(locate_node(page, others[0])).to_have_text("unreachable")
    await expect(locate_node(page, "aggregator-0")).to_have_text("reachable")

    await asyncio.to_thread(cluster.stop_node, remaining_name, signal.SIGKILL)
    await expect(page.get_by_role("alert")).to_contain_text("This coordinator does not answer")
    (cluster.read_node_config(remaining_name).data_directory / ACTIVITY_FILE).write_bytes(
        b"corrupt"
    )
    await asyncio.to_thread(cluster.start_node, remaining_name)
    await expect(alerts).to_contain_text("has not read the cluster's state since it started")
    await asyncio.to_thread(cluster.start)
    await expect(locate_node(page, others[0])).to_have_text("ready")
    await expect(alerts).not_to_contain_text("majority")


async def test_restarted_coordinator_shows_no_node_as_down_before_it_knows(
    create_cluster, transport
):
    cluster = create_cluster(aggregator_count=2)
    job = Job(cluster, transport)
    await job.create(create_config(cohort_size=1, quorum=1))
    leader = (await job.operator.get_cluster()).leader
    name = next(name for name in cluster.coordinator_names if name != leader)
    url = cluster.read_node_config(name).listener.url + "/dashboard/content"
    # The coordinator cannot classify this node until its timeout has passed.
    await asyncio.to_thread(cluster.stop_node, "aggregator-0")
    await asyncio.to_thread(cluster.stop_node, name)
    await asyncio.to_thread(cluster.start_node, name)
    pages = [""]
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS), aiohttp.ClientSession() as session:
        while ">4 of 5<" not in pages[-1]:
            with contextlib.suppress(aiohttp.ClientError):
                headers = {"Authorization": f"Bearer {cluster.monitoring_token}"}
                async with session.get(url, headers=headers, ssl=False) as response:
                    pages.append(await response.text())
            await asyncio.sleep(0.02)
    assert any("has just started" in page for page in pages)
    assert not any(
        "There is no leader" in page or re.search(">[0-2] of 5<", page) for page in pages
    )


async def test_versions_strata_rollback_and_job_state(create_job, page):
    job = await create_job(2, 2, min_metric_group_size=1)
    for version, accuracies in enumerate([(0.1, 0.5), (0.5, 0.9)], 1):
        uploads = [
            device.send_upload(
                encode_values(DELTA),
                {METRICS_HEADER: f'{{"accuracy":{accuracy}}}', "Rookfl-Example-Count": str(count)},
            )
            for device, accuracy, count in zip(
                await job.open_round(), accuracies, (3, 1), strict=True
            )
        ]
        assert [reply.status for reply in await asyncio.gather(*uploads)] == [200, 200]
        await job.operator.wait_for_version(job.job_id, version, WAIT_TIMEOUT_SECONDS)
    await open_job(page, job, query="&jobs=all")
    chart = page.locator("metric-chart[data-metric=accuracy]")
    await expect(chart.locator("output")).to_contain_text("version 1")
    url = job.cluster.operator_urls[0] + "/metrics"
    reply = await send_request(job.transport, "GET", url, job.cluster.monitoring_token)
    accuracy = re.search(rf'job_id="{job.job_id}",metric="accuracy"}} (.+)', reply.body.decode())[1]
    assert float(accuracy) == pytest.approx(0.6)
    await job.operator.roll_back_job(job.job_id, 1)
    await job.operator.pause_job(job.job_id)

    # (3 * 0.1 + 0.5) / 4 and (3 * 0.5 + 0.9) / 4, each measured on the round's base version.
    await expect(chart.locator("output")).to_have_text("version 1: 0.6")
    await chart.get_by_role("spinbutton").fill("0")
    await expect(chart.locator("output")).to_have_text("version 0: 0.2")
    for version in (2, 3, 99):
        await chart.get_by_role("spinbutton").fill(str(version))
        await expect(chart.locator("output")).to_have_text(f"version {version}: no value")
    await expect(chart.locator(".rollbacks")).to_have_text("Dashed: version 3 restored version 1")
    await expect(page.locator("#charts")).to_contain_text("No published round has loss")
    await expect(page.locator("#summary")).to_contain_text("Paused")
    await page.get_by_role("link", name="Round 1", exact=True).click()
    await expect(page.locator("#funnel h2")).to_have_text("Round 1")
    await expect(page.locator("#strata")).to_contain_text("2 of 2")

    other_job = await create_job(2, 2)
    await page.get_by_role("link", name=other_job.job_id).click()
    await expect(page.locator("#funnel")).to_contain_text("No round has opened yet")
    await expect(page.locator("#summary h2")).to_have_text(f"Job {other_job.job_id}")


async def test_private_job_shows_its_statistics_only_to_an_operator(create_job, cluster, page):
    privacy = PrivacyConfig(epsilon=5, delta=1e-8, round_count=1)
    job = await create_job(
        2, 2, privacy=privacy, clip_norm=100, max_example_count=1, min_metric_group_size=1
    )
    for device in await job.open_round():
        await device.send_upload(encode_values(DELTA), {METRICS_HEADER: '{"accuracy":0.625}'})
    await sign_in(
        page, f"{cluster.operator_urls[0]}/dashboard/?job={job.job_id}", cluster.operator_token
    )
    await expect(page.locator("#charts output").first).to_have_text("version 0: 0.625")
    await expect(page.locator("#strata")).to_contain_text("und/0")

    await page.get_by_role("button", name="Sign out").click()
    await open_job(page, job)
    await expect(page.locator("#privacy")).to_contain_text("epsilon 5 of 5 at delta 1e-08, 1 of 1")
    assert not re.search(r"0\.625|und/0", await page.content())
    url = f"{cluster.operator_urls[0]}/dashboard/series?job={job.job_id}"
    reply = await send_request(job.transport, "GET", url, cluster.monitoring_token)
    assert reply.json["summaries"] == []
    url = cluster.operator_urls[0] + "/metrics"
    metrics = (
        await send_request(job.transport, "GET", url, cluster.monitoring_token)
    ).body.decode()
    spent_epsilon = re.search(rf'rookfl_job_spent_epsilon{{job_id="{job.job_id}"}} (.+)', metrics)[
        1
    ]
    assert float(spent_epsilon) == pytest.approx(5, abs=0.01)
    assert f'rookfl_job_evaluation{{job_id="{job.job_id}"' not in metrics


async def test_rejections_are_listed_by_app_version(create_job, pages):
    page, phone = pages
    model, markup = {"w": list(range(300))}, "<img src=x onerror=alert(1)>"
    job = await create_job(2, 1, model)
    device, other_device = await job.open_round()
    await device.send_upload(encode_values(model), {"Rookfl-App-Version": markup})
    await open_job(page, job)
    cells, expected = (
        page.locator("#outliers tbody tr > *"),
        [markup, "Weights instead of a delta", "1"],
    )
    await expect(cells).to_have_text(expected)
    await other_device.upload_values({"w": 300 * [1]})
    await expect(page.locator("#funnel .pill")).to_have_text("published")
    await expect(cells).to_have_text(expected)
    await job.open_round()
    await open_job(phone, job)
    await expect(phone.locator("#alerts")).to_contain_text(f"from app version {markup}")
    await phone.get_by_role("link", name="Show its funnel").click()
    await expect(phone.locator("#outliers tbody tr > *")).to_have_text(expected)
    await assert_no_horizontal_overflow(phone)


async def test_markup_in_a_link_stays_text(cluster, page):
    markup = "<img src=x onerror=alert(1)>"
    url = f"{cluster.operator_urls[0]}/dashboard/?job={markup}"
    await sign_in(page, url, cluster.monitoring_token)
    await expect(page.locator("main")).to_contain_text(f"There is no job {markup}")
    assert await page.locator("main img").count() == 0
