"""`backup salvage` exits with 0 only if everything is saved and restorable."""

import asyncio
import re
import shutil
import struct

import aiohttp
import pytest
from msgspec import structs

from rookfl.cluster.backup.files import read_backup
from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job, write_backup
from rookfl.cluster.directory import NODE_FILE
from rookfl.cluster.salvage import salvage_jobs
from rookfl.etcd_supervisor.member_state import MemberDirectory
from rookfl.storage.etcd.database_file import DatabaseFile
from rookfl.storage.etcd.gateway import EtcdStore
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state.audit import HEAD_KEY
from rookfl.storage.state.evaluations import format_evaluation_key
from rookfl.storage.state.records import JOB_PREFIX, format_version_key
from rookfl.system.errors import ClusterError
from testkit.deployment import run_rookfl
from testkit.jobs import Job, create_config
from testkit.operations import delete_job
from tests.integration.coordinator.blobs import get_job_directory, publish_versions
from tests.integration.etcd_supervisor.disk_damage import PAGE_SIZE, zero_block
from tests.unit.cluster.version_history import create_history


@pytest.fixture
async def job(create_cluster, transport):
    job = Job(create_cluster(coordinator_count=1, aggregator_count=2), transport)
    await job.create(create_config(1, 1))
    return job


def read_coordinator_config(job):
    return job.cluster.read_node_config(job.cluster.coordinator_names[0])


async def stop_and_damage_etcd(job, pattern, text):
    """Flip one bit in each copy of `text` in the member's files that match `pattern`."""
    await asyncio.to_thread(job.cluster.stop)
    [path] = MemberDirectory(read_coordinator_config(job)).etcd_data_directory.glob(pattern)
    content, original = path.read_bytes(), text.encode()
    assert original in content
    path.write_bytes(content.replace(original, bytes([original[0] ^ 1]) + original[1:]))


async def run_incomplete_salvage(job, directory):
    node_file = job.cluster.directory / job.cluster.coordinator_names[0] / NODE_FILE
    return await run_rookfl("backup", "salvage", node_file, directory, expected_code=1)


async def test_job_with_a_damaged_key_is_named_and_a_deleted_job_is_not(job, transport, tmp_path):
    intact, deleted = Job(job.cluster, transport), Job(job.cluster, transport)
    for other in (intact, deleted):
        await other.create(create_config(1, 1))
    await delete_job(deleted)
    await stop_and_damage_etcd(job, "member/snap/db", JOB_PREFIX + job.job_id)
    get_job_directory(deleted, job.cluster.coordinator_names[0]).mkdir(exist_ok=True)

    output = await run_incomplete_salvage(job, tmp_path)
    assert f"the record of job {job.job_id!r} is damaged" in output
    assert read_backup(tmp_path, job.job_id).missing_blobs == []
    assert deleted.job_id not in output
    assert read_backup(tmp_path, intact.job_id).missing_blobs == []


async def test_evaluation_with_a_damaged_key_is_named(job, tmp_path):
    await job.operator.start_evaluation(job.job_id, 0)
    await job.operator.cancel_evaluation(job.job_id, 1)
    await stop_and_damage_etcd(job, "member/snap/db", format_evaluation_key(job.job_id, 1))

    assert "lacks evaluation 1" in await run_incomplete_salvage(job, tmp_path)


async def test_version_with_a_damaged_key_is_restored_and_periodic_backups_continue(
    job, create_cluster, transport, tmp_path
):
    records = await publish_versions(job, 5)
    await back_up_job(job.operator, job.job_id, tmp_path / "periodic")
    await stop_and_damage_etcd(job, "member/snap/db", format_version_key(job.job_id, 1))

    assert "lacks publication times" in await run_incomplete_salvage(job, tmp_path / "salvaged")
    operator = Job(create_cluster(coordinator_count=1, aggregator_count=2), transport).operator
    await restore_job(operator, job.job_id, tmp_path / "salvaged")
    assert (await operator.verify_version(job.job_id, 1)).is_rederived
    saved = await back_up_job(operator, job.job_id, tmp_path / "periodic")
    assert (saved.backup.versions[:-1], saved.backup.rebuilt_versions) == (records, [])


async def test_backup_with_a_gap_in_its_versions_is_not_written(tmp_path):
    backup, blobs = create_history(create_config(1, 1), version_count=4)

    async def fetch_blob(blob_id):
        return blobs[blob_id.version][blob_id.digest]

    backup = structs.replace(backup, versions=backup.versions[:1] + backup.versions[2:])
    with pytest.raises(ClusterError, match="not consecutive"):
        await write_backup(backup, fetch_blob, tmp_path)
    assert not list(tmp_path.glob("*.json"))


@pytest.mark.parametrize("damage", ["flipped_bit", "zeroed_block", "deleted_file"])
async def test_damaged_log_does_not_prevent_a_salvage(job, tmp_path, damage):
    records, key = await publish_versions(job, 2), format_version_key(job.job_id, 1)
    await stop_and_damage_etcd(job, "member/wal/*.wal", key)
    [path] = MemberDirectory(read_coordinator_config(job)).log_directory.glob("*.wal")
    if damage == "zeroed_block":
        zero_block(path, PAGE_SIZE)
    elif damage == "deleted_file":
        path.unlink()

    assert "may lack the last changes" in await run_incomplete_salvage(job, tmp_path)
    saved = read_backup(tmp_path, job.job_id)
    assert (saved.backup.versions, saved.missing_blobs) == (records, [])


async def test_damaged_node_records_do_not_prevent_a_salvage(job, tmp_path):
    await stop_and_damage_etcd(job, "member/snap/db", "peer_url")

    [saved], errors = await salvage_jobs(read_coordinator_config(job), tmp_path)
    assert (saved.job.job_id, errors) == (job.job_id, [])


async def test_damaged_database_page_does_not_prevent_a_salvage(job, tmp_path):
    records = await publish_versions(job, 2)
    config, puts = read_coordinator_config(job), {f"filler/{n}": bytes(500) for n in range(40)}
    async with aiohttp.ClientSession() as session:
        store = EtcdStore(session, config.etcd_endpoints, config.etcd_prefix, 60)
        await store.transact(Transaction("filler/", puts=puts))
    await asyncio.to_thread(job.cluster.stop)
    path = MemberDirectory(config).etcd_data_directory / "member/snap/db"
    content = path.read_bytes()
    for offset in range(0, len(content), PAGE_SIZE):
        page = content[offset : offset + PAGE_SIZE]
        is_single_leaf = struct.unpack_from("<QH2xI", page) == (offset // PAGE_SIZE, 2, 0)
        if is_single_leaf and b"filler/20" in page:
            zero_block(path, offset)

    assert "records may be absent or outdated" in await run_incomplete_salvage(job, tmp_path)
    assert read_backup(tmp_path, job.job_id).backup.versions == records


@pytest.mark.parametrize("damage", ["key", "value", "branch_pages"])
async def test_damage_around_the_last_job_record_costs_no_version(job, tmp_path, damage):
    records = await publish_versions(job, 1)
    await job.operator.stop_job(job.job_id)
    await asyncio.to_thread(job.cluster.stop)
    config, key = read_coordinator_config(job), JOB_PREFIX + job.job_id
    path = MemberDirectory(config).etcd_data_directory / "member/snap/db"
    value = await DatabaseFile(path, config.etcd_prefix).read_value(key)
    content = bytearray(path.read_bytes())
    if damage == "branch_pages":
        for offset in range(0, len(content), PAGE_SIZE):
            if struct.unpack_from("<QH", content, offset) == (offset // PAGE_SIZE, 1):
                zero_block(path, offset)
    else:
        pattern = b"%s.{4,20}%s" % (
            re.escape((config.etcd_prefix + key).encode()),
            re.escape(value),
        )
        for match in re.finditer(pattern, bytes(content), re.DOTALL):
            content[match.start() if damage == "key" else match.end() - 1] ^= 1
        path.write_bytes(content)

    assert "is damaged" in await run_incomplete_salvage(job, tmp_path)
    saved = read_backup(tmp_path, job.job_id)
    assert (saved.backup.versions, saved.job.state) == (records, "stopped")


async def test_audit_log_with_a_damaged_key_is_named(job, tmp_path):
    await stop_and_damage_etcd(job, "member/snap/db", HEAD_KEY)

    assert f"{HEAD_KEY} has a damaged key" in await run_incomplete_salvage(job, tmp_path)


@pytest.mark.parametrize("prefix", ["", "changes/keys/"])
async def test_raised_revision_of_an_obsolete_job_record_costs_no_version(job, tmp_path, prefix):
    records = await publish_versions(job, 2)
    await job.operator.stop_job(job.job_id)
    await asyncio.to_thread(job.cluster.stop)
    config = read_coordinator_config(job)
    path = MemberDirectory(config).etcd_data_directory / "member/snap/db"
    key = re.escape((config.etcd_prefix + prefix + JOB_PREFIX + job.job_id).encode())
    content = bytearray(path.read_bytes())
    # A 17-byte revision and a protobuf field header precede the key.
    matches = list(re.finditer(rb"(\0{6}.._\0{7}.)\n." + key, bytes(content), re.DOTALL))
    oldest_revision = min(match[1] for match in matches)
    for match in matches:
        if match[1] == oldest_revision:
            content[match.start() + 5] ^= 1
    path.write_bytes(content)

    await salvage_jobs(config, tmp_path)
    saved = read_backup(tmp_path, job.job_id)
    assert (saved.backup.versions, saved.job.state) == (records, "stopped")


async def stop_and_lose_revisions(job, *keys):
    """Lose etcd's log, every deletion, and the last revision of each key in `keys`.

    A free page can likewise keep a value whose deletion is compacted.
    """
    await asyncio.to_thread(job.cluster.stop)
    directory = MemberDirectory(config := read_coordinator_config(job))
    [log], path = (
        directory.log_directory.glob("*.wal"),
        directory.etcd_data_directory / "member/snap/db",
    )
    log.unlink()
    content = re.sub(rb"(?s)(\0{6}.._\0{7}.t)\n", b"\\1\0", path.read_bytes())
    for key in keys:
        pattern = rb"(?s)(\0{6}.._\0{7}.)\n." + (config.etcd_prefix + key).encode()
        revision = max(re.findall(pattern, content))
        content = content.replace(revision + b"\n", revision + b"\0")
    path.write_bytes(content)


async def test_job_whose_deletion_is_lost_is_not_saved(job, tmp_path):
    directory = get_job_directory(job, job.cluster.coordinator_names[0])
    shutil.copytree(directory, tmp_path / "copy")
    await delete_job(job)
    await stop_and_lose_revisions(job, "changes/keys/" + JOB_PREFIX + job.job_id)
    shutil.copytree(tmp_path / "copy", directory, dirs_exist_ok=True)

    saved, errors = await salvage_jobs(read_coordinator_config(job), tmp_path / "backup")
    assert saved == [] and job.job_id not in "".join(errors)


async def test_record_of_a_deleted_job_does_not_replace_a_lost_one(job, tmp_path):
    await delete_job(job)
    await job.create(create_config(1, 1), {"a": [7, 8], "b": [9]})
    records = await publish_versions(job, 5)
    await stop_and_lose_revisions(job, format_version_key(job.job_id, 0))

    [saved], _ = await salvage_jobs(read_coordinator_config(job), tmp_path)
    assert [item.digests for item in saved.backup.versions] == [item.digests for item in records]
    assert saved.missing_blobs == []


async def test_job_is_saved_without_a_release_record_that_has_no_intact_copy(job, tmp_path):
    records = await publish_versions(job, 1)
    await stop_and_damage_etcd(job, "member/snap/db", "webhook_event_count")

    output = await run_incomplete_salvage(job, tmp_path)
    assert f"without its damaged {JOB_PREFIX}{job.job_id}/release" in output
    assert "its releases, its pins and the origin of its initial model" in output
    assert read_backup(tmp_path, job.job_id).backup.versions == records


async def test_lost_release_record_does_not_replace_the_saved_one(job, tmp_path):
    await job.operator.release_version(job.job_id, 0, skip_gate=True)
    saved = await back_up_job(job.operator, job.job_id, tmp_path)
    await publish_versions(job, 1)
    await stop_and_damage_etcd(job, "member/snap/db", "webhook_event_count")

    assert "holds a release of version 0" in await run_incomplete_salvage(job, tmp_path)
    assert read_backup(tmp_path, job.job_id) == saved


async def test_later_write_of_a_job_with_a_similar_id_is_no_damage(job, transport, tmp_path):
    first, second = (Job(job.cluster, transport, job_id) for job_id in ("job-0", "job-1"))
    for other in (first, second):
        await other.create(create_config(1, 1))
    await job.operator.pin_version(first.job_id, 0)
    await asyncio.to_thread(job.cluster.stop)

    assert (await salvage_jobs(read_coordinator_config(job), tmp_path))[1] == []
    assert read_backup(tmp_path, first.job_id).job.pinned_versions == (0,)
