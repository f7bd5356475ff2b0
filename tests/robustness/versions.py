"""Saves published versions into a history, and checks that every coordinator supplies them."""

import json
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from rookfl.auth.signing_keys import read_signing_key
from rookfl.client.operator import OperatorClient
from rookfl.core.privacy.holder_noise import draw_noise
from rookfl.core.records.manifest import decode_manifest
from rookfl.core.records.secure import SecureRecord
from rookfl.core.secure.plans import get_max_norm
from rookfl.core.versions.verification import VerificationError
from rookfl.key_holder.noise_source import derive_pair_secret
from rookfl.protocol.errors import ProtocolError
from rookfl.tensors import decode_tensors
from tests.robustness.history import Finding, HistoryWriter, NoiseKey, UnmaskedSum, write_version
from tests.robustness.secure_reports import compute_fingerprint


def _draw_pair_noises(record: SecureRecord, key_files: Sequence[Path]) -> Iterator[np.ndarray]:
    descriptor, keys = record.descriptor, list(map(read_signing_key, key_files))
    shape = descriptor.slice_count, descriptor.value_count
    for key, partner in zip(keys[::2], keys[1::2], strict=True):
        secret = derive_pair_secret(key, partner.public_key().public_bytes_raw())
        arguments = descriptor.attempt.job_id, record.noise, get_max_norm(descriptor)
        yield draw_noise(secret, *arguments, shape[0] * shape[1]).reshape(shape)


def _find_missing_noise(record: SecureRecord, content: bytes, noises: list[np.ndarray]) -> str:
    """P1 subtracts what the product's sampler returns, so it would accept noise of any size."""
    if decode_tensors(content)["mask_tails"].any():
        return "the key holders released the masks of the tail"
    plan = json.loads(record.descriptor.plan)
    max_norm = plan["max_weight"] * plan["scale"] * plan["clip_norm"]
    ratios = [noise.std() / (record.noise.series.noise_multiplier * max_norm) for noise in noises]
    # Six standard errors of a sample's standard deviation.
    if len(noises) != 2 or min(ratios) < 1 - 6 / (2 * noises[0].size) ** 0.5:
        return f"the pairs' noises have {ratios} times the accounted standard deviation"
    return ""


def _fingerprint_sum(
    record: SecureRecord, content: bytes, noises: list[np.ndarray]
) -> list[list[int]]:
    """Return that of each slice without the noise that it must have, and that of the limbs."""
    descriptor, tensors = record.descriptor, decode_tensors(content)
    masks = tensors["mask_words"]
    slices = tensors["sum"][: masks.size].reshape(masks.shape) - masks
    for noise in noises:
        slices -= noise
    low, high = tensors["sum"][masks.size :].reshape(2, -1)
    tail = low + (high << 32) - tensors["mask_tails"].reshape(-1, low.size).sum(0).view(np.int64)
    fingerprints = [compute_fingerprint(words, descriptor.bits) for words in slices]
    return [*fingerprints, compute_fingerprint(tail[len(record.tail) :], 63)]


class VersionArchive:
    def __init__(
        self,
        operator: OperatorClient,
        job_id: str,
        directory: Path,
        holder_key_files: Sequence[Path] = (),
    ) -> None:
        self._holder_key_files = holder_key_files
        self._writer = HistoryWriter(directory, "versions")
        self._operator = operator
        self._job_id = job_id
        self._directory = directory
        self._saved_count = 0

    async def save_versions(self, last_version: int) -> None:
        """Save the manifests and models up to `last_version`. Call it before pruning them."""
        for version in range(self._saved_count, last_version + 1):
            record = await self._operator.get_version(self._job_id, version)
            blobs = [
                await self._operator.get_blob(self._job_id, version, digest)
                for digest in record.permanent_digests
            ]
            write_version(self._directory, version, *blobs)
            manifest = decode_manifest(blobs[0])
            if manifest.secure and record.sum_digest:
                content = await self._operator.get_blob(self._job_id, version, record.sum_digest)
                secure = manifest.secure
                noises = (
                    [*_draw_pair_noises(secure, self._holder_key_files)] if secure.noise else []
                )
                if secure.noise and (cause := _find_missing_noise(secure, content, noises)):
                    message = f"version {version}: {cause}"
                    self._writer.write_event(Finding(promise="D4", message=message))
                fingerprints = _fingerprint_sum(secure, content, noises)
                self._writer.write_event(UnmaskedSum(version=version, fingerprints=fingerprints))
            if record.privacy and record.sum_digest:
                content = await self._operator.get_blob(self._job_id, version, record.sum_digest)
                key = decode_tensors(content)["noise_key"].tobytes()
                self._writer.write_event(NoiseKey(version=version, key=key.hex()))
            self._saved_count = version + 1

    async def check_copies(self, coordinators: list[OperatorClient]) -> None:
        """Save the remaining versions, read each from every coordinator, and verify it."""
        operator, job_id = self._operator, self._job_id
        promise, subject = "P13", "the job"
        try:
            job = await operator.get_job(job_id)
            await self.save_versions(job.latest.version)
            versions = range(job.latest.version + 1)
            for version in versions:
                record = await operator.get_version(job_id, version)
                is_pruned = version < job.first_model_version
                for index, coordinator in enumerate(coordinators):
                    subject = f"version {version} at coordinator {index}"
                    for digest in record.permanent_digests[: 1 if is_pruned else None]:
                        await coordinator.get_blob(job_id, version, digest)
            promise, subject = "P2", "rookfl verify"
            blob_cache: dict[str, bytes] = {}
            for version in versions:
                await operator.verify_version(job_id, version, blob_cache)
        except (ProtocolError, VerificationError) as error:
            self._writer.write_event(Finding(promise=promise, message=f"{subject}: {error}"))
