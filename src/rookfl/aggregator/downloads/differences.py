"""The copies and differences that this aggregator derives from a job's published versions.

Nothing is stored. The URL of a file names its derivation, so any aggregator can serve it.
"""

import asyncio
import hmac
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from async_lru import alru_cache

from rookfl.aggregator.artifacts import ArtifactStore
from rookfl.aggregator.caches import (
    CACHE_TTL_SECONDS,
    CopySettings,
    DerivedFile,
    JobCaches,
    get_copy_settings,
)
from rookfl.aggregator.downloads.copies import ModelStep
from rookfl.aggregator.downloads.difference_encoder import encode_difference, has_same_layout
from rookfl.auth.key_rings import derive_key
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.downloads import (
    FAR_PREVIEW,
    NEAR_PREVIEW,
    VARIANT_COUNT,
    Grid,
    find_parent,
)
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.device import Difference, ModelVersion
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.storage.state.view import ClusterView

# The kinds of copies. Each other kind is the decimal index of a variant.
PLAIN, NEAR, FAR = "plain", "near", "far"
VARIANTS = tuple(map(str, range(VARIANT_COUNT)))
_PREVIEW_GRIDS = {NEAR: NEAR_PREVIEW, FAR: FAR_PREVIEW}
_NO_BASE = "none"
_TAG_SIZE = 8
# Each step holds two float32 models, and is needed only just after a publication.
_STEP_CACHE_SIZE = 2
_STEP_TTL_SECONDS = 30


class Copy(NamedTuple):
    """Everything that determines the bytes of a copy. A plain one has no `parent`."""

    job_id: str
    record: VersionRecord
    parent: VersionRecord | None
    kind: str
    settings: CopySettings

    @property
    def name(self) -> str:
        return f"{self.record.version}.{self.kind}"


class DifferenceService:
    def __init__(self, view: ClusterView, caches: JobCaches, artifacts: ArtifactStore) -> None:
        self._view = view
        self._caches = caches
        self._artifacts = artifacts
        self._load_step = alru_cache(_STEP_CACHE_SIZE, ttl=_STEP_TTL_SECONDS)(self._derive_step)
        cache = alru_cache(maxsize=None, ttl=CACHE_TTL_SECONDS)
        self._load_copy = cache(self._derive_copy)
        self._load_difference = cache(self._derive_difference)
        # By job ID: each derived copy's digest, and each difference's copy and base. Copies can
        # have equal digests, as the variants do after a small step.
        self._copies: defaultdict[str, dict[Copy, str]] = defaultdict(dict)
        self._differences: defaultdict[str, set[tuple[Copy, Copy | None]]] = defaultdict(set)
        # By job ID: the version of the last assignment, and the age in versions and the kind of
        # each preview that this version's assignments were based on.
        self._used_bases: dict[str, tuple[int, set[tuple[int, str]]]] = {}
        view.events.job_listeners.append(self._evict_files)

    async def describe_copy(self, job: Job, kind: str, base: Copy | None) -> ModelVersion | None:
        """Return the latest version's copy with its difference, or None if it has no copies."""
        copy = _select_copy(job, job.latest, kind)
        if (file := await self._load_copy(copy)) is None:
            return None
        url = self._format_url(job, copy.name, file)
        if copy == base:
            return ModelVersion(copy.record.version, file.digest, len(file.content), url)
        difference, base_digest = await self._load_difference(copy, base)
        source = f"{copy.name}-{base.name if base and base_digest else _NO_BASE}"
        description = Difference(
            base_digest,
            difference.digest,
            len(difference.content),
            self._format_url(job, source, difference),
        )
        return ModelVersion(copy.record.version, file.digest, len(file.content), url, description)

    def record_base(self, job: Job, base: Copy | None) -> None:
        """Call for each assignment, so that the next version's differences are ready in time."""
        version = job.latest.version
        if job.job_id not in self._used_bases or self._used_bases[job.job_id][0] < version:
            self._used_bases[job.job_id] = version, set()
        if base and base.kind in _PREVIEW_GRIDS:
            self._used_bases[job.job_id][1].add((version - base.record.version, base.kind))

    async def find_copy(self, job: Job, digest: str | None) -> Copy | None:
        """Return the copy of a recent version that has `digest`."""
        if digest is None:
            return None
        # A difference's URL names its base without the settings, so they must be the current ones.
        settings = get_copy_settings(job.config)
        for copy, known_digest in self._copies.get(job.job_id, {}).items():
            is_match = known_digest == digest and copy.settings == settings
            if is_match and copy.record in job.recent_versions:
                return copy
        # The device got it from another aggregator, or from this one before a restart.
        for copy in _iterate_copies(job):
            if (file := await self._load_copy(copy)) and file.digest == digest:
                return copy
        return None

    async def load_file(self, job_id: str, source: str, digest: str) -> bytes:
        """Return the bytes of a URL that an aggregator has issued."""
        name, _, tag = source.rpartition("-")
        # The snapshot may lack the version, or have a deleted job with this ID.
        for load_job in (self._view.get_job, self._view.read_job):
            job = await load_job(job_id)
            # Otherwise a device could make this node derive every pair of copies.
            if hmac.compare_digest(tag.encode(), self._compute_tag(job, name).encode()):
                file = await self._find_file(job, name)
                if file and file.digest == digest:
                    return file.content
        message = f"no copy of a recent version of job {job_id!r} has this source and digest"
        raise RefusalError(ErrorCode.NOT_FOUND, message)

    async def prepare_files(self, job: Job) -> None:
        """Derive the files that the assignments of a round on the latest version will name."""
        bases = self._list_likely_bases(job)
        await asyncio.gather(
            *(self.describe_copy(job, kind, base) for base in bases for kind in VARIANTS)
        )

    async def prepare_previews(self, job: Job) -> None:
        """Every aggregator must recognize the previews when their devices return."""
        for kind in _PREVIEW_GRIDS:
            await self._load_copy(_select_copy(job, job.latest, kind))

    def _list_likely_bases(self, job: Job) -> list[Copy]:
        """Return the parent's near preview, and previews as old as the last cohort's."""
        records = {job.latest.version - record.version: record for record in job.recent_versions}
        _, used_bases = self._used_bases.get(job.job_id, (0, set()))
        bases = sorted({(1, NEAR), *used_bases})
        previews = (_select_copy(job, records[lag], kind) for lag, kind in bases if lag in records)
        return [copy for copy in previews if copy in self._copies.get(job.job_id, {})]

    async def _find_file(self, job: Job, name: str) -> DerivedFile | None:
        # A copy that has been derived stays available after its parent has left the job's record.
        # The copies of a staged version must not be served until it is published.
        known_copies = (
            copy for copy in self._copies.get(job.job_id, {}) if copy.record in job.recent_versions
        )
        copies = {copy.name: copy for copy in (*known_copies, *_iterate_copies(job))}
        copy_name, _, base_name = name.partition("-")
        if copy_name not in copies or base_name not in (*copies, "", _NO_BASE):
            return None
        file = await self._load_copy(copies[copy_name])
        if file is None or not base_name:
            return file
        return (await self._load_difference(copies[copy_name], copies.get(base_name)))[0]

    def _format_url(self, job: Job, name: str, file: DerivedFile) -> str:
        source = f"{name}-{self._compute_tag(job, name)}"
        return self._artifacts.format_url(job.job_id, file.digest, source)

    def _compute_tag(self, job: Job, name: str) -> str:
        return derive_key(self._caches.get_job_key(job), f"download {name}")[:_TAG_SIZE].hex()

    async def _derive_step(
        self, job_id: str, record: VersionRecord, parent: VersionRecord, settings: CopySettings
    ) -> ModelStep:
        content = await self._caches.load_model(job_id, record)
        parent_content = None if parent == record else await self._caches.load_model(job_id, parent)
        return await asyncio.to_thread(ModelStep, settings.config, content, parent_content)

    async def _derive_copy(self, copy: Copy) -> DerivedFile | None:
        job_id, record, parent, kind, settings = copy
        if parent is None:
            file = await self._caches.load_plain_copy(job_id, record, settings)
        else:
            step = await self._load_step(job_id, record, parent, settings)
            grid = _PREVIEW_GRIDS.get(kind) or Grid(record.copy_spacing or 0.0, variant=int(kind))
            file = await asyncio.to_thread(lambda: DerivedFile.from_copy(step.encode_copy(grid)))
        if file:
            self._copies[job_id][copy] = file.digest
        return file

    async def _derive_difference(
        self, copy: Copy, base: Copy | None
    ) -> tuple[DerivedFile, str | None]:
        """Return the difference, and its base's digest unless it has no base."""
        file, base_file = await self._load_copy(copy), base and await self._load_copy(base)
        assert file is not None
        base_content = base_digest = None
        if base_file and has_same_layout(file.content, base_file.content):
            base_content, base_digest = base_file.content, base_file.digest
        difference = await asyncio.to_thread(
            lambda: DerivedFile.from_content(encode_difference(file.content, base_content))
        )
        self._differences[copy.job_id].add((copy, base))
        return difference, base_digest

    def _evict_files(self, job_id: str, before: Job | None, job: Job | None) -> None:
        is_active = job is not None and (job.is_running or bool(job.live_rounds))
        if is_active and job and before and before.recent_versions == job.recent_versions:
            return
        records = job.recent_versions if job and is_active else []
        for copy in list(self._copies.get(job_id, ())):
            # A variant is a base only for the round after the one that it was prefetched for.
            if copy.record not in (records[-2:] if copy.kind in VARIANTS else records):
                del self._copies[job_id][copy]
                self._load_copy.cache_invalidate(copy)
        for pair in list(self._differences.get(job_id, ())):
            if pair[0].record not in records[-2:]:
                self._differences[job_id].remove(pair)
                self._load_difference.cache_invalidate(*pair)
        if not records:
            self._copies.pop(job_id, None)
            self._differences.pop(job_id, None)
            self._used_bases.pop(job_id, None)


def _select_copy(job: Job, record: VersionRecord, kind: str) -> Copy:
    """A version without a step has only its plain copy, and spacing 0 has no variants."""
    parent = find_parent(job.recent_versions, record)
    if parent is None or kind == PLAIN or (kind in VARIANTS and not record.copy_spacing):
        parent, kind = None, PLAIN
    return Copy(job.job_id, record, parent, kind, get_copy_settings(job.config))


def _iterate_copies(job: Job) -> Iterator[Copy]:
    """Yield the copies that devices may hold, the likely ones first."""
    records = [record for record in reversed(job.recent_versions) if not record.is_lost]
    for kinds in (_PREVIEW_GRIDS, VARIANTS):
        yield from (_select_copy(job, record, kind) for record in records for kind in kinds)
