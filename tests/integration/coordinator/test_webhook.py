"""Webhook deliveries to a local receiver that hangs, fails and outlives a leader."""

import re
import signal
import struct
import sys

import pytest

from rookfl.client import OperatorClient, RefusalError, RetryableError
from rookfl.coordinator.releases.outbox import OUTBOX_CAPACITY, WebhookEvent, redact_event
from rookfl.coordinator.releases.webhook import WebhookSender
from rookfl.core.settings.targeting import TargetingConfig
from rookfl.node.config import WebhookConfig
from rookfl.system.serialization.config_files import ConfigError
from testkit.jobs import Job, create_config
from testkit.regressions import is_paused, run_rounds, train_until
from testkit.releases import ROOT_DIRECTORY
from testkit.waiting import wait_until
from tests.integration.coordinator.webhook_receiver import Receiver, run_webhook_cluster
from tests.integration.operators import list_etcd_keys


@pytest.fixture
def receiver():
    return Receiver()


@pytest.fixture
async def job(receiver, transport, tmp_path):
    async with run_webhook_cluster(receiver, tmp_path) as cluster:
        job = Job(cluster, transport)
        await job.create(create_config(2, 2, min_metric_group_size=2))
        yield job


async def test_events_arrive_in_order_after_a_failover_and_stay_bounded(job, receiver):
    operator, job_id = job.operator, job.job_id
    await operator.release_version(job_id, 0, skip_gate=True)
    await wait_until(lambda: receiver.attempt_count)
    await run_rounds(job, 3)
    await operator.release_version(job_id, 2, percentage=10, skip_gate=True)
    await operator.extend_rollout(job_id, 2, 50)
    await operator.withdraw_release(job_id, 2)
    # The tensor "b" of version 3 is 13.
    await train_until(job, is_paused, lambda value: 1 if value < 13 else 5)

    job.cluster.stop_node((await operator.get_cluster()).leader, signal.SIGKILL)
    receiver.status, receiver.attempt_count = 500, 0
    await wait_until(lambda: receiver.attempt_count >= 2)
    receiver.status = 204
    await wait_until(lambda: len(receiver.events) == 5)
    events = list(receiver.events.values())
    assert [
        (event["type"], event["data"].get("release", {}).get("number")) for event in events
    ] == [
        ("release.created", 1),
        ("release.created", 2),
        ("release.extended", 2),
        ("release.withdrawn", 3),
        ("job.paused", None),
    ]
    assert re.match(rf"Job {job_id} is paused at version \d+: loss went", events[-1]["text"])
    assert events[-1]["data"]["regression"]["last_good_version"] == 2

    receiver.status = 500
    await operator.resume_job(job_id)
    await operator.release_version(job_id, 1, percentage=1, skip_gate=True)
    for index in range(OUTBOX_CAPACITY):
        await operator.extend_rollout(job_id, 4, 2 + index / OUTBOX_CAPACITY)
    assert len(await list_etcd_keys(job.cluster, "outbox/")) == OUTBOX_CAPACITY + 1
    await operator.withdraw_release(job_id, 4)
    receiver.status = 204
    await wait_until(lambda: [*receiver.events.values()][-1]["data"].get("withdrawn_release") == 4)
    assert len(receiver.events) >= 5 + OUTBOX_CAPACITY


async def test_deletion_waits_for_the_undelivered_events(job, receiver, transport):
    operator, job_id, receiver.status = job.operator, job.job_id, 503
    await operator.release_version(job_id, 0, skip_gate=True)
    await operator.withdraw_release(job_id, 1)
    await operator.stop_job(job_id)
    arguments = job.cluster.operator_urls, job.cluster.operator_token, transport
    with pytest.raises(RetryableError, match="webhook has not accepted 2 event"):
        await OperatorClient(*arguments, retry_timeout_seconds=2).delete_job(job_id)
    receiver.status = 204
    await operator.delete_job(job_id)
    types = [event["type"] for event in receiver.events.values()]
    assert types == ["release.created", "release.withdrawn"]
    assert not await list_etcd_keys(job.cluster, "outbox/")


async def test_long_targeting_fits_the_events_of_a_release_and_its_withdrawal(create_job):
    targeting = TargetingConfig(attributes={"model": tuple(f"{n:017}" for n in range(200))})
    job = await create_job(1, 1, targeting=targeting)
    for name in ("first", "second"):
        await job.operator.release_version(job.job_id, 0, skip_gate=True, artifacts={name: b"1"})
    status = await job.operator.withdraw_release(job.job_id, 2)
    assert status.releases[-1].artifacts.keys() == {"first"}
    changes = {"targeting": {"attributes": {"model": [f"{n:017}" for n in range(250)]}}}
    with pytest.raises(RefusalError, match=r"targeting of job .* the limit is 4096"):
        await job.operator.update_config(job.job_id, changes)


async def test_event_is_sent_by_a_leader_whose_clock_is_a_day_ahead(receiver, transport, tmp_path):
    prefixes, receiver.status = {}, 204
    for index in range(3):
        (offset_file := tmp_path / f"coordinator-{index}").write_bytes(bytes(8))
        script = ROOT_DIRECTORY / "tests/robustness/instrumented_node.py"
        arguments = sys.executable, "-P", script, offset_file, tmp_path / "calls.log"
        prefixes[offset_file.name] = list(map(str, arguments))
    async with run_webhook_cluster(receiver, tmp_path, prefixes) as cluster:
        job = Job(cluster, transport)
        await job.create(create_config(1, 1))
        leader = (await job.operator.get_cluster()).leader
        with (tmp_path / leader).open("r+b") as file:
            file.write(struct.pack("q", 25 * 3600 * 10**9))
        urls = [cluster.read_url(name) for name in cluster.coordinator_names if name != leader]
        await OperatorClient(urls, cluster.operator_token, transport).pause_job(job.job_id)
        await wait_until(lambda: receiver.events)
    assert [event["type"] for event in receiver.events.values()] == ["job.paused"]


def test_event_that_release_0_4_queued_loses_the_values_of_a_private_job():
    public_fields = {"metric": "loss", "last_good_version": 2, "version": 4}
    regression = public_fields | {"last_good_value": 2.125, "value": 93.75}
    cause = "loss went from 2.125 at version 2, the last good one, to 93.75 at version 4"
    data = {"job_id": "a", "version": 4, "regression": regression}
    event = WebhookEvent(1, 0.0, "job.paused", f"Job a is paused at version 4: {cause}", data)
    assert redact_event(event, is_private=False) == event
    redacted = redact_event(event, is_private=True)
    assert redacted.data == data | {"regression": public_fields}
    assert redacted.text == (
        "Job a is paused at version 4: loss has regressed; the last good version is 2"
    )


def test_invalid_settings_are_refused(tmp_path):
    (tmp_path / "key").write_text("not base64! " * 4)
    with pytest.raises(ConfigError, match="24 bytes in base64"):
        WebhookSender(None, WebhookConfig("http://127.0.0.1/", tmp_path / "key"))
    for url in ("127.0.0.1/hook", "ftp://127.0.0.1/", "http:///hook", "http://127.0.0.1:x/"):
        with pytest.raises(ValueError, match=r"webhook\.url"):
            WebhookConfig(url, tmp_path / "key")
