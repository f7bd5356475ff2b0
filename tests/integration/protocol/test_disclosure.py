"""Every outlet of a job's data against `DISCLOSURES`, by searching it for marker values."""

import asyncio
import itertools
import json
from typing import get_args

import pytest

from rookfl.client import AsyncDeviceClient, TrainingResult
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.core.settings.targeting import TargetingConfig
from rookfl.protocol.access import OperatorRole
from rookfl.protocol.disclosure import DISCLOSURES, Audience, can_disclose
from testkit.jobs import Device, Job, create_config, send_request
from testkit.regressions import is_paused, wait_for_status
from testkit.waiting import WAIT_TIMEOUT_SECONDS, wait_until
from tests.integration.aggregator.outlier_inputs import DELTA, MODEL
from tests.integration.coordinator.webhook_receiver import Receiver, run_webhook_cluster
from tests.integration.operators import create_named_client
from tests.integration.protocol.operations import OPERATIONS

DEVICE_COUNT = 4
LOCALE, APP_VERSION = "kl-GL", "marker-build"
GOOD_LOSS, BAD_LOSS = 2.125, 93.75
# The text of a regression, its JSON form, a Prometheus sample, and any mean in JSON.
METRIC_MARKERS = ["loss went", "last_good_value", "rookfl_job_evaluation{", '"mean":']
OTHER_PATHS = ["/metrics", "/dashboard/content?job={job_id}", "/dashboard/series?job={job_id}"]


async def run_devices(job, index):
    """Run a new device after each assignment. Those of index 0 upload their weights as a delta."""
    for number in itertools.count():
        arguments = job.cluster.device_urls, job.job_id, Device(job, f"{number}-{index}").token
        client = AsyncDeviceClient(
            *arguments, job.transport, locale=LOCALE, app_version=APP_VERSION
        )
        assignment = await client.wait_for_assignment(can_evaluate=True)
        files = iter(assignment.evaluated_models or [assignment.model])

        def train(model, _, files=files):
            loss = GOOD_LOSS if next(files).version < 2 else BAD_LOSS
            return TrainingResult({"w": DELTA if index else model["w"]}, 1, True, {"loss": loss})

        await client.complete_assignment(assignment, train)


async def read_replies(job, token):
    """Return the body of every successful GET, by its path."""
    record = (await job.operator.get_job(job.job_id)).latest
    paths = [
        path.format(job_id=job.job_id, version=record.version, digest=digest, evaluation_id=1)
        for path in OTHER_PATHS
        + [
            path
            for (method, path), operation in OPERATIONS.items()
            if method == "GET" and operation["tags"] == ["operator"]
        ]
        for digest in record.digests
    ]
    replies = {
        path: await send_request(job.transport, "GET", job.cluster.operator_urls[0] + path, token)
        for path in dict.fromkeys(paths)
    }
    return {path: reply.body for path, reply in replies.items() if reply.status == 200}


def find_data_kinds(outputs, record):
    """Return the outlets in `outputs` that have each kind of data."""
    markers = {
        "metric_values": METRIC_MARKERS,
        "group_counts": [LOCALE.lower(), APP_VERSION],
    }
    blob_digests = {
        "models": [record.model_digest],
        "manifests": [record.manifest_digest],
        "sums": set(record.digests) - set(record.permanent_digests),
    }
    outlets = {
        kind: [
            name for name, body in outputs.items() if any(t.encode() in body.lower() for t in texts)
        ]
        for kind, texts in markers.items()
    }
    for kind, digests in blob_digests.items():
        outlets[kind] = [name for name in outputs if name.endswith(tuple(digests))]
    return {kind: names for kind, names in outlets.items() if names}


@pytest.mark.parametrize("is_private", [False, True])
async def test_each_audience_gets_only_the_data_that_the_table_allows(
    is_private, transport, tmp_path
):
    receiver = Receiver()
    receiver.status = 204
    async with run_webhook_cluster(receiver, tmp_path) as cluster:
        job = Job(cluster, transport)
        settings = {"min_metric_group_size": 1, "regression_guard": "pause"}
        if is_private:
            settings |= {"privacy": PrivacyConfig(1000, 1e-3), "clip_norm": 1e-3}
        await job.create(create_config(DEVICE_COUNT, DEVICE_COUNT - 1, **settings), MODEL)
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(run_devices(job, index)) for index in range(DEVICE_COUNT)]
            status = await wait_for_status(job, is_paused)
            for task in tasks:
                task.cancel()
        assert status.regression and status.ended_rounds[-1].outlier_counts
        await wait_until(lambda: receiver.events)

        tokens = {
            role: (await create_named_client(job, role))[1] for role in get_args(OperatorRole)
        }
        tokens["monitoring"] = cluster.monitoring_token
        outputs = {name: await read_replies(job, token) for name, token in tokens.items()}
        for url in cluster.device_urls:
            reply = await send_request(transport, "GET", url + "/metrics", tokens["monitoring"])
            outputs["monitoring"][url] = reply.body
        outputs["webhook"] = {"events": json.dumps(receiver.events).encode()}
    outputs["logs"] = {str(path): path.read_bytes() for path in tmp_path.glob("*/*/node.log")}

    assert outputs.keys() == set(get_args(Audience))
    for audience, output in outputs.items():
        assert job.job_id.encode() in b"".join(output.values())
        found = find_data_kinds(output, status.latest)
        allowed = {kind for kind in DISCLOSURES if can_disclose(kind, audience, is_private)}
        assert {kind: found[kind] for kind in found.keys() - allowed} == {}, audience
        # The markers must also find what is allowed. No webhook event has counts.
        expected = allowed - {"totals"} - ({"group_counts"} if audience == "webhook" else set())
        assert found.keys() == expected, audience


@pytest.mark.parametrize("is_private", [False, True])
async def test_strata_of_an_evaluation_follow_the_jobs_of_its_devices(create_job, is_private):
    entry = await create_job(1, 1, MODEL, min_metric_group_size=1)
    settings = {"targeting": TargetingConfig(entry_job=entry.job_id, locales=(LOCALE,))}
    if is_private:
        settings |= {"privacy": PrivacyConfig(1000, 1e-3), "clip_norm": 1e-3}
    await create_job(2, 2, MODEL, **settings)
    await entry.operator.start_evaluation(entry.job_id, 0)
    arguments = entry.cluster.device_urls, entry.job_id, entry.devices[0].token, entry.transport
    client = AsyncDeviceClient(*arguments, locale=LOCALE)
    await client.run_round(lambda model, _: TrainingResult(model, 1, metrics={"loss": 1.0}))
    await entry.operator.wait_for_evaluation(entry.job_id, 1)
    url = f"{entry.cluster.operator_urls[0]}/dashboard/content?job={entry.job_id}"

    async def read_page(role):
        return (await send_request(entry.transport, "GET", url, tokens[role])).body.decode()

    tokens = {role: (await create_named_client(entry, role))[1] for role in ("viewer", "trainer")}
    row = f'id="stratum-{LOCALE.lower()}'
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while row not in (await read_page("trainer")).lower():  # noqa: ASYNC110
            await asyncio.sleep(0.1)
    assert (row in (await read_page("viewer")).lower()) != is_private
