"""Reads the metrics and logs of running nodes, and changes their files."""

import asyncio
import tomllib

import tomli_w
from prometheus_client.parser import text_string_to_metric_families

from rookfl.core.config import merge_tables
from testkit.jobs import send_request
from testkit.waiting import WAIT_TIMEOUT_SECONDS


async def scrape_node(cluster, transport, url):
    reply = await send_request(transport, "GET", url + "/metrics", cluster.monitoring_token)
    assert reply.status == 200
    return reply.body.decode()


async def scrape_samples(cluster, transport, urls):
    return [
        sample
        for url in urls
        for family in text_string_to_metric_families(await scrape_node(cluster, transport, url))
        for sample in family.samples
    ]


def sum_samples(samples, name, **labels):
    return sum(s.value for s in samples if s.name == name and labels.items() <= s.labels.items())


def change_node_files(cluster, names, **changes):
    for name in names:
        path = cluster.directory / name / "node.toml"
        path.write_text(tomli_w.dumps(merge_tables(tomllib.loads(path.read_text()), changes)))


def read_log(cluster, name):
    return (cluster.directory / name / "node.log").read_text()


async def get_path(job, name, path):
    url = job.cluster.read_node_config(name).listener.url + path
    token = (job.cluster.directory / "secrets" / "monitoring.token").read_text().strip()
    return await send_request(job.transport, "GET", url, token, is_retried=False)


async def read_metric(job, name, metric_name):
    families = text_string_to_metric_families((await get_path(job, name, "/metrics")).body.decode())
    values = {sample.name: sample.value for family in families for sample in family.samples}
    return values.get(f"rookfl_{metric_name}")


async def wait_for_metric(job, name, metric_name, expected_value):
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while await read_metric(job, name, metric_name) != expected_value:  # noqa: ASYNC110
            await asyncio.sleep(0.05)
