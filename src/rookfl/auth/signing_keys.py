"""The Ed25519 keys of enrollment and of key holders: private ones in PEM, public ones in hex."""

from functools import lru_cache
from pathlib import Path

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.types import PrivateKeyTypes

from rookfl.system.private_files import write_private_file
from rookfl.system.serialization.config_files import ConfigError, read_secret

# PEM allows text before the key. A coordinator does not take a key with this line for a rotation.
FIRST_KEY_HEADER = "Generated for a cluster that has no release key yet."


def create_signing_key() -> str:
    return encode_private_key(Ed25519PrivateKey.generate())


def encode_private_key(key: PrivateKeyTypes) -> str:
    """Return `key` as unencrypted PKCS #8 in PEM."""
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    ).decode()


@lru_cache(maxsize=4)
def parse_signing_key(text: str) -> Ed25519PrivateKey:
    try:
        key = serialization.load_pem_private_key(text.encode(), password=None)
    except (TypeError, ValueError, UnsupportedAlgorithm):
        key = None
    if not isinstance(key, Ed25519PrivateKey):
        raise ValueError("expected an unencrypted Ed25519 private key in PEM")
    return key


def read_signing_key(path: Path) -> Ed25519PrivateKey:
    try:
        return parse_signing_key(read_secret(path))
    except ValueError as error:
        raise ConfigError(f"{path}: {error}") from error


def ensure_signing_key(path: Path) -> str:
    """Create a private key at `path` unless one exists, and return its public key."""
    if not path.exists():
        write_private_file(path, create_signing_key())
    return format_public_key(read_signing_key(path))


def format_public_key(key: Ed25519PrivateKey) -> str:
    return key.public_key().public_bytes_raw().hex()
