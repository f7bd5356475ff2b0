"""The files of a cluster's key holders, and the entries that tell the other nodes about them."""

import secrets
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from rookfl.auth.key_history import KeyHistory, extend_history
from rookfl.auth.key_rings import compute_key_id
from rookfl.auth.secret_files import Secret
from rookfl.auth.signing_keys import ensure_signing_key
from rookfl.cluster.directory import (
    ENROLLMENT_KEY_FILE,
    SECRETS_DIRECTORY,
    get_holder_token_name,
)
from rookfl.node.key_holders.config import ACCESS_TOKEN_FILE, SIGNING_KEY_FILE
from rookfl.system.private_files import write_private_file
from rookfl.system.serialization.config_files import read_secret

# A cluster on one machine has no floor, as with `min_quorum`.
TRIAL_POLICY = {"min_update_count": 1, "min_slice_update_count": 1, "min_effective_size": 1}


@dataclass(frozen=True)
class PublicKeys:
    """In hexadecimal. Whoever made them keeps the private keys."""

    enrollment: list[str] = field(default_factory=list)
    # By key holder name.
    holders: Mapping[str, list[str]] = field(default_factory=dict)


def create_private_keys(directory: Path, holder_names: list[str]) -> PublicKeys:
    """For trials only: whoever can read `directory` can then unmask any update."""
    holders = {
        name: [ensure_signing_key(directory / name / SECRETS_DIRECTORY / SIGNING_KEY_FILE)]
        for name in holder_names
    }
    return PublicKeys([ensure_signing_key(directory / ENROLLMENT_KEY_FILE)], holders)


def create_holder_entries(
    holder_tables: Mapping[str, Mapping[str, Any]], keys: PublicKeys
) -> list[dict[str, Any]]:
    """Return `key_holders` of the other nodes' files."""
    return [
        {
            "name": name,
            "url": table["listener"]["url"],
            "public_keys": keys.holders[name],
            "token_file": f"{SECRETS_DIRECTORY}/{get_holder_token_name(name)}",
        }
        for name, table in holder_tables.items()
    ]


def create_holder_tokens(directory: Path, name: str) -> None:
    """The holder's monitoring token is its own, because the cluster's opens the dashboard."""
    token_path = directory / SECRETS_DIRECTORY / get_holder_token_name(name)
    holder_directory, is_rotation = directory / name / SECRETS_DIRECTORY, not token_path.exists()
    for path in (token_path, holder_directory / Secret.MONITORING_TOKEN):
        if not path.exists():
            write_private_file(path, secrets.token_hex(32))
    if is_rotation and (old_path := holder_directory / ACCESS_TOKEN_FILE).exists():
        old_id = compute_key_id(read_secret(old_path).encode())
        extend_history(token_path, KeyHistory(retired_ids=frozenset([old_id])))
