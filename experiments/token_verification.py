"""Microseconds per verification of a device token, by library (journal/signing-keys.md).

pip install PyJWT joserfc python-jose oxyjwt && python -m experiments.token_verification
"""

import time
from importlib import import_module

from rookfl.auth.tokens import issue_device_token, verify_device_token

KEY = "0123456789abcdef" * 4
AUDIENCE = "rookfl-device"
TOKEN_COUNT = 20_000
REPEAT_COUNT = 5


def create_pyjwt_verifier():
    jwt = import_module("jwt")
    key = jwt.Key.from_secret(KEY, "HS256")
    options = {"require": ["sub", "exp"]}
    return lambda token: jwt.decode(token, key, options=options, audience=AUDIENCE)["sub"]


def create_joserfc_verifier():
    jwt = import_module("joserfc.jwt")
    key = import_module("joserfc.jwk").OctKey.import_key(KEY)

    def verify_token(token):
        claims = jwt.decode(token, key, algorithms=["HS256"]).claims
        jwt.JWTClaimsRegistry(aud={"essential": True, "value": AUDIENCE}).validate(claims)
        return claims["sub"]

    return verify_token


def create_python_jose_verifier():
    jwt = import_module("jose.jwt")
    key = import_module("jose.jwk").construct(KEY, "HS256")
    return lambda token: jwt.decode(token, key, ["HS256"], audience=AUDIENCE)["sub"]


def create_oxyjwt_verifier():
    jwt = import_module("oxyjwt")
    return lambda token: jwt.decode(token, KEY, algorithms=["HS256"], audience=AUDIENCE)["sub"]


def create_rookfl_verifier():
    return lambda token: verify_device_token(KEY, token)


def compare_verifiers():
    device_ids = [f"device-{index}" for index in range(TOKEN_COUNT)]
    tokens = [issue_device_token(KEY, device_id) for device_id in device_ids]
    verifiers = {
        "PyJWT": create_pyjwt_verifier(),
        "joserfc": create_joserfc_verifier(),
        "python-jose": create_python_jose_verifier(),
        "oxyjwt": create_oxyjwt_verifier(),
        "rookfl": create_rookfl_verifier(),
    }
    durations = {name: [] for name in verifiers}
    for _ in range(REPEAT_COUNT):
        for name, verify_token in verifiers.items():
            start_time = time.process_time()
            verified_ids = [verify_token(token) for token in tokens]
            durations[name].append(1e6 * (time.process_time() - start_time) / TOKEN_COUNT)
            assert verified_ids == device_ids
    for name, values in durations.items():
        print(f"{name:12} {min(values):6.2f} to {max(values):6.2f} µs")


if __name__ == "__main__":
    compare_verifiers()
