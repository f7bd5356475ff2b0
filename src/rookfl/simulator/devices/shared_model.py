"""One copy of a model file or of a difference for all phones of a process."""

from rookfl.client.http.downloads import Download
from rookfl.protocol.device import Difference, ModelVersion
from rookfl.protocol.encodings import decode_quantized
from rookfl.tensors import Tensors


class SharedModel:
    """Every phone downloads and checks its own bytes, but does not keep its own copy of them.

    The 6,000 phones of a round would otherwise hold 50 GB of an 8 MB model.
    """

    def __init__(self, version: ModelVersion | Difference) -> None:
        self.digest = version.digest
        self.size = version.size
        # It is allocated by the first chunk: most files are rebuilt and not downloaded.
        self._buffer = bytearray()
        self._filled_bytes = 0
        # Whether the buffer has `digest`.
        self._is_verified = False
        self._tensors: Tensors | None = None
        self.rebuilt_file: Download | None = None

    def deduplicate_chunk(self, offset: int, chunk: bytes) -> bytes | memoryview:
        """Return bytes equal to `chunk`, which a phone received at `offset` of the model."""
        end = offset + len(chunk)
        self._buffer = self._buffer or bytearray(self.size)
        # Filled bytes are never overwritten, because other phones hold views of them.
        if offset <= self._filled_bytes < end <= len(self._buffer):
            self._buffer[self._filled_bytes : end] = chunk[self._filled_bytes - offset :]
            self._filled_bytes = end
        # A corrupt chunk must reach the SDK's digest check, and must not reach other phones.
        if self._buffer.startswith(chunk, offset, self._filled_bytes):
            return memoryview(self._buffer)[offset:end]
        return chunk

    def check_digest(self, download: Download, url: str) -> None:
        """Like `Download.check_digest`, but bytes that equal verified ones need no hash."""
        is_shared = download.received_size == self.size and all(
            getattr(chunk, "obj", None) is self._buffer for chunk in download.chunks
        )
        if not (is_shared and self._is_verified):
            Download.check_digest(download, url)
            self._is_verified |= is_shared
        download.is_complete = True

    def decode_once(self, download: Download) -> Tensors:
        """Return the tensors of `download`, whose digest the SDK has checked."""
        if self._tensors is None:
            self._tensors = decode_quantized(download.join_chunks())
        return self._tensors
