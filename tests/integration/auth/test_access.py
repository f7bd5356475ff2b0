"""Named operators, their roles and the audit log, on real clusters."""

import asyncio
import contextlib
import json
import signal
import time

import aiohttp
import msgspec
import pytest
from playwright.async_api import expect

from rookfl.client import OperatorClient, RefusalError
from rookfl.coordinator.access.audit import MAX_LOG_SIZE
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.storage.etcd.gateway import EtcdStore
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state import records
from rookfl.storage.state.audit import HEAD_KEY, AuditHead
from testkit.deployment import run_rookfl
from testkit.jobs import Job, create_config, send_request
from testkit.operations import run_command
from tests.integration.coordinator.blobs import publish_versions
from tests.integration.coordinator.dashboard.browser import assert_no_horizontal_overflow, sign_in
from tests.integration.operators import create_named_client, list_etcd_keys
from tests.integration.protocol.operations import OPERATIONS

ADMINISTRATOR_OPERATIONS = {
    *("pruneJob", "archiveManifests", "deleteJob", "removeNode", "getCredentials", "getBackup"),
    *("restoreBlob", "restorePage", "restoreEvaluation", "restoreJob"),
    *("createOperator", "listOperators", "revokeOperator", "pruneAuditLog"),
}


class DuplicatingTransport:
    """Sends each request twice, as a client does after a lost reply."""

    def __init__(self, transport):
        self._transport = transport

    @contextlib.asynccontextmanager
    async def send_request(self, request):
        async with self._transport.send_request(request) as response:
            await response.read_body()
        async with self._transport.send_request(request) as response:
            yield response


async def test_each_role_is_refused_exactly_the_operations_above_it(cluster, transport):
    job = Job(cluster, transport)
    for role in ("viewer", "trainer", "administrator"):
        _, token, _ = await create_named_client(job, role)
        for (method, path), operation in OPERATIONS.items():
            if operation["tags"] != ["operator"]:
                continue
            url = cluster.operator_urls[0] + path.replace("{", "").replace("}", "")
            reply = await send_request(transport, method, url, token)
            is_forbidden = role == "viewer" and method != "GET"
            if operation["operationId"] in ADMINISTRATOR_OPERATIONS:
                is_forbidden = role != "administrator"
            assert reply.status in ([403] if is_forbidden else [200, 400, 404]), (role, url)


async def test_viewer_reads_models_and_metrics_but_nothing_per_device(create_job, tmp_path):
    job = await create_job(1, 1)
    record = (await publish_versions(job, 1))[1]
    _, token, viewer = await create_named_client(job, "viewer")
    *_, trainer = await create_named_client(job, "trainer")
    assert await viewer.get_model(job.job_id, 1) == await job.operator.get_model(job.job_id, 1)
    for digest in record.manifest_digest, record.sum_digest:
        with pytest.raises(
            RefusalError, match="forbidden: reading this blob needs the role trainer"
        ):
            await viewer.get_blob(job.job_id, 1, digest)
    (token_file := tmp_path / "token").write_text(token)
    options = f"--url={job.cluster.operator_urls[0]}", f"--operator-token-file={token_file}"
    assert json.loads(await run_rookfl("job", "metrics", job.job_id, "--json", *options)) == {
        "0": {}
    }
    assert (await trainer.verify_version(job.job_id, 1)).is_rederived


async def test_revocation_applies_at_once_on_every_coordinator(cluster, transport, tmp_path):
    job, token_file = Job(cluster, transport), tmp_path / "token"
    name = f"{job.job_id}@example.org"
    token = (await run_command(job, "operator", "create", name, "--role=viewer")).strip()
    token_file.write_text(token)

    async def read_statuses():
        urls = [url + "/v1/cluster" for url in cluster.operator_urls]
        return {(await send_request(transport, "GET", url, token)).status for url in urls}

    assert await read_statuses() == {200}
    arguments = "operator", "list", f"--operator-token-file={token_file}"
    assert "needs the role administrator" in await run_command(job, *arguments, expected_code=1)
    for invalid_name, cause in [(name, "exists"), ("operator.token", "reserved"), ("A b", "name")]:
        with pytest.raises(RefusalError, match=cause):
            await job.operator.create_operator(invalid_name, "trainer")
    await job.operator.revoke_operator(name)
    assert await read_statuses() == {401}

    body = json.dumps({"name": name, "role": "viewer", "token": token}).encode()
    url = cluster.operator_urls[0] + "/v1/operators"
    late_retry = await send_request(transport, "POST", url, cluster.operator_token, body=body)
    assert "used before" in late_retry.json["message"]
    await job.operator.create_operator(name, "trainer")
    assert await read_statuses() == {401}
    lines = (await run_command(job, "operator", "list")).splitlines()
    assert [name, "trainer"] in [line.split()[:2] for line in lines]


async def test_log_has_each_change_once_and_outlives_the_job(cluster, transport, tmp_path):
    job, start_time = Job(cluster, DuplicatingTransport(transport)), time.time()
    await job.create(create_config(1, 1, deadline_seconds=70))
    name, token, trainer = await create_named_client(job, "trainer")
    salt = records.decode_job((await job.operator.get_backup(job.job_id)).job_record).salt
    await trainer.update_config(job.job_id, {"deadline_seconds": 90})
    with pytest.raises(RefusalError):
        await trainer.update_config(job.job_id, {"quorum": 0})
    await trainer.release_version(job.job_id, 0, skip_gate=True)
    await trainer.roll_back_job(job.job_id, 0)
    await trainer.stop_job(job.job_id)
    await trainer.withdraw_release(job.job_id, 1)
    await job.operator.delete_job(job.job_id)

    entries = (await trainer.list_audit_entries(job.job_id))[::-1]
    assert [(entry.operator, entry.action) for entry in entries] == [
        ("operator.token", "job.create"),
        *(
            (name, action)
            for action in ("job.update", "release.create", "job.rollback", "job.stop")
        ),
        (name, "release.withdraw"),
        ("operator.token", "job.delete"),
    ]
    assert all(start_time <= entry.unix_time <= time.time() for entry in entries)
    assert entries[1].before == {"config": {"deadline_seconds": 70}}
    assert (entries[4].before, entries[4].after) == ({"state": "running"}, {"state": "stopped"})
    output = await run_command(job, "audit", "list", job.job_id)
    assert "config.deadline_seconds: 70.0 -> 90.0" in output
    output = await run_command(job, "audit", "list", "--json")
    assert (name in output, salt in output, token in output) == (True, False, False)


async def test_leader_writes_are_not_attributed_to_the_creator(cluster, transport):
    for url in cluster.operator_urls:
        job = Job(cluster, transport)
        job.operator = OperatorClient([url], cluster.operator_token, transport)
        await job.create(create_config(1, 1))
        await publish_versions(job, 1)
        entries = await job.operator.list_audit_entries(job.job_id)
        assert [entry.action for entry in entries] == ["job.create"]


async def test_log_survives_a_failover_and_is_bounded_by_archiving(
    create_cluster, transport, tmp_path
):
    cluster = await asyncio.to_thread(create_cluster)
    jobs = [Job(cluster, transport) for _ in cluster.operator_urls]
    job = jobs[0]
    _, token, trainer = await create_named_client(job, "trainer")
    await asyncio.gather(*(item.create(create_config(1, 1, deadline_seconds=60)) for item in jobs))
    leader = (await job.operator.get_cluster()).leader

    async def update_deadlines(index):
        urls = cluster.operator_urls[index:] + cluster.operator_urls[:index]
        client = OperatorClient(urls, token, transport)
        for seconds in range(61, 76):
            await client.update_config(jobs[index].job_id, {"deadline_seconds": seconds})
            if (index, seconds) == (0, 65):
                await asyncio.to_thread(cluster.stop_node, leader, signal.SIGKILL)

    await asyncio.gather(*map(update_deadlines, range(len(jobs))))
    entries = (await trainer.list_audit_entries(count=None))[::-1]
    assert [entry.sequence for entry in entries] == list(range(1, 2 + 16 * len(jobs)))
    for item in jobs:
        values = [
            e.after["config"]["deadline_seconds"] for e in entries if e.subject == item.job_id
        ]
        assert values == list(range(60, 76))

    def read_saved_entries(directory):
        paths = sorted(directory.glob("audit/*/*.jsonl"))
        return [json.loads(line) for path in paths for line in path.read_text().splitlines()]

    await run_command(job, "backup", "create", str(tmp_path))
    assert read_saved_entries(tmp_path) == msgspec.to_builtins(entries)

    config = cluster.read_node_config(leader)
    async with aiohttp.ClientSession() as session:
        store = EtcdStore(session, config.etcd_endpoints, config.etcd_prefix, 60)
        values = await store.transact(Transaction(records.STATE_PREFIX))
        assert not any(token.encode() in value for value in values.values())
        head = records.decode_record(values[HEAD_KEY], AuditHead)
        full_head = records.encode_record(msgspec.structs.replace(head, end_offset=MAX_LOG_SIZE))
        await store.transact(Transaction(HEAD_KEY, puts={HEAD_KEY: full_head}))
    with pytest.raises(RefusalError, match="rookfl audit archive"):
        await trainer.pause_job(job.job_id)
    assert (await trainer.get_job(job.job_id)).state == "running"
    await job.operator.pause_job(job.job_id)
    with pytest.raises(RefusalError, match="log_id"):
        await job.operator.prune_audit_log("other", 2)
    await run_command(job, "audit", "archive", str(tmp_path))
    await trainer.resume_job(job.job_id)
    assert len(read_saved_entries(tmp_path)) == len(entries) + 1
    assert len(await list_etcd_keys(cluster, "audit/")) == 2
    assert [e.action for e in await trainer.list_audit_entries()] == ["job.resume", "audit.prune"]


async def test_dashboard_shows_each_role_its_sections(create_job, pages):
    job = await create_job(1, 1)
    url = f"{job.cluster.operator_urls[0]}/dashboard/"
    for page, role in zip(pages, ("viewer", "administrator"), strict=True):
        name, token, _ = await create_named_client(job, role)
        await sign_in(page, f"{url}?job={job.job_id}", token)
        await expect(page.locator("#audit")).to_contain_text(f"job.create {job.job_id}")
        await expect(page.locator("#operators")).to_have_count(int(role == "administrator"))
        await assert_no_horizontal_overflow(page)
        await job.operator.revoke_operator(name)
        await expect(page.get_by_label("Token")).to_be_visible()
    reply = await send_request(job.transport, "GET", url + "content", job.cluster.monitoring_token)
    assert (reply.status, b"Audit log" in reply.body) == (200, False)


async def test_private_job_shows_a_viewer_only_what_has_noise(create_job):
    privacy = PrivacyConfig(8, 1e-6, 3)
    job = await create_job(1, 1, privacy=privacy, clip_norm=2.0, max_example_count=1)
    record = (await publish_versions(job, 1))[1]
    *_, viewer = await create_named_client(job, "viewer")
    *_, trainer = await create_named_client(job, "trainer")
    assert await viewer.get_model(job.job_id, 1) == await trainer.get_model(job.job_id, 1)
    assert (await trainer.get_manifest(job.job_id, 1)).version == 1
    for request in (
        viewer.get_manifest(job.job_id, 1),
        viewer.list_metrics(job.job_id),
        viewer.get_parent_metrics(job.job_id, 1),
        viewer.list_evaluations(job.job_id),
        trainer.get_blob(job.job_id, 1, record.sum_digest),
        trainer.get_blob(job.job_id, 1, record.privacy_digest),
    ):
        with pytest.raises(RefusalError, match="forbidden"):
            await request
