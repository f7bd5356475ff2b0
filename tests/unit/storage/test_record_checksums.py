"""No flipped bit turns a stored record into another valid one."""

import contextlib

import pytest
from msgspec import structs

from rookfl.core.records.manifest import VersionRecord
from rookfl.etcd_supervisor.admin import KeyPage, KeyValue
from rookfl.etcd_supervisor.divergence import is_page_outvoted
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
    ("peer_values", "member_count", "is_expected"),
    [
        ("bb", 3, True),
        ("aa", 3, False),
        ("b", 3, False),
        ("b", 2, False),
        ("bc", 3, False),
        ("bbc", 5, False),
        ("abbb", 5, True),
    ],
)
def test_only_a_majority_with_one_page_outvotes_a_member(peer_values, member_count, is_expected):
    page, *pages = (KeyPage((KeyValue(b"key", item.encode(), 1),)) for item in "a" + peer_values)
    assert is_page_outvoted(page, pages, member_count) == is_expected
