"""Objects below one prefix of an S3 bucket (journal/object-store.md). All methods block."""

import contextlib
import os
import re
import textwrap
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import TYPE_CHECKING, NamedTuple

from obstore.exceptions import AlreadyExistsError, BaseError, PreconditionError
from obstore.store import S3Store

from rookfl.system.errors import ObjectStoreError

if TYPE_CHECKING:
    from obstore import ObjectMeta, PutMode

# Of one attempt of a request for up to `PART_SIZE` bytes.
TIMEOUT_SECONDS = 30.0
# No retry starts later than this after the first attempt.
RETRY_SECONDS = 30.0
# S3's minimum for every part of a multipart upload but the last.
PART_SIZE = 5 * 2**20

_CONCURRENT_PART_COUNT = 4
# obstore's error quotes the whole of an invalid response.
_MAX_SUMMARY_LENGTH = 1000
# Without credentials in the environment, obstore requests this from the instance metadata service.
_METADATA_TOKEN_PATH = "/latest/api/token"
_URL_PATTERN = re.compile(r"s3://([\w-][\w.-]*)((?:/(?!\.\.?(?:/|$))[\w.=:+@-]+)*)/?", re.ASCII)


class FileMetadata(NamedTuple):
    size: int
    modified_unix_time: float


class StoredObject(NamedTuple):
    content: bytes
    etag: str | None


class ObjectStore:
    """The `AWS_*` environment variables give the endpoint, the region and the credentials.

    Every failure raises `ObjectStoreError`, so an outage never looks like an absent object.
    """

    def __init__(self, url: str) -> None:
        if not (match := _URL_PATTERN.fullmatch(url)):
            # The URL is not repeated, because it may have a password.
            raise ObjectStoreError(
                "invalid URL of an object store; expected s3://BUCKET/PREFIX, whose segments have "
                "only ASCII letters, digits and the characters _.=:+@-"
            )
        self.url = url.removesuffix("/")
        self._bucket, self._prefix = match[1], match[2].removeprefix("/") or None
        self._is_bucket_checked = False
        with self._translate_errors("connect"):
            self._client = self._create_client(TIMEOUT_SECONDS)

    def read_object(self, key: str) -> StoredObject | None:
        """Return None if the object is absent from a bucket that exists."""
        with self._translate_errors(f"read {key}"):
            try:
                response = self._client.get(key)
            except FileNotFoundError:
                self._check_bucket()
                return None
            size, etag = response.meta["size"], response.meta["e_tag"]
            if size <= PART_SIZE:
                return StoredObject(bytes(response.bytes()), etag)
            # The timeout includes the body, so a large object takes several requests.
            del response

            def read_part(start: int) -> bytes:
                byte_range = start, min(start + PART_SIZE, size)
                part = self._client.get(key, options={"range": byte_range, "if_match": etag})
                return bytes(part.bytes())

            with ThreadPoolExecutor(_CONCURRENT_PART_COUNT) as pool:
                return StoredObject(b"".join(pool.map(read_part, range(0, size, PART_SIZE))), etag)

    def write_object(self, key: str, content: bytes) -> None:
        """An interrupted write leaves the earlier object, if any."""
        with self._translate_errors(f"write {key}"):
            self._client.put(
                key, content, chunk_size=PART_SIZE, max_concurrency=_CONCURRENT_PART_COUNT
            )

    def replace_object(self, key: str, content: bytes, etag: str | None) -> bool:
        """Write only if the object has `etag`, or for None is absent. Return whether it did."""
        mode: PutMode = {"e_tag": etag} if etag else "create"
        with self._translate_errors(f"write {key}"):
            # obstore sends a conditional write as one request, whatever its size.
            part_count = 1 + len(content) // PART_SIZE
            client = self._client
            if part_count > 1:
                client = self._create_client(part_count * TIMEOUT_SECONDS)
            with contextlib.suppress(AlreadyExistsError, PreconditionError):
                client.put(key, content, mode=mode)
                return True
        # A retry fails its condition if only the response to the first attempt was lost.
        stored = self.read_object(key)
        return stored is not None and stored.content == content

    def list_objects(self, prefix: str, *, is_recursive: bool = True) -> dict[str, FileMetadata]:
        """Return the objects of all pages by key. `prefix` consists of whole segments."""
        with self._translate_errors(f"list {prefix}/"):
            items: Sequence[ObjectMeta]
            if is_recursive:
                items = self._client.list(prefix).collect()
            else:
                items = self._client.list_with_delimiter(prefix)["objects"]
        return {
            item["path"]: FileMetadata(item["size"], item["last_modified"].timestamp())
            for item in items
        }

    def has_objects(self, prefix: str) -> bool:
        with self._translate_errors(f"list {prefix}/"):
            return any(self._client.list(prefix, chunk_size=1))

    def delete_objects(self, keys: Sequence[str]) -> None:
        """An absent object is no error."""
        with self._translate_errors(f"delete {len(keys)} objects"):
            self._client.delete(keys)

    def _check_bucket(self) -> None:
        """A read reports an absent bucket as an absent key, but a listing fails."""
        if not self._is_bucket_checked:
            self.has_objects("")
            self._is_bucket_checked = True

    def _create_client(self, timeout_seconds: float) -> S3Store:
        return S3Store(
            self._bucket,
            prefix=self._prefix,
            client_options={
                "timeout": timedelta(seconds=timeout_seconds),
                # These options replace all that obstore would read from the environment.
                "allow_http": os.environ.get("AWS_ALLOW_HTTP") == "true",
            },
            retry_config={"retry_timeout": timedelta(seconds=RETRY_SECONDS)},
        )

    @contextlib.contextmanager
    def _translate_errors(self, action: str) -> Iterator[None]:
        try:
            yield
        except (BaseError, OSError, ValueError) as error:
            # obstore appends a dump of the Rust error, which alone names a timeout or a refusal.
            summary, _, details = str(error).partition("\n\nDebug source:")
            causes = re.findall(r'message: "(.*)"|\b(TimedOut|BadScheme)\b', details)
            cause = f" ({''.join(causes[-1])})" if causes else ""
            cause = cause.replace("BadScheme", "an http:// endpoint needs AWS_ALLOW_HTTP=true")
            if _METADATA_TOKEN_PATH in summary:
                cause += "; no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
            summary = textwrap.shorten(summary, _MAX_SUMMARY_LENGTH)
            message = f"object store {self.url}: cannot {action}: {summary}{cause}"
            raise ObjectStoreError(message) from error
