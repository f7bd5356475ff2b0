"""A checksum as the last field of a JSON object, which a reader that lacks the field ignores."""

import hashlib

# The search for a flipped bit takes quadratic time.
_MAX_CORRECTED_SIZE = 2048


def add_checksum(content: bytes) -> bytes:
    """`content` is a JSON object with at least one field."""
    return content[:-1] + _encode_suffix(content[:-1])


def has_valid_checksum(content: bytes | bytearray) -> bool:
    return content[-_SUFFIX_SIZE:] == _encode_suffix(content[:-_SUFFIX_SIZE])


def correct_bit_error(content: bytes) -> bytes | None:
    """Return the result of `add_checksum` that differs from `content` in one bit, if any."""
    if len(content) > _MAX_CORRECTED_SIZE:
        return None
    for index in range(8 * len(content)):
        candidate = bytearray(content)
        candidate[index // 8] ^= 1 << index % 8
        if has_valid_checksum(candidate):
            return bytes(candidate)
    return None


def _encode_suffix(prefix: bytes | bytearray) -> bytes:
    return b',"checksum":"%s"}' % hashlib.sha256(prefix).hexdigest().encode()


_SUFFIX_SIZE = len(_encode_suffix(b""))
