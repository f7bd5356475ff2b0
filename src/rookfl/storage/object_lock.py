"""Mutual exclusion through conditional writes of one object (journal/object-store.md)."""

import contextlib
import logging
import secrets
import threading
import time
from collections.abc import Iterator

from rookfl.storage.objects import DamagedObjectError, ObjectStore
from rookfl.system.errors import ObjectStoreError

logger = logging.getLogger(__name__)

# Longer than a request with its retries, so none outlasts the lease that was renewed before it.
LEASE_SECONDS = 75.0

_RENEWALS_PER_LEASE = 8
_POLLS_PER_LEASE = 100
# S3 refuses a conditional write with 409 while another is in progress.
_MAX_REFUSAL_COUNT = 10
_RELEASED_PREFIX = b"released"


class ObjectLock:
    """A lease. A waiter takes it once the object has been unchanged for `LEASE_SECONDS`.

    Only the waiter's monotonic clock measures that, so the machines' clocks need not agree.
    """

    def __init__(self, store: ObjectStore, key: str) -> None:
        self._store, self._key = store, key
        self._owner_id = secrets.token_hex(16).encode()
        self._mutex = threading.Lock()

    @contextlib.contextmanager
    def hold_lease(self) -> Iterator[None]:
        self._acquire_lease()
        is_done = threading.Event()

        def renew_periodically() -> None:
            while not is_done.wait(LEASE_SECONDS / _RENEWALS_PER_LEASE):
                # The owner's own `renew_lease` reports a lost lease.
                with contextlib.suppress(ObjectStoreError):
                    self.renew_lease()

        thread = threading.Thread(target=renew_periodically, daemon=True)
        thread.start()
        try:
            yield
        finally:
            is_done.set()
            thread.join()
            # A lease that is not released expires.
            with contextlib.suppress(ObjectStoreError):
                self._write_as_owner(_RELEASED_PREFIX)

    def renew_lease(self) -> None:
        """Raises `ObjectStoreError` if another process has had the lease since its acquisition."""
        self._write_as_owner(self._owner_id)

    def _acquire_lease(self) -> None:
        previous_etag, expiry_time, refusal_count, has_waited = None, 0.0, 0, False
        while refusal_count < _MAX_REFUSAL_COUNT:
            try:
                content, etag = self._store.read_object(self._key) or (_RELEASED_PREFIX, None)
            except DamagedObjectError as error:
                # Its owner is unknown, so the lease must expire.
                content, etag = b"", error.etag
            if etag != previous_etag:
                previous_etag, refusal_count = etag, 0
                expiry_time = time.monotonic() + LEASE_SECONDS
            if content.startswith(_RELEASED_PREFIX) or time.monotonic() >= expiry_time:
                if self._replace_content(self._owner_id, etag):
                    return
                refusal_count += 1
            elif not has_waited:
                has_waited = True
                message = "waiting for %s/%s, which expires %g s after its owner has stopped"
                logger.warning(message, self._store.url, self._key, LEASE_SECONDS)
            time.sleep(LEASE_SECONDS / _POLLS_PER_LEASE)
        raise ObjectStoreError(
            f"object store {self._store.url}: it refuses conditional writes of {self._key}, "
            "although the object is unchanged"
        )

    def _replace_content(self, prefix: bytes, etag: str | None) -> bool:
        """Each content is unique, because an ETag may be a hash of it."""
        return self._store.replace_object(self._key, prefix + secrets.token_hex(8).encode(), etag)

    def _write_as_owner(self, prefix: bytes) -> None:
        with self._mutex:
            stored = self._store.read_object(self._key)
            if not (
                stored
                and stored.content.startswith(self._owner_id)
                and self._replace_content(prefix, stored.etag)
            ):
                raise ObjectStoreError(
                    f"object store {self._store.url}: {self._key} has been taken by another "
                    "command, or has wrong bytes; repeat the command"
                )
