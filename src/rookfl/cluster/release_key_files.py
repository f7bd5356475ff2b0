"""The original of `release.key` in a cluster directory, and the coordinators' copies.

Apps pin this key, so a copy is replaced only if the directory wrote it (journal/release-key.md).
"""

from collections.abc import Sequence
from pathlib import Path

from rookfl.auth.signing_keys import (
    FIRST_KEY_HEADER,
    create_signing_key,
    format_public_key,
    read_signing_key,
)
from rookfl.system.private_files import write_private_file
from rookfl.system.serialization.config_files import ConfigError, read_secret


class ReleaseKeyFiles:
    def __init__(self, original: Path, copies: Sequence[Path]) -> None:
        self.original, self._copies = original, copies
        # It has the public key that the copies last got.
        self._record = original.with_name(f"{original.name}.copied")

    @property
    def has_key(self) -> bool:
        return any(path.exists() for path in (self.original, *self._copies))

    def check_copies(self) -> None:
        """Raise `ConfigError` if `write_copies` would destroy a key that only a copy has."""
        paths = [path for path in (self.original, *self._copies) if path.exists()]
        keys = {path: format_public_key(read_signing_key(path)) for path in paths}
        is_recorded = self.original.exists() and self._record.exists()
        copied_key = read_secret(self._record) if is_recorded else None
        for path, key in keys.items():
            if key not in (keys[paths[0]], copied_key):
                raise ConfigError(
                    f"{path} differs from {paths[0]}, and apps may have pinned either; put the "
                    f"cluster's key in {self.original}, and delete the copies that differ"
                )

    def add_missing_files(self) -> None:
        """A directory from before 0.6.0 has no key, although its cluster may have got one since."""
        paths = self.original, *self._copies
        source = next(filter(Path.exists, paths), None)
        content = read_secret(source) if source else f"{FIRST_KEY_HEADER}\n{create_signing_key()}"
        for path in paths:
            if not path.exists():
                write_private_file(path, content)

    def write_copies(self) -> None:
        """Call `check_copies` before any change of the directory."""
        if self.original.exists():
            for path in self._copies:
                write_private_file(path, read_secret(self.original))
            write_private_file(self._record, format_public_key(read_signing_key(self.original)))
