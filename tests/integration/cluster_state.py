"""Reads a running cluster's stored state, and waits for changes of it."""

from rookfl.coordinator.dashboard.routes import CONTENT_PATH
from testkit.deployment import run_rookfl
from testkit.jobs import send_request
from testkit.waiting import poll_until
from tests.integration.node.observation import scrape_samples, sum_samples

UPDATE = {"a": [1, 1], "b": [1]}, 1


async def wait_for_state(job, state):
    return await poll_until(lambda: job.operator.get_job(job.job_id), lambda s: s.state == state)


async def check_job_publishes(job, version=1):
    await job.open_round()
    await job.report_updates(*[UPDATE] * len(job.devices))
    assert (await job.wait_for_values(version))["b"] == [10 + version]


async def check_reason_is_reported(job, reason):
    cluster, url = job.cluster, job.cluster.operator_urls[0]
    await poll_until(
        lambda: scrape_samples(cluster, job.transport, cluster.operator_urls),
        lambda s: sum_samples(s, "rookfl_job_state", job_id=job.job_id, state="blocked") == 3,
    )
    page = await send_request(job.transport, "GET", url + CONTENT_PATH, cluster.monitoring_token)
    assert f"Job {job.job_id} is blocked" in page.body.decode()
    assert reason in page.body.decode()
    output = await run_rookfl("job", "list", f"--cluster={cluster.directory}")
    [line] = [line for line in output.splitlines() if line.startswith(job.job_id)]
    assert "blocked: " in line and reason in line


def list_version_directories(job, version):
    configs = map(job.cluster.read_node_config, job.cluster.coordinator_names)
    return [config.data_directory / "blobs" / job.job_id / str(version) for config in configs]
