"""Reads the database file of a stopped etcd member, on whose data etcd does not start.

The file is a bbolt B+ tree. Its bucket `key` maps each revision to a protobuf `KeyValue`.
"""

import contextlib
import itertools
import mmap
import os
import re
import struct
from bisect import bisect_left
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from rookfl.storage.etcd.transactions import Entry, MetadataStore, Reply, Transaction

# Page ID, flags, element count, and the number of further pages that the node occupies.
_PAGE_HEADER = struct.Struct("<QHHI")
# Magic number, page size, root page ID, transaction ID and checksum.
_META = struct.Struct("<I4xI4xQ24xQQ")
# Child page ID.
_BRANCH_ELEMENT = struct.Struct("<8xQ")
# Offset from the element to its key, key size and value size.
_LEAF_ELEMENT = struct.Struct("<4xIII")
# Root page ID. With 0, a leaf follows inline.
_BUCKET_HEADER = struct.Struct("<Q8x")
_MAGIC_NUMBER = 0xED0CDAED
_BRANCH_FLAG, _LEAF_FLAG = 1, 2
_PAGE_SIZES = 2**12, 2**14, 2**16
# A deletion's revision has one more byte.
_REVISION_SIZE = 17
_REVISION_PATTERN = re.compile(rb"\0.{7}_\0.{7}t?", re.DOTALL)
_KEY_FIELD, _CREATE_REVISION_FIELD, _MOD_REVISION_FIELD, _VERSION_FIELD, _VALUE_FIELD = range(1, 6)
_VARINT_TYPE, _BYTES_TYPE = 0, 2


class KeyRevision(NamedTuple):
    revision: int
    # Without the prefix. None if damage has moved it out of the prefix, or out of UTF-8.
    key: str | None
    value: bytes
    # As encoded. It is equal in all revisions of a key since its last deletion.
    create_revision: bytes
    version: int


class DatabaseFile(MetadataStore):
    """The latest readable value of each key under `prefix`. The constructor blocks."""

    def __init__(self, path: Path, prefix: str) -> None:
        # If True, a key can be absent, have an earlier value, or be present after its deletion.
        self.is_damaged, revisions = True, {}
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            self._descriptor, self._size = file.fileno(), path.stat().st_size
            revisions = self._read_revisions()
        self._prefix = prefix.encode()
        self._histories: dict[bytes, list[KeyRevision]] = {}
        for revision, content in sorted(self._repair_revisions(revisions)):
            try:
                fields = _decode_fields(content)
                key = fields[_KEY_FIELD]
                version, _ = _decode_varint(fields.get(_VERSION_FIELD, b"\0"), 0)
            except (LookupError, ValueError):
                self.is_damaged = True
                continue
            if len(revision) > _REVISION_SIZE:
                self._histories.pop(key, None)
            else:
                value, number = fields.get(_VALUE_FIELD, b""), int.from_bytes(revision[:8], "big")
                creation = fields.get(_CREATE_REVISION_FIELD, b"")
                item = KeyRevision(number, self._decode_key(key), value, creation, version)
                self._histories.setdefault(key, []).append(item)
        latest = (history[-1] for history in self._histories.values())
        self._entries = sorted(
            Entry(i.key, i.value, i.revision, i.version) for i in latest if i.key
        )
        self._revision = max((entry.revision for entry in self._entries), default=0)

    async def run_transaction(self, transaction: Transaction) -> Reply:
        assert transaction == Transaction(transaction.read_keys), "the database is read-only"
        entries: list[Entry] = []
        for start, end, _, min_revision in transaction.read_ranges:
            first, stop = (bisect_left(self._entries, (key,)) for key in (start, end))
            entries += (item for item in self._entries[first:stop] if item.revision >= min_revision)
        return Reply(entries, self._revision, True)

    def list_revisions(self, key: str) -> list[KeyRevision]:
        """Return the stored revisions of `key` and of each key one bit away, the newest first."""
        encoded = self._prefix + key.encode()
        number, masks = (
            int.from_bytes(encoded, "big"),
            (1 << bit for bit in range(8 * len(encoded))),
        )
        keys = ((number ^ mask).to_bytes(len(encoded), "big") for mask in (0, *masks))
        items = (item for other in keys for item in self._histories.get(other, ()))
        return sorted(items, key=lambda item: -item.revision)

    def discard_entries(self, prefixes: tuple[str, ...], before_revision: int) -> None:
        """Apply a deletion that a damaged file may lack. `list_revisions` is not affected."""
        self._entries = [
            entry
            for entry in self._entries
            if entry.revision >= before_revision or not entry.key.startswith(prefixes)
        ]

    def _decode_key(self, key: bytes) -> str | None:
        try:
            return key.removeprefix(self._prefix).decode() if key.startswith(self._prefix) else None
        except UnicodeDecodeError:
            return None

    def _repair_revisions(self, revisions: dict[bytes, bytes]) -> Iterator[tuple[bytes, bytes]]:
        """Replace each revision that violates the tree's order with its value's `mod_revision`."""
        keys = list(revisions)
        for index, (revision, content) in enumerate(revisions.items()):
            neighbors, repaired = keys[max(index - 1, 0) : index + 2], revision
            if neighbors != sorted(neighbors):
                # A deletion has no `mod_revision`.
                with contextlib.suppress(LookupError, ValueError, OverflowError):
                    number, _ = _decode_varint(_decode_fields(content)[_MOD_REVISION_FIELD], 0)
                    repaired = number.to_bytes(8, "big") + revision[8:]
            self.is_damaged |= repaired != revision
            yield repaired, content

    def _read_revisions(self) -> dict[bytes, bytes]:
        """The tree of the previous commit supplies revisions that a damaged one has lost."""
        metas = [meta for offset in (0, *_PAGE_SIZES) if (meta := self._read_meta(offset))]
        self.is_damaged, self._page_size = len(metas) < 2, mmap.PAGESIZE
        revisions: dict[bytes, bytes] = {}
        for _, self._page_size, root_id in sorted(metas, reverse=True):
            if (
                bucket := dict(self._read_bucket(_BUCKET_HEADER.pack(root_id))).get(b"key")
            ) is None:
                self.is_damaged = True
            else:
                revisions = dict(self._read_bucket(bucket)) | revisions
            if not self.is_damaged:
                return revisions
        return dict(self._scan_leaves()) | revisions

    def _scan_leaves(self) -> Iterator[tuple[bytes, bytes]]:
        """Yield the revisions in every leaf, also below a lost branch, and in free pages."""
        headers = {}
        for page_id in range(self._size // self._page_size):
            with contextlib.suppress(OSError):
                header = os.pread(self._descriptor, _PAGE_HEADER.size, page_id * self._page_size)
                stored_id, flags, _, overflow_count = _PAGE_HEADER.unpack(header)
                if stored_id == page_id:
                    headers[page_id] = flags, overflow_count
        for page_id, next_id in itertools.pairwise([*headers, self._size // self._page_size]):
            flags, overflow_count = headers[page_id]
            # A later node can overwrite the end of a free one.
            if flags == _LEAF_FLAG and page_id + overflow_count < next_id:
                items = self._read_bucket(_BUCKET_HEADER.pack(page_id))
                yield from (item for item in items if _REVISION_PATTERN.fullmatch(item[0]))

    def _read_meta(self, offset: int) -> tuple[int, int, int] | None:
        """Return the transaction ID, page size and root page ID of an intact meta page."""
        try:
            content = os.pread(self._descriptor, _META.size, offset + _PAGE_HEADER.size)
            magic_number, page_size, root_id, transaction_id, checksum = _META.unpack(content)
        except (OSError, struct.error):
            return None
        is_intact = magic_number == _MAGIC_NUMBER and checksum == _compute_fnv_hash(content[:-8])
        return (transaction_id, page_size, root_id) if is_intact else None

    def _read_bucket(self, bucket: bytes) -> Iterator[tuple[bytes, bytes]]:
        """Yield the keys and values of all readable leaves, in the tree's order."""
        page_ids, visited_ids = [int.from_bytes(bucket[:8], "little")], set[int]()
        while page_ids:
            try:
                if (page_id := page_ids.pop()) in visited_ids:
                    raise ValueError(f"page {page_id} has two parents")
                visited_ids.add(page_id)
                node = self._read_node(page_id) if page_id else bucket[_BUCKET_HEADER.size :]
                _, flags, count, _ = _PAGE_HEADER.unpack_from(node)
                if flags not in (_BRANCH_FLAG, _LEAF_FLAG):
                    raise ValueError(f"page {page_id} has the flags {flags}")
                for index in range(count):
                    offset = _PAGE_HEADER.size + index * _LEAF_ELEMENT.size
                    if flags == _BRANCH_FLAG:
                        [child_id] = _BRANCH_ELEMENT.unpack_from(node, offset)
                        page_ids.insert(len(page_ids) - index, child_id)
                        continue
                    key_offset, key_size, value_size = _LEAF_ELEMENT.unpack_from(node, offset)
                    yield struct.unpack_from(f"{key_size}s{value_size}s", node, offset + key_offset)
            except (OSError, ValueError, struct.error):
                self.is_damaged = True

    def _read_node(self, page_id: int) -> bytes:
        offset = min(page_id * self._page_size, self._size)
        header = os.pread(self._descriptor, _PAGE_HEADER.size, offset)
        stored_id, _, _, overflow_count = _PAGE_HEADER.unpack(header)
        size = (1 + overflow_count) * self._page_size
        if stored_id != page_id or offset + size > self._size:
            raise ValueError(f"page {page_id} has a damaged header")
        return os.pread(self._descriptor, size, offset)


def _decode_fields(content: bytes) -> dict[int, bytes]:
    """Return the fields of a protobuf message by number. Integers stay encoded."""
    fields, offset = {}, 0
    while offset < len(content):
        number, wire_type = divmod(content[offset], 8)
        start = offset + 1
        size, offset = _decode_varint(content, start)
        if wire_type == _BYTES_TYPE and offset + size <= len(content):
            fields[number], offset = content[offset : offset + size], offset + size
        elif wire_type == _VARINT_TYPE and number:
            fields[number] = content[start:offset]
        else:
            raise ValueError(f"field {number} is damaged")
    return fields


def _decode_varint(content: bytes, offset: int) -> tuple[int, int]:
    """Return the value at `offset`, and the offset after it."""
    value = 0
    for index, byte in enumerate(content[offset : offset + 10]):
        value |= (byte & 0x7F) << 7 * index
        if byte < 0x80:
            return value, offset + index + 1
    raise ValueError(f"the integer at offset {offset} has no end")


def _compute_fnv_hash(content: bytes) -> int:
    """FNV-1a with 64 bits."""
    value = 0xCBF29CE484222325
    for byte in content:
        value = (value ^ byte) * 0x100000001B3 % 2**64
    return value
