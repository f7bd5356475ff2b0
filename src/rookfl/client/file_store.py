"""Where a device keeps the files that it downloads, and how it rebuilds one from a difference."""

import asyncio

from rookfl.client.http.downloads import Download
from rookfl.protocol.device import Difference, ModelVersion
from rookfl.protocol.differences import InvalidDifferenceError, apply_difference
from rookfl.tensors import compute_digest


class FileStore:
    """Keeps nothing beyond each `Download`. A subclass may store or share the bytes."""

    def create_download(self, file: ModelVersion | Difference) -> Download:
        """The download may start from stored bytes."""
        return Download(file.url, file.digest, file.size, cdn=file.cdn)

    def load_file(self, digest: str) -> Download | None:
        """Return the complete file that an earlier client has stored."""
        return None

    async def rebuild_file(
        self, model: ModelVersion, difference: Download, base: Download | None
    ) -> Download:
        """Return the complete `model`. Raises `InvalidDifferenceError`."""
        return await asyncio.to_thread(rebuild_download, model, difference, base)


def rebuild_download(model: ModelVersion, difference: Download, base: Download | None) -> Download:
    base_content = base.join_chunks() if base else None
    content = apply_difference(difference.join_chunks(), base_content, model.size)
    if (digest := compute_digest(content)) != model.digest:
        raise InvalidDifferenceError(f"the file has {digest=}; expected {model.digest}")
    return Download(model.url, model.digest, model.size, chunks=[content], is_complete=True)
