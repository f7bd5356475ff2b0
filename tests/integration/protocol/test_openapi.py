"""The OpenAPI description against the traffic of a running cluster."""

import asyncio
import contextlib
import json
import re
from urllib.parse import parse_qsl, urlsplit

import jsonschema
import openapi_spec_validator
import pytest

from rookfl.client import RefusalError, Response, TrainingResult
from rookfl.cluster.archive import DirectoryArchive
from rookfl.protocol import (
    access,
    administration,
    device,
    evaluations,
    metrics,
    operator,
    portfolio,
)
from testkit.jobs import Job, create_config, encode_values, send_request
from tests.integration.protocol.operations import DESCRIPTION, OPERATIONS


def validate_value(value, schema):
    jsonschema.validate(value, schema | {"components": DESCRIPTION["components"]})


def validate_content(content, content_type, body):
    media_type = content_type.partition(";")[0]
    assert media_type in content
    if media_type == "application/json":
        validate_value(json.loads(body), content[media_type]["schema"])


class ValidatingTransport:
    """Checks every response, and every request that succeeds."""

    def __init__(self, transport):
        self._transport = transport
        self.statuses = {operation["operationId"]: set() for operation in OPERATIONS.values()}

    @contextlib.asynccontextmanager
    async def send_request(self, request):
        async with self._transport.send_request(request) as response:
            body = await response.read_body()
        self._validate_exchange(request, response, body)

        async def iterate_body():
            yield body

        yield Response(response.status, response.headers, iterate_body())

    def _validate_exchange(self, request, response, body):
        url = urlsplit(request.url)
        ((operation, match),) = [
            (operation, match)
            for (method, path), operation in OPERATIONS.items()
            if method == request.method
            and (match := re.fullmatch(re.sub(r"\{(\w+)\}", r"(?P<\1>[^/]+)", path), url.path))
        ]
        self.statuses[operation["operationId"]].add(response.status)
        key = "4XX" if 400 <= response.status < 500 else str(response.status)
        if content := operation["responses"][key].get("content"):
            validate_content(content, response.headers["Content-Type"], body)
        else:
            assert not body
        if response.status >= 400:
            return
        values = match.groupdict() | dict(parse_qsl(url.query)) | dict(request.headers)
        for parameter in operation["parameters"]:
            value = values.pop(parameter["name"], None)
            if value is None:
                assert not parameter["required"], parameter["name"]
            else:
                schema = parameter["schema"]
                validate_value(int(value) if schema["type"] == "integer" else value, schema)
        assert not [name for name in values if name.startswith("Rookfl-")]
        if "requestBody" in operation:
            content = operation["requestBody"]["content"]
            content_type = request.headers.get("Content-Type", next(iter(content)))
            validate_content(content, content_type, request.body)


def test_description_is_valid_and_has_every_path():
    openapi_spec_validator.validate(DESCRIPTION)
    assert DESCRIPTION["paths"].keys() == {
        path
        for module in (access, metrics, device, evaluations, operator, administration, portfolio)
        for name, path in vars(module).items()
        if name.endswith("_PATH")
    }


async def test_every_operation_matches_the_description(cluster, transport, tmp_path):
    transport = ValidatingTransport(transport)
    job = Job(cluster, transport)
    await job.create(create_config(2, 1, min_metric_group_size=1), {"w": [1]})
    first, second = await job.open_round()
    client, job_id = job.operator, job.job_id

    await first.get_status()
    url = first.assignment.model.url
    await send_request(transport, "GET", url, first.token, {"Range": "bytes=2-"})
    await send_request(transport, "GET", url.replace("/models/", "/models/0.near/"), first.token)
    await send_request(transport, "GET", f"{cluster.device_urls[0]}/v1/cdn/files/unknown", None)
    await send_request(transport, "GET", f"{cluster.device_urls[0]}/v1/cdn/rates/job/tag", None)
    await send_request(transport, "GET", cluster.device_urls[0] + device.OUTAGES_PATH, first.token)
    url = cluster.device_urls[0] + device.SPEED_TEST_PATH
    await send_request(transport, "POST", url, first.token, body=bytes(1000))
    await first.send_upload(encode_values({"x": [1]}))
    await first.client.complete_assignment(
        first.assignment, lambda model, _: TrainingResult(model, 1, metrics={"loss": 2.0})
    )
    await first.get_status()
    await client.update_config(job_id, {"deadline_seconds": 9})
    await second.abort_update()
    await job.wait_for_values(1)
    await first.client.get_latest_version()
    await client.list_rounds(job_id, 2, 1, "published")
    record = await client.get_version(job_id, 1)
    manifest = json.loads(await client.get_blob(job_id, 1, record.manifest_digest))
    validate_value(manifest, {"$ref": "#/components/schemas/Manifest"})

    await client.start_evaluation(job_id, 1, 0)
    result = TrainingResult({}, 1, metrics={"loss": 2.0})
    await asyncio.gather(*(item.client.run_round(lambda *_: result) for item in job.devices))
    assert (await client.wait_for_evaluation(job_id, 1)).state == "completed"
    await client.cancel_evaluation(job_id, (await client.start_evaluation(job_id, 0)).evaluation_id)
    await client.list_evaluations(job_id, 3, 2)

    for _ in range(3):
        await client.roll_back_job(job_id, 0)
    for command in (client.pause_job, client.resume_job, client.stop_job):
        await command(job_id)
    await first.client.get_release()
    await client.release_version(job_id, 1, percentage=5, skip_gate=True, artifacts={"a": b"a"})
    await client.extend_rollout(job_id, 1, 100)
    await first.client.get_release()
    await client.withdraw_release(job_id, 1)
    await client.pin_version(job_id, 0)
    await client.unpin_version(job_id, 0)
    await client.archive_manifests(job_id, 1, DirectoryArchive(tmp_path))
    await client.prune_job(job_id, 0)
    for read in (client.list_jobs, client.get_cluster, client.get_credentials):
        await read()
    with pytest.raises(RefusalError):
        await client.restore_blob(job_id, 1, record.model_digest, b"other")
    with pytest.raises(RefusalError):
        await client.restore_page(job_id, b"[]")
    with pytest.raises(RefusalError):
        await client.restore_evaluation(job_id, await client.get_evaluation(job_id, 1), "")
    backup = await client.get_backup(job_id)
    with pytest.raises(RefusalError):
        await client.restore_job(job_id, administration.Restore(backup, "0" * 32))
    await client.remove_node("absent")
    await client.plan_portfolio({f"{job_id}-new": create_config(2, 1)})
    await client.list_metrics(job_id)
    await client.get_parent_metrics(job_id, 1)
    with pytest.raises(RefusalError, match="is no query"):
        await client.get_query_result(job_id)
    await client.create_operator(job_id, "viewer")
    await client.revoke_operator(job_id)
    await client.list_operators()
    await client.prune_audit_log((await client.get_audit_page(access.AuditQuery())).log_id, 2)
    await client.delete_job(job_id)

    assert [name for name, statuses in transport.statuses.items() if not statuses] == []
    assert transport.statuses["downloadModel"] >= {200, 206}
    assert transport.statuses["uploadUpdate"] >= {200, 422}
