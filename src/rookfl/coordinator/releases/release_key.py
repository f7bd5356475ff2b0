"""Tells a rotation of `release.key` from an outdated file (journal/release-key.md)."""

import asyncio
import contextlib
import logging
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Struct

from rookfl.auth.secret_files import RELEASE_KEY_FILE
from rookfl.auth.signing_keys import FIRST_KEY_HEADER, format_public_key, parse_signing_key
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state import records
from rookfl.storage.state.view import ClusterView
from rookfl.system.private_files import write_private_file
from rookfl.system.serialization.config_files import ConfigError, read_secret
from rookfl.tensors import compute_digest

logger = logging.getLogger(__name__)


class _AdoptedKey(Struct, frozen=True):
    public_key: str
    # Of the file's words. An old copy has the same ones, and a deliberate return has others.
    file_digest: str


class ReleaseKey:
    """etcd lists the keys that the cluster has adopted, and the last one is the cluster's."""

    def __init__(self, view: ClusterView, secrets_directory: Path, data_directory: Path) -> None:
        self._view = view
        self._key_file = secrets_directory / RELEASE_KEY_FILE
        # It keeps the cluster's key when a copy of other files replaces `_key_file`.
        self._saved_file = data_directory / RELEASE_KEY_FILE
        self._saved_text = self._logged_message = ""

    async def load_key(self) -> Ed25519PrivateKey | None:
        """Return None if the cluster has no key. Raises `UnavailableError` for an outdated file."""
        self._view.check_readiness()
        text, key = await asyncio.to_thread(self._read_file)
        snapshot, record_key = self._view.snapshot, records.RELEASE_KEYS_KEY
        content = snapshot.values.get(record_key)
        history = records.decode_record(content, list[_AdoptedKey]) if content else []
        if key is None:
            if history:
                raise self._create_error("is absent", history[-1])
            return None
        entry = _AdoptedKey(format_public_key(key), compute_digest(" ".join(text.split()).encode()))
        if history and entry.public_key != history[-1].public_key:
            if entry in history:
                remedy = "to return to that key, add a new line of text at the top of its file"
                raise self._create_error("is from before a rotation", history[-1], remedy)
            if text.startswith(FIRST_KEY_HEADER):
                remedy = "to rotate to that key, delete the first line of its file"
                raise self._create_error("is from a directory that lacked it", history[-1], remedy)
        if entry not in history:
            await self._view.commit({record_key: content}, {record_key: [*history, entry]})
            return await self.load_key()
        if text != self._saved_text:
            # The node reports a failing disk itself, and the next call tries again.
            with contextlib.suppress(OSError):
                await asyncio.to_thread(write_private_file, self._saved_file, text)
                self._saved_text = text
        return key

    def _read_file(self) -> tuple[str, Ed25519PrivateKey | None]:
        if not self._key_file.exists():
            return "", None
        try:
            return (text := read_secret(self._key_file)), parse_signing_key(text)
        except (ConfigError, OSError, ValueError) as error:
            message = f"{self._view.node.name} cannot sign with {self._key_file}: {error}"
            raise UnavailableError(message) from error

    def _create_error(self, cause: str, key: _AdoptedKey, remedy: str = "") -> UnavailableError:
        message = (
            f"{self._view.node.name} cannot sign, because {self._key_file} {cause}; the cluster's "
            f"public key is {key.public_key}, and each coordinator that had its private key keeps "
            f"it in {self._saved_file}; copy that to secrets/release.key in the cluster directory "
            f"and on the coordinators{remedy and f', or, {remedy}'}"
        )
        if message != self._logged_message:
            logger.error("%s", message)
            self._logged_message = message
        return UnavailableError(message)
