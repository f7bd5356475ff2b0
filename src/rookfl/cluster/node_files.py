"""Generation of a cluster's files from a list of node addresses. Starts no process.

Each node's directory is self-contained and has only relative paths, so it can be copied to a host.
"""

import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

import tomli_w

from rookfl.cluster.certificates import CertificateAuthority
from rookfl.cluster.config import (
    CLUSTER_KEY_FILE,
    DEVICE_KEY_FILE,
    OPERATOR_TOKEN_FILE,
    AggregatorConfig,
    CoordinatorConfig,
    NodeName,
    format_url,
    is_loopback,
)
from rookfl.cluster.errors import ClusterError
from rookfl.cluster.member_state import request_bootstrap
from rookfl.core.config import Settings
from rookfl.protocol.config_files import read_config
from rookfl.storage.blobs import sync_directory

CLUSTER_FILE = "cluster.toml"
NODE_FILE = "node.toml"
CA_FILE = "ca.pem"
SECRETS_DIRECTORY = "secrets"

# Offsets from `NodeAddress.first_port`. An aggregator uses the first two.
PORTS_PER_NODE = 4
_LISTENER, _PEER_LISTENER, _ETCD_CLIENT_LISTENER, _ETCD_PEER_LISTENER = range(PORTS_PER_NODE)


class ClusterFile(Settings, frozen=True):
    format_version: Literal[1]
    coordinators: list[NodeName]
    aggregators: list[NodeName]


@dataclass(frozen=True)
class NodeAddress:
    name: str
    # The IP address that the node binds, and at which the other nodes reach it.
    host: str
    first_port: int
    # Of an aggregator. The default is `host`.
    failure_domain: str | None = None


def write_cluster_files(
    directory: Path,
    coordinators: Sequence[NodeAddress],
    aggregators: Sequence[NodeAddress],
    *,
    use_tls: bool,
    node_timeout_seconds: float = 2.0,
) -> None:
    """Write the files of a new cluster into `directory`, which must be empty or absent."""
    directory.mkdir(parents=True, exist_ok=True)
    if any(directory.iterdir()):
        raise ClusterError(f"{directory} is not empty; a new cluster needs an empty directory")
    secret_values = {
        name: secrets.token_hex(32)
        for name in (CLUSTER_KEY_FILE, DEVICE_KEY_FILE, OPERATOR_TOKEN_FILE)
    }
    _write_secrets(directory, secret_values)
    authority = CertificateAuthority() if use_tls else None
    if authority:
        (directory / CA_FILE).write_text(authority.certificate_pem)

    for node in [*coordinators, *aggregators]:
        node_directory = directory / node.name
        # An aggregator faces the devices, so it must not hold the operator's credential.
        secret_names = [
            CLUSTER_KEY_FILE,
            OPERATOR_TOKEN_FILE if node in coordinators else DEVICE_KEY_FILE,
        ]
        _write_secrets(node_directory, {name: secret_values[name] for name in secret_names})
        table = _create_node_table(node, coordinators, use_tls, node_timeout_seconds)
        if authority:
            table |= _write_certificates(node_directory, node, authority)
        node_file = node_directory / NODE_FILE
        node_file.write_text(tomli_w.dumps(table))
        if node in coordinators:
            request_bootstrap(read_config(node_file, CoordinatorConfig))
        else:
            read_config(node_file, AggregatorConfig)

    # Written last, so that an interrupted creation is not taken for a cluster.
    cluster_table = {
        "format_version": 1,
        "coordinators": [node.name for node in coordinators],
        "aggregators": [node.name for node in aggregators],
    }
    (directory / CLUSTER_FILE).write_text(tomli_w.dumps(cluster_table))
    # After a power loss, a node with data but with empty secret files could never start again.
    for path in [*directory.rglob("*"), directory]:
        sync_directory(path)


def _create_node_table(
    node: NodeAddress, coordinators: Sequence[NodeAddress], use_tls: bool, timeout_seconds: float
) -> dict[str, Any]:
    def create_listener(offset: int) -> dict[str, Any]:
        port = node.first_port + offset
        return {"host": node.host, "port": port, "url": format_url(node.host, port, use_tls)}

    def get_coordinator_urls(offset: int) -> dict[str, str]:
        return {
            coordinator.name: format_url(coordinator.host, coordinator.first_port + offset, use_tls)
            for coordinator in coordinators
        }

    table = {
        "name": node.name,
        "data_directory": "data",
        "secrets_directory": SECRETS_DIRECTORY,
        "etcd_endpoints": list(get_coordinator_urls(_ETCD_CLIENT_LISTENER).values()),
        "node_timeout_seconds": timeout_seconds,
        "listener": create_listener(_LISTENER),
        "peer_listener": create_listener(_PEER_LISTENER),
    }
    if node not in coordinators:
        return table | {"failure_domain": node.failure_domain or node.host}
    return table | {
        "coordinators": get_coordinator_urls(_PEER_LISTENER),
        "etcd_member": {
            "client_listener": create_listener(_ETCD_CLIENT_LISTENER),
            "peer_listener": create_listener(_ETCD_PEER_LISTENER),
            "members": get_coordinator_urls(_ETCD_PEER_LISTENER),
        },
    }


def _write_certificates(
    node_directory: Path, node: NodeAddress, authority: CertificateAuthority
) -> dict[str, Any]:
    """Return the TLS tables that name the written files."""
    # etcd checks a peer's source address against its certificate, and the source address of a
    # connection to any address in 127.0.0.0/8 is 127.0.0.1.
    hosts = {node.host, "127.0.0.1"} if is_loopback(node.host) else {node.host}
    certificate, key = authority.issue_certificate(node.name, sorted(hosts))
    _write_secrets(
        node_directory,
        {"node.pem": certificate, "node.key": key, CA_FILE: authority.certificate_pem},
    )
    tls = {
        "certificate_file": f"{SECRETS_DIRECTORY}/node.pem",
        "key_file": f"{SECRETS_DIRECTORY}/node.key",
    }
    return {"tls": tls, "peer_tls": tls | {"ca_file": f"{SECRETS_DIRECTORY}/{CA_FILE}"}}


def _write_secrets(parent_directory: Path, values: dict[str, str]) -> None:
    directory = parent_directory / SECRETS_DIRECTORY
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    for name, value in values.items():
        (directory / name).touch(mode=0o600, exist_ok=False)
        (directory / name).write_text(value.strip() + "\n")
