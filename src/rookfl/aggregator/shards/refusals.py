"""Tells an upload that was sent after a refusal of its update ID from one that was only delayed.

The two can have the same bytes. So after a refusal, an upload with that update ID needs a nonce in
its URL, which a device learns from a retryable error. An earlier request cannot have that nonce.
"""

import secrets
import zlib

# A shard's head lists the buckets of the tickets that have had a refusal, one byte each.
_BUCKET_COUNT = 256
# A ticket with this many refused update IDs needs the nonce for every ID.
_MAX_UPDATE_ID_COUNT = 16


class RefusedUpdates:
    """`inherited_buckets` are those that the shard's earlier owners have committed."""

    def __init__(self, inherited_buckets: bytes) -> None:
        self.buckets = self._inherited_buckets = inherited_buckets
        # Both by pseudonym.
        self._nonces: dict[str, str] = {}
        self._update_ids: dict[str, set[str]] = {}

    def add_refusal(self, pseudonym: str, update_id: str) -> int:
        """Return the bucket, which must be committed before the device gets the refusal."""
        self._nonces[pseudonym] = _create_nonce()
        update_ids = self._update_ids.setdefault(pseudonym, set())
        if len(update_ids) < _MAX_UPDATE_ID_COUNT:
            update_ids.add(update_id)
        bucket = _compute_bucket(pseudonym)
        self.buckets = bytes(sorted({*self.buckets, bucket}))
        return bucket

    def get_required_nonce(self, pseudonym: str, update_id: str | None) -> str | None:
        """Without `update_id`, return the nonce only if every update ID needs it."""
        update_ids = self._update_ids.get(pseudonym, ())
        may_be_refused = (
            update_id in update_ids
            or len(update_ids) == _MAX_UPDATE_ID_COUNT
            or _compute_bucket(pseudonym) in self._inherited_buckets
        )
        return self._nonces.setdefault(pseudonym, _create_nonce()) if may_be_refused else None


def _compute_bucket(pseudonym: str) -> int:
    return zlib.crc32(pseudonym.encode()) % _BUCKET_COUNT


def _create_nonce() -> str:
    return secrets.token_hex(8)
