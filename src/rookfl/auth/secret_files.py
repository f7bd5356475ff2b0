"""The files in a node's `secrets_directory`, and which role holds each (docs/security.md)."""

from collections.abc import Mapping
from enum import StrEnum
from pathlib import Path

from rookfl.auth.key_rings import FileKeyRing, KeyRing, derive_key
from rookfl.core.records.identifiers import Role
from rookfl.system.serialization.config_files import read_secret

# Keys the pseudonyms, slots and shards of every job, so it never rotates.
CLUSTER_KEY_FILE = "cluster.key"
# The Ed25519 key with which coordinators sign releases. Apps pin its public key.
RELEASE_KEY_FILE = "release.key"


class Secret(StrEnum):
    """A secret that can rotate. The value is its file name."""

    DEVICE_KEY = "device.key"
    TICKET_KEY = "ticket.key"
    OPERATOR_TOKEN = "operator.token"
    PEER_TOKEN = "peer.token"
    MONITORING_TOKEN = "monitoring.token"


# An aggregator faces the devices, so it must not hold the operator's credential.
_AGGREGATOR_SECRETS = [
    Secret.DEVICE_KEY,
    Secret.TICKET_KEY,
    Secret.PEER_TOKEN,
    Secret.MONITORING_TOKEN,
]
ROLE_SECRETS: Mapping[Role, list[Secret]] = {
    "aggregator": _AGGREGATOR_SECRETS,
    "selector": _AGGREGATOR_SECRETS,
    "coordinator": [Secret.OPERATOR_TOKEN, Secret.PEER_TOKEN, Secret.MONITORING_TOKEN],
}


def load_key_ring(
    secrets_directory: Path, secret: Secret, data_directory: Path | None = None
) -> KeyRing:
    path = secrets_directory / secret
    has_default = not path.exists() and (secrets_directory / CLUSTER_KEY_FILE).exists()
    default_key = _derive_default_key(secrets_directory, secret) if has_default else None
    return FileKeyRing(path, default_key, data_directory)


def _derive_default_key(secrets_directory: Path, secret: Secret) -> str | None:
    """Release 0.1.0 had no file for three secrets, and derived them from the cluster key."""
    cluster_key = read_secret(secrets_directory / CLUSTER_KEY_FILE)
    return {
        Secret.TICKET_KEY: cluster_key,
        Secret.PEER_TOKEN: derive_key(cluster_key.encode(), "peer token").hex(),
        Secret.MONITORING_TOKEN: derive_key(cluster_key.encode(), "monitoring token").hex(),
    }.get(secret)
