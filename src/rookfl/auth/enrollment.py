"""Device tokens that only the enrollment backend can sign, bound to a device's key (RFC 7800)."""

from collections.abc import Sequence
from contextlib import suppress
from functools import lru_cache
from typing import Literal, NamedTuple

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from msgspec import Struct

from rookfl.auth import jws, tokens
from rookfl.auth.key_rings import KeyRing
from rookfl.auth.signing_keys import parse_signing_key

_HEADER = jws.create_header("EdDSA", typ="JWT")
_PUBLIC_KEY_SIZE = 32


class EnrolledDevice(NamedTuple):
    device_id: str
    public_key: bytes


class _WebKey(Struct, frozen=True, omit_defaults=True):
    kty: Literal["OKP"]
    crv: Literal["Ed25519"]
    x: str
    d: str | None = None

    def __post_init__(self) -> None:
        # Aggregators see the token, and could sign the device's reports (RFC 8037, section 2).
        if self.d is not None:
            raise ValueError("d is the device's private key; expected only its public key")
        if len(self.public_key) != _PUBLIC_KEY_SIZE:
            raise ValueError(f"x is not {_PUBLIC_KEY_SIZE} bytes in base64url")

    @property
    def public_key(self) -> bytes:
        return jws.decode_segment(self.x.encode())


class _Confirmation(Struct, frozen=True):
    jwk: _WebKey


class _EnrolledClaims(tokens.Claims, frozen=True, kw_only=True):
    cnf: _Confirmation


_CLAIMS_DECODER = msgspec.json.Decoder(_EnrolledClaims, strict=False)


def issue_enrolled_token(
    enrollment_key: str,
    device_id: str,
    device_public_key: bytes,
    lifetime_seconds: float = tokens.DEFAULT_LIFETIME_SECONDS,
) -> str:
    """`enrollment_key` is an Ed25519 private key in PEM, and `device_public_key` a raw one."""
    if len(device_public_key) != _PUBLIC_KEY_SIZE:
        raise ValueError(
            f"device_public_key has {len(device_public_key)} bytes; expected {_PUBLIC_KEY_SIZE}"
        )
    web_key = _WebKey("OKP", "Ed25519", jws.encode_segment(device_public_key).decode())
    claims = tokens.create_claims(device_id, lifetime_seconds) | {"cnf": _Confirmation(web_key)}
    return jws.sign_eddsa_claims(parse_signing_key(enrollment_key).sign, _HEADER, claims)


def verify_enrolled_token(
    enrollment_keys: Sequence[str], token: str, expiry_grace_seconds: float = 0.0
) -> EnrolledDevice:
    """`enrollment_keys` are public keys in hexadecimal."""
    try:
        claims = _verify_claims(tuple(enrollment_keys), token)
    except jws.InvalidSignatureError as error:
        raise tokens.create_token_refusal(str(error)) from error
    tokens.check_claims(claims, expiry_grace_seconds)
    return EnrolledDevice(claims.sub, claims.cnf.jwk.public_key)


def identify_device(device_key: KeyRing, enrollment_keys: Sequence[str], token: str) -> str:
    """Return the device ID in a token of either kind."""
    if enrollment_keys and jws.has_eddsa_signature(token):
        return verify_enrolled_token(enrollment_keys, token).device_id
    return tokens.verify_device_token(device_key, token)


@lru_cache(maxsize=tokens.CLAIMS_CACHE_SIZE)
def _verify_claims(enrollment_keys: tuple[str, ...], token: str) -> _EnrolledClaims:
    def is_signed(signature: bytes, message: bytes) -> bool:
        for key in enrollment_keys:
            with suppress(InvalidSignature):
                Ed25519PublicKey.from_public_bytes(bytes.fromhex(key)).verify(signature, message)
                return True
        return False

    return jws.verify_eddsa_claims(is_signed, token, _CLAIMS_DECODER)
