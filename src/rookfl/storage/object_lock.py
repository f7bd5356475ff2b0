"""Mutual exclusion through conditional writes of one object (journal/object-store.md)."""

import contextlib
import logging
import secrets
import threading
import time
from collections.abc import Iterator

from rookfl.storage.objects import ObjectStore
from rookfl.system.errors import ObjectStoreError

logger = logging.getLogger(__name__)

# Longer than a request with its retries, so none outlasts the lease that was renewed before it.
LEASE_SECONDS = 75.0

_RENEWALS_PER_LEASE = 8
_POLLS_PER_LEASE = 100
_RELEASED_CONTENT = b"released"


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
                self._write_as_owner(_RELEASED_CONTENT)

    def renew_lease(self) -> None:
        """Raises `ObjectStoreError` if another process has had the lease since its acquisition."""
        self._write_as_owner(self._create_content())

    def _acquire_lease(self) -> None:
        previous, expiry_time = None, 0.0
        while True:
            stored = self._store.read_object(self._key)
            is_held = stored is not None and stored.content != _RELEASED_CONTENT
            if is_held and stored != previous:
                if previous is None:
                    logger.warning(
                        "waiting for %s/%s, which expires %g s after its owner has stopped",
                        *(self._store.url, self._key, LEASE_SECONDS),
                    )
                previous, expiry_time = stored, time.monotonic() + LEASE_SECONDS
            is_available = not is_held or time.monotonic() >= expiry_time
            etag = stored.etag if stored else None
            if is_available and self._store.replace_object(self._key, self._create_content(), etag):
                return
            time.sleep(LEASE_SECONDS / _POLLS_PER_LEASE)

    def _create_content(self) -> bytes:
        """Each content is unique, because an ETag may be a hash of it."""
        return self._owner_id + secrets.token_hex(8).encode()

    def _write_as_owner(self, content: bytes) -> None:
        with self._mutex:
            stored = self._store.read_object(self._key)
            if not (
                stored
                and stored.content.startswith(self._owner_id)
                and self._store.replace_object(self._key, content, stored.etag)
            ):
                raise ObjectStoreError(
                    f"object store {self._store.url}: {self._key} has been taken by another "
                    "command, or has wrong bytes; repeat the command"
                )
