"""A cluster directory: the original of every secret, and one directory per node."""

import contextlib
import json
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

from rookfl.auth.certificates import CertificateAuthority, read_authorities, read_certificate_status
from rookfl.auth.key_history import KeyHistory, extend_history, read_history
from rookfl.auth.key_rings import compute_key_id, get_accepted_path, read_accepted_keys
from rookfl.auth.secret_files import (
    CLUSTER_KEY_FILE,
    RELEASE_KEY_FILE,
    ROLE_SECRETS,
    Secret,
    load_key_ring,
)
from rookfl.cluster.release_key_files import ReleaseKeyFiles
from rookfl.core.records.identifiers import Role
from rookfl.core.settings.base import Settings
from rookfl.node.config import AggregatorConfig, CoordinatorConfig, NodeConfig, NodeName
from rookfl.node.key_holders.config import ACCESS_TOKEN_FILE, KeyHolderConfig
from rookfl.system.errors import ClusterError
from rookfl.system.private_files import write_private_file
from rookfl.system.serialization.config_files import ConfigError, read_config, read_secret

CLUSTER_FILE = "cluster.toml"
NODE_FILE = "node.toml"
SECRETS_DIRECTORY = "secrets"
CA_FILE = "ca.pem"
CERTIFICATE_FILE = "node.pem"
KEY_FILE = "node.key"
# In no node's directory: whoever has it can join the cluster.
AUTHORITY_KEY_FILE = Path("authority/ca.key")
# Only a cluster on one machine has it. A deployment knows the public key alone.
ENROLLMENT_KEY_FILE = Path("authority/enrollment.key")


class ClusterFile(Settings, frozen=True):
    format_version: Literal[1]
    coordinators: list[NodeName]
    aggregators: list[NodeName]
    key_holders: list[NodeName] = []  # noqa: RUF012
    selectors: list[NodeName] = []  # noqa: RUF012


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
        self.selector_names = cluster_file.selectors
        self.node_names = self.coordinator_names + self.aggregator_names + self.selector_names
        # They are not registered in etcd, and hold none of the other nodes' secrets.
        self.key_holder_names = cluster_file.key_holders
        self.process_names = self.key_holder_names + self.node_names
        self.secrets_directory = self.directory / SECRETS_DIRECTORY
        self.ca_file = self.directory / CA_FILE if (directory / CA_FILE).exists() else None

    @property
    def release_key_files(self) -> ReleaseKeyFiles:
        path = Path(SECRETS_DIRECTORY, RELEASE_KEY_FILE)
        copies = [self.directory / name / path for name in self.coordinator_names]
        return ReleaseKeyFiles(self.directory / path, copies)

    @property
    def device_urls(self) -> list[str]:
        names = self.selector_names or self.aggregator_names
        return self.list_urls(names) or [*map(self.read_url, names)]

    @property
    def operator_urls(self) -> list[str]:
        return self.list_urls(self.coordinator_names) or [
            *map(self.read_url, self.coordinator_names)
        ]

    @property
    def device_key(self) -> str:
        return self.read_active_key(Secret.DEVICE_KEY)

    @property
    def has_enrollment_key(self) -> bool:
        return (self.directory / ENROLLMENT_KEY_FILE).exists()

    @property
    def enrollment_key(self) -> str:
        """The private key, in PEM."""
        if not self.has_enrollment_key:
            raise ClusterError(
                f"{self.directory} has no {ENROLLMENT_KEY_FILE}; only a cluster from "
                "`rookfl cluster init --key-holders` has the private enrollment key"
            )
        return read_secret(self.directory / ENROLLMENT_KEY_FILE)

    @property
    def key_holder_public_keys(self) -> list[list[str]]:
        """What an app pins, by holder index."""
        return [item.public_keys for item in self.read_node_config(self.node_names[0]).key_holders]

    @property
    def operator_token(self) -> str:
        return self.read_active_key(Secret.OPERATOR_TOKEN)

    @property
    def monitoring_token(self) -> str:
        return self.read_active_key(Secret.MONITORING_TOKEN)

    def read_active_key(self, secret: Secret) -> str:
        return load_key_ring(self.secrets_directory, secret).get_active_key()

    def read_ca_text(self) -> str:
        """Return "" without TLS. An editor may have added a byte order mark, which is not PEM."""
        return self.ca_file.read_text(encoding="utf-8-sig") if self.ca_file else ""

    def get_role(self, name: str) -> Role | Literal["key-holder"]:
        if name in self.key_holder_names:
            return "key-holder"
        if name not in self.node_names:
            raise ClusterError(f"{self.directory} has no node named {name!r}")
        if name in self.selector_names:
            return "selector"
        return "coordinator" if name in self.coordinator_names else "aggregator"

    def read_node_config(self, name: str) -> NodeConfig:
        is_coordinator = self.get_role(name) == "coordinator"
        config_type = CoordinatorConfig if is_coordinator else AggregatorConfig
        return read_config(self.directory / name / NODE_FILE, config_type)

    def read_holder_config(self, name: str) -> KeyHolderConfig:
        return read_config(self.directory / name / NODE_FILE, KeyHolderConfig)

    def read_url(self, name: str) -> str:
        if name in self.key_holder_names:
            return self.read_holder_config(name).listener.url
        return self.read_node_config(name).listener.url

    def list_urls(self, names: Iterable[str]) -> list[str]:
        """Omit the nodes whose file is invalid, like nodes that are down."""
        urls = []
        for name in names:
            with contextlib.suppress(ConfigError):
                urls.append(self.read_url(name))
        return urls

    def check_secrets(self) -> None:
        """Raise `ConfigError` if a node's directory knows of a rotation that an original lacks."""
        self.release_key_files.check_copies()
        for name in self.node_names:
            target = self.directory / name / SECRETS_DIRECTORY
            for file_name in (*Secret, *map(get_holder_token_name, self.key_holder_names)):
                path = self.secrets_directory / file_name
                if (history := read_history(target / file_name)) != KeyHistory() and path.exists():
                    history.check_active_ids(path, compute_key_id(read_secret(path).encode()))
            if self.ca_file and (history := read_history(target / CA_FILE)) != KeyHistory():
                history.check_active_ids(self.ca_file, *read_authorities(self.ca_file))

    def check_certificates(self) -> None:
        """Raise `ClusterError` if a retired CA has issued a node's certificate."""
        if not self.ca_file:
            return
        for name in self.process_names:
            path = self.directory / name / SECRETS_DIRECTORY / CERTIFICATE_FILE
            if path.exists() and has_retired_issuer(path, self.ca_file):
                raise ClusterError(
                    f"{path} is from before a rotation, which has retired its CA; "
                    "run `rookfl certificate renew`"
                )

    def ensure_release_key(self) -> None:
        self.release_key_files.add_missing_files()

    def copy_secrets_to_nodes(self) -> None:
        """Give each node's directory the current secrets of its role, and the trusted CAs."""
        self.release_key_files.write_copies()
        for name in self.node_names:
            target = self.directory / name / SECRETS_DIRECTORY
            role: Role = "coordinator" if name in self.coordinator_names else "aggregator"
            for secret in ROLE_SECRETS[role]:
                if get_accepted_path(self.secrets_directory / secret).exists():
                    accepted_keys = read_accepted_keys(self.secrets_directory / secret)
                    write_private_file(
                        get_accepted_path(target / secret), json.dumps(accepted_keys)
                    )
                write_private_file(target / secret, self.read_active_key(secret))
                extend_history(target / secret, read_history(self.secrets_directory / secret))
            if role == "aggregator":
                cluster_key = read_secret(self.secrets_directory / CLUSTER_KEY_FILE)
                write_private_file(target / CLUSTER_KEY_FILE, cluster_key)
            if self.ca_file:
                write_private_file(target / CA_FILE, self.read_ca_text())
                extend_history(target / CA_FILE, read_history(self.ca_file))
        for holder_name in self.key_holder_names:
            file_name = get_holder_token_name(holder_name)
            token = read_secret(self.secrets_directory / file_name)
            targets = {holder_name: ACCESS_TOKEN_FILE} | dict.fromkeys(self.node_names, file_name)
            for name, target_name in targets.items():
                path = self.directory / name / SECRETS_DIRECTORY / target_name
                write_private_file(path, token)
                extend_history(path, read_history(self.secrets_directory / file_name))


def get_holder_token_name(holder_name: str) -> str:
    return f"{holder_name}.{ACCESS_TOKEN_FILE}"


def has_retired_issuer(certificate_file: Path, ca_file: Path) -> bool:
    if not (retired_names := read_history(ca_file).retired_ids):
        return False
    return read_certificate_status(certificate_file, ca_file).issuer in retired_names


def read_authority(directory: Path) -> CertificateAuthority:
    if not (directory / AUTHORITY_KEY_FILE).exists():
        raise ClusterError(
            f"{directory / AUTHORITY_KEY_FILE} does not exist; put the CA's key back, "
            "or start a rotation with `rookfl certificate add-ca`"
        )
    authority = CertificateAuthority.read(directory / AUTHORITY_KEY_FILE)
    if authority.name in read_history(directory / CA_FILE).retired_ids:
        raise ClusterError(
            f"{directory / AUTHORITY_KEY_FILE} is from before a rotation, which retired its CA; "
            "put the current key back, or run `rookfl certificate add-ca` and `renew --force`, "
            "and give the hosts only ca.pem until all have restarted"
        )
    return authority


def write_certificate(
    node_directory: Path,
    authority: CertificateAuthority,
    hosts: Iterable[str],
    is_client: bool = True,
) -> None:
    """A client certificate opens etcd and the peer listeners, so a key holder gets none."""
    certificate, key = authority.issue_certificate(node_directory.name, hosts, is_client)
    write_private_file(node_directory / SECRETS_DIRECTORY / KEY_FILE, key)
    write_private_file(node_directory / SECRETS_DIRECTORY / CERTIFICATE_FILE, certificate)
