"""The `[artifact_store]`: the CDN's files in an S3 bucket (journal/artifact-store.md)."""

import asyncio
import contextlib
import logging
import secrets
import textwrap
import time
from collections.abc import Awaitable, Callable, Coroutine
from typing import TypeVar

from async_lru import alru_cache

from rookfl.aggregator.downloads.cdn import CdnOrigin, FileId
from rookfl.core.records.releases import ReleasedModel, list_pinned_files
from rookfl.protocol.cdn import FILE_CACHE_CONTROL
from rookfl.protocol.device import CDN_FILE_PATH
from rookfl.protocol.errors import ProtocolError, RefusalError
from rookfl.storage.objects import DamagedObjectError, FileMetadata, ObjectStore
from rookfl.storage.state.view import ClusterView
from rookfl.system.errors import ObjectStoreError
from rookfl.system.tasks import start_daemon_thread, start_task

logger = logging.getLogger(__name__)

Result = TypeVar("Result")
FileLoader = Callable[[ReleasedModel], Awaitable[bytes]]

# A key is the file's path on the CDN.
_KEY_PREFIX = CDN_FILE_PATH.format(name="").removeprefix("/")
_CHECK_INTERVAL_SECONDS = 5.0
_SLOW_PROBE_SECONDS = 3.0
# Of a round's file, and of a release's before its announcement or after its withdrawal.
_OBJECT_LIFETIME_SECONDS = 600.0
# For this long, a repeated release command finds its file stored.
_CONFIRMATION_LIFETIME_SECONDS = 60.0
# Further files of rounds are skipped. The CDN then gets them from an aggregator.
_MAX_UPLOAD_COUNT = 16
_MAX_PROBLEM_LENGTH = 400


class ArtifactBucket:
    """No device request waits for a method of this class."""

    def __init__(self, view: ClusterView, cdn: CdnOrigin, url: str) -> None:
        self._view = view
        self._cdn = cdn
        self._store = ObjectStore(url)
        view.status.artifact_store_url = self._store.url
        self._uploads = set[asyncio.Task[None]]()
        self._store_once = alru_cache(None, ttl=_CONFIRMATION_LIFETIME_SECONDS)(self._store_release)
        # By key: the listing's entry of each release file that this process has read back.
        self._verified_objects: dict[str, FileMetadata] = {}

    def request_upload(self, file_id: FileId, content: bytes) -> None:
        """Start to store a file of a round."""

        async def upload_file() -> None:
            ciphertext = await self._cdn.encrypt_file(file_id.digest, content)
            key = self._get_key(file_id)
            await self._run_request(
                lambda: self._store.write_object(key, bytes(ciphertext), FILE_CACHE_CONTROL)
            )

        if len(self._uploads) < _MAX_UPLOAD_COUNT:
            self._start_upload(upload_file())

    async def store_release(self, job_id: str, file: ReleasedModel, load_file: FileLoader) -> str:
        """Return "" once the file is read back, or soon why it is not. The upload continues."""

        async def store_file() -> None:
            await self._store_once(job_id, file, load_file)

        task = self._start_upload(store_file())
        await asyncio.wait([task], timeout=self._view.timeout_seconds / 4)
        if task.done():
            return str(task.exception() or "")
        problem = self._view.status.artifact_store_problem
        return problem or f"object store {self._store.url}: the upload has not ended"

    async def run(self, load_file: FileLoader) -> None:
        async with asyncio.TaskGroup() as task_group:
            task_group.create_task(_repeat_check(self._probe_store))
            task_group.create_task(_repeat_check(lambda: self._maintain_objects(load_file)))

    async def _probe_store(self) -> None:
        key, problem = f"probes/{self._view.node.name}", f"object store {self._store.url}: "
        problem += f"a write and a read have taken over {_SLOW_PROBE_SECONDS:g} s"
        timer = asyncio.get_running_loop().call_later(
            _SLOW_PROBE_SECONDS, self._report_problem, problem
        )
        try:
            await self._run_request(self._write_verified, key, secrets.token_bytes(32))
        finally:
            timer.cancel()
        if timer.when() > asyncio.get_running_loop().time():
            self._report_problem(None)

    async def _maintain_objects(self, load_file: FileLoader) -> None:
        """One aggregator deletes expired objects, and repairs those of releases."""
        snapshot = self._view.snapshot
        nodes = snapshot.get_store_aggregators().get(self._store.url, [])
        if nodes[:1] != [self._view.node] or snapshot.unreadable_jobs:
            return
        objects = await self._run_request(self._store.list_objects, _KEY_PREFIX.removesuffix("/"))
        files = {
            self._get_key(FileId(job.job_id, file.served_file.digest)): (job.job_id, file)
            for job in snapshot.jobs.values()
            for file in list_pinned_files(job.job_id, job.releases)
        }
        expired_keys = [
            key
            for key, item in objects.items()
            if item.modified_unix_time < time.time() - _OBJECT_LIFETIME_SECONDS
            and key not in files
            and self._is_own_key(key)
        ]
        if expired_keys:
            await self._run_request(self._store.delete_objects, expired_keys)
        verified = {k: item for k, item in self._verified_objects.items() if objects.get(k) == item}
        self._verified_objects = verified
        for key in files.keys() - verified.keys():
            job_id, file = files[key]
            try:
                stored = await self._run_request(self._store.read_object, key)
            except DamagedObjectError:
                stored = None
            if stored and await self._cdn.is_file_intact(file.served_file.digest, stored.content):
                verified |= {key: objects[key]} if key in objects else {}
                continue
            if stored:
                self._report_problem(f"object store {self._store.url}: {key} had wrong bytes")
            # A file that the coordinators have lost must not delay the others.
            with contextlib.suppress(ProtocolError):
                await self._store_release(job_id, file, load_file)

    async def _store_release(self, job_id: str, file: ReleasedModel, load_file: FileLoader) -> None:
        file_id = FileId(job_id, file.served_file.digest)
        ciphertext = await self._cdn.encrypt_file(file_id.digest, await load_file(file))
        await self._run_request(
            lambda: self._write_verified(self._get_key(file_id), bytes(ciphertext))
        )

    def _write_verified(self, key: str, content: bytes) -> None:
        """Blocks."""
        self._store.write_object(key, content, FILE_CACHE_CONTROL)
        if (stored := self._store.read_object(key)) is None or stored.content != content:
            raise ObjectStoreError(f"object store {self._store.url}: {key} has wrong bytes")

    async def _run_request(self, function: Callable[..., Result], *arguments: object) -> Result:
        """A stalled request must neither occupy the loop's threads nor delay the node's exit."""
        try:
            return await asyncio.wrap_future(start_daemon_thread(lambda: function(*arguments)))
        except ObjectStoreError as error:
            self._report_problem(str(error))
            raise

    def _report_problem(self, problem: str | None) -> None:
        status = self._view.status
        if problem and not status.artifact_store_problem:
            logger.warning("%s", problem)
        status.artifact_store_problem = problem and textwrap.shorten(problem, _MAX_PROBLEM_LENGTH)

    def _start_upload(self, upload: Coroutine[None, None, None]) -> asyncio.Task[None]:
        self._uploads.add(task := start_task(upload))
        task.add_done_callback(self._uploads.discard)
        return task

    def _get_key(self, file_id: FileId) -> str:
        return _KEY_PREFIX + self._cdn.format_name(file_id)

    def _is_own_key(self, key: str) -> bool:
        try:
            return bool(self._cdn.parse_name(key.removeprefix(_KEY_PREFIX)))
        except RefusalError:
            return False


async def _repeat_check(check: Callable[[], Awaitable[None]]) -> None:
    while True:
        with contextlib.suppress(ObjectStoreError):
            await check()
        await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
