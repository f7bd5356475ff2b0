"""Backs up while faults occur, restores into a new cluster, and compares it with the histories.

B1: a backup fails only during a fault outside the fault model.
B2: a backup that succeeds has every version that was published before it began.
B3: the restored job has the recorded manifests, unpruned models and release, and verifies.
"""

import asyncio
import subprocess
import sys
import threading
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass
from pathlib import Path

from rookfl.client.http.transport import HttpTransport
from rookfl.client.operator import OperatorClient
from rookfl.cluster.backup.files import read_backup
from rookfl.cluster.local import LocalCluster
from rookfl.core.records.manifest import decode_manifest
from rookfl.core.records.releases import get_last_release, list_served_releases
from rookfl.core.versions.verification import VerificationError
from rookfl.protocol.errors import ProtocolError
from testkit.clusters import create_operator
from tests.robustness.history import (
    Command,
    Exchange,
    Fault,
    Finding,
    History,
    HistoryWriter,
    ReleaseCommand,
    Run,
    get_time,
    read_history,
)
from tests.robustness.index import extract_version
from tests.robustness.release_checks import list_served_versions

_INTERVAL_SECONDS = 1.0


@dataclass(frozen=True)
class Backup:
    start: float
    end: float
    # The backup directory as the command left it.
    directory: Path
    error: str | None

    def overlaps(self, fault: Fault) -> bool:
        return self.start < fault.end + fault.recovery_seconds and fault.start < self.end


class BackupRunner(threading.Thread):
    """Repeats `rookfl backup create` with one directory until `stop`."""

    def __init__(self, cluster_directory: Path, directory: Path) -> None:
        super().__init__(daemon=True)
        self.backups: list[Backup] = []
        self._cluster_directory = cluster_directory
        self._directory = directory
        self._stop_event = threading.Event()

    def run(self) -> None:
        directory = self._directory / "current"
        directory.mkdir(parents=True)
        while not self._stop_event.wait(_INTERVAL_SECONDS):
            start = get_time()
            error = _run_rookfl(self._cluster_directory, "backup", "create", directory)
            copy = directory.with_name(str(len(self.backups)))
            self.backups.append(Backup(start, get_time(), copy, error))
            # The command replaces files and changes none, so hard links preserve this state.
            subprocess.run(["cp", "-al", directory, copy], check=True)

    def stop(self) -> None:
        self._stop_event.set()
        self.join()


def check_backups(backups: list[Backup], directories: list[Path], cluster: LocalCluster) -> None:
    """Add the findings to the histories in `directories`. `cluster` is new and running."""
    for directory in directories:
        history, writer = read_history(directory), HistoryWriter(directory, "backups")
        for promise, message in list_violations(backups, history, cluster):
            writer.write_event(Finding(promise=promise, message=message))


def list_violations(
    backups: list[Backup], history: History, cluster: LocalCluster
) -> Iterator[tuple[str, str]]:
    [run], faults = history.select_events(Run), history.select_events(Fault)
    publications = [
        (exchange.end, read.version)
        for exchange in history.select_events(Exchange)
        if run.job_id in exchange.url and (read := extract_version(exchange))
    ]
    candidates = []
    for backup in backups:
        version = max((number for end, number in publications if end < backup.start), default=None)
        if version is None:
            continue
        if backup.error:
            if all(fault.is_tolerated for fault in faults if backup.overlaps(fault)):
                yield "B1", f"{backup.directory}: {backup.error}"
        elif _read_saved_version(backup, run.job_id) < version:
            yield "B2", f"{backup.directory} lacks version {version}"
        elif any(map(backup.overlaps, faults)):
            candidates.append(backup)
    if not candidates:
        yield "B1", "no backup succeeded during a fault"
        return
    backup = candidates[-1]
    for message in asyncio.run(_restore_backup(backup, history, cluster)):
        yield "B3", f"{backup.directory}: {message}"


def _read_saved_version(backup: Backup, job_id: str) -> int:
    if not (backup.directory / f"{job_id}.json").exists():
        return -1
    return read_backup(backup.directory, job_id).backup.versions[-1].version


async def _restore_backup(backup: Backup, history: History, cluster: LocalCluster) -> list[str]:
    job_id = history.select_events(Run)[0].job_id
    release = get_last_release(read_backup(backup.directory, job_id).job.releases).number
    if error := _run_rookfl(
        cluster.directory,
        *("backup", "restore", backup.directory, job_id, f"--serve-release={release}"),
    ):
        return [error]
    async with HttpTransport(cluster.ca_file) as transport:
        operator = create_operator(cluster, transport)
        try:
            return [message async for message in _compare_job(operator, job_id, backup, history)]
        except (ProtocolError, VerificationError) as error:
            return [str(error)]


async def _compare_job(
    operator: OperatorClient, job_id: str, backup: Backup, history: History
) -> AsyncIterator[str]:
    job, saved_version = await operator.get_job(job_id), _read_saved_version(backup, job_id)
    commands = [item for item in history.select_events(Command) if item.start < backup.end]
    first_version = max((item.version for item in commands if item.name == "prune"), default=0)
    for version in range(saved_version + 1):
        if await operator.get_manifest(job_id, version) != decode_manifest(
            history.manifests[version]
        ):
            yield f"version {version} has another manifest"
        if (
            version >= first_version
            and await operator.get_model(job_id, version) != history.models[version]
        ):
            yield f"version {version} has another model"
    blob_cache: dict[str, bytes] = {}
    for version in job.numbering.list_versions(0, job.latest.version + 1):
        await operator.verify_version(job_id, version, blob_cache)
    if await operator.get_model(job_id, job.latest.version) != history.models[saved_version]:
        yield f"the latest version lacks the model of version {saved_version}"
    if job.latest.version < len(history.manifests):
        yield f"version {job.latest.version} is published again"

    models = [release.model for release in list_served_releases(job.releases)]
    versions = [model.version if model else None for model in models]
    digests = dict(enumerate(decode_manifest(item).model_digest for item in history.manifests))
    release_commands = history.select_events(ReleaseCommand)
    expected = list_served_versions(release_commands, digests, backup.start, backup.end)
    if versions not in expected:
        yield f"the released versions are {versions}; expected one of {expected}"
    for model in filter(None, models):
        if await operator.get_model(job_id, model.version) != history.models[model.version]:
            yield f"the released version {model.version} has another model"


def _run_rookfl(cluster_directory: Path, *arguments: str | Path) -> str | None:
    """Return the error output if the command fails."""
    command = [sys.executable, "-m", "rookfl", *arguments, f"--cluster={cluster_directory}"]
    result = subprocess.run(command, capture_output=True, text=True)
    return f"exit code {result.returncode}: {result.stderr}" if result.returncode else None
