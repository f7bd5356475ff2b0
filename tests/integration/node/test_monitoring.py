"""Metrics, health checks, logs and the example alert rules, against a running cluster."""

import asyncio
import json
import re
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from rookfl.client import issue_device_token
from rookfl.cluster.local import LOG_FILE
from testkit.jobs import WAIT_TIMEOUT_SECONDS, send_request
from tests.integration.node.observation import scrape_node, scrape_samples, sum_samples
from tests.programs import require_program

ROOT_DIRECTORY = Path(__file__).parents[3]
RULES_DIRECTORY = ROOT_DIRECTORY / "deploy" / "prometheus"
DELTA = {"a": [1, 1], "b": [1]}


def run_promtool(*arguments, text=""):
    require_program("promtool")
    result = subprocess.run(
        ["promtool", *arguments], input=text, capture_output=True, text=True, cwd=RULES_DIRECTORY
    )
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize("path", ["/metrics", "/dashboard/content"])
async def test_data_needs_the_monitoring_token(cluster, transport, path):
    urls = cluster.operator_urls + (cluster.device_urls if path == "/metrics" else [])
    device_token = issue_device_token(cluster.device_key, "device-0")
    for url in urls:
        for token in (None, "", device_token, cluster.monitoring_token[:-1]):
            reply = await send_request(transport, "GET", url + path, token)
            reply.assert_refusal(401, "unauthenticated", "token")
        reply = await send_request(transport, "GET", url + path, cluster.monitoring_token)
        assert reply.status == 200


async def test_monitoring_token_opens_no_other_api(cluster, transport):
    for method, url in [
        ("GET", cluster.operator_urls[0] + "/v1/jobs"),
        ("POST", cluster.operator_urls[0] + "/v1/jobs/model/stop"),
        ("POST", cluster.device_urls[0] + "/v1/jobs/model/check-in"),
        ("POST", cluster.read_node_config("aggregator-0").peer_listener.url + "/v1/peer"),
    ]:
        reply = await send_request(transport, method, url, cluster.monitoring_token)
        reply.assert_refusal(401, "unauthenticated", "token")


async def test_health_checks_need_no_token(cluster, transport):
    for url in cluster.operator_urls + cluster.device_urls:
        for status in ("live", "ready"):
            reply = await send_request(transport, "GET", f"{url}/health/{status}", None)
            assert reply.json == {"status": status}


async def test_dashboard_has_a_strict_policy_and_names_a_bad_parameter(cluster, transport):
    url = cluster.operator_urls[0] + "/dashboard/"
    reply = await send_request(transport, "GET", url, None)
    policy = {name.lower(): value for name, value in reply.headers.items()}[
        "content-security-policy"
    ]
    assert "default-src 'none'" in policy
    assert set(re.findall(r" ([^ ;]+)(?:;|$)", policy)) == {"'none'", "'self'"}
    reply = await send_request(transport, "GET", url + "content?round=x", cluster.monitoring_token)
    reply.assert_refusal(400, "invalid_request", "round is 'x'")


async def test_counters_follow_a_round_and_devices_add_no_series(create_job, cluster, transport):
    job = await create_job(3, 2)
    before = await scrape_samples(cluster, transport, cluster.device_urls)
    devices = await job.open_round()
    model_url, token = devices[0].assignment.model.url, devices[0].token
    for method, headers in [("GET", {}), ("HEAD", {}), ("GET", {"Range": "bytes=0-9"})]:
        await send_request(transport, method, model_url, token, headers)
    await send_request(transport, "GET", model_url, token, {"Range": "bytes=10-"})
    for index in range(5):
        url = f"{cluster.device_urls[0]}/v1/jobs/unknown-{index}/rounds/{index}/update"
        assert (await send_request(transport, "PUT", url, None)).status == 401
    await job.report_updates((DELTA, 1), (DELTA, 1))
    await job.operator.wait_for_version(job.job_id, 1, WAIT_TIMEOUT_SECONDS)

    after = await scrape_samples(cluster, transport, cluster.device_urls)
    assert [(s.name, s.labels) for s in after] == [(s.name, s.labels) for s in before]
    for name, labels, expected in [
        ("rookfl_check_ins_total", {"status": "assigned"}, 3),
        ("rookfl_downloads_total", {}, 2),
        ("rookfl_request_errors_total", {"code": "unauthenticated"}, 5),
    ]:
        assert sum_samples(after, name, **labels) - sum_samples(before, name, **labels) == expected

    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while True:
            samples = await scrape_samples(cluster, transport, cluster.operator_urls)
            if sum_samples(samples, "rookfl_job_version", job_id=job.job_id) == 3:
                break
            await asyncio.sleep(0.1)
    assert sum_samples(samples, "rookfl_leader") == 1
    assert sum_samples(samples, "rookfl_rounds_total", job_id=job.job_id, outcome="published") == 3
    assert sum_samples(samples, "rookfl_last_round_updates", job_id=job.job_id) == 3 * 2


async def test_rules_and_docs_name_the_metrics_of_a_running_cluster(cluster, transport):
    names = set()
    for url in (cluster.operator_urls[0], cluster.device_urls[0]):
        text = await scrape_node(cluster, transport, url)
        run_promtool("check", "metrics", text=text)
        names |= set(re.findall(r"^# TYPE (\w+)", text, re.MULTILINE))
    rules = (RULES_DIRECTORY / "alerts.yml").read_text()
    rule_names = set(re.findall(r"\b((?:rookfl|process)_\w+?)(?:_bucket)?\b", rules))
    assert rule_names and rule_names <= names
    manual = (ROOT_DIRECTORY / "docs" / "monitoring.md").read_text()
    documented = set(re.findall(r"`(rookfl_\w+)", manual))
    assert documented == {n for n in names if n.startswith("rookfl_") and "_created" not in n}


def test_alert_rules_fire_on_their_conditions():
    run_promtool("check", "config", "--syntax-only", "prometheus.yml")
    run_promtool("test", "rules", "alerts_test.yml")


async def test_logs_are_json_and_hold_no_credential_or_device_id(create_job, cluster):
    job = await create_job(2, 2)
    devices = await job.open_round()
    receipts = await job.report_updates((DELTA, 1), (DELTA, 1))
    await job.operator.wait_for_version(job.job_id, 1, WAIT_TIMEOUT_SECONDS)
    # A token that was pasted with a control character makes the HTTP parser quote the header.
    for url in (cluster.operator_urls[0], cluster.device_urls[0]):
        reader, writer = await asyncio.open_connection(urlsplit(url).hostname, urlsplit(url).port)
        header = f"Authorization: Bearer {cluster.operator_token}\x01"
        writer.write(f"GET /v1/jobs HTTP/1.1\r\nHost: a\r\n{header}\r\n\r\n".encode())
        assert b" 400 " in await reader.readline()
        writer.close()

    secrets = [cluster.operator_token, cluster.monitoring_token, cluster.device_key, "device-0"]
    secrets += [devices[0].token, devices[0].assignment.ticket, receipts[0].pseudonym]
    for name in cluster.node_names:
        text = (cluster.directory / name / LOG_FILE).read_text()
        assert [secret for secret in secrets if secret in text] == []
        complete_lines = text.split("\n")[:-1]
        assert {json.loads(line)["node"] for line in complete_lines} == {name}
