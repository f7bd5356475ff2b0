"""The Kotlin client in a job with secure aggregation: restarts, refusals and memory."""

import numpy as np
import pytest

from testkit.device_process import enroll_processes, read_events, start_device_process
from testkit.fault_proxy import FaultProxy
from testkit.jobs import Job
from testkit.secure_conformance import check_step, create_secure_config
from testkit.waiting import wait_until
from tests.integration.client.kotlin_devices import list_names, list_sizes
from tests.programs import build_kotlin_client


@pytest.fixture(scope="module")
def secure_cluster(run_cluster):
    with run_cluster(use_key_holders=True) as cluster:
        yield cluster


@pytest.fixture
def job(secure_cluster, transport):
    return Job(secure_cluster, transport)


@pytest.fixture
def start_device(job, tmp_path):
    """The heap is limited to four times an 8 MB model."""
    command = [*build_kotlin_client(), "-Xmx32m", "-XX:TieredStopAtLevel=1", "rookfl.TestDeviceKt"]
    token, variables = enroll_processes(job.cluster)
    return lambda proxy, **options: start_device_process(
        command, job.job_id, proxy.urls, token, tmp_path, variables=variables, **options
    )


async def test_killed_device_resumes_its_report_within_the_heap_limit(job, start_device, tmp_path):
    model = {"w": np.random.default_rng(0).uniform(0.9, 1.1, 2**21)}
    await job.create(create_secure_config(1, 1, 24, max_version=1), model)
    async with FaultProxy(job.cluster, [("upload", "stall_request")]) as proxy:
        async with start_device(proxy):
            await wait_until(proxy.stalled.is_set)
        # A second training would block.
        async with start_device(proxy, trainer="block") as process:
            events = await read_events(process)

    # The device waits if it checks in before the version is published.
    assert [name for name in list_names(events) if name != "waiting"] == [
        "accepted",
        "job_finished",
    ]
    first, second = proxy.list_exchanges("upload")
    assert first.body[int(second.request.headers["Rookfl-Upload-Offset"]) :] == second.body
    check_step(await job.wait_for_values(1), model)
    assert await job.get_update_ids(1) == [events[0]["update_id"]]
    assert list_sizes(tmp_path, "update.*") == []


async def test_restarted_device_accepts_a_setting_of_negative_zero(job, start_device):
    model = {"w": np.random.default_rng(0).uniform(0.9, 1.1, 100)}
    await job.create(create_secure_config(1, max_version=1, training={"offset": -0.0}), model)
    async with FaultProxy(job.cluster) as proxy:
        async with start_device(proxy, trainer="block") as process:
            await read_events(process, "training")
        async with start_device(proxy, max_rounds=1) as process:
            assert "accepted" in list_names(await read_events(process))


async def test_abort_of_a_faulty_delta_names_only_its_cause(job, start_device):
    # The device moves each value halfway to 1, so its delta is close to this model.
    model = {"w": np.random.default_rng(0).uniform(0.3, 0.36, 1000)}
    await job.create(create_secure_config(1), model)
    async with FaultProxy(job.cluster) as proxy, start_device(proxy) as process:
        *_, event = await read_events(process, "not_counted")
    assert event["error"] == "outlier_update"
    assert proxy.list_header_values("abort", "Rookfl-Abort-Cause")[0] == "weights"
