"""The downloads of a `PersistentDevice`, which continue after its process has been killed."""

from collections.abc import Callable
from pathlib import Path

from rookfl.client.file_store import FileStore
from rookfl.client.http.downloads import Download
from rookfl.client.stored_state import StoredState
from rookfl.protocol.device import Difference, ModelVersion
from rookfl.tensors import compute_digest

_DIFFERENCE_PREFIX = "difference"


class StoredFiles(FileStore):
    """Keeps one difference, and one file for each model of an assignment.

    `check_byte_limit(size)` raises unless the device may transfer `size` more bytes.
    """

    def __init__(
        self, directory: Path, state: StoredState, check_byte_limit: Callable[[int], None]
    ) -> None:
        self._directory = directory
        self._state = state
        self._check_byte_limit = check_byte_limit

    def create_download(self, file: ModelVersion | Difference) -> Download:
        path = self._replace_path(file)
        path.touch()
        prefix = path.read_bytes()
        is_complete = compute_digest(prefix) == file.digest
        if not is_complete:
            self._check_byte_limit(file.size - len(prefix))

        def store_chunk(offset: int, chunk: bytes) -> None:
            self._check_byte_limit(file.size - offset)
            self._state.byte_count += len(chunk)
            with path.open("ab") as stream:
                stream.truncate(offset)
                stream.write(chunk)

        return Download(
            file.url, file.digest, file.size, store_chunk, [prefix], is_complete, cdn=file.cdn
        )

    def load_file(self, digest: str) -> Download | None:
        path = self._format_path("model-0", digest)
        if not path.exists() or compute_digest(content := path.read_bytes()) != digest:
            return None
        return Download("", digest, len(content), chunks=[content], is_complete=True)

    async def rebuild_file(
        self, model: ModelVersion, difference: Download, base: Download | None
    ) -> Download:
        file = await super().rebuild_file(model, difference, base)
        self._format_path("model-0", model.digest).write_bytes(file.join_chunks())
        # The base and the difference are deleted last, so that a kill costs no download.
        self._replace_path(model)
        self._format_path(_DIFFERENCE_PREFIX, difference.digest).unlink(missing_ok=True)
        return file

    def _replace_path(self, file: ModelVersion | Difference) -> Path:
        """Return the path of `file`, and delete the file that it replaces."""
        prefix = _DIFFERENCE_PREFIX
        if isinstance(file, ModelVersion):
            models = self._state.assignment.evaluated_models if self._state.assignment else ()
            prefix = f"model-{models.index(file) if models else 0}"
        path = self._format_path(prefix, file.digest)
        for other_path in set(self._directory.glob(f"{prefix}-*")) - {path}:
            other_path.unlink()
        return path

    def _format_path(self, prefix: str, digest: str) -> Path:
        return self._directory / f"{prefix}-{bytes.fromhex(digest).hex()}"
