"""The keys and CAs that rotations have replaced, so that old files cannot bring them back.

`NAME.history` travels with the secret `NAME`. An old copy can overwrite that file too, so each node
also accumulates it in its data directory.
"""

import logging
from pathlib import Path

import msgspec
from msgspec import Struct

from rookfl.system.private_files import write_private_file
from rookfl.system.serialization.config_files import ConfigError

_STATE_DIRECTORY = "key-history"

_logger = logging.getLogger(__name__)


class KeyHistory(Struct, frozen=True):
    """Holds the IDs of keys, or the names of CAs."""

    # Never active again.
    replaced_ids: frozenset[str] = frozenset()
    # Never accepted again.
    retired_ids: frozenset[str] = frozenset()

    def __or__(self, other: "KeyHistory") -> "KeyHistory":
        return KeyHistory(
            self.replaced_ids | other.replaced_ids, self.retired_ids | other.retired_ids
        )

    def check_active_ids(self, path: Path, *key_ids: str) -> None:
        if old_ids := (self.replaced_ids | self.retired_ids).intersection(key_ids):
            raise ConfigError(
                f"{path} is from before a rotation, which has replaced its key {min(old_ids)}; "
                "use the files of the current cluster directory (docs/runbook.md)"
            )


class HistoryTracker:
    """The union of all histories that the secret in `path` has had on this node."""

    def __init__(self, path: Path, data_directory: Path | None = None) -> None:
        self._path = path
        self._state_path = data_directory / _STATE_DIRECTORY / path.name if data_directory else None
        self._stored = KeyHistory()
        if self._state_path:
            try:
                self._stored = read_history(self._state_path)
            except (ConfigError, OSError) as error:
                _logger.warning("ignoring the stored history of %s: %s", path.name, error)
        self._history = self._stored

    def update_history(self) -> KeyHistory:
        previous, self._history = self._history, self._history | read_history(self._path)
        if self._state_path and self._history != self._stored:
            try:
                _write_history(self._state_path, self._history)
                self._stored = self._history
            except OSError as error:
                if self._history != previous:
                    _logger.warning("cannot store the history of %s: %s", self._path.name, error)
        return self._history


def read_history(path: Path) -> KeyHistory:
    """Return the history of the secret in `path`."""
    history_path = _get_history_path(path)
    try:
        return msgspec.json.decode(history_path.read_text(encoding="utf-8-sig"), type=KeyHistory)
    except FileNotFoundError:
        return KeyHistory()
    except ValueError as error:
        raise ConfigError(f"{history_path}: expected a JSON object of key IDs: {error}") from error


def extend_history(path: Path, history: KeyHistory) -> None:
    if (previous := read_history(path)) | history != previous:
        _write_history(path, previous | history)


def _write_history(path: Path, history: KeyHistory) -> None:
    content = msgspec.json.encode(history, order="deterministic")
    write_private_file(_get_history_path(path), content.decode())


def _get_history_path(path: Path) -> Path:
    return path.with_name(f"{path.name}.history")
