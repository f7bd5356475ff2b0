"""The encrypted files that a CDN serves without a token (journal/cdn.md)."""

import asyncio
import base64
import contextlib
import logging
import ssl
import weakref
from pathlib import Path
from typing import NamedTuple

import aiohttp
import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from rookfl.auth.key_rings import derive_key
from rookfl.protocol.cdn import KEY_SIZE, create_file_cipher
from rookfl.protocol.device import CDN_FILE_PATH, CdnFile
from rookfl.protocol.differences import Bytes
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.tensors import compute_digest

logger = logging.getLogger(__name__)

_DIGEST_SIZE = 32
_MAX_FILL_COUNT = 64
# The round of a later fill has already opened.
_FILL_TIMEOUT = aiohttp.ClientTimeout(total=5.0)


class FileId(NamedTuple):
    job_id: str
    digest: str
    # Names the derivation of a copy or a difference, and is empty for other files.
    source: str = ""


class CdnOrigin:
    """Every aggregator derives the same names, keys and bytes from `cluster_key`."""

    def __init__(self, cluster_key: bytes) -> None:
        self._file_key = derive_key(cluster_key, "CDN files")
        self._name_cipher = AESSIV(derive_key(cluster_key, "CDN names"))
        # By digest. Responses need no token, so concurrent ones must not each hold a copy.
        self._ciphertexts = weakref.WeakValueDictionary[str, Bytes]()
        self._encryption_lock = asyncio.Lock()
        self._fill_urls = asyncio.Queue[str](_MAX_FILL_COUNT)

    def describe_file(self, download_url: str, file_id: FileId) -> CdnFile:
        url = download_url + CDN_FILE_PATH.format(name=self.format_name(file_id))
        return CdnFile(url, self._derive_key(file_id.digest).hex())

    def format_name(self, file_id: FileId) -> str:
        """The name is encrypted too, because a digest and any device's token give the file."""
        text = bytes.fromhex(file_id.digest) + f"{file_id.job_id}/{file_id.source}".encode()
        return base64.urlsafe_b64encode(self._name_cipher.encrypt(text, None)).decode().rstrip("=")

    def parse_name(self, name: str) -> FileId:
        """Raises `RefusalError` unless an aggregator of this cluster has issued `name`."""
        try:
            text = self._name_cipher.decrypt(base64.urlsafe_b64decode(name + "=="), None)
        except (ValueError, InvalidTag):
            raise RefusalError(ErrorCode.NOT_FOUND, "no file has this name") from None
        job_id, source = text[_DIGEST_SIZE:].decode().split("/")
        return FileId(job_id, text[:_DIGEST_SIZE].hex(), source)

    async def encrypt_file(self, digest: str, content: bytes) -> memoryview:
        if (ciphertext := self._ciphertexts.get(digest)) is None:
            async with self._encryption_lock:
                if (ciphertext := self._ciphertexts.get(digest)) is None:
                    cipher = create_file_cipher(self._derive_key(digest))
                    encrypted = await asyncio.to_thread(cipher.update, content)
                    ciphertext = self._ciphertexts[digest] = np.frombuffer(encrypted, np.uint8)
        return ciphertext.data

    async def is_file_intact(self, digest: str, ciphertext: bytes) -> bool:
        cipher = create_file_cipher(self._derive_key(digest))
        return await asyncio.to_thread(lambda: compute_digest(cipher.update(ciphertext))) == digest

    def request_fill(self, file: CdnFile) -> None:
        with contextlib.suppress(asyncio.QueueFull):
            self._fill_urls.put_nowait(file.url)

    async def fill_cache(self, ca_file: Path | None) -> None:
        """Download each requested file through the CDN, so that no device waits for a miss.

        The CDN's certificate is from a public authority, or from the cluster's `ca_file`.
        """
        url = await self._fill_urls.get()
        context = await asyncio.to_thread(ssl.create_default_context)
        if ca_file:
            context.load_verify_locations(ca_file)
        connector = aiohttp.TCPConnector(ssl=context)
        async with (
            aiohttp.ClientSession(connector=connector, timeout=_FILL_TIMEOUT) as session,
            asyncio.TaskGroup() as task_group,
        ):
            while True:
                task_group.create_task(_fetch_url(session, url))
                url = await self._fill_urls.get()

    def _derive_key(self, digest: str) -> bytes:
        return derive_key(self._file_key, digest)[:KEY_SIZE]


async def _fetch_url(session: aiohttp.ClientSession, url: str) -> None:
    try:
        async with session.get(url, allow_redirects=False, raise_for_status=True) as response:
            async for _ in response.content.iter_any():
                pass
    except (aiohttp.ClientError, OSError) as error:
        logger.warning("download_url has not served a file: %s %s", type(error).__name__, error)
