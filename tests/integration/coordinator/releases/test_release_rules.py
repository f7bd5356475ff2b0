"""Which models a job may release, and which devices get them, on a real cluster."""

import asyncio
import json
import secrets
import subprocess
from functools import partial
from pathlib import Path

import pytest
from msgspec import UNSET, structs

from rookfl.client import AsyncDeviceClient, Gate, RefusalError
from rookfl.cluster.backup.directories import open_directory
from rookfl.cluster.backup.files import write_backup_file
from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job
from rookfl.core.config import SourceConfig, TargetingConfig
from rookfl.core.records.provenance import Provenance, TrainedModel
from rookfl.core.records.releases import Release, ReleasedModel
from rookfl.core.rounds.guard import flag_versions
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.protocol.administration import Restore
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state import records
from rookfl.system.errors import ClusterError
from rookfl.tensors.control_variates import remove_controls
from testkit.jobs import Job, create_config, decode_values, send_request
from testkit.known_bugs import expect_bug, mark_known_bug
from testkit.operations import change_record, connect_store, delete_job, run_command
from testkit.waiting import poll_until
from tests.programs import require_program

JAVASCRIPT_CLIENT = Path(__file__).parents[4] / "examples/javascript/client.mjs"


def create_privacy(epsilon=8):
    return {"privacy": PrivacyConfig(epsilon, delta=1e-6, round_count=1), "clip_norm": 1.0}


async def publish_version(job):
    version = (await job.operator.get_job(job.job_id)).latest.version + 1
    await job.open_round()
    await job.report_updates([{"a": [1, 1], "b": [1]}])
    await job.operator.wait_for_version(job.job_id, version)


async def release_model(job, source, version, **options):
    status = await job.operator.release_version(
        job.job_id, version, source_job_id=source.job_id, skip_gate=True, **options
    )
    return status.releases[-1]


async def withdraw_release(job):
    number = (await job.operator.get_job(job.job_id)).releases[-1].number
    return (await job.operator.withdraw_release(job.job_id, number)).releases[-1]


async def derive_job(parent, version, source_keys=None, **changes):
    job = Job(parent.cluster, parent.transport)
    source = SourceConfig(parent.job_id, version, **source_keys or {})
    await job.operator.create_job(job.job_id, create_config(1, 1, source=source, **changes))
    await job.operator.stop_job(job.job_id)
    return job


async def store_releases(job, *versions):
    """Give `job` the history that format 5 has after a release of each source and version."""
    history = []
    for number, (source, version) in enumerate(versions, 1):
        record = await job.operator.get_version(source.job_id, version)
        model = ReleasedModel(source.job_id, version, record.model_digest, record.model_size)
        history.append(Release(number, model, 0.0))
    await change_record(job, lambda record: structs.replace(record, releases=tuple(history)))
    return history


def create_client(job, **profile):
    arguments = job.cluster.device_urls, job.job_id, job.devices[0].token, job.transport
    return AsyncDeviceClient(*arguments, **profile)


async def fetch_row_count(client):
    reply = await client.get_release()
    values = reply.model and decode_values(await client.download_model(reply.model))
    return reply.release, values and len(values["a"])


async def test_release_needs_a_gate_or_an_audited_skip(create_job):
    job = await create_job(1, 1)
    arguments = job, "release", "create", job.job_id, "--version=0"
    assert "--skip-gate" in await run_command(*arguments, expected_code=1)
    assert "excludes --gate" in await run_command(
        *arguments, "--skip-gate", "--gate", expected_code=2
    )
    with pytest.raises(RefusalError, match=r"gate_failed.*--skip-gate"):
        await job.operator.release_version(job.job_id, 0)

    async def post_release(**body):
        url = f"{job.cluster.operator_urls[0]}/v1/jobs/{job.job_id}/releases"
        content = json.dumps({"version": 0, **body}).encode()
        return await send_request(
            job.transport, "POST", url, job.cluster.operator_token, None, content
        )

    (await post_release()).assert_refusal(409, "gate_failed", "--skip-gate")
    reply = await post_release(skip_gate=True, evaluation_id=1)
    reply.assert_refusal(400, "invalid_request", "skip_gate excludes")
    assert (await post_release(skip_gate=True, is_dry_run=True)).json["releases"] == []

    await run_command(*arguments, "--skip-gate")
    [entry] = await job.operator.list_audit_entries(job.job_id, count=1)
    assert (entry.action, entry.after["releases"][0]["is_gate_skipped"]) == ("release.create", True)
    assert " skipped " in await run_command(job, "release", "list", job.job_id)


async def test_copy_of_a_flagged_model_needs_a_gate_or_a_skip_like_any_model(create_job):
    job = await create_job(1, 1)
    await publish_version(job)
    await change_record(job, lambda record: flag_versions(record, 1, 1))
    upload = await create_job(1, 1, await job.operator.get_model(job.job_id, 1))
    derived = await derive_job(job, 1)
    for item, version in [(job, 1), (derived, 0)]:
        with pytest.raises(RefusalError, match=f"has flagged version {version} "):
            await release_model(item, item, version)
    await delete_job(job)
    with pytest.raises(RefusalError, match="--skip-gate"):
        await upload.operator.release_version(upload.job_id, 0)
    assert (await release_model(upload, upload, 0)).is_gate_skipped


async def test_flagged_release_is_neither_extended_nor_a_fallback(create_job):
    job, source = await create_job(1, 1, {"a": [0, 0], "b": [0]}), await create_job(1, 1)
    for _ in range(2):
        await publish_version(source)
    await release_model(job, job, 0)
    await release_model(job, source, 1)
    await release_model(job, source, 2, percentage=10)
    await change_record(source, lambda record: flag_versions(record, 1, 2))
    with pytest.raises(RefusalError, match="has flagged version 2 "):
        await job.operator.extend_rollout(job.job_id, 3, 100)
    fallback = await withdraw_release(job)
    assert (fallback.model.job_id, fallback.is_gate_skipped) == (job.job_id, True)
    await delete_job(source)


async def test_restore_of_an_earlier_release_returns_no_app_to_a_flagged_one(create_job, tmp_path):
    job, other = await create_job(1, 1), await create_job(1, 1, {"a": [5, 5], "b": [5]})
    await publish_version(job)
    await release_model(job, job, 1)
    await change_record(job, lambda record: flag_versions(record, 1, 1))
    await job.operator.update_config(job.job_id, {"targeting": {"min_app_version": "3"}})
    for source in (job, other):
        await release_model(job, source, 0)
    await back_up_job(job.operator, job.job_id, tmp_path)
    await delete_job(job)
    await restore_job(job.operator, job.job_id, tmp_path, served_release=2, withdrawn_releases=())
    replies = [await create_client(job, app_version=item).get_release() for item in "23"]
    assert [reply.model and reply.model.version for reply in replies] == [None, 0]


async def test_restore_serves_a_remaining_release_only_if_told_to(create_job, tmp_path):
    job = await create_job(1, 1)
    await publish_version(job)
    await release_model(job, job, 1)
    await job.operator.update_config(job.job_id, {"targeting": {"min_app_version": "3"}})
    await release_model(job, job, 0)
    await back_up_job(job.operator, job.job_id, tmp_path)
    await delete_job(job)
    for numbers, message in [
        (None, "remaining release 1 .* --withdraw-release"),
        ([2], r"of \[1\]"),
    ]:
        with pytest.raises(ClusterError, match=message):
            await restore_job(
                job.operator, job.job_id, tmp_path, served_release=2, withdrawn_releases=numbers
            )
    arguments = "backup", "restore", str(tmp_path), job.job_id, "--serve-release=2"
    for number, expected in [(1, [None, 0]), (0, [1, 0])]:
        output = await run_command(job, *arguments, f"--withdraw-release={number}")
        assert ("get release 1" in output) == (number == 0)
        replies = [await create_client(job, app_version=item).get_release() for item in "23"]
        assert [reply.model and reply.model.version for reply in replies] == expected
        if number:
            await delete_job(job)


async def test_backup_of_format_6_serves_a_remaining_release_only_if_told_to(create_job, tmp_path):
    """The lost cluster may have been upgraded since, and then have withdrawn that release."""
    job = await create_job(1, 1)
    await publish_version(job)
    await release_model(job, job, 1)
    await job.operator.update_config(job.job_id, {"targeting": {"min_app_version": "3"}})
    await release_model(job, job, 0)
    saved = await back_up_job(job.operator, job.job_id, tmp_path)
    await delete_job(job)
    config = structs.replace(saved.job.config, format_version=6)
    record = records.encode_record(structs.replace(saved.job, config=config))
    saved = structs.replace(saved, backup=structs.replace(saved.backup, job_record=record))
    assert not write_backup_file(open_directory(tmp_path), saved).job.is_upgraded

    restore = partial(restore_job, job.operator, job.job_id, tmp_path, served_release=2)
    with pytest.raises(ClusterError, match=r"remaining release 1 .* --withdraw-release"):
        await restore()
    # The client of release 0.6.0 has no such check.
    with pytest.raises(RefusalError, match=r"remaining release 1 .* --withdraw-release"):
        await job.operator.restore_job(
            job.job_id, Restore(saved.backup, "0" * 32, served_release=2)
        )
    await restore(withdrawn_releases=[1])
    assert (await create_client(job, app_version="2").get_release()).model is None


async def test_unreadable_job_prevents_no_withdrawal(create_cluster, transport):
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    job, source = Job(cluster, transport), Job(cluster, transport)
    await job.create(create_config(1, 1), {"a": [0]})
    await source.create(create_config(1, 1), {"a": [1]})
    for item in (source, job):
        await release_model(job, item, 0)
    key = records.JOB_PREFIX + source.job_id
    async with connect_store(cluster) as store:
        await store.transact(Transaction(key, puts={key: b"undecodable"}))
    await poll_until(job.operator.get_cluster, lambda status: status.unreadable_jobs)
    await withdraw_release(job)
    assert await fetch_row_count(create_client(job)) == (3, 1)


async def test_private_job_serves_no_model_with_weaker_privacy(create_job, tmp_path):
    plain, private = await create_job(1, 1), await create_job(1, 1, **create_privacy())
    weaker = await create_job(1, 1, **create_privacy(epsilon=16))
    stronger = await create_job(1, 1, **create_privacy(epsilon=4))
    await asyncio.gather(*map(publish_version, (plain, weaker, stronger)))
    declared = await derive_job(plain, 1, {"allow_privacy_change": True}, **create_privacy())
    indirect = await derive_job(declared, 0, **create_privacy())
    record = await plain.operator.get_version(plain.job_id, 1)
    cause = f"no record that version 1 of job '{plain.job_id}' was trained with it"
    with pytest.raises(RefusalError, match=cause):
        await private.operator.release_version(
            private.job_id, 1, source_job_id=plain.job_id, gate=Gate()
        )
    assert await private.operator.list_evaluations(private.job_id) == []
    # An initial model has no data of devices.
    await release_model(private, plain, 0)
    await withdraw_release(private)

    # The provenance outlasts the jobs that it names, and is in a backup.
    await back_up_job(indirect.operator, indirect.job_id, tmp_path)
    for item in (plain, indirect):
        await delete_job(item)
    await restore_job(indirect.operator, indirect.job_id, tmp_path)
    for source in (declared, indirect):
        with pytest.raises(RefusalError, match=cause):
            await release_model(private, source, 0)
    provenance = (await release_model(declared, indirect, 0)).provenance
    assert provenance.last_non_private == TrainedModel(plain.job_id, 1, record.model_digest)
    with pytest.raises(RefusalError, match=r"epsilon 8 at delta 1e-06, and the model has spent 1"):
        await release_model(private, weaker, 1)
    provenance = (await release_model(private, stronger, 1)).provenance
    assert (provenance.spent_epsilon, provenance.spent_delta) == (pytest.approx(4, 0.01), 1e-6)


async def test_provenance_of_an_earlier_format_is_read_from_the_sources(create_job):
    plain, private = await create_job(1, 1), await create_job(1, 1, **create_privacy())
    await asyncio.gather(*map(publish_version, (plain, private)))
    declared = await derive_job(plain, 1, {"allow_privacy_change": True}, **create_privacy())
    indirect = await derive_job(declared, 0, **create_privacy())
    arm = await derive_job(private, 1, **create_privacy())
    for job in (declared, indirect, arm):
        await change_record(job, lambda record: structs.replace(record, provenance=UNSET))
    assert (await release_model(private, arm, 0)).provenance.last_non_private is None
    with pytest.raises(RefusalError, match=f"version 1 of job '{plain.job_id}'"):
        await release_model(private, indirect, 0)
    await delete_job(declared)
    with pytest.raises(RefusalError, match=f"version 0 of job '{declared.job_id}'"):
        await release_model(private, indirect, 0)


async def test_stored_release_is_served_but_a_fallback_only_if_it_is_valid(create_job):
    job, plain = await create_job(1, 1, **create_privacy()), await create_job(1, 1)
    targeting = TargetingConfig(min_app_version="3")
    targeted = await create_job(1, 1, {"a": [5, 5], "b": [5]}, targeting=targeting)
    other = await create_job(1, 1, {"a": [7, 7], "b": [7]})
    await publish_version(plain)
    history = await store_releases(job, (job, 0), (targeted, 0), (plain, 1))
    assert await fetch_row_count(create_client(job)) == (3, 2)
    await release_model(job, other, 0)
    # The model without privacy is skipped. Every app had the targeted job's, and returns to it.
    for expected in (history[1], history[0]):
        fallback = await withdraw_release(job)
        assert (fallback.model, fallback.targeting) == (expected.model, UNSET)


async def test_untargeted_device_keeps_no_stored_release_with_weaker_privacy(create_job):
    job = await create_job(1, 1, targeting=TargetingConfig(locales=("de",)), **create_privacy())
    plain = await create_job(1, 1)
    await publish_version(plain)
    await store_releases(job, (plain, 1))
    await release_model(job, job, 0)
    client = create_client(job, locale="fr", highest_release=1)
    assert await fetch_row_count(client) == (10**10, None)


@pytest.mark.parametrize("is_withdrawn", [False, True])
async def test_stored_extended_model_reaches_only_the_apps_that_its_job_targets(
    create_job, is_withdrawn
):
    targeting = TargetingConfig(min_app_version="3")
    job, arm = await create_job(1, 1, targeting=targeting), await create_job(1, 1)
    sizes = [{"old_vocabulary_size": 2, "new_vocabulary_size": size} for size in (4, 6)]
    stored, last = [await derive_job(job, 0, item, targeting=targeting) for item in sizes]
    await store_releases(job, (arm, 0), (stored, 0), *[(last, 0)] * is_withdrawn)
    await (withdraw_release(job) if is_withdrawn else release_model(job, last, 0))
    clients = [create_client(job, app_version=version) for version in ("3", "2", None)]
    expected = [(4, 4) if is_withdrawn else (3, 6), (1, 2), (1, 2)]
    assert [await fetch_row_count(client) for client in clients] == expected
    rows = (await run_command(job, "release", "list", job.job_id)).splitlines()
    assert [row.split()[1:3] for row in rows[1:3]] == [["remaining", "100%"], ["superseded", "0%"]]
    assert rows[-1].endswith("min_app_version 3")


async def test_extended_model_reaches_only_the_apps_that_its_job_targets(create_job):
    job = await create_job(1, 1)
    await release_model(job, job, 0)
    targeting = TargetingConfig(entry_job=job.job_id, min_app_version="3.0")
    sizes = {"old_vocabulary_size": 2, "new_vocabulary_size": 4}
    extended = await derive_job(job, 0, sizes, targeting=targeting)
    with pytest.raises(RefusalError, match=r"invalid_model.* targets only min_app_version 3.0"):
        await release_model(job, extended, 0)

    await job.operator.update_config(job.job_id, {"targeting": {"min_app_version": "3.1"}})
    await release_model(job, extended, 0)
    await job.operator.update_config(job.job_id, {"targeting": None})
    clients = [create_client(job, app_version=version) for version in ("3.0", "2.0", None)]
    assert [await fetch_row_count(client) for client in clients] == [(2, 4), (1, 2), (1, 2)]
    assert await fetch_row_count(create_client(job, app_version="3", highest_release=1)) == (2, 4)
    await withdraw_release(job)
    assert [await fetch_row_count(client) for client in clients] == [(3, 2)] * 3


async def test_own_release_omits_only_devices_that_declare_other_values(create_job):
    targeting = TargetingConfig(locales=("de",), attributes={"tier": ("a&b =ü+%41",)})
    job = await create_job(1, 1, targeting=targeting)
    output = await run_command(job, "release", "create", job.job_id, "--version=0", "--skip-gate")
    assert "for locales de; tier" in output
    for profile, expected in [
        ({"locale": "de_AT", "attributes": {"tier": "a&b =ü+%41"}}, 1),
        ({"attributes": {"tier": None}}, 1),
        ({"locale": "fr"}, 0),
        ({"locale": "de", "attributes": {"tier": "a"}}, 0),
    ]:
        assert (await create_client(job, **profile).get_release()).release == expected
        options = {"entryUrls": job.cluster.device_urls, "jobId": job.job_id, **profile}
        options["token"] = job.devices[0].token
        script = f"""
            import {{ DeviceClient }} from {json.dumps(JAVASCRIPT_CLIENT.as_uri())};
            const client = new DeviceClient({json.dumps(options)});
            console.log((await client.getRelease()).release);
        """
        command = require_program("node"), "--input-type=module", "-e", script
        output = await asyncio.to_thread(subprocess.check_output, command, timeout=120)
        assert int(output) == expected
    url = f"{job.cluster.device_urls[0]}/v1/jobs/{job.job_id}/released?locale=a%20b"
    reply = await send_request(job.transport, "GET", url, job.devices[0].token)
    reply.assert_refusal(400, "invalid_request", "locale")


async def export_trained_model(create_job):
    """The tests share a cluster, so the model has values that no other job starts from."""
    plain = await create_job(1, 1, {"a": [secrets.randbelow(2**20), 0], "b": [0]})
    await publish_version(plain)
    return plain, await plain.operator.get_model(plain.job_id, 1)


async def test_private_job_serves_no_upload_of_a_non_private_version(create_job):
    plain, content = await export_trained_model(create_job)
    private = await create_job(1, 1, **create_privacy())
    copy = await create_job(1, 1, content, **create_privacy())
    original_record = await plain.operator.get_version(plain.job_id, 1)
    copied_record = await copy.operator.get_version(copy.job_id, 0)
    assert copied_record.model_digest == original_record.model_digest

    with pytest.raises(RefusalError, match=f"version 1 of job '{plain.job_id}' was trained"):
        await release_model(private, copy, 0)
    # Both jobs start from that model, so the release adds no unprotected data.
    await delete_job(plain)
    second_copy = await create_job(1, 1, content, **create_privacy())
    assert (await release_model(copy, second_copy, 0)).provenance.last_non_private.version == 1


async def test_upload_without_a_lineage_does_not_hide_the_original(create_job):
    plain, content = await export_trained_model(create_job)
    old_copy = await create_job(1, 1, content, **create_privacy())
    # As release 0.6.0 has created it.
    await change_record(old_copy, lambda job: structs.replace(job, provenance=Provenance()))
    private, copy = [await create_job(1, 1, *x, **create_privacy()) for x in ((), (content,))]
    with pytest.raises(RefusalError, match=f"version 1 of job '{plain.job_id}' was trained"):
        await release_model(private, copy, 0)
    # Both jobs start from that model, so the release adds no unprotected data.
    assert (await release_model(old_copy, copy, 0)).provenance.last_non_private.version == 1


async def test_private_job_serves_no_export_without_its_controls(create_job):
    model = {"a": [secrets.randbelow(2**20), 0], "b": [0]}
    plain = await create_job(1, 1, model, control_variates=True)
    await plain.open_round()
    delta = {"a": [1, 1], "b": [1]}
    await plain.report_updates([delta | {f"rookfl.control/{k}": v for k, v in delta.items()}])
    await plain.operator.wait_for_version(plain.job_id, 1)
    content = remove_controls(await plain.operator.get_model(plain.job_id, 1))
    private, copy = [await create_job(1, 1, *x, **create_privacy()) for x in ((), (content,))]
    with pytest.raises(RefusalError, match=f"version 1 of job '{plain.job_id}' was trained"):
        await release_model(private, copy, 0)


async def test_upload_of_an_initial_model_has_no_lineage_after_a_rollback(create_job):
    plain, _ = await export_trained_model(create_job)
    await plain.operator.roll_back_job(plain.job_id, 0)
    content = await plain.operator.get_model(plain.job_id, 0)
    private, copy = [await create_job(1, 1, *x, **create_privacy()) for x in ((), (content,))]
    assert (await release_model(private, copy, 0)).provenance.last_non_private is None


@mark_known_bug("uploaded-model-has-no-lineage")
async def test_private_job_serves_no_upload_of_a_deleted_non_private_job(create_job):
    plain, content = await export_trained_model(create_job)
    await delete_job(plain)
    private, copy = [await create_job(1, 1, *x, **create_privacy()) for x in ((), (content,))]
    with expect_bug(), pytest.raises(RefusalError):
        await release_model(private, copy, 0)
