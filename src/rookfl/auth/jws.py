"""JSON Web Signatures in compact form, with HS256 or EdDSA (RFC 7515, RFC 8037).

The signature is checked before anything is parsed, so no parser sees unauthenticated bytes,
and the header never selects the algorithm (journal/signing-keys.md).
"""

import binascii
import hmac
import re
from collections.abc import Callable, Iterable
from functools import lru_cache
from typing import Literal, TypeVar

import msgspec
from msgspec import Struct

T = TypeVar("T")

_TO_URL_ALPHABET = bytes.maketrans(b"+/", b"-_")
_FROM_URL_ALPHABET = bytes.maketrans(b"-_", b"+/")
_SIGNATURE_LENGTH = 43
_EDDSA_SIGNATURE_LENGTH = 86
_COMPACT_PATTERN = re.compile(r"[\w=-]+\.[\w=-]+\.([\w-]*)=*", re.ASCII)

Algorithm = Literal["HS256", "EdDSA"]


class InvalidSignatureError(Exception):
    """The message names the cause, and holds no part of the signed text."""


class _Header(Struct, frozen=True):
    alg: str
    # A verifier must refuse the critical extensions that it does not implement.
    crit: None = None


def create_header(algorithm: Algorithm = "HS256", **parameters: str) -> bytes:
    return encode_segment(msgspec.json.encode({"alg": algorithm, **parameters}))


def sign_claims(key: bytes, header: bytes, claims: object) -> str:
    """`header` is a result of `create_header`."""
    signing_input = _create_signing_input(header, claims)
    return (signing_input + b"." + _compute_signature(key, signing_input)).decode()


def sign_eddsa_claims(sign: Callable[[bytes], bytes], header: bytes, claims: object) -> str:
    signing_input = _create_signing_input(header, claims)
    return (signing_input + b"." + encode_segment(sign(signing_input))).decode()


def has_eddsa_signature(text: str) -> bool:
    return len(text.rpartition(".")[2].rstrip("=")) == _EDDSA_SIGNATURE_LENGTH


def verify_eddsa_claims(
    is_signed: Callable[[bytes, bytes], bool], text: str, decoder: msgspec.json.Decoder[T]
) -> T:
    """Return the claims in `text` if `is_signed` accepts its signature and signing input."""
    if not (has_eddsa_signature(text) and _COMPACT_PATTERN.fullmatch(text)):
        raise InvalidSignatureError("expected a JWT that an enrollment key has signed with EdDSA")
    signing_input, _, signature = text.encode().rpartition(b".")
    if not is_signed(decode_segment(signature), signing_input):
        raise InvalidSignatureError("none of the node file's enrollment_keys has signed it")
    return _decode_claims("EdDSA", signing_input, decoder)


def verify_claims(keys: Iterable[bytes], text: str, decoder: msgspec.json.Decoder[T]) -> T:
    """Return the claims in `text` if one of `keys` signed it."""
    signing_input, _, signature = text.encode(errors="replace").rpartition(b".")
    for key in keys:
        if hmac.compare_digest(_compute_signature(key, signing_input), signature.rstrip(b"=")):
            break
    else:
        raise InvalidSignatureError(_explain_wrong_signature(text))
    return _decode_claims("HS256", signing_input, decoder)


def decode_unverified_claims(text: str, decoder: msgspec.json.Decoder[T]) -> T:
    """Call only for a sender that another credential has authenticated."""
    return _decode_claims("HS256", text.encode(errors="replace").rpartition(b".")[0], decoder)


def _create_signing_input(header: bytes, claims: object) -> bytes:
    return header + b"." + encode_segment(msgspec.json.encode(claims))


def _decode_claims(
    algorithm: Algorithm, signing_input: bytes, decoder: msgspec.json.Decoder[T]
) -> T:
    header, _, payload = signing_input.partition(b".")
    try:
        _check_header(algorithm, header)
        return decoder.decode(decode_segment(payload))
    except (ValueError, RecursionError) as error:
        raise InvalidSignatureError(f"its header or claims are malformed: {error}") from error


def _explain_wrong_signature(text: str) -> str:
    match = _COMPACT_PATTERN.fullmatch(text)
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
def _check_header(algorithm: Algorithm, header: bytes) -> None:
    if msgspec.json.decode(decode_segment(header), type=_Header).alg != algorithm:
        raise ValueError(f"alg is not {algorithm}")


@lru_cache(maxsize=256)
def _create_keyed_hash(key: bytes) -> hmac.HMAC:
    return hmac.new(key, digestmod="sha256")


def _compute_signature(key: bytes, signing_input: bytes) -> bytes:
    keyed_hash = _create_keyed_hash(key).copy()
    keyed_hash.update(signing_input)
    return encode_segment(keyed_hash.digest())


def encode_segment(content: bytes) -> bytes:
    return binascii.b2a_base64(content, newline=False).translate(_TO_URL_ALPHABET, b"=")


def decode_segment(segment: bytes) -> bytes:
    return binascii.a2b_base64(segment.translate(_FROM_URL_ALPHABET) + b"==")
