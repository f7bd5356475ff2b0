"""JSON Web Signatures in compact form, with HS256 only (RFC 7515; journal/signing-keys.md).

The signature is checked before anything is parsed, so no parser sees unauthenticated bytes.
"""

import binascii
import hmac
import re
from collections.abc import Iterable
from functools import lru_cache
from typing import Literal, TypeVar

import msgspec
from msgspec import Struct

T = TypeVar("T")

_TO_URL_ALPHABET = bytes.maketrans(b"+/", b"-_")
_FROM_URL_ALPHABET = bytes.maketrans(b"-_", b"+/")
_SIGNATURE_LENGTH = 43


class InvalidSignatureError(Exception):
    """The message names the cause, and holds no part of the signed text."""


class _Header(Struct, frozen=True):
    alg: Literal["HS256"]
    # A verifier must refuse the critical extensions that it does not implement.
    crit: None = None


def create_header(**parameters: str) -> bytes:
    return _encode_segment(msgspec.json.encode({"alg": "HS256", **parameters}))


def sign_claims(key: bytes, header: bytes, claims: object) -> str:
    """`header` is a result of `create_header`."""
    signing_input = header + b"." + _encode_segment(msgspec.json.encode(claims))
    return (signing_input + b"." + _compute_signature(key, signing_input)).decode()


def verify_claims(keys: Iterable[bytes], text: str, decoder: msgspec.json.Decoder[T]) -> T:
    """Return the claims in `text` if one of `keys` signed it."""
    signing_input, _, signature = text.encode(errors="replace").rpartition(b".")
    for key in keys:
        if hmac.compare_digest(_compute_signature(key, signing_input), signature.rstrip(b"=")):
            break
    else:
        raise InvalidSignatureError(_explain_wrong_signature(text))
    header, _, payload = signing_input.partition(b".")
    try:
        _check_header(header)
        return decoder.decode(_decode_segment(payload))
    except (ValueError, RecursionError) as error:
        raise InvalidSignatureError(f"its header or claims are malformed: {error}") from error


def _explain_wrong_signature(text: str) -> str:
    match = re.fullmatch(r"[\w=-]+\.[\w=-]+\.([\w-]*)=*", text, re.ASCII)
    if match is None:
        return "expected three base64url segments joined by dots, with no quotes, spaces, + or /"
    if len(match[1]) != _SIGNATURE_LENGTH:
        return (
            f"its signature has {len(match[1])} characters; "
            f"expected the {_SIGNATURE_LENGTH} of HS256 in base64url"
        )
    return (
        "no accepted key has signed it; the key is the key file's text, "
        "without the line break and not decoded from hexadecimal or base64"
    )


@lru_cache(maxsize=64)
def _check_header(header: bytes) -> None:
    msgspec.json.decode(_decode_segment(header), type=_Header)


@lru_cache(maxsize=256)
def _create_keyed_hash(key: bytes) -> hmac.HMAC:
    return hmac.new(key, digestmod="sha256")


def _compute_signature(key: bytes, signing_input: bytes) -> bytes:
    keyed_hash = _create_keyed_hash(key).copy()
    keyed_hash.update(signing_input)
    return _encode_segment(keyed_hash.digest())


def _encode_segment(content: bytes) -> bytes:
    return binascii.b2a_base64(content, newline=False).translate(_TO_URL_ALPHABET, b"=")


def _decode_segment(segment: bytes) -> bytes:
    return binascii.a2b_base64(segment.translate(_FROM_URL_ALPHABET) + b"==")
