"""The copies and differences of a job's published versions, as devices see them.

Nothing is stored. The URL of a file names its derivation, so any aggregator can serve it.
"""

import asyncio
import hmac
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from rookfl.aggregator.artifacts import ArtifactStore
from rookfl.aggregator.caches import JobCaches, get_copy_settings
from rookfl.aggregator.downloads.cdn import FileId
from rookfl.aggregator.downloads.derivation import (
    NEAR,
    PLAIN,
    PREVIEW_GRIDS,
    VARIANTS,
    Copy,
    Derivation,
    FileDeriver,
)
from rookfl.auth.key_rings import derive_key
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.downloads import find_parent
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.device import Difference, ModelVersion
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.storage.state.view import ClusterView

_NO_BASE = "none"
_TAG_SIZE = 8


@dataclass
class _JobIndex:
    # By copy and base.
    descriptions: dict[tuple[Copy, Copy | None], ModelVersion] = field(default_factory=dict)
    # Of the files in `descriptions`.
    derivations: dict[FileId, Derivation] = field(default_factory=dict)
    # By the ID of an invited round: the digests of the copies that its members have prefetched.
    bases: dict[int, set[str]] = field(default_factory=dict)
    # The job as it will be if the version of the last `prepare_files` is published.
    staged_job: Job | None = None


class DifferenceService:
    def __init__(
        self, view: ClusterView, caches: JobCaches, artifacts: ArtifactStore, deriver: FileDeriver
    ) -> None:
        self._view = view
        self._caches = caches
        self._artifacts = artifacts
        self._deriver = deriver
        self._indices: dict[str, _JobIndex] = {}
        view.events.job_listeners.append(self._evict_descriptions)

    async def describe_copy(self, job: Job, kind: str, base: Copy | None) -> ModelVersion | None:
        """Return the latest version's copy with its difference, or None if it has no copies."""
        copy = _select_copy(job, job.latest, kind)
        if description := self._get_index(job).descriptions.get((copy, base)):
            return description
        derivation = Derivation(copy, True, None if copy == base else base)
        if (file := await self._deriver.load_file(derivation)) is None:
            return None
        index, difference = self._get_index(job), None
        if copy != base:
            name = f"{copy.name}-{base.name if base and file.base_digest else _NO_BASE}"
            file_id = self._identify_file(job, name, file.digest)
            url, cdn = self._artifacts.locate_file(file_id)
            difference = Difference(file.base_digest, file.digest, len(file.content), url, cdn)
            if file_id not in index.derivations and self._deriver.is_owner(job.job_id, copy.kind):
                self._artifacts.distribute_file(file_id, file.content)
            index.derivations[file_id] = derivation
        file_id = self._identify_file(job, copy.name, file.copy_digest)
        index.derivations[file_id] = Derivation(copy)
        url, cdn = self._artifacts.locate_file(file_id)
        description = index.descriptions[copy, base] = ModelVersion(
            copy.record.version, file.copy_digest, file.copy_size, url, difference, cdn
        )
        return description

    def record_base(self, job: Job, round_id: int, digest: str | None) -> None:
        """Call for each waiting member, so that its difference is ready when its round opens."""
        bases = self._get_index(job).bases.setdefault(round_id, set())
        if digest and digest not in bases and self._find_loaded_copy(job, digest):
            bases.add(digest)

    async def find_copy(
        self, job: Job, digest: str | None, variants: Sequence[str] = ()
    ) -> Copy | None:
        """Return the recent copy with `digest`. Of unloaded variants, only `variants` are tried."""
        if digest is None:
            return None
        if copy := self._find_loaded_copy(job, digest):
            return copy
        digests = self._deriver.get_copy_digests
        # The device got it from another aggregator, or from this one before a restart.
        for copy in _iterate_copies(job, variants):
            if copy not in digests(job.job_id):
                await self._deriver.load_file(Derivation(copy, is_difference=True))
            if digests(job.job_id).get(copy) == digest:
                return copy
        return None

    async def load_file(self, file_id: FileId, is_encrypted: bool = False) -> bytes:
        """Return the bytes of an issued URL. Only `is_encrypted` ones may be unpublished."""
        job_id = file_id.job_id
        # The snapshot may lack the version, or have a deleted job with this ID.
        for load_job in (self._view.get_job, self._view.read_job):
            job = await load_job(job_id)
            staged_job = self._get_index(job).staged_job if is_encrypted else None
            for item in filter(None, (job, staged_job)):
                derivation = self._find_derivation(item, file_id)
                file = derivation and await self._deriver.load_file(derivation)
                if file and file.digest == file_id.digest:
                    return file.content
        message = f"no copy of a recent version of job {job_id!r} has this source and digest"
        raise RefusalError(ErrorCode.NOT_FOUND, message)

    async def prepare_files(self, job: Job) -> None:
        """Load the files that the assignments of a round on the latest version will name."""
        self._get_index(job).staged_job = job
        bases = self._list_likely_bases(job)
        await asyncio.gather(
            *(self.describe_copy(job, kind, base) for base in bases for kind in VARIANTS)
        )

    async def prepare_previews(self, job: Job) -> None:
        """Every aggregator must recognize the previews, and a variant's owner needs their bytes."""
        await self._deriver.nearby_peers.measure_domains(job.job_id)
        is_owner = any(self._deriver.is_owner(job.job_id, kind) for kind in VARIANTS)
        for kind in PREVIEW_GRIDS:
            await self.describe_copy(job, kind, None)
            if is_owner:
                await self._deriver.load_file(Derivation(_select_copy(job, job.latest, kind)))

    def _get_index(self, job: Job) -> _JobIndex:
        return self._indices.get(job.job_id) or self._indices.setdefault(job.job_id, _JobIndex())

    def _find_loaded_copy(self, job: Job, digest: str) -> Copy | None:
        # A difference's URL names its base without the settings, so they must be the current ones.
        settings = get_copy_settings(job.config)
        for copy, known_digest in self._deriver.get_copy_digests(job.job_id).items():
            is_match = known_digest == digest and copy.settings == settings
            if is_match and copy.record in job.recent_versions:
                return copy
        return None

    def _list_likely_bases(self, job: Job) -> list[Copy]:
        """Return the parent's near preview, and the files of the next round's members."""
        round_ids = [r.round_id for r in job.live_rounds if r.round_id > job.latest.round_id]
        digests = self._get_index(job).bases.get(min(round_ids, default=0), ())
        copies = [_select_copy(job, record, NEAR) for record in job.recent_versions[-2:-1]]
        copies += filter(None, (self._find_loaded_copy(job, digest) for digest in sorted(digests)))
        loaded_copies = self._deriver.get_copy_digests(job.job_id)
        # A member that holds a variant has it already, or needs a difference to only one.
        return [c for c in dict.fromkeys(copies) if c in loaded_copies and c.kind not in VARIANTS]

    def _find_derivation(self, job: Job, file_id: FileId) -> Derivation | None:
        """Return None unless the file belongs to one of `job.recent_versions`."""
        if issued := self._get_index(job).derivations.get(file_id):
            return issued if issued.copy.record in job.recent_versions else None
        name, _, tag = file_id.source.rpartition("-")
        # Otherwise a device could make this node derive every pair of copies.
        if not hmac.compare_digest(tag.encode(), self._compute_tag(job, name).encode()):
            return None
        # A copy that has been loaded stays available after its parent has left the job's record.
        known_copies = self._deriver.get_copy_digests(job.job_id)
        copies = {
            copy.name: copy
            for copy in (*known_copies, *_iterate_copies(job, VARIANTS))
            if copy.record in job.recent_versions
        }
        copy_name, _, base_name = name.partition("-")
        if copy_name not in copies or base_name not in (*copies, "", _NO_BASE):
            return None
        return Derivation(copies[copy_name], bool(base_name), copies.get(base_name))

    def _identify_file(self, job: Job, name: str, digest: str) -> FileId:
        return FileId(job.job_id, digest, f"{name}-{self._compute_tag(job, name)}")

    def _compute_tag(self, job: Job, name: str) -> str:
        return derive_key(self._caches.get_job_key(job), f"download {name}")[:_TAG_SIZE].hex()

    def _evict_descriptions(self, job_id: str, before: Job | None, job: Job | None) -> None:
        if not (before and job and before.salt == job.salt and (job.is_running or job.live_rounds)):
            self._indices.pop(job_id, None)
            return
        if index := self._indices.get(job_id):
            index.bases = {r.round_id: index.bases.get(r.round_id, set()) for r in job.live_rounds}
        if index and before.latest != job.latest:
            records, index.staged_job = job.recent_versions[-2:], None
            index.descriptions = {
                key: item for key, item in index.descriptions.items() if key[0].record in records
            }
            index.derivations = {
                key: item for key, item in index.derivations.items() if item.copy.record in records
            }


def _select_copy(job: Job, record: VersionRecord, kind: str) -> Copy:
    """A version without a step has only its plain copy, and spacing 0 has no variants."""
    parent = find_parent(job.recent_versions, record)
    if record.version == 0 and record.copy_spacing and not job.is_upgraded:
        # Aggregators of format 6 offer coarse copies of it.
        parent = record
    if parent is None or kind == PLAIN or (kind in VARIANTS and not record.copy_spacing):
        parent, kind = None, PLAIN
    return Copy(job.job_id, record, parent, kind, get_copy_settings(job.config))


def _iterate_copies(job: Job, variants: Sequence[str]) -> Iterator[Copy]:
    """Yield the copies that devices with `variants` may hold, the likely ones first."""
    records = [record for record in reversed(job.recent_versions) if not record.is_lost]
    for kinds in (PREVIEW_GRIDS, variants):
        yield from (_select_copy(job, record, kind) for record in records for kind in kinds)
