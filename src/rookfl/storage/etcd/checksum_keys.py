"""A checksum key for each record of the state. It is the third vote if two members differ."""

import dataclasses
import zlib

from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state import records

CHECKSUM_PREFIX = "checksums/"
# Every job needs these ranges, so a read of them is refused only on proof of damage.
SHARED_PREFIXES = records.STATE_PREFIX, records.CHANGE_PREFIX

# These are rewritten soon after a cluster has shrunk to two members.
_SHORT_LIVED_PREFIXES = records.HEARTBEAT_PREFIX, records.SHARD_PREFIX, records.CHANGE_PREFIX


def compute_checksum(key: str, value: bytes) -> bytes:
    return zlib.crc32(value, zlib.crc32(key.encode())).to_bytes(4, "big")


def add_checksum_writes(transaction: Transaction, member_count: int) -> Transaction:
    """Add as many as etcd's limit on operations allows, those of short-lived records last."""
    spare_count = transaction.spare_write_count

    def select_keys(keys: list[str]) -> list[str]:
        nonlocal spare_count
        selected = [key for key in keys if key.startswith(SHARED_PREFIXES)][: max(0, spare_count)]
        spare_count -= len(selected)
        return selected

    puts = transaction.puts
    prefixes, keys = list(transaction.delete_prefixes), list(transaction.delete_keys)
    for deleted in (prefixes, keys):
        deleted += [CHECKSUM_PREFIX + key for key in select_keys(deleted)]
    written = select_keys([key for key in puts if not key.startswith(_SHORT_LIVED_PREFIXES)])
    if member_count == 2:
        written += select_keys([key for key in puts if key.startswith(_SHORT_LIVED_PREFIXES)])
    checksums = {CHECKSUM_PREFIX + key: compute_checksum(key, puts[key]) for key in written}
    return dataclasses.replace(
        transaction, puts={**puts, **checksums}, delete_prefixes=prefixes, delete_keys=keys
    )
