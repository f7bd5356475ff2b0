"""The `FileStore` of a simulated phone."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import cast

from msgspec import structs

from rookfl.client.file_store import FileStore, rebuild_download
from rookfl.client.http.downloads import Download
from rookfl.protocol.device import Difference, ModelVersion
from rookfl.simulator.devices.link import Link
from rookfl.simulator.devices.shared_model import SharedModel


@dataclass(slots=True)
class _SharedDownload(Download):
    shared_model: SharedModel = field(kw_only=True, repr=False)

    def check_digest(self, url: str) -> None:
        self.shared_model.check_digest(self, url)


class SharedFiles(FileStore):
    """Every phone downloads and checks its own difference, but a process rebuilds a file once."""

    def __init__(
        self, link: Link, get_shared_model: Callable[[ModelVersion | Difference], SharedModel]
    ) -> None:
        self._link = link
        self._get_shared_model = get_shared_model
        # The process keeps a shared model only while a phone refers to it.
        self._rebuilt_model: SharedModel | None = None

    def create_download(self, file: ModelVersion | Difference) -> Download:
        shared = self._get_shared_model(file)
        download = _SharedDownload(
            file.url, file.digest, file.size, cdn=file.cdn, shared_model=shared
        )
        self._link.shared_models = {file.digest: shared}
        if file.cdn:
            # The key identifies the encrypted bytes.
            encrypted = self._get_shared_model(structs.replace(file, digest=file.cdn.key))
            self._link.shared_models[file.cdn.url.rpartition("/")[2]] = encrypted
            download.share_chunk = cast(Callable[[int, bytes], bytes], shared.deduplicate_chunk)
        return download

    async def rebuild_file(
        self, model: ModelVersion, difference: Download, base: Download | None
    ) -> Download:
        shared = self._rebuilt_model = self._get_shared_model(model)
        # A thread could wait long for the GIL, and every phone of the process would wait for it.
        shared.rebuilt_file = shared.rebuilt_file or rebuild_download(model, difference, base)
        return shared.rebuilt_file
