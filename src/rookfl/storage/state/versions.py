"""A job's version records: recent ones in etcd, and earlier ones in blobs of one page each.

Keys and pages count the versions by index, so the numbers that a restore skips take no space.
"""

from collections.abc import Awaitable, Callable, Iterable

import msgspec

from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.storage.blobs import PAGES_VERSION
from rookfl.storage.etcd.transactions import MetadataStore, Transaction
from rookfl.storage.state import records
from rookfl.system.serialization.unknown_fields import Fields, convert_fields, export_fields

# The keys of one page of versions differ only in this many final digits.
_PAGE_DIGIT_COUNT = 2
PAGE_SIZE: int = 10**_PAGE_DIGIT_COUNT


class MissingVersionError(UnavailableError):
    """A version's record is absent, as it is from an etcd member that has damaged its key."""


class VersionIndex:
    """Methods raise `UnavailableError` if the job has been deleted since `job` was read."""

    def __init__(
        self, store: MetadataStore, read_blob: Callable[[BlobId], Awaitable[bytes]]
    ) -> None:
        self._store = store
        self._read_blob = read_blob

    async def read_version(self, job: Job, version: int) -> VersionRecord:
        if not 0 <= version <= job.latest.version:
            raise RefusalError(
                ErrorCode.NOT_FOUND,
                f"job {job.job_id!r} has no version {version}; the latest is {job.latest.version}",
            )
        if not job.has_version(version):
            message = f"job {job.job_id!r} has no version {version}; a restore has skipped it"
            raise RefusalError(ErrorCode.NOT_FOUND, message)
        if version >= job.recent_versions[0].version:
            return job.recent_versions[version - job.recent_versions[0].version]
        page_index, key = get_page_index(job, version), format_record_key(job, version)
        found = await self._read_unpaged_versions(job, page_index, key) or [
            convert_fields(fields, VersionRecord)
            for fields in await self._read_page_blob(job, page_index)
            if fields["version"] == version
        ]
        if not found or found[0].version != version:
            raise MissingVersionError(f"job {job.job_id!r} lacks the record of version {version}")
        return found[0]

    async def read_page(self, job: Job, page_index: int) -> list[VersionRecord]:
        """Only a blob that a release up to 0.5.0 has stored can lack a record."""
        prefix = format_page_prefix(job.job_id, page_index)
        unpaged = await self._read_unpaged_versions(job, page_index, prefix)
        versions = unpaged or [
            convert_fields(fields, VersionRecord)
            for fields in await self._read_page_blob(job, page_index)
        ]
        # An interrupted restore can leave records of later versions.
        by_version = {record.version: record for record in versions}
        numbers = list_page_versions(job, page_index)
        if unpaged and (missing := [number for number in numbers if number not in by_version]):
            raise MissingVersionError(
                f"etcd sent page {page_index} of job {job.job_id!r} without version {missing[0]}"
            )
        return [by_version[number] for number in numbers if number in by_version]

    async def read_all_versions(
        self, job: Job, first_version: int = 0, max_count: int | None = None
    ) -> list[VersionRecord]:
        indices = job.numbering.list_indices(first_version, job.latest.version + 1)[:max_count]
        return [
            record
            for page_index in list_page_indices(indices)
            for record in await self.read_page(job, page_index)
            if job.numbering.get_index(record.version) in indices
        ]

    async def read_page_id(self, job: Job, page_index: int) -> BlobId:
        key = format_page_key(job.job_id, page_index)
        if (digest := await self._store.read_value(key)) is None:
            raise MissingVersionError(f"job {job.job_id!r} has no page {page_index} of versions")
        return job.create_blob_id(PAGES_VERSION, records.decode_record(digest, str))

    async def _read_unpaged_versions(
        self, job: Job, page_index: int, prefix: str
    ) -> list[VersionRecord]:
        """Return no record if the page has left etcd, which `job` may be too old to show."""
        if page_index < job.version_page_count:
            return []
        contents = (await self._store.transact(Transaction(prefix))).values()
        try:
            return [records.decode_record(content, VersionRecord) for content in contents]
        except ValueError as error:
            message = f"etcd has sent a damaged version record of job {job.job_id!r}: {error}"
            raise UnavailableError(message) from error

    async def _read_page_blob(self, job: Job, page_index: int) -> list[Fields]:
        content = await self._read_blob(await self.read_page_id(job, page_index))
        return msgspec.json.decode(content, type=list[Fields])


def get_page_index(job: Job, version: int) -> int:
    return job.numbering.get_index(version) // PAGE_SIZE


def list_page_indices(version_indices: range) -> range:
    return range(version_indices.start // PAGE_SIZE, (version_indices.stop - 1) // PAGE_SIZE + 1)


def list_page_versions(job: Job, page_index: int) -> list[int]:
    indices = range(PAGE_SIZE * page_index, job.latest_index + 1)[:PAGE_SIZE]
    return list(map(job.numbering.get_version, indices))


def format_record_key(job: Job, version: int) -> str:
    return records.format_version_key(job.job_id, job.numbering.get_index(version))


def encode_page(versions: Iterable[VersionRecord]) -> bytes:
    return msgspec.json.encode([export_fields(record) for record in versions])


def format_page_prefix(job_id: str, page_index: int) -> str:
    """Return the common prefix of the keys of the page's versions."""
    return records.format_version_key(job_id, PAGE_SIZE * page_index)[:-_PAGE_DIGIT_COUNT]


def format_page_key(job_id: str, page_index: int) -> str:
    """This key holds the digest of the page's blob."""
    return f"{records.format_version_prefix(job_id)}pages/{page_index:014}"
