"""A cluster directory: the original of every secret, and one directory per node."""

import json
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

from rookfl.auth.certificates import CertificateAuthority
from rookfl.auth.key_rings import get_accepted_path, read_accepted_keys
from rookfl.auth.secret_files import (
    CLUSTER_KEY_FILE,
    ROLE_SECRETS,
    Secret,
    load_key_ring,
)
from rookfl.core.records.identifiers import Role
from rookfl.core.settings.base import Settings
from rookfl.node.config import AggregatorConfig, CoordinatorConfig, NodeConfig, NodeName
from rookfl.system.errors import ClusterError
from rookfl.system.private_files import write_private_file
from rookfl.system.serialization.config_files import read_config, read_secret

CLUSTER_FILE = "cluster.toml"
NODE_FILE = "node.toml"
SECRETS_DIRECTORY = "secrets"
CA_FILE = "ca.pem"
CERTIFICATE_FILE = "node.pem"
KEY_FILE = "node.key"
# In no node's directory: whoever has it can join the cluster.
AUTHORITY_KEY_FILE = Path("authority/ca.key")


class ClusterFile(Settings, frozen=True):
    format_version: Literal[1]
    coordinators: list[NodeName]
    aggregators: list[NodeName]


class ClusterDirectory:
    def __init__(self, directory: Path) -> None:
        self.directory = directory.absolute()
        if not (directory / CLUSTER_FILE).is_file():
            raise ClusterError(
                f"{directory} has no {CLUSTER_FILE}; create a cluster with `rookfl cluster init`"
            )
        cluster_file = read_config(directory / CLUSTER_FILE, ClusterFile)
        self.coordinator_names = cluster_file.coordinators
        self.aggregator_names = cluster_file.aggregators
        self.node_names = self.coordinator_names + self.aggregator_names
        self.secrets_directory = self.directory / SECRETS_DIRECTORY
        self.ca_file = self.directory / CA_FILE if (directory / CA_FILE).exists() else None

    @property
    def device_urls(self) -> list[str]:
        return [self.read_node_config(name).listener.url for name in self.aggregator_names]

    @property
    def operator_urls(self) -> list[str]:
        return [self.read_node_config(name).listener.url for name in self.coordinator_names]

    @property
    def device_key(self) -> str:
        return self.read_active_key(Secret.DEVICE_KEY)

    @property
    def operator_token(self) -> str:
        return self.read_active_key(Secret.OPERATOR_TOKEN)

    @property
    def monitoring_token(self) -> str:
        return self.read_active_key(Secret.MONITORING_TOKEN)

    def read_active_key(self, secret: Secret) -> str:
        return load_key_ring(self.secrets_directory, secret).get_active_key()

    def get_role(self, name: str) -> Role:
        if name not in self.node_names:
            raise ClusterError(f"{self.directory} has no node named {name!r}")
        return "coordinator" if name in self.coordinator_names else "aggregator"

    def read_node_config(self, name: str) -> NodeConfig:
        is_coordinator = self.get_role(name) == "coordinator"
        config_type = CoordinatorConfig if is_coordinator else AggregatorConfig
        return read_config(self.directory / name / NODE_FILE, config_type)

    def copy_secrets_to_nodes(self) -> None:
        """Give each node's directory the current secrets of its role, and the trusted CAs."""
        for name in self.node_names:
            target = self.directory / name / SECRETS_DIRECTORY
            for secret in ROLE_SECRETS[self.get_role(name)]:
                if get_accepted_path(self.secrets_directory / secret).exists():
                    accepted_keys = read_accepted_keys(self.secrets_directory / secret)
                    write_private_file(
                        get_accepted_path(target / secret), json.dumps(accepted_keys)
                    )
                write_private_file(target / secret, self.read_active_key(secret))
            if name in self.aggregator_names:
                cluster_key = read_secret(self.secrets_directory / CLUSTER_KEY_FILE)
                write_private_file(target / CLUSTER_KEY_FILE, cluster_key)
            if self.ca_file:
                write_private_file(target / CA_FILE, self.ca_file.read_text())


def read_authority(directory: Path) -> CertificateAuthority:
    if not (directory / AUTHORITY_KEY_FILE).exists():
        raise ClusterError(
            f"{directory / AUTHORITY_KEY_FILE} does not exist; put the CA's key back, "
            "or start a rotation with `rookfl certificate add-ca`"
        )
    return CertificateAuthority.read(directory / AUTHORITY_KEY_FILE)


def write_certificate(
    node_directory: Path, authority: CertificateAuthority, hosts: Iterable[str]
) -> None:
    certificate, key = authority.issue_certificate(node_directory.name, hosts)
    write_private_file(node_directory / SECRETS_DIRECTORY / KEY_FILE, key)
    write_private_file(node_directory / SECRETS_DIRECTORY / CERTIFICATE_FILE, certificate)
