"""No flipped bit turns a stored record into another valid one."""

import contextlib

import pytest
from msgspec import structs

from rookfl.core.records.manifest import VersionRecord
from rookfl.etcd_supervisor.admin import DatabaseHash
from rookfl.etcd_supervisor.divergence import is_hash_outvoted
from rookfl.storage.state.checksums import add_checksum
from rookfl.storage.state.records import decode_record, encode_record

RECORD = VersionRecord(3, 7, "1" * 64, "2" * 64, 100, "3" * 64, None)


def test_every_flipped_bit_is_detected_or_harmless():
    content = add_checksum(encode_record(RECORD))
    assert decode_record(content, VersionRecord) == RECORD
    for index in range(8 * len(content)):
        damaged = bytearray(content)
        damaged[index // 8] ^= 1 << index % 8
        with contextlib.suppress(ValueError):
            record = decode_record(bytes(damaged), VersionRecord)
            # The checksum's own name has changed, so it is an unknown field.
            assert structs.replace(record, unknown_fields=RECORD.unknown_fields) == RECORD


@pytest.mark.parametrize(
    ("peer_hashes", "member_count", "is_expected"),
    [
        ([(2, 10), (2, 10)], 3, True),
        ([(2, 10)], 3, False),
        ([(2, 10)], 2, False),
        ([(2, 10), (3, 10)], 3, False),
        ([(2, 20), (2, 20)], 3, False),
        ([(2, 10), (2, 10), (3, 10)], 5, False),
    ],
)
def test_only_a_majority_with_one_hash_outvotes_a_member(peer_hashes, member_count, is_expected):
    peers = [DatabaseHash(*item) for item in peer_hashes]
    assert is_hash_outvoted(DatabaseHash(1, 10), peers, member_count) == is_expected
