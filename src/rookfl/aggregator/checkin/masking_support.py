"""Refuses an app that can mask updates, but not the exact values that a job needs."""

import asyncio

from async_lru import alru_cache

from rookfl.aggregator.caches import CACHE_TTL_SECONDS, CopySettings, JobCaches, get_copy_settings
from rookfl.core.aggregation.tensor_scales import add_tensor_rules
from rookfl.core.records.manifest import RoundPlan
from rookfl.core.rounds.jobs import Job
from rookfl.core.tensor_roles import decode_model
from rookfl.protocol.device import MASKED_ENCODING, MASKED_EXACT_ENCODING, CheckIn
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.storage.state.view import ClusterView


class MaskingSupport:
    def __init__(self, view: ClusterView, caches: JobCaches) -> None:
        self._view = view
        self._caches = caches
        self._has_exact_values = alru_cache(None, ttl=CACHE_TTL_SECONDS)(self._inspect_model)

    async def check_device(self, job: Job, request: CheckIn) -> None:
        """Such a device would abort every assignment, and so could cost the rounds their quorum."""
        if await self.is_outdated(job, request):
            raise RefusalError(
                ErrorCode.INVALID_REQUEST,
                f"job {job.job_id!r} masks averaged tensors, and encodings lacks "
                f"{MASKED_EXACT_ENCODING!r}; the app needs a client that is newer than 0.5.0",
            )

    async def is_outdated(self, job: Job, request: CheckIn) -> bool:
        if not _lacks_exact_encoding(job, request):
            return False
        return await self._has_exact_values(job.job_id, job.salt, get_copy_settings(job.config))

    async def _inspect_model(self, job_id: str, salt: str, settings: CopySettings) -> bool:
        """`salt` is a part of the cache key. The version is not, because it changes no role."""
        content = await self._caches.load_model(job_id, self._view.snapshot.get_job(job_id).latest)
        model, roles = await asyncio.to_thread(decode_model, settings.config, content)
        return bool(add_tensor_rules(RoundPlan(1.0, 1.0, {}), settings.config, model, roles).exact)


def _lacks_exact_encoding(job: Job, request: CheckIn) -> bool:
    encodings = request.encodings
    lacks_exact = MASKED_ENCODING in encodings and MASKED_EXACT_ENCODING not in encodings
    return job.is_secure and lacks_exact and not job.is_finished
