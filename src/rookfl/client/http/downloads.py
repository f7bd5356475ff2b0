"""The progress of one download, which survives retries and pauses, and its measured speed."""

import hashlib
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from http import HTTPStatus

from rookfl.client.http.transport import Response
from rookfl.protocol.cdn import create_file_cipher
from rookfl.protocol.device import CdnFile
from rookfl.protocol.errors import UnavailableError

# A short body can arrive with its headers, which would suggest an infinite speed.
_MIN_TRANSFER_FRACTION = 1 / 8
_MIN_TRANSFER_SECONDS = 1e-6


def estimate_transfer_seconds(elapsed_seconds: float, latency_seconds: float) -> float:
    """Return the part of a request's `elapsed_seconds` that its body took."""
    min_seconds = max(_MIN_TRANSFER_FRACTION * elapsed_seconds, _MIN_TRANSFER_SECONDS)
    return max(elapsed_seconds - latency_seconds, min_seconds)


@dataclass(slots=True)
class Download:
    """The bytes so far of the content with SHA-256 `digest`. A known `size` lets it resume."""

    target: str
    digest: str
    size: int | None
    # Receives each new chunk's offset and bytes.
    store_chunk: Callable[[int, bytes], None] | None = None
    # They are joined only on demand, so devices in one process can share their buffers.
    chunks: list[bytes] = field(default_factory=list, repr=False)
    # Whether the digest has been checked.
    is_complete: bool = False
    measured_size: int = 0
    measured_seconds: float = 0.0
    # The shortest time from a request to its response headers.
    latency_seconds: float = math.inf
    cdn: CdnFile | None = field(default=None, repr=False)
    # Gets a decrypted chunk's offset and bytes, and returns equal bytes that other devices share.
    share_chunk: Callable[[int, bytes], bytes] | None = None

    @property
    def received_size(self) -> int:
        return sum(map(len, self.chunks))

    @property
    def bytes_per_second(self) -> float | None:
        return self.measured_size / self.measured_seconds if self.measured_size else None

    def has_range(self, end_offset: int | None) -> bool:
        """Return whether the content is incomplete, but has its bytes before `end_offset`."""
        return end_offset is not None and end_offset <= self.received_size < (self.size or 0)

    def join_chunks(self) -> bytes:
        return b"".join(self.chunks)

    def truncate(self, size: int) -> None:
        """Discard the bytes after the first `size`, and the measurements."""
        excess_size = self.received_size - size
        while excess_size > 0:
            chunk = self.chunks.pop()
            if excess_size < len(chunk):
                self.chunks.append(chunk[:-excess_size])
            excess_size -= len(chunk)
        self.is_complete, self.measured_size, self.measured_seconds = False, 0, 0.0

    def create_headers(self, end_offset: int | None) -> dict[str, str]:
        """Return the headers of a request for the missing bytes before `end_offset`."""
        offset = self.received_size
        if self.size is None or offset >= self.size:
            return {}
        if end_offset is not None and end_offset < self.size:
            return {"Range": f"bytes={offset}-{end_offset - 1}"}
        return {"Range": f"bytes={offset}-"} if offset else {}

    async def read_response(
        self,
        url: str,
        response: Response,
        started_at: float,
        clock: Callable[[], float],
        key: bytes | None = None,
    ) -> None:
        """Append the body of a request that was sent at the time `started_at` of `clock`.

        The chunks are decrypted with `key`, so an aggregator can continue a CDN's download.
        """
        latency_seconds = clock() - started_at
        if response.status != HTTPStatus.PARTIAL_CONTENT:
            self.chunks.clear()
        offset = first_offset = self.received_size
        cipher = create_file_cipher(key, offset) if key else None
        async for chunk in response.chunks:
            if cipher:
                chunk = cipher.update(chunk)
                chunk = self.share_chunk(offset, chunk) if self.share_chunk else chunk
            if self.store_chunk:
                self.store_chunk(offset, chunk)
            self.chunks.append(chunk)
            offset += len(chunk)
            if self.size is not None and offset > self.size:
                self.chunks.clear()
                raise UnavailableError(f"{url}: the content exceeds its size of {self.size}")
        self.latency_seconds = min(self.latency_seconds, latency_seconds)
        self.measured_size += offset - first_offset
        elapsed_seconds = clock() - started_at
        self.measured_seconds += estimate_transfer_seconds(elapsed_seconds, latency_seconds)

    def check_digest(self, url: str) -> None:
        """Set `is_complete`, or discard the bytes and raise `UnavailableError`."""
        hasher = hashlib.sha256()
        for chunk in self.chunks:
            hasher.update(chunk)
        self.is_complete = hasher.hexdigest() == self.digest
        if not self.is_complete:
            self.chunks.clear()
            raise UnavailableError(
                f"{url}: the content has digest {hasher.hexdigest()}; expected {self.digest}"
            )
