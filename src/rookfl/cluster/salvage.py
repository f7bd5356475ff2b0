"""Backups from the disk of one stopped coordinator, for when a majority has lost its disks."""

import asyncio
import contextlib
import shutil
import socket
import tempfile
from collections.abc import AsyncIterator, Iterable, Iterator
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

from rookfl.auth.certificates import CertificateAuthority
from rookfl.cluster.audit import save_audit_log
from rookfl.cluster.backup.directories import (
    DirectoryAddress,
    open_directory,
)
from rookfl.cluster.backup.files import BackupFile
from rookfl.cluster.backup.saving import write_backup
from rookfl.cluster.directory import CA_FILE, CERTIFICATE_FILE, KEY_FILE
from rookfl.cluster.job_recovery import recover_job
from rookfl.cluster.local import choose_loopback_address, find_free_ports
from rookfl.core.records.identifiers import BlobId
from rookfl.core.rounds.jobs import Job
from rookfl.etcd_supervisor.binary import resolve_etcd_binary
from rookfl.etcd_supervisor.log_checkpoint import is_log_intact
from rookfl.etcd_supervisor.member_state import MemberDirectory
from rookfl.etcd_supervisor.process import create_tls_flags, run_etcd
from rookfl.node.config import CoordinatorConfig, EtcdMemberConfig, PeerTlsConfig, format_url
from rookfl.node.sessions import create_session
from rookfl.protocol.administration import JobBackup
from rookfl.protocol.errors import ProtocolError, UnavailableError
from rookfl.storage.blobs import BlobStore
from rookfl.storage.etcd.database_file import DatabaseFile
from rookfl.storage.etcd.gateway import EtcdStore
from rookfl.storage.etcd.transactions import Entry, MetadataStore, Transaction
from rookfl.storage.state import records
from rookfl.storage.state.audit import HEAD_KEY, get_head, read_audit_page
from rookfl.storage.state.evaluations import (
    format_evaluation_key,
    format_evaluation_prefixes,
    get_retained_ids,
    read_evaluations,
)
from rookfl.storage.state.job_records import parse_job_id
from rookfl.storage.state.snapshot import Snapshot, update_snapshot
from rookfl.storage.state.tombstones import Tombstone, compute_lineage_digest, format_tombstone_key
from rookfl.storage.state.version_recovery import VersionRecovery
from rookfl.system.errors import ClusterError

_START_TIMEOUT_SECONDS = 120.0
_REQUEST_TIMEOUT_SECONDS = 10.0
_CONNECT_TIMEOUT_SECONDS = 2.0
_RETRY_SECONDS = 0.2


async def salvage_jobs(
    config: CoordinatorConfig, directory: DirectoryAddress
) -> tuple[list[BackupFile], list[str]]:
    """Return the backups written and the errors of the rest. The source data is not changed."""
    has_data = MemberDirectory(config).has_etcd_data() or _get_database_path(config).exists()
    if config.etcd_member is None or not has_data:
        raise ClusterError(f"{config.name} has no etcd data in {config.data_directory}")
    _check_members_are_stopped(config.etcd_member)
    blobs, saved_blobs = BlobStore(config.data_directory / "blobs"), open_directory(directory)

    async def read_blob(blob_id: BlobId) -> bytes | None:
        return blobs.read_blob(blob_id)

    async def read_archived_blob(blob_id: BlobId) -> bytes | None:
        return blobs.read_blob(blob_id) or saved_blobs.read_blob(blob_id)

    backup_files, errors = [], list[str]()
    database = DatabaseFile(_get_database_path(config), config.etcd_prefix)
    if database.is_damaged:
        errors.append("etcd's database is damaged, so records may be absent or outdated")
    async with contextlib.AsyncExitStack() as stack:
        try:
            _check_log(MemberDirectory(config))
            store: MetadataStore
            store = await stack.enter_async_context(_serve_copy(config, config.etcd_member))
            state = await store.run_transaction(Transaction(records.STATE_PREFIX))
        except (ClusterError, UnavailableError, OSError, ValueError) as error:
            store, state = (
                database,
                await database.run_transaction(Transaction(records.STATE_PREFIX)),
            )
            errors.append(
                f"{error}, so only its database file was read, which may lack the last changes"
            )
        snapshot, job_entries = _decode_state(state.entries)
        jobs, reasons, damages = dict[str, Job](), dict[str, str](), dict[str, str]()
        for job_id in sorted({*blobs.list_job_ids(), *map(parse_job_id, job_entries)}):
            try:
                # Blobs can outlast the deletion of a job, but version records cannot.
                entry = job_entries.get(records.JOB_PREFIX + job_id)
                prefix = records.format_version_prefix(job_id)
                if entry or database.is_damaged or await store.transact(Transaction(prefix)):
                    job, damage = recover_job(job_id, job_entries, database)
                    if database.is_damaged and await _apply_tombstone(job, database, blobs):
                        continue
                    jobs[job_id] = job
                    if damage:
                        damages[job_id] = damage
            except (ProtocolError, ValueError) as error:
                reasons[job_id] = str(error)
        for key in _list_damaged_keys(jobs.values(), database):
            errors.append(f"the last change of {key} has a damaged key, and is not saved")
        for job in jobs.values():
            try:
                # No other member could supply a damaged record.
                damage_errors = UnavailableError, ValueError
                recovery = VersionRecovery(store, job, read_archived_blob, damage_errors)
                versions, key_id = await recovery.read_versions(), snapshot.get_cluster_key_id()
                job_record = records.encode_record(job)
                backup = JobBackup(job_record, versions, key_id, False, recovery.rebuilt_versions)
                evaluations = []
                for number in get_retained_ids(job):
                    try:
                        if not (found := await read_evaluations(store, job, [number])):
                            raise ValueError("etcd has no record of it")
                        evaluations += found
                    except damage_errors as error:
                        errors.append(f"job {job.job_id!r} lacks evaluation {number}: {error}")
                is_snapshot = (
                    store is not database
                    and not (database.is_damaged or job.job_id in damages)
                    and len(evaluations) == len(get_retained_ids(job))
                )
                backup_files.append(
                    await write_backup(
                        backup, read_blob, directory, evaluations, is_snapshot=is_snapshot
                    )
                )
            except (ClusterError, ProtocolError, OSError, ValueError) as error:
                reasons[job.job_id] = str(error)
        errors += [damage for job_id, damage in damages.items() if job_id not in reasons]
        errors += [f"job {job_id!r} is not saved: {reason}" for job_id, reason in reasons.items()]
        try:
            await save_audit_log(partial(read_audit_page, store, get_head(snapshot)), directory)
        except (ClusterError, ProtocolError, OSError, ValueError) as error:
            errors.append(f"the audit log is not saved: {error}")
    return backup_files, errors


def _decode_state(entries: list[Entry]) -> tuple[Snapshot, dict[str, Entry]]:
    """Return a snapshot without jobs, and the entries of the jobs by key.

    A backup needs no record of a node or a shard, so damage to one must not cost a job.
    """
    snapshot, job_entries = Snapshot(), {}
    for entry in entries:
        if (key := entry.key).startswith(records.JOB_PREFIX):
            job_entries[key] = entry
        # Heartbeats precede nodes, and every node of a snapshot needs one.
        elif key.removeprefix(records.NODE_PREFIX) in (key, *snapshot.heartbeats):
            with contextlib.suppress(ValueError):
                snapshot = update_snapshot(snapshot, {key: entry.value})
    return snapshot, job_entries


async def _apply_tombstone(job: Job, database: DatabaseFile, blobs: BlobStore) -> bool:
    """Discard the records of the deleted jobs with this ID. Return whether `job` is one of them."""
    job_id = job.job_id
    reply = await database.run_transaction(Transaction(format_tombstone_key(job_id)))
    try:
        [entry] = reply.entries
        tombstone = records.decode_record(entry.value, Tombstone)
    except ValueError:
        return False
    if job.generation == tombstone.next_generation:
        prefixes = records.format_version_prefix(job_id), *format_evaluation_prefixes(job_id)
        database.discard_entries(prefixes, entry.revision)
    # A tombstone has no checksum, so its generation alone must not cost a job.
    deleted_version = tombstone.last_versions.get(compute_lineage_digest(job), -1)
    if job.generation >= tombstone.next_generation or job.latest.version > deleted_version:
        return False
    if job.last_round_id > tombstone.last_round_id:
        return False
    if blobs.has_generation(job_id, tombstone.next_generation):
        raise ValueError("it has blobs, but only the record of a deleted job with its ID")
    return True


def _list_damaged_keys(jobs: Iterable[Job], database: DatabaseFile) -> Iterator[str]:
    """Yield the keys of the other saved records that change, if their last revision has moved."""
    keys = {format_evaluation_key(job.job_id, n) for job in jobs for n in get_retained_ids(job)}
    keys.add(HEAD_KEY)
    for key in sorted(keys):
        revisions = database.list_revisions(key)
        own = next((item for item in revisions if item.key == key), None)
        if any(
            not own
            or (item.revision > own.revision and item.create_revision == own.create_revision)
            for item in revisions
            if item.key not in keys
        ):
            yield key


def _get_database_path(config: CoordinatorConfig) -> Path:
    return MemberDirectory(config).etcd_data_directory / "member" / "snap" / "db"


def _check_log(directory: MemberDirectory) -> None:
    """etcd starts on a log that has lost its end, and then answers no transaction."""
    checkpoint = directory.read_state().log_checkpoint
    if not (directory.has_etcd_data() and is_log_intact(directory.log_directory, checkpoint)):
        raise ClusterError(f"etcd's log in {directory.log_directory} is damaged")


def _check_members_are_stopped(member: EtcdMemberConfig) -> None:
    """The copy keeps the member's identity, so a running member would take it for the original."""
    for name, url in member.members.items():
        address = urlsplit(url)
        with contextlib.suppress(OSError):
            endpoint = address.hostname, address.port or 0
            socket.create_connection(endpoint, _CONNECT_TIMEOUT_SECONDS).close()
            raise ClusterError(f"{name} is running; stop every coordinator first")


@contextlib.asynccontextmanager
async def _serve_copy(
    config: CoordinatorConfig, member: EtcdMemberConfig
) -> AsyncIterator[EtcdStore]:
    """Run a copy of the member's data as a cluster of one, on a loopback address."""
    host = choose_loopback_address()
    port = next(find_free_ports(host))
    client_url, peer_url = format_url(host, port, True), format_url(host, port + 1, True)
    with tempfile.TemporaryDirectory() as directory:
        copy, tls = Path(directory, "data"), _create_temporary_tls(Path(directory), host)
        shutil.copytree(MemberDirectory(config).etcd_data_directory, copy)
        arguments = [
            *("--force-new-cluster", f"--name={config.name}", f"--data-dir={copy}"),
            *(f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}"),
            f"--listen-peer-urls={peer_url}",
            *(f"--{name}={value}" for name, value in create_tls_flags(tls).items()),
        ]
        process = asyncio.create_task(run_etcd(resolve_etcd_binary(member.binary), arguments))
        try:
            async with create_session(tls) as session:
                store = EtcdStore(
                    session, [client_url], config.etcd_prefix, _REQUEST_TIMEOUT_SECONDS
                )
                deadline = asyncio.get_running_loop().time() + _START_TIMEOUT_SECONDS
                while not await _is_serving(store):
                    if process.done() or asyncio.get_running_loop().time() > deadline:
                        raise ClusterError(f"etcd does not start on the data of {config.name}")
                    await asyncio.sleep(_RETRY_SECONDS)
                yield store
        finally:
            process.cancel()
            await asyncio.wait([process])


def _create_temporary_tls(directory: Path, host: str) -> PeerTlsConfig:
    """Other users of the machine must not read the jobs' secrets, or change the backup."""
    authority = CertificateAuthority.create()
    contents = *authority.issue_certificate("salvage", [host]), authority.issue_own_certificate()
    paths = [directory / name for name in (CERTIFICATE_FILE, KEY_FILE, CA_FILE)]
    for path, content in zip(paths, contents, strict=True):
        path.write_text(content)
    return PeerTlsConfig(*paths)


async def _is_serving(store: EtcdStore) -> bool:
    try:
        await store.transact(Transaction(records.LEADER_KEY))
    except UnavailableError:
        return False
    return True
