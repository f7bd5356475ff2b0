"""Device tokens: JWTs signed with the deployment's device key."""

import time
from functools import lru_cache

import jwt

from rookfl.protocol.errors import ErrorCode, RefusalError

DEFAULT_LIFETIME_SECONDS = 30 * 86_400

_AUDIENCE = "rookfl-device"


@lru_cache(maxsize=256)
def load_signing_key(secret: str | bytes) -> jwt.Key:
    return jwt.Key.from_secret(secret, "HS256")


def issue_device_token(
    device_key: str, device_id: str, lifetime_seconds: float = DEFAULT_LIFETIME_SECONDS
) -> str:
    claims = {"sub": device_id, "aud": _AUDIENCE, "exp": int(time.time() + lifetime_seconds)}
    return jwt.encode(claims, load_signing_key(device_key))


def verify_device_token(device_key: str, token: str) -> str:
    """Return the device ID in `token`."""
    try:
        claims = jwt.decode(
            token,
            load_signing_key(device_key),
            options={"require": ["sub", "exp"]},
            audience=_AUDIENCE,
        )
    except (jwt.InvalidTokenError, UnicodeError) as error:
        message = f"the device token is invalid: {error}"
        raise RefusalError(ErrorCode.UNAUTHENTICATED, message) from error
    return str(claims["sub"])
