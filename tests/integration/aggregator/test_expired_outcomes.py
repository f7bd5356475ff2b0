"""A counted update is never denied, also after its round's record has been replaced."""

import asyncio
import json
from urllib.parse import urlsplit

import jwt
import pytest

from rookfl.client import RetryableError
from rookfl.cluster.archive import DirectoryArchive
from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job
from rookfl.core.aggregation.evaluation_rounds import EvaluationReceipts
from rookfl.node.sessions import create_session
from rookfl.storage.etcd.gateway import EtcdStore
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state.evaluations import format_receipts_key
from rookfl.storage.state.records import encode_record
from testkit.jobs import Job, create_config, encode_values, list_update_ids, send_request
from testkit.operations import delete_job, run_command
from testkit.waiting import WAIT_TIMEOUT_SECONDS
from tests.integration.coordinator.blobs import publish_versions
from tests.integration.coordinator.leader.job_setup import refresh_aggregators

DELTA = {"a": [1, 0], "b": [1]}
SCORES = json.dumps({"metrics": [{"loss": 1}]}).encode()


async def list_outcomes(job, assignment, method="GET", headers=None):
    """Return the status or the error code that each aggregator gives."""
    await refresh_aggregators(job)
    device, path = job.devices[0], urlsplit(assignment.update_url).path
    headers = device.create_headers(assignment) | (headers or {})
    replies = [
        await send_request(job.transport, method, url + path, device.token, headers)
        for url in job.cluster.device_urls
    ]
    return [reply.json.get("status") or reply.json["code"] for reply in replies]


async def assert_only_receipt(job, assignment, receipt):
    headers = {"Rookfl-Update-Id": receipt.update_id}
    for method in ("GET", "DELETE", "PUT"):
        assert set(await list_outcomes(job, assignment, method, headers)) == {"accepted"}
    assert set(await list_outcomes(job, assignment, "PUT")) == {"invalid_ticket"}
    assert await job.devices[0].get_status() == receipt


async def complete_evaluation(job):
    client = job.devices[0].client
    await job.operator.start_evaluation(job.job_id, 0)
    await refresh_aggregators(job)
    assignment = await client.wait_for_assignment(can_evaluate=True)
    assert (assignment.round_id, len(assignment.evaluated_models)) == (1, 1)
    await client.upload_update(assignment, SCORES, 1)
    await job.operator.wait_for_evaluation(job.job_id, 1, WAIT_TIMEOUT_SECONDS)
    return assignment


async def test_ticket_of_an_archived_round_gets_a_final_answer(create_job, tmp_path):
    job = await create_job(1, 1)
    await publish_versions(job, 1)
    assignment = job.devices[0].assignment
    for version in range(2, 7):
        await job.open_round()
        await job.report_updates(({"a": [1, 0], "b": [1]}, 1))
        await job.operator.wait_for_version(job.job_id, version, WAIT_TIMEOUT_SECONDS)
    await job.operator.archive_manifests(job.job_id, 2, DirectoryArchive(tmp_path))

    # Status 409 for the wrong base would rule out the counted upload.
    for request in [("GET",), ("DELETE",), ("PUT",), ("PUT", {"Rookfl-Base-Version": "9"})]:
        assert set(await list_outcomes(job, assignment, *request)) == {"outcome_expired"}
    with pytest.raises(RetryableError, match="outcome_expired"):
        await job.devices[0].client.upload_update(assignment, encode_values({}), 1)


async def test_replaced_receipts_are_no_proof_of_an_abandoned_round(create_job, cluster):
    job = await create_job(1, 1)
    assignment = await complete_evaluation(job)
    config = cluster.read_node_config(cluster.coordinator_names[0])
    # An evaluation in round 65 writes this.
    puts = {format_receipts_key(job.job_id, 65): encode_record(EvaluationReceipts(65, {}))}
    async with create_session(config.peer_tls) as session:
        store = EtcdStore(session, config.etcd_endpoints, config.etcd_prefix, 60)
        await store.transact(Transaction("receipts/", {}, puts))

    # The shard's owner may have cached the receipts.
    assert set(await list_outcomes(job, assignment)) - {"accepted"} == {"outcome_expired"}


async def test_restore_does_not_deny_the_scores_of_an_earlier_ticket(create_job, tmp_path):
    job = await create_job(1, 1)
    assignment = await complete_evaluation(job)
    await back_up_job(job.operator, job.job_id, tmp_path)
    await delete_job(job)
    await restore_job(job.operator, job.job_id, tmp_path)

    # Status 403 rules out no earlier request, unlike the 409 of `round_abandoned`.
    for method in ("GET", "PUT"):
        assert set(await list_outcomes(job, assignment, method)) == {"invalid_ticket"}


async def test_receipt_is_repeated_after_restores(create_job, tmp_path):
    job = await create_job(1, 1)
    await publish_versions(job, 1)
    [device] = job.devices
    assignment, receipt = device.assignment, await device.get_status()
    await back_up_job(job.operator, job.job_id, tmp_path / "first")
    await job.open_round()
    await device.upload_values(DELTA)
    await job.wait_for_values(2)
    await delete_job(job)
    await restore_job(job.operator, job.job_id, tmp_path / "first")
    await back_up_job(job.operator, job.job_id, tmp_path / "second")
    await delete_job(job)
    await restore_job(job.operator, job.job_id, tmp_path / "second")

    # The backup lacks version 2, which has counted this update.
    assert set(await list_outcomes(job, device.assignment)) == {"invalid_ticket"}
    device.assignment = assignment
    await assert_only_receipt(job, assignment, receipt)


async def test_receipt_is_repeated_after_the_ticket_key_is_retired(create_cluster, transport):
    job = Job(create_cluster(coordinator_count=1, aggregator_count=2), transport)
    await job.create(create_config(1, 1))
    await publish_versions(job, 1)
    assignment = job.devices[0].assignment
    receipt = await job.devices[0].get_status()
    open_job = Job(job.cluster, transport)
    await open_job.create(create_config(2, 2))
    counted, missing = await open_job.open_round()
    open_receipt = await counted.upload_values(DELTA)
    for step in [["add"], ["activate"], ["retire", "--force"]]:
        await run_command(job, "secret", *step, "ticket.key")
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while any(  # noqa: ASYNC110
            len(node.key_ids.get("ticket.key", ())) > 1
            for node in (await job.operator.get_credentials()).values()
            if node
        ):
            await asyncio.sleep(0.1)

    await assert_only_receipt(job, assignment, receipt)
    await assert_only_receipt(open_job, counted.assignment, open_receipt)
    # The retired key authorizes no change, and no device gets another's receipt.
    for other in (missing.assignment, counted.assignment):
        headers = missing.create_headers(other) | {"Rookfl-Update-Id": open_receipt.update_id}
        for method, body in [("PUT", encode_values(DELTA)), ("DELETE", None), ("GET", None)]:
            arguments = other.update_url, missing.token, headers, body
            reply = await send_request(transport, method, *arguments)
            reply.assert_refusal(403, "invalid_ticket", "ticket")
    claims = jwt.decode(counted.assignment.ticket, options={"verify_signature": False})
    for changes in [{"shard_index": 999}, {"round_id": 2}, {"job_id": job.job_id}]:
        ticket = jwt.encode(claims | changes, jwt.Key.from_secret(job.cluster.device_key))
        headers = {"Rookfl-Ticket": ticket}
        outcomes = await list_outcomes(open_job, counted.assignment, "GET", headers)
        assert set(outcomes) == {"invalid_ticket"}
    missing.assignment = await missing.client.wait_for_assignment()
    receipts = [open_receipt, await missing.upload_values(DELTA)]
    await open_job.wait_for_values(1)
    assert await open_job.get_update_ids(1) == list_update_ids(receipts)
