"""Device tokens: JWTs signed with the deployment's device key (RFC 7519)."""

import time
from functools import lru_cache

import msgspec
from msgspec import Struct

from rookfl.auth import jws
from rookfl.auth.key_rings import KeyRing
from rookfl.protocol.errors import ErrorCode, RefusalError

DEFAULT_LIFETIME_SECONDS = 30 * 86_400

_AUDIENCE = "rookfl-device"
# A refusal is final, so a new token from an issuer whose clock is ahead must be accepted.
MAX_CLOCK_SKEW_SECONDS = 300
# In milliseconds this is the year 2001, and in seconds it is after the year 9999.
_MAX_TIMESTAMP = 1e12
# In 2001. A smaller `exp` is a lifetime, not a time.
_MIN_TIMESTAMP = 1e9
# What an issuer writes for an unset variable. All its devices would share one identity.
_UNSET_SUBJECTS = frozenset(["", "None", "null", "undefined", "<nil>"])
# A member of a round sends its token with several requests within a minute.
CLAIMS_CACHE_SIZE = 8192
_HEADER = jws.create_header(typ="JWT")


class Claims(Struct, frozen=True):
    sub: str
    aud: str | list[str]
    exp: float
    nbf: float = 0.0
    iat: float = 0.0


# Some issuers write times as strings.
_CLAIMS_DECODER = msgspec.json.Decoder(Claims, strict=False)


def issue_device_token(
    device_key: str, device_id: str, lifetime_seconds: float = DEFAULT_LIFETIME_SECONDS
) -> str:
    claims = create_claims(device_id, lifetime_seconds)
    return jws.sign_claims(device_key.encode(), _HEADER, claims)


def create_claims(device_id: str, lifetime_seconds: float) -> dict[str, object]:
    return {"sub": device_id, "aud": _AUDIENCE, "exp": int(time.time() + lifetime_seconds)}


def verify_device_token(device_key: str | KeyRing, token: str) -> str:
    """Return the device ID in `token`."""
    keys = (device_key.encode(),) if isinstance(device_key, str) else device_key.get_keys()
    try:
        claims = _verify_claims(keys, token)
    except jws.InvalidSignatureError as error:
        raise create_token_refusal(str(error)) from error
    check_claims(claims)
    return claims.sub


@lru_cache(maxsize=CLAIMS_CACHE_SIZE)
def _verify_claims(keys: tuple[bytes, ...], token: str) -> Claims:
    """`keys` is part of the cache key, so a retired key's tokens end at once."""
    return jws.verify_claims(keys, token, _CLAIMS_DECODER)


def check_claims(claims: Claims, expiry_grace_seconds: float = 0.0) -> None:
    if claims.aud != _AUDIENCE and (isinstance(claims.aud, str) or _AUDIENCE not in claims.aud):
        raise create_token_refusal(f"aud is not {_AUDIENCE!r}")
    now = time.time()
    latest_time = now + MAX_CLOCK_SKEW_SECONDS
    is_unexpired = now - expiry_grace_seconds < claims.exp < _MAX_TIMESTAMP
    # Negated, so that a NaN is refused.
    if not (is_unexpired and claims.nbf <= latest_time >= claims.iat):
        raise create_token_refusal(_explain_invalid_time(claims, now))
    if claims.sub in _UNSET_SUBJECTS:
        raise create_token_refusal(f"sub is {claims.sub!r}; expected the ID of one device")


def _explain_invalid_time(claims: Claims, now: float) -> str:
    for name, minimum in (("exp", _MIN_TIMESTAMP), ("nbf", 0), ("iat", 0)):
        if not minimum <= (value := getattr(claims, name)) < _MAX_TIMESTAMP:
            return (
                f"{name} is {value:.16g}; "
                "expected seconds since 1970, not milliseconds or a duration"
            )
    if claims.exp <= now:
        return f"it has expired, {now - claims.exp:.0f} s ago"
    return f"nbf or iat is over {MAX_CLOCK_SKEW_SECONDS} s in the future; expected a time in UTC"


def create_token_refusal(cause: str) -> RefusalError:
    return RefusalError(ErrorCode.UNAUTHENTICATED, f"the device token is invalid: {cause}")
