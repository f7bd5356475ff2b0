"""A device's reads of the latest and the released version."""

import contextlib
from collections.abc import Sequence
from urllib.parse import urlencode

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from rookfl.client.device.state import DeviceState
from rookfl.client.http.failover import (
    format_job_path,
)
from rookfl.core.records.releases import ModelFile, format_manifest
from rookfl.protocol import device as wire
from rookfl.protocol.device import (
    ModelVersion,
)
from rookfl.protocol.errors import (
    ErrorCode,
    RetryableError,
    UnavailableError,
)


class DeviceReleases(DeviceState):
    async def get_latest_version(self) -> ModelVersion:
        async def attempt_read(url: str) -> ModelVersion:
            model = await self._client.send_message("GET", url, ModelVersion)
            self._record_version(model)
            return model

        path = format_job_path(wire.LATEST_VERSION_PATH, self.job_id)
        target = f"{path}?{wire.HIGHEST_VERSION_PARAMETER}={self.highest_version}"
        return await self._client.retry_request(target, attempt_read, self._retry_timeout_seconds)

    async def get_release(self) -> wire.ServedRelease:
        """Return the model that the app should use. Its number is at least `highest_release`."""

        async def attempt_read(url: str) -> wire.ServedRelease:
            reply = await self._client.send_message("GET", url, wire.ServedRelease)
            if self._release_keys and not _is_signed(reply, self._release_keys):
                raise UnavailableError(
                    f"{url}: release {reply.job_release} of job {reply.job_id!r} has no signature "
                    "by one of release_keys"
                )
            if reply.release < self.highest_release:
                message = (
                    f"highest_release is {self.highest_release}; the release is {reply.release}"
                )
                raise RetryableError(ErrorCode.VERSION_BEHIND, message)
            self.highest_release = reply.release
            return reply

        path = format_job_path(wire.RELEASED_PATH, self.job_id)
        parameters = {
            wire.HIGHEST_RELEASE_PARAMETER: self.highest_release,
            "locale": self.locale,
            "app_version": self._app_version,
            **{wire.ATTRIBUTE_PARAMETER_PREFIX + k: v for k, v in self.attributes.items()},
        }
        target = f"{path}?{urlencode({k: v for k, v in parameters.items() if v is not None})}"
        return await self._client.retry_request(target, attempt_read, self._retry_timeout_seconds)


def _is_signed(reply: wire.ServedRelease, keys: Sequence[str]) -> bool:
    """A reply without files needs no signature."""
    if (model := reply.model) is None:
        return not reply.artifacts
    files = {name: ModelFile(file.digest, file.size) for name, file in reply.artifacts.items()}
    model_file = ModelFile(model.digest, model.size)
    manifest = format_manifest(reply.job_id or "", model.version, model_file, files)
    for key in keys:
        with contextlib.suppress(InvalidSignature, ValueError):
            signature = bytes.fromhex(reply.signature or "")
            Ed25519PublicKey.from_public_bytes(bytes.fromhex(key)).verify(signature, manifest)
            return True
    return False
