"""EdDSA device tokens, with PyJWT as the reference implementation."""

import base64
import time

import jwt
import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.auth.enrollment import identify_device, issue_enrolled_token, verify_enrolled_token
from rookfl.auth.key_rings import KeyRing
from rookfl.auth.signing_keys import create_signing_key, format_public_key, parse_signing_key
from rookfl.auth.tokens import issue_device_token
from rookfl.protocol.errors import RefusalError

PRIVATE_KEY, OTHER_PRIVATE_KEY = create_signing_key(), create_signing_key()
PUBLIC_KEY, OTHER_PUBLIC_KEY = (
    format_public_key(parse_signing_key(key)) for key in (PRIVATE_KEY, OTHER_PRIVATE_KEY)
)
DEVICE_KEY = bytes(range(224, 256))
WEB_KEY = {
    "kty": "OKP",
    "crv": "Ed25519",
    "x": base64.urlsafe_b64encode(DEVICE_KEY).decode().rstrip("="),
}
CLAIMS = {"sub": "phone", "aud": "rookfl-device", "exp": int(time.time()) + 86_400}
TOKEN = issue_enrolled_token(PRIVATE_KEY, "phone", DEVICE_KEY)


def sign_with_pyjwt(**changes):
    claims = CLAIMS | {"cnf": {"jwk": WEB_KEY}} | changes
    key = jwt.Key.load(PRIVATE_KEY, "EdDSA")
    return jwt.encode({name: value for name, value in claims.items() if value is not None}, key)


def test_tokens_are_interchangeable_with_those_of_pyjwt():
    key = jwt.Key.load(PRIVATE_KEY, "EdDSA")
    claims = jwt.decode(TOKEN, key, audience="rookfl-device")
    assert (claims["sub"], claims["cnf"]) == ("phone", {"jwk": WEB_KEY})
    device = verify_enrolled_token([OTHER_PUBLIC_KEY, PUBLIC_KEY], sign_with_pyjwt())
    assert device == ("phone", DEVICE_KEY)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"cnf": None}, "cnf"),
        ({"cnf": {"jwk": WEB_KEY | {"crv": "X25519"}}}, "crv"),
        ({"cnf": {"jwk": WEB_KEY | {"x": "AAAA"}}}, "32 bytes"),
        ({"cnf": {"jwk": WEB_KEY | {"d": WEB_KEY["x"]}}}, "private key"),
        ({"aud": "other"}, "aud"),
        ({"exp": int(time.time()) - 60}, "expired"),
        ({"sub": ""}, "sub"),
    ],
)
def test_invalid_claim_is_named(changes, message):
    with pytest.raises(RefusalError, match=message):
        verify_enrolled_token([PUBLIC_KEY], sign_with_pyjwt(**changes))


def test_removed_key_is_not_remembered():
    verify_enrolled_token([PUBLIC_KEY], TOKEN)
    with pytest.raises(RefusalError, match="enrollment_keys"):
        verify_enrolled_token([OTHER_PUBLIC_KEY], TOKEN)


def test_each_kind_of_token_needs_its_own_key():
    ring = KeyRing("k" * 32)
    assert identify_device(ring, [PUBLIC_KEY], TOKEN) == "phone"
    assert identify_device(ring, [PUBLIC_KEY], issue_device_token("k" * 32, "old")) == "old"
    for keys, token in [([], TOKEN), ([PUBLIC_KEY], issue_device_token(PUBLIC_KEY, "phone"))]:
        with pytest.raises(RefusalError):
            identify_device(ring, keys, token)


@given(st.integers(0, len(TOKEN) - 2), st.text(max_size=3))
def test_changed_token_is_refused(index, text):
    """The last character is left alone, because base64 ignores four of its bits."""
    if (token := TOKEN[:index] + text + TOKEN[index + 1 :]) != TOKEN:
        with pytest.raises(RefusalError):
            verify_enrolled_token([PUBLIC_KEY], token)
