"""Device tokens and tickets, with PyJWT as the reference implementation."""

import base64
import hmac
import json
import time

import jwt
import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.auth.key_rings import KeyRing
from rookfl.auth.tokens import issue_device_token, verify_device_token
from rookfl.protocol.errors import RefusalError

KEY = "0123456789abcdef" * 4
OTHER_KEY = "fedcba9876543210" * 4
AUDIENCE = "rookfl-device"
UNSET_SUBJECTS = ("", "None", "null", "undefined", "<nil>")
NOW = int(time.time())
VALID_CLAIMS = {"sub": "phone", "aud": AUDIENCE, "exp": NOW + 86_400}

times = st.sampled_from([NOW - 86_400, NOW + 86_400]).flatmap(
    lambda value: st.sampled_from([value, value + 0.5, str(value)])
)
invalid_values = st.sampled_from([None, "", "text", [], ["text"], {}, "nan"])


def verify_with_pyjwt(token):
    try:
        options = {"require": ["sub", "exp"]}
        key = jwt.Key.from_secret(KEY, "HS256")
        device_id = jwt.decode(token, key, options=options, audience=AUDIENCE)["sub"]
        return None if device_id in UNSET_SUBJECTS else device_id
    except (jwt.InvalidTokenError, UnicodeError):
        return None


def verify_with_rookfl(token, key=KEY):
    try:
        return verify_device_token(key, token)
    except RefusalError as error:
        assert error.code == "unauthenticated"
        return None


def sign_segments(header, payload):
    def encode_segment(content):
        return base64.urlsafe_b64encode(content).rstrip(b"=")

    signing_input = encode_segment(header) + b"." + encode_segment(payload)
    signature = hmac.digest(KEY.encode(), signing_input, "sha256")
    return (signing_input + b"." + encode_segment(signature)).decode()


@given(st.text().filter(lambda text: text not in UNSET_SUBJECTS))
def test_issued_token_is_a_standard_jwt(device_id):
    token = issue_device_token(KEY, device_id)
    assert verify_with_pyjwt(token) == verify_with_rookfl(token) == device_id


@given(
    st.fixed_dictionaries(
        {},
        optional={
            "sub": st.text() | invalid_values | st.integers(),
            "aud": st.sampled_from([AUDIENCE, f"x{AUDIENCE}x", ["other", AUDIENCE]])
            | invalid_values,
            "exp": times | invalid_values,
            "nbf": times | invalid_values,
            "iat": times | invalid_values,
            "iss": st.text(),
            "scope": invalid_values,
        },
    ),
    st.sets(st.sampled_from(list(VALID_CLAIMS)), max_size=1),
    st.sampled_from([{}, {"kid": "backend-7"}, {"typ": "at+jwt"}, {"crit": ["exp"], "exp": 1}]),
)
def test_claims_are_judged_as_pyjwt_judges_them(changes, removed_names, header):
    for name, value in changes.items() or [("iss", "backend")]:
        claims = {**VALID_CLAIMS, name: value}
        claims = {name: value for name, value in claims.items() if name not in removed_names}
        token = sign_segments(
            json.dumps({"alg": "HS256"} | header).encode(), json.dumps(claims).encode()
        )
        assert verify_with_rookfl(token) == verify_with_pyjwt(token)


@given(st.data())
def test_changed_token_is_refused(data):
    token = issue_device_token(KEY, "phone")
    index = data.draw(st.integers(0, len(token) - 1))
    replacement = data.draw(st.text(st.characters(), max_size=2))
    changed_token = token[:index] + replacement + token[index + 1 :]
    if changed_token.rstrip("=") != token:
        assert verify_with_rookfl(changed_token) is None


@given(st.binary(), st.binary())
def test_signed_garbage_is_refused(header, payload):
    assert verify_with_rookfl(sign_segments(header, msgspec.json.encode(VALID_CLAIMS))) is None
    assert verify_with_rookfl(sign_segments(b'{"alg":"HS256"}', payload)) is None


@pytest.mark.parametrize("algorithm", ["none", "HS512", "RS256"])
def test_other_algorithms_are_refused(algorithm):
    header = json.dumps({"alg": algorithm}).encode()
    token = sign_segments(header, json.dumps(VALID_CLAIMS).encode())
    assert verify_with_rookfl(token) is None
    assert verify_with_rookfl(token.rpartition(".")[0] + ".") is None


@pytest.mark.parametrize("name", ["nbf", "iat"])
@pytest.mark.parametrize(("skew_seconds", "expected"), [(290, "phone"), (3600, None)])
def test_issuer_clock_may_be_five_minutes_ahead(name, skew_seconds, expected):
    claims = VALID_CLAIMS | {name: time.time() + skew_seconds}
    token = sign_segments(b'{"alg":"HS256"}', json.dumps(claims).encode())
    assert verify_with_rookfl(token) == expected


def test_every_key_of_a_ring_is_accepted():
    token = issue_device_token(KEY, "phone")
    assert verify_with_rookfl(token, KeyRing(OTHER_KEY, [KEY])) == "phone"
    assert verify_with_rookfl(token, KeyRing(OTHER_KEY)) is None


def sign_changed_claims(**changes):
    return sign_segments(b'{"alg":"HS256"}', json.dumps(VALID_CLAIMS | changes).encode())


ISSUER_MISTAKES = {
    "exp is .*not milliseconds": sign_changed_claims(exp=1000 * NOW),
    "iat is .*not milliseconds": sign_changed_claims(iat=1000 * NOW),
    "exp is 3600.*duration": sign_changed_claims(exp=3600),
    "sub is ''": sign_changed_claims(sub=""),
    "sub is 'undefined'": sign_changed_claims(sub="undefined"),
    "got `int`.*sub": sign_changed_claims(sub=7),
    "no quotes": str(sign_changed_claims().encode()),
    "spaces": f"Bearer {sign_changed_claims()}",
    "86 characters.*HS256": sign_changed_claims() + "A" * 43,
    "without the line break": issue_device_token(KEY + "\n", "phone"),
}


@pytest.mark.parametrize("expected_message", ISSUER_MISTAKES)
def test_refusal_names_the_mistake_of_the_issuer(expected_message):
    with pytest.raises(RefusalError, match=expected_message):
        verify_device_token(KEY, ISSUER_MISTAKES[expected_message])
