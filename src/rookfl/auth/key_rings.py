"""Secrets that rotate while a node runs (docs/runbook.md, journal/signing-keys.md).

`NAME` holds the active secret. `NAME.accepted` holds a JSON array of further accepted ones.
"""

import asyncio
import hmac
import logging
import time
from collections.abc import Collection, Iterable
from functools import lru_cache
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta

from rookfl.auth.key_history import HistoryTracker
from rookfl.system.serialization.config_files import MIN_SECRET_LENGTH, ConfigError, read_secret

_RELOAD_SECONDS = 1.0

_logger = logging.getLogger(__name__)


@lru_cache(maxsize=1024)
def derive_key(key: bytes, purpose: str) -> bytes:
    return hmac.digest(key, purpose.encode(), "sha256")


def compute_key_id(key: bytes) -> str:
    """Return a public name of `key`."""
    return derive_key(key, "key ID")[:4].hex()


class KeyRing:
    """The active key signs or is sent. Every key of the ring is accepted."""

    def __init__(self, active_key: str, accepted_keys: Iterable[str] = ()) -> None:
        self._keys = tuple(key.encode() for key in dict.fromkeys([active_key, *accepted_keys]))

    def get_keys(self) -> tuple[bytes, ...]:
        """Return the accepted keys, the active one first."""
        return self._keys

    def get_active_key(self) -> str:
        return self.get_keys()[0].decode()

    def get_key_ids(self) -> list[str]:
        return [compute_key_id(key) for key in self.get_keys()]

    def accepts_token(self, token: str) -> bool:
        content = token.encode(errors="surrogateescape")
        return any(hmac.compare_digest(content, key) for key in self.get_keys())


class FileKeyRing(KeyRing):
    """Follows its files within a second. `default_key` is active until `path` has been read."""

    def __init__(
        self, path: Path, default_key: str | None = None, data_directory: Path | None = None
    ) -> None:
        self._path = path
        self._tracker = HistoryTracker(path, data_directory)
        self._default_key = default_key
        self._error_message = ""
        self._keys = self._read_keys()
        self._next_reload_time = time.monotonic() + _RELOAD_SECONDS

    def get_keys(self) -> tuple[bytes, ...]:
        if time.monotonic() >= self._next_reload_time:
            self._next_reload_time = time.monotonic() + _RELOAD_SECONDS
            self._reload_keys()
        return self._keys

    def _reload_keys(self) -> None:
        try:
            keys = self._read_keys()
        except (ConfigError, OSError) as error:
            # A file that is being copied must not lock every client out.
            if str(error) != self._error_message:
                _logger.warning("keeping the loaded keys of %s: %s", self._path.name, error)
            self._error_message = str(error)
            return
        self._error_message = ""
        if keys != self._keys:
            self._keys = keys
            _logger.info("loaded %s, key IDs %s", self._path.name, ", ".join(self.get_key_ids()))

    def _read_keys(self) -> tuple[bytes, ...]:
        # Read first, because an activation writes it last.
        history = self._tracker.update_history()
        accepted_keys = [
            key
            for key in read_accepted_keys(self._path)
            if compute_key_id(key.encode()) not in history.retired_ids
        ]
        if self._default_key is None or self._path.exists():
            active_key = read_secret(self._path)
            # Deleting the file must not bring back a key that a rotation has retired.
            self._default_key = None
        else:
            active_key = self._default_key
        history.check_active_ids(self._path, compute_key_id(active_key.encode()))
        return KeyRing(active_key, accepted_keys).get_keys()


async def poll_key_rings(key_rings: Collection[KeyRing]) -> None:
    """Until cancelled. A ring that no request uses must still learn of each rotation."""
    while True:
        await asyncio.sleep(_RELOAD_SECONDS)
        for key_ring in key_rings:
            key_ring.get_keys()


def get_accepted_path(path: Path) -> Path:
    return path.with_name(f"{path.name}.accepted")


def read_accepted_keys(path: Path) -> list[str]:
    """Return the keys that are accepted beside the one in `path`."""
    accepted_path = get_accepted_path(path)
    try:
        return msgspec.json.decode(
            accepted_path.read_text(encoding="utf-8-sig"),
            type=list[Annotated[str, Meta(min_length=MIN_SECRET_LENGTH)]],
        )
    except FileNotFoundError:
        return []
    except ValueError as error:
        raise ConfigError(f"{accepted_path}: expected a JSON array of secrets: {error}") from error
