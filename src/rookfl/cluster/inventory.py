"""The inventory: the hosts of a deployment, from which its files are generated."""

import ipaddress
import re
from pathlib import Path
from typing import Annotated, Any

from msgspec import Meta

from rookfl.cluster.node_files import NodeAddress, update_cluster_files
from rookfl.core.config import merge_tables
from rookfl.core.privacy.floor import DEPLOYMENT_MIN_QUORUM
from rookfl.core.settings.base import PositiveInt, Settings
from rookfl.node.config import NodeName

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


class Inventory(Settings, frozen=True):
    coordinators: Annotated[dict[NodeName, CoordinatorHost], Meta(min_length=1, max_length=7)]
    aggregators: Annotated[dict[NodeName, AggregatorHost], Meta(min_length=1)]
    # Each node's data is in the subdirectory with its name.
    data_directory: str = "/var/lib/rookfl"
    min_quorum: PositiveInt = DEPLOYMENT_MIN_QUORUM
    # Keys of every node file. A node's own `settings` take precedence.
    settings: dict[str, Any] = {}  # noqa: RUF012


def write_deployment(inventory: Inventory, directory: Path) -> None:
    """Create or update `directory`. Devices connect with TLS, and nodes with mutual TLS."""

    def create_address(name: str, node: CoordinatorHost | AggregatorHost) -> NodeAddress:
        settings = {"data_directory": f"{inventory.data_directory}/{name}", **inventory.settings}
        if isinstance(node, CoordinatorHost):
            settings.setdefault("min_quorum", inventory.min_quorum)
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

    update_cluster_files(
        directory,
        [create_address(name, node) for name, node in inventory.coordinators.items()],
        [create_address(name, node) for name, node in inventory.aggregators.items()],
        use_tls=True,
    )
