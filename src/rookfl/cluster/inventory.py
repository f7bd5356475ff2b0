"""The inventory: the hosts of a deployment, from which its files are generated."""

import ipaddress
from pathlib import Path
from typing import Annotated, Any

from msgspec import Meta

from rookfl.cluster.config import NodeName
from rookfl.cluster.node_files import NodeAddress, update_cluster_files
from rookfl.core.config import merge_tables
from rookfl.core.privacy.floor import DEPLOYMENT_MIN_QUORUM
from rookfl.core.settings import PositiveInt, Settings

Port = Annotated[int, Meta(ge=1, le=65_532)]


class _Host(Settings, frozen=True):
    host: str
    settings: dict[str, Any] = {}  # noqa: RUF012

    def __post_init__(self) -> None:
        # etcd binds only IP addresses, and the other nodes must be able to reach this one.
        if ipaddress.ip_address(self.host).is_unspecified:
            raise ValueError(f"host is {self.host!r}; expected the address of one interface")


class CoordinatorHost(_Host, frozen=True):
    port: Port = 7000


class AggregatorHost(_Host, frozen=True):
    port: Port = 8000
    failure_domain: NodeName | None = None


class Inventory(Settings, frozen=True):
    coordinators: Annotated[dict[NodeName, CoordinatorHost], Meta(min_length=1, max_length=7)]
    aggregators: Annotated[dict[NodeName, AggregatorHost], Meta(min_length=1)]
    # Each node's data is in the subdirectory with its name.
    data_directory: str = "/var/lib/rookfl"
    min_quorum: PositiveInt = DEPLOYMENT_MIN_QUORUM
    # Keys of every node file. A node's own `settings` take precedence.
    settings: dict[str, Any] = {}  # noqa: RUF012


def write_deployment(inventory: Inventory, directory: Path) -> None:
    """Create or update `directory`. Every listener uses TLS, and the internal ones mutual TLS."""

    def create_address(name: str, node: CoordinatorHost | AggregatorHost) -> NodeAddress:
        settings = {"data_directory": f"{inventory.data_directory}/{name}", **inventory.settings}
        if isinstance(node, CoordinatorHost):
            settings.setdefault("min_quorum", inventory.min_quorum)
        return NodeAddress(
            name,
            str(ipaddress.ip_address(node.host)),
            node.port,
            node.failure_domain if isinstance(node, AggregatorHost) else None,
            merge_tables(settings, node.settings),
        )

    update_cluster_files(
        directory,
        [create_address(name, node) for name, node in inventory.coordinators.items()],
        [create_address(name, node) for name, node in inventory.aggregators.items()],
        use_tls=True,
    )
