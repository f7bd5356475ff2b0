"""Fingerprints of expired idempotency keys, so that no command ever takes effect twice.

A job has up to 4,096 buckets. Each is a list of 64-bit fingerprints.
"""

from collections.abc import Iterable

import msgspec

from rookfl.storage.etcd.transactions import MetadataStore
from rookfl.tensors import compute_digest


async def is_key_expired(store: MetadataStore, job_id: str, command_key: str) -> bool:
    bucket_key, fingerprint = _compute_fingerprint(job_id, command_key)
    return fingerprint in _decode_bucket(await store.read_value(bucket_key))


async def prepare_key_expiry(
    store: MetadataStore, job_id: str, command_keys: Iterable[str]
) -> tuple[dict[str, bytes | None], dict[str, list[int]]]:
    """Return the expected values and the puts of the transaction that deletes `command_keys`."""
    expected, buckets = dict[str, bytes | None](), dict[str, list[int]]()
    for command_key in command_keys:
        bucket_key, fingerprint = _compute_fingerprint(job_id, command_key)
        if bucket_key not in buckets:
            expected[bucket_key] = await store.read_value(bucket_key)
            buckets[bucket_key] = _decode_bucket(expected[bucket_key])
        buckets[bucket_key].append(fingerprint)
    return expected, buckets


def _compute_fingerprint(job_id: str, command_key: str) -> tuple[str, int]:
    """Return the etcd key of the bucket, and the fingerprint."""
    digest = compute_digest(command_key.encode())
    return f"expired-commands/{job_id}/{digest[:3]}", int(digest[-16:], 16)


def _decode_bucket(content: bytes | None) -> list[int]:
    return msgspec.msgpack.decode(content, type=list[int]) if content else []
