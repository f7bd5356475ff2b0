"""The inventory: the hosts of a deployment, from which its files are generated."""

import ipaddress
import re
from pathlib import Path
from typing import Annotated, Any

from msgspec import Meta, structs

from rookfl.cluster.key_holder_files import PublicKeys
from rookfl.cluster.node_files import NodeAddress, update_cluster_files
from rookfl.core.config import merge_tables
from rookfl.core.masking.descriptor import HOLDER_COUNT, HolderIndex
from rookfl.core.masking.policy import HolderPolicy
from rookfl.core.privacy.floor import DEPLOYMENT_MIN_QUORUM
from rookfl.core.settings.base import PositiveInt, Settings
from rookfl.node.config import NodeName, PublicKeyText

Port = Annotated[int, Meta(ge=1, le=65_532)]

# The last label starts with a letter, so that a mistyped IPv4 address is not taken for a name.
_HOST_NAME_PATTERN = re.compile(r"([a-z0-9][a-z0-9-]{0,62}\.)*[a-z][a-z0-9-]{0,62}")


class _Host(Settings, frozen=True):
    host: str
    bind_address: str | None = None
    settings: dict[str, Any] = {}  # noqa: RUF012

    def __post_init__(self) -> None:
        if _normalize_host(self.host) in ("0.0.0.0", "::"):
            raise ValueError(
                f"host is {self.host!r}; expected a name or the address of one interface "
                "(set bind_address to listen on all interfaces)"
            )
        if self.bind_address is not None:
            ipaddress.ip_address(self.bind_address)


def _normalize_host(host: str) -> str:
    if _HOST_NAME_PATTERN.fullmatch(host.lower()):
        return host.lower()
    try:
        return str(ipaddress.ip_address(host))
    except ValueError:
        raise ValueError(
            f"host is {host!r}; expected a host name, or an IPv4 or IPv6 address"
        ) from None


class CoordinatorHost(_Host, frozen=True):
    port: Port = 7000


class AggregatorHost(_Host, frozen=True):
    port: Port = 8000
    failure_domain: NodeName | None = None
    # The public URL of a proxy on the same host that terminates TLS.
    proxy_url: Annotated[str, Meta(pattern=r"\Ahttps://[^/\s]+\Z")] | None = None


class SelectorHost(AggregatorHost, frozen=True):
    port: Port = 8100


class KeyHolderHost(_Host, frozen=True, kw_only=True):
    # Apps pin the keys by index, so it does not depend on the order of the tables.
    holder_index: HolderIndex
    # The holder's operator creates the private key, and it never leaves that host.
    public_keys: Annotated[list[PublicKeyText], Meta(min_length=1)]
    port: Port = 9000


class Inventory(Settings, frozen=True):
    coordinators: Annotated[dict[NodeName, CoordinatorHost], Meta(min_length=1, max_length=7)]
    aggregators: Annotated[dict[NodeName, AggregatorHost], Meta(min_length=1)]
    selectors: dict[NodeName, SelectorHost] = {}  # noqa: RUF012
    # Each node's data is in the subdirectory with its name.
    data_directory: str = "/var/lib/rookfl"
    min_quorum: PositiveInt = DEPLOYMENT_MIN_QUORUM
    # Keys of every node file but the key holders'. A node's own `settings` take precedence.
    settings: dict[str, Any] = {}  # noqa: RUF012
    key_holders: dict[NodeName, KeyHolderHost] = {}  # noqa: RUF012
    enrollment_keys: list[PublicKeyText] = []  # noqa: RUF012
    require_secure_aggregation: bool = False

    def __post_init__(self) -> None:
        if not (holders := self.key_holders.values()):
            return
        if (indices := sorted(node.holder_index for node in holders)) != [*range(HOLDER_COUNT)]:
            raise ValueError(f"key_holders has the holder indices {indices}; expected 0, 1, 2, 3")
        if not self.enrollment_keys:
            raise ValueError("key_holders needs enrollment_keys")
        keys = [*self.enrollment_keys, *(key for node in holders for key in node.public_keys)]
        if len(set(keys)) < len(keys):
            raise ValueError("a key occurs twice in public_keys and enrollment_keys")
        hosts = [_normalize_host(node.host) for node in holders]
        if len(set(hosts)) < len(hosts):
            raise ValueError("two key holders have the same host, which could then unmask updates")


def _scale_policy(min_quorum: int) -> HolderPolicy:
    """A job with the lowest allowed quorum can meet the result."""
    default = HolderPolicy()
    update_count = min(default.min_slice_update_count, min_quorum)
    effective_size = default.min_effective_size * update_count // default.min_slice_update_count
    return HolderPolicy(min_quorum, update_count, max(1, effective_size))


def write_deployment(inventory: Inventory, directory: Path) -> None:
    """Create or update `directory`. Devices connect with TLS, and nodes with mutual TLS."""

    def create_address(name: str, node: CoordinatorHost | AggregatorHost) -> NodeAddress:
        settings = {"data_directory": f"{inventory.data_directory}/{name}", **inventory.settings}
        if isinstance(node, CoordinatorHost):
            settings.pop("download_url", None)
            settings.pop("artifact_store", None)
            settings.setdefault("min_quorum", inventory.min_quorum)
            if inventory.require_secure_aggregation:
                settings.setdefault("require_secure_aggregation", True)
        else:
            settings.pop("webhook", None)
        return NodeAddress(
            name,
            _normalize_host(node.host),
            node.port,
            node.failure_domain if isinstance(node, AggregatorHost) else None,
            merge_tables(settings, node.settings),
            node.bind_address,
            node.proxy_url if isinstance(node, AggregatorHost) else None,
        )

    def create_holder_address(name: str, node: KeyHolderHost) -> NodeAddress:
        # The file shows every minimum, so that the holder's operator can review them.
        policy = structs.asdict(_scale_policy(inventory.min_quorum))
        settings = {"data_directory": f"{inventory.data_directory}/{name}", "policy": policy}
        return NodeAddress(
            name,
            _normalize_host(node.host),
            node.port,
            settings=merge_tables(settings, node.settings),
            bind_address=node.bind_address,
        )

    holders = sorted(inventory.key_holders.items(), key=lambda item: item[1].holder_index)
    holder_keys = {name: node.public_keys for name, node in holders}
    update_cluster_files(
        directory,
        [create_address(name, node) for name, node in inventory.coordinators.items()],
        [create_address(name, node) for name, node in inventory.aggregators.items()],
        use_tls=True,
        key_holders=[create_holder_address(name, node) for name, node in holders],
        public_keys=PublicKeys(inventory.enrollment_keys, holder_keys),
        selectors=[create_address(name, node) for name, node in inventory.selectors.items()],
    )
