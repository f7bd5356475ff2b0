"""Generation of a cluster's files from a list of node addresses. Starts no process.

Each node's directory is self-contained, so it can be copied to a host.
"""

import functools
import secrets
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import tomli_w

from rookfl.auth.certificates import CertificateAuthority, read_hosts
from rookfl.auth.secret_files import CLUSTER_KEY_FILE, RELEASE_KEY_FILE, Secret
from rookfl.auth.signing_keys import create_signing_key
from rookfl.cluster.directory import (
    AUTHORITY_KEY_FILE,
    CA_FILE,
    CERTIFICATE_FILE,
    CLUSTER_FILE,
    KEY_FILE,
    NODE_FILE,
    SECRETS_DIRECTORY,
    ClusterDirectory,
    has_retired_issuer,
    read_authority,
    write_certificate,
)
from rookfl.cluster.key_holder_files import (
    TRIAL_POLICY,
    PublicKeys,
    create_holder_entries,
    create_holder_tokens,
    create_private_keys,
)
from rookfl.core.config import merge_tables
from rookfl.etcd_supervisor.member_state import TWO_COORDINATORS_ADVICE, request_bootstrap
from rookfl.node.config import (
    AggregatorConfig,
    CoordinatorConfig,
    ListenerConfig,
    NodeConfig,
    format_url,
)
from rookfl.node.key_holders.config import KeyHolderConfig
from rookfl.system.durable_files import replace_file, sync_directory
from rookfl.system.errors import ClusterError
from rookfl.system.private_files import write_private_file
from rookfl.system.serialization.config_files import (
    convert_config,
    decode_path,
    read_config,
    read_table,
)

# Offsets from `NodeAddress.first_port`. An aggregator uses the first two.
PORTS_PER_NODE = 4
_LISTENER, _PEER_LISTENER, _ETCD_CLIENT_LISTENER, _ETCD_PEER_LISTENER = range(PORTS_PER_NODE)

_TLS_TABLE = {
    "certificate_file": f"{SECRETS_DIRECTORY}/{CERTIFICATE_FILE}",
    "key_file": f"{SECRETS_DIRECTORY}/{KEY_FILE}",
}
_MAX_NAME_LENGTH = 63
_RESERVED_NAMES = {SECRETS_DIRECTORY, AUTHORITY_KEY_FILE.parts[0], CA_FILE, CLUSTER_FILE}


@dataclass(frozen=True)
class NodeAddress:
    name: str
    # The host name or IP address at which the other nodes reach the node.
    host: str
    first_port: int
    # Of an aggregator. The default is `host`.
    failure_domain: str | None = None
    # Merged over the generated node file. With `etcd_endpoints`, a coordinator runs no etcd.
    settings: Mapping[str, Any] = field(default_factory=dict)
    # The default is the address of `host`.
    bind_address: str | None = None
    # If set, the listener serves plain HTTP on loopback to a proxy that has this URL.
    proxy_url: str | None = None


def write_cluster_files(
    directory: Path,
    coordinators: Sequence[NodeAddress],
    aggregators: Sequence[NodeAddress],
    *,
    use_tls: bool,
    use_peer_tls: bool = False,
    node_timeout_seconds: float = 2.0,
    key_holders: Sequence[NodeAddress] = (),
    selectors: Sequence[NodeAddress] = (),
) -> None:
    """Write the files of a new trial cluster whose coordinators start without `--bootstrap`."""

    def add_timeout(nodes: Sequence[NodeAddress]) -> list[NodeAddress]:
        timeout = {"node_timeout_seconds": node_timeout_seconds}
        return [replace(node, settings={**timeout, **node.settings}) for node in nodes]

    _check_empty(directory)
    update_cluster_files(
        directory,
        add_timeout(coordinators),
        add_timeout(aggregators),
        use_tls,
        [
            replace(node, settings=merge_tables({"policy": TRIAL_POLICY}, node.settings))
            for node in key_holders
        ],
        use_peer_tls=use_peer_tls,
        selectors=add_timeout(selectors),
    )
    for node in coordinators:
        config = read_config(directory / node.name / NODE_FILE, CoordinatorConfig)
        if config.etcd_member:
            request_bootstrap(config)


def update_cluster_files(
    directory: Path,
    coordinators: Sequence[NodeAddress],
    aggregators: Sequence[NodeAddress],
    use_tls: bool,
    key_holders: Sequence[NodeAddress] = (),
    public_keys: PublicKeys | None = None,
    *,
    use_peer_tls: bool = False,
    selectors: Sequence[NodeAddress] = (),
) -> None:
    """Rewrite the node files, and create the secrets and certificates that do not exist yet.

    Without `public_keys`, the private keys of `key_holders` and of enrollment are created too.
    `use_peer_tls` is the part of `use_tls` that covers etcd and the peer listeners.
    """
    use_peer_tls |= use_tls
    # A selector has the files of an aggregator.
    device_nodes = [*aggregators, *selectors]
    nodes = [*coordinators, *device_nodes, *key_holders]
    holder_names = [node.name for node in key_holders]
    if len({node.name for node in nodes} - _RESERVED_NAMES) != len(nodes):
        raise ClusterError(f"node names must be unique, and none of {sorted(_RESERVED_NAMES)}")
    if is_new := not (directory / CLUSTER_FILE).exists():
        _check_empty(directory)
        if len(coordinators) == 2:
            raise ClusterError(
                f"a new cluster cannot have 2 coordinators: {TWO_COORDINATORS_ADVICE}"
            )
    if public_keys is None:
        public_keys = create_private_keys(directory, holder_names) if key_holders else PublicKeys()
    tables = _create_tables(
        coordinators, device_nodes, key_holders, public_keys, use_tls, use_peer_tls
    )
    config_types: dict[str, type[NodeConfig | KeyHolderConfig]] = {
        **{node.name: CoordinatorConfig for node in coordinators},
        **{node.name: AggregatorConfig for node in device_nodes},
        **dict.fromkeys(holder_names, KeyHolderConfig),
    }
    configs: dict[str, NodeConfig | KeyHolderConfig] = {
        name: convert_config(tables[name], config_type, f"node {name!r}", decode_path)
        for name, config_type in config_types.items()
    }
    _check_ports(configs)
    if is_new:
        _create_secrets(directory, use_peer_tls)
    else:
        _check_coordinators(ClusterDirectory(directory), coordinators, tables)
        _check_job_budgets(directory, {name: tables[name] for name in holder_names})
        ClusterDirectory(directory).check_secrets()
        ClusterDirectory(directory).check_certificates()

    for node in nodes:
        node_directory = directory / node.name
        if node in key_holders:
            create_holder_tokens(directory, node.name)
        if use_tls or (use_peer_tls and node not in key_holders):
            hosts = _get_certificate_hosts(node, configs[node.name])
            path = node_directory / SECRETS_DIRECTORY / CERTIFICATE_FILE
            # The directory of a removed node remains, and a rotation does not update it.
            is_current = path.exists() and not has_retired_issuer(path, directory / CA_FILE)
            if not is_current or not hosts <= read_hosts(path):
                authority = read_authority(directory)
                write_certificate(node_directory, authority, hosts, node not in key_holders)
    # Without the CA's key, the loop above fails before any node file has changed.
    for node in nodes:
        (directory / node.name).mkdir(exist_ok=True)
        _write_table(directory / node.name / NODE_FILE, tables[node.name])
    cluster_table = {
        "format_version": 1,
        "coordinators": [node.name for node in coordinators],
        "aggregators": [node.name for node in aggregators],
        **({"key_holders": holder_names} if key_holders else {}),
        **({"selectors": [node.name for node in selectors]} if selectors else {}),
    }
    _write_table(directory / CLUSTER_FILE, cluster_table)
    ClusterDirectory(directory).ensure_release_key()
    ClusterDirectory(directory).copy_secrets_to_nodes()
    for path in [*directory.iterdir(), directory]:
        sync_directory(path)


def _write_table(path: Path, table: Mapping[str, Any]) -> None:
    """A running node reloads its file, and a part of one can be valid TOML with other settings."""
    content = tomli_w.dumps(table).encode()
    replace_file(path, content, path.with_name(f".{path.name}.tmp"), mode=0o666)


def _check_empty(directory: Path) -> None:
    if any(directory.glob("*")):
        raise ClusterError(f"{directory} is not empty; a new cluster needs an empty directory")


def _get_public_listeners(config: NodeConfig | KeyHolderConfig) -> list[ListenerConfig]:
    if isinstance(config, AggregatorConfig) and config.upload_listener:
        return [config.listener, config.upload_listener]
    return [config.listener]


def _check_ports(configs: Mapping[str, NodeConfig | KeyHolderConfig]) -> None:
    owners: dict[tuple[str | None, int], str] = {}
    for name, config in configs.items():
        listeners = _get_public_listeners(config)
        if isinstance(config, NodeConfig):
            listeners.append(config.peer_listener)
        host = urlsplit(listeners[-1].url).hostname
        if isinstance(config, CoordinatorConfig) and (member := config.etcd_member):
            listeners += [member.client_listener, member.peer_listener]
        for listener in listeners:
            address = host, listener.port
            if address in owners:
                raise ClusterError(
                    f"{owners[address]} and {name} both use port {listener.port} on {address[0]}"
                )
            owners[address] = name


def _check_coordinators(
    cluster: ClusterDirectory,
    coordinators: Sequence[NodeAddress],
    tables: Mapping[str, Mapping[str, Any]],
) -> None:
    """Refuse the changes after which the coordinators would not find their data or each other."""
    old_tables = {
        name: read_table(cluster.directory / name / NODE_FILE) for name in cluster.coordinator_names
    }
    # After an interrupted run, the tables can list other coordinators than `cluster.toml`.
    old_urls = {name: table["coordinators"][name] for name, table in old_tables.items()}
    new_urls = tables[coordinators[0].name]["coordinators"]
    # The majorities of two sets always intersect only if the sets differ in one member.
    if len(changed_names := {name for name, _ in old_urls.items() ^ new_urls.items()}) > 1:
        raise ClusterError(
            f"the inventory adds, moves or removes the coordinators {sorted(changed_names)}; "
            "change one at a time (docs/runbook.md)"
        )
    if len(new_urls) == 1 < len(old_urls):
        raise ClusterError("one of two coordinators cannot be removed: the other is no majority")
    # On the way from one coordinator to three, the second is added, and may need to move.
    if len(new_urls) == 2 and (len(old_urls) > 2 or not changed_names):
        raise ClusterError(f"the inventory has 2 coordinators: {TWO_COORDINATORS_ADVICE}")
    for name in sorted(old_urls.keys() & new_urls.keys()):
        old_values = _get_fixed_values(old_tables[name])
        for key, value in _get_fixed_values(tables[name]).items():
            if value != old_values[key]:
                raise ClusterError(
                    f"{key} of {name} cannot change from {old_values[key]!r} to {value!r}"
                )


def _check_job_budgets(directory: Path, tables: Mapping[str, Mapping[str, Any]]) -> None:
    """A holder without `job_budgets` serves every job, so generating must not drop the table."""
    for name, table in tables.items():
        path = directory / name / NODE_FILE
        if path.exists() and read_table(path).get("job_budgets") and not table.get("job_budgets"):
            raise ClusterError(
                f"{path} has job_budgets, and the inventory does not; add the table to "
                f"[key_holders.{name}.settings], or delete it from that file"
            )


def _get_fixed_values(table: Mapping[str, Any]) -> dict[str, object]:
    values = {key: table.get(key) for key in ("data_directory", "etcd_prefix")}
    return values | {"etcd": "embedded" if "etcd_member" in table else "external"}


def _create_secrets(directory: Path, use_tls: bool) -> None:
    for name in (CLUSTER_KEY_FILE, *Secret):
        write_private_file(directory / SECRETS_DIRECTORY / name, secrets.token_hex(32))
    write_private_file(directory / SECRETS_DIRECTORY / RELEASE_KEY_FILE, create_signing_key())
    if use_tls:
        authority = CertificateAuthority.create()
        write_private_file(directory / AUTHORITY_KEY_FILE, authority.encode_key())
        (directory / CA_FILE).write_text(authority.issue_own_certificate())


def _get_certificate_hosts(node: NodeAddress, config: NodeConfig | KeyHolderConfig) -> set[str]:
    urls = [listener.url for listener in _get_public_listeners(config)]
    return {node.host, *(urlsplit(url).hostname or node.host for url in urls)}


def _create_tables(
    coordinators: Sequence[NodeAddress],
    aggregators: Sequence[NodeAddress],
    key_holders: Sequence[NodeAddress],
    keys: PublicKeys,
    use_tls: bool,
    use_peer_tls: bool,
) -> dict[str, dict[str, Any]]:
    enrollment = {"enrollment_keys": keys.enrollment} if keys.enrollment else {}
    pins = {"holder_keys": [keys.holders[node.name] for node in key_holders]}
    tables = {
        node.name: merge_tables(
            _create_common_table(node, use_tls) | enrollment | pins | {"holder_index": index},
            node.settings,
        )
        for index, node in enumerate(key_holders)
    }
    entries = {"key_holders": create_holder_entries(tables, keys)} if tables else {}
    for node in [*coordinators, *aggregators]:
        table = _create_node_table(node, coordinators, use_tls, use_peer_tls) | entries
        table |= enrollment if node in aggregators else {}
        tables[node.name] = merge_tables(table, node.settings)
    return tables


def _create_listener(node: NodeAddress, use_tls: bool, offset: int) -> dict[str, Any]:
    port = node.first_port + offset
    url = format_url(node.host, port, use_tls)
    return {"host": node.bind_address or node.host, "port": port, "url": url}


def _create_common_table(node: NodeAddress, use_tls: bool) -> dict[str, Any]:
    table: dict[str, Any] = {
        "name": node.name,
        "data_directory": "data",
        "secrets_directory": SECRETS_DIRECTORY,
        "listener": _create_listener(node, use_tls, _LISTENER),
    }
    if use_tls:
        table["tls"] = dict(_TLS_TABLE)
    return table


def _create_node_table(
    node: NodeAddress, coordinators: Sequence[NodeAddress], use_tls: bool, use_peer_tls: bool
) -> dict[str, Any]:
    create_listener = functools.partial(_create_listener, node, use_peer_tls)

    def get_coordinator_urls(offset: int) -> dict[str, str]:
        return {
            coordinator.name: _create_listener(coordinator, use_peer_tls, offset)["url"]
            for coordinator in coordinators
        }

    table: dict[str, Any] = _create_common_table(node, use_tls) | {
        "etcd_endpoints": list(get_coordinator_urls(_ETCD_CLIENT_LISTENER).values()),
        "peer_listener": create_listener(_PEER_LISTENER),
    }
    if use_peer_tls:
        table["peer_tls"] = _TLS_TABLE | {"ca_file": f"{SECRETS_DIRECTORY}/{CA_FILE}"}
    if node.proxy_url:
        del table["tls"]
        table["listener"] |= {"host": "127.0.0.1", "url": node.proxy_url}
    if node not in coordinators:
        host_domain = node.host.replace(":", "-").lstrip("-")[:_MAX_NAME_LENGTH]
        table["failure_domain"] = node.failure_domain or host_domain
    else:
        table["coordinators"] = get_coordinator_urls(_PEER_LISTENER)
        if "etcd_endpoints" not in node.settings:
            table["etcd_member"] = {
                "client_listener": create_listener(_ETCD_CLIENT_LISTENER),
                "peer_listener": create_listener(_ETCD_PEER_LISTENER),
                "members": get_coordinator_urls(_ETCD_PEER_LISTENER),
            }
    return table
