"""Objects below one prefix of an S3 bucket (journal/object-store.md). All methods block."""

import contextlib
import os
import re
import textwrap
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import TYPE_CHECKING, NamedTuple

from obstore.exceptions import AlreadyExistsError, BaseError, GenericError, PreconditionError
from obstore.store import S3Store

from rookfl.system.errors import ObjectStoreError

if TYPE_CHECKING:
    from obstore import GetOptions, ObjectMeta, PutMode

# Of a read that receives nothing, and of a write for each `PART_SIZE` bytes that it has in flight.
TIMEOUT_SECONDS = 30.0
# No retry starts later than this after the first attempt.
RETRY_SECONDS = 30.0
# S3's minimum for every part of a multipart upload but the last.
PART_SIZE = 5 * 2**20

_CONCURRENT_PART_COUNT = 4
# obstore's timeout of a whole request cannot be disabled, and a read that progresses must not end.
_MAX_READ_DURATION = timedelta(days=1)
_CONTROL_OBJECT_COUNT = 4
# obstore's error quotes the whole of an invalid response.
_MAX_SUMMARY_LENGTH = 1000
# Without credentials in the environment, obstore requests this from the instance metadata service.
_METADATA_TOKEN_PATH = "/latest/api/token"
_URL_PATTERN = re.compile(r"s3://([\w-][\w.-]*)((?:/(?!\.\.?(?:/|$))[\w.=:+@-]+)*)/?", re.ASCII)
_ENDPOINT_RULE = r"https?://[!-.0-~][!-~]*", "http://HOST or https://HOST, without white space"
_HEADER_RULE = r"[!-~]*", "ASCII characters without white space or a line break"
# obstore panics at a value that it cannot put into a request.
_VARIABLE_RULES = {
    **dict.fromkeys(("AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"), _ENDPOINT_RULE),
    **dict.fromkeys(("AWS_ACCESS_KEY_ID", "AWS_SESSION_TOKEN"), _HEADER_RULE),
    **dict.fromkeys(("AWS_REGION", "AWS_DEFAULT_REGION"), _HEADER_RULE),
    "AWS_SECRET_ACCESS_KEY": (r"[^\r\n]*", "no line break"),
}


class DamagedObjectError(ObjectStoreError):
    """The store ends each response for one object early, while it delivers another object."""

    def __init__(self, message: str, etag: str | None) -> None:
        super().__init__(message)
        self.etag = etag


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
        # The first request raises an invalid variable, so that an aggregator reports it and runs.
        self._invalid_variables = [
            f"{name} is invalid; expected {description}"
            for name, (pattern, description) in _VARIABLE_RULES.items()
            if name in os.environ and not re.fullmatch(pattern, os.environ[name])
        ]
        if not self._invalid_variables:
            with self._translate_errors("connect"):
                self._reader = self._create_client(_MAX_READ_DURATION, TIMEOUT_SECONDS)
                self._writer = self._create_writer(1)

    def read_object(self, key: str) -> StoredObject | None:
        """Return None if the object is absent from a bucket that exists."""
        with self._translate_errors(f"read {key}"):
            try:
                response = self._reader.get(key)
            except FileNotFoundError as error:
                # A gateway that has no route to the store answers 404 too.
                if "<Code>NoSuchKey</Code>" not in str(error):
                    raise
                self._check_bucket()
                return None
            size, etag = response.meta["size"], response.meta["e_tag"]
            if size <= PART_SIZE:
                with contextlib.suppress(GenericError):
                    return StoredObject(bytes(response.bytes()), etag)
            del response

            def read_part(start: int) -> bytearray:
                return self._read_range(key, etag, start, min(start + PART_SIZE, size))

            with ThreadPoolExecutor(_CONCURRENT_PART_COUNT) as pool:
                return StoredObject(b"".join(pool.map(read_part, range(0, size, PART_SIZE))), etag)

    def write_object(self, key: str, content: bytes, cache_control: str = "") -> None:
        """An interrupted write leaves the earlier object, if any."""
        with self._translate_errors(f"write {key}"):
            part_count = min(1 + len(content) // PART_SIZE, _CONCURRENT_PART_COUNT)
            client = self._writer if part_count == 1 else self._create_writer(part_count)
            client.put(
                key,
                content,
                attributes={"Cache-Control": cache_control} if cache_control else {},
                chunk_size=PART_SIZE,
                max_concurrency=_CONCURRENT_PART_COUNT,
            )

    def replace_object(self, key: str, content: bytes, etag: str | None) -> bool:
        """Write only if the object has `etag`, or for None is absent. Return whether it did."""
        mode: PutMode = {"e_tag": etag} if etag else "create"
        with self._translate_errors(f"write {key}"):
            # obstore sends a conditional write as one request, whatever its size.
            part_count = 1 + len(content) // PART_SIZE
            client = self._writer if part_count == 1 else self._create_writer(part_count)
            with contextlib.suppress(AlreadyExistsError, PreconditionError):
                client.put(key, content, mode=mode)
                return True
        # A retry fails its condition if only the response to the first attempt was lost.
        stored = self.read_object(key)
        return stored is not None and stored.content == content

    def list_objects(self, prefix: str, *, is_recursive: bool = True) -> dict[str, FileMetadata]:
        """Return the objects of all pages by key. `prefix` consists of whole segments."""
        with self._translate_errors(f"list {prefix}/"):
            if is_recursive:
                items = self._list_recursively(prefix)
            else:
                items = self._reader.list_with_delimiter(prefix)["objects"]
        return {
            item["path"]: FileMetadata(item["size"], item["last_modified"].timestamp())
            for item in items
        }

    def has_objects(self, prefix: str) -> bool:
        with self._translate_errors(f"list {prefix}/"):
            return any(self._reader.list(prefix, chunk_size=1)) or bool(
                self._list_recursively(prefix)
            )

    def delete_objects(self, keys: Sequence[str]) -> None:
        """An absent object is no error."""
        with self._translate_errors(f"delete {len(keys)} objects"):
            self._writer.delete(keys)

    def _list_recursively(self, prefix: str) -> "Sequence[ObjectMeta]":
        """SeaweedFS ends a listing early at a page with directories that a deletion has emptied.

        Its listing of one level is complete, and names the directories in which objects can follow.
        """
        level = self._reader.list_with_delimiter(prefix)
        items = list(level["objects"])
        if directories := level["common_prefixes"]:
            items += self._reader.list(prefix).collect()
            start = len(prefix) + 1 if prefix else 0
            names = [item["path"][start:].split("/")[0] for item in items]
            # The last directory may be listed in part.
            listed_names = set(names) - set(names[-1:])
            for directory in directories:
                if directory[start:] not in listed_names:
                    items += self._list_recursively(directory)
        return items

    def _read_range(self, key: str, etag: str | None, start: int, end: int) -> bytearray:
        """Resume while each request progresses, so that a lossy link is not taken for damage."""
        content = bytearray()
        while (offset := start + len(content)) < end:
            options: GetOptions = {"range": (offset, end), "if_match": etag}
            response = self._reader.get(key, options=options)
            try:
                for chunk in response.stream(min_chunk_size=0):
                    content += chunk
            except GenericError as error:
                if start + len(content) > offset:
                    continue
                if "TimedOut" in str(error) or not self._can_read_other_object(key):
                    raise
                message = f"object store {self.url}: it delivers other objects, but not {key}"
                raise DamagedObjectError(message, etag) from error
        return content

    def _can_read_other_object(self, key: str) -> bool:
        """A store whose disks are unreachable can still list, and start its responses."""
        for item in next(self._reader.list(chunk_size=_CONTROL_OBJECT_COUNT), []):
            if item["path"] != key and item["size"]:
                with contextlib.suppress(GenericError):
                    return bool(self._reader.get_range(item["path"], start=0, length=1))
        return False

    def _check_bucket(self) -> None:
        """A read reports an absent bucket as an absent key, but a listing fails."""
        if not self._is_bucket_checked:
            self.has_objects("")
            self._is_bucket_checked = True

    def _create_writer(self, part_count: int) -> S3Store:
        """obstore does not observe the progress of a write, so its timeout follows the size."""
        timeout_seconds = part_count * TIMEOUT_SECONDS
        return self._create_client(timedelta(seconds=timeout_seconds), timeout_seconds)

    def _create_client(self, timeout: timedelta, read_timeout_seconds: float) -> S3Store:
        return S3Store(
            self._bucket,
            prefix=self._prefix,
            client_options={
                "timeout": timeout,
                "read_timeout": timedelta(seconds=read_timeout_seconds),
                # These options replace all that obstore would read from the environment.
                "allow_http": os.environ.get("AWS_ALLOW_HTTP") == "true",
            },
            retry_config={"retry_timeout": timedelta(seconds=RETRY_SECONDS)},
        )

    @contextlib.contextmanager
    def _translate_errors(self, action: str) -> Iterator[None]:
        if self._invalid_variables:
            raise ObjectStoreError(f"object store {self.url}: {'; '.join(self._invalid_variables)}")
        try:
            yield
        except BaseException as error:
            # A Rust panic is no `Exception`, and its class cannot be imported.
            is_panic = type(error).__name__ == "PanicException"
            if not (is_panic or isinstance(error, BaseError | OSError | ValueError)):
                raise
            # obstore appends a dump of the Rust error, which alone names a timeout or a refusal.
            summary, _, details = str(error).partition("\n\nDebug source:")
            causes = re.findall(r'message: "(.*)"|\b(TimedOut|BadScheme)\b', details)
            cause = f" ({''.join(causes[-1])})" if causes else ""
            cause = cause.replace("BadScheme", "an http:// endpoint needs AWS_ALLOW_HTTP=true")
            if is_panic:
                cause += "; check the AWS_* variables"
            if _METADATA_TOKEN_PATH in summary:
                cause += "; no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
            summary = textwrap.shorten(summary, _MAX_SUMMARY_LENGTH)
            message = f"object store {self.url}: cannot {action}: {summary}{cause}"
            raise ObjectStoreError(message) from error
