"""A checksum in the records that decide which blobs are deleted. etcd has none in its database."""

import zlib

import msgspec

from rookfl.system.serialization.unknown_fields import Fields

# The last field of the map: the CRC-32 of all bytes before its value.
_FIELD_NAME = "checksum"
_SIZE = 4


def add_checksum(content: bytes) -> bytes:
    """`content` is a MessagePack map."""
    fields = msgspec.msgpack.decode(content, type=dict[str, msgspec.Raw])
    head = msgspec.msgpack.encode({**fields, _FIELD_NAME: bytes(_SIZE)})[:-_SIZE]
    return head + _compute_checksum(head)


def decode_fields(content: bytes, type: type[Fields] = dict) -> Fields:
    """Decode a MessagePack map without its checksum. Raises `ValueError` if that differs."""
    fields = msgspec.msgpack.decode(content, type=type)
    if _FIELD_NAME in fields and fields.pop(_FIELD_NAME) != _compute_checksum(content[:-_SIZE]):
        raise ValueError("the record does not match its checksum")
    return fields


def _compute_checksum(content: bytes) -> bytes:
    return zlib.crc32(content).to_bytes(_SIZE, "big")
