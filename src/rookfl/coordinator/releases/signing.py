"""Keeps every release that a device can get signed with the current `release.key`."""

import asyncio
import contextlib

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import structs

from rookfl.auth.signing_keys import format_public_key
from rookfl.coordinator.releases.release_key import ReleaseKey
from rookfl.core.records.releases import History, Release, format_manifest
from rookfl.protocol.errors import ProtocolError
from rookfl.storage.state import records
from rookfl.storage.state.events import isolate_errors
from rookfl.storage.state.view import ClusterView

_INTERVAL_SECONDS = 1.0


class ReleaseSigner:
    def __init__(self, view: ClusterView, release_key: ReleaseKey | None) -> None:
        self._view = view
        self._release_key = release_key
        # By job ID: the last public key and history that needed no new signature.
        self._checked: dict[str, tuple[str, History]] = {}

    async def read_key(self) -> Ed25519PrivateKey | None:
        """A cluster from before 0.6.0 has no key until its files are generated again."""
        return await self._release_key.load_key() if self._release_key else None

    async def run(self) -> None:
        """An upgrade, a rotation of the key and a restore leave releases with other signatures."""
        while True:
            await asyncio.sleep(_INTERVAL_SECONDS)
            with isolate_errors("the signing of releases"), contextlib.suppress(ProtocolError):
                await self._sign_jobs()

    async def _sign_jobs(self) -> None:
        """Every coordinator reads its key, so that the cluster learns of a rotation at once."""
        view = self._view
        job_ids = [
            job.job_id
            for job in view.snapshot.jobs.values()
            if job.releases
            and job.is_upgraded
            and view.snapshot.get_job_assignment(job.job_id).is_led_by(view.node)
        ]
        self._checked = {key: self._checked[key] for key in job_ids if key in self._checked}
        if key := await self.read_key():
            for job_id in job_ids:
                with isolate_errors(f"the signing of {job_id}"), contextlib.suppress(ProtocolError):
                    await self._sign_job(key, job_id)

    async def _sign_job(self, key: Ed25519PrivateKey, job_id: str) -> None:
        snapshot, job_key = self._view.snapshot, records.JOB_PREFIX + job_id
        job = snapshot.get_job(job_id)
        if (state := (format_public_key(key), job.releases)) == self._checked.get(job_id):
            return
        if (signed := sign_releases(key, job_id, job.releases)) == job.releases:
            self._checked[job_id] = state
            # Signing 16 releases takes about a millisecond.
            await asyncio.sleep(0)
        else:
            changed = structs.replace(job, releases=signed)
            await self._view.commit(snapshot.get_expected(job_key), {job_key: changed})


def sign_releases(key: Ed25519PrivateKey | None, job_id: str, history: History) -> History:
    """Ed25519 is deterministic, so a release that `key` has signed stays equal."""

    def sign_release(release: Release) -> Release:
        if key is None or release.model is None or release.is_withdrawn:
            return release
        fields = release.model.version, release.model.served_file, release.artifacts or {}
        return structs.replace(release, signature=key.sign(format_manifest(job_id, *fields)).hex())

    return tuple(map(sign_release, history))
