"""A cluster in three regions of network namespaces, with delays between them."""

import itertools
from collections import Counter
from pathlib import Path

from rookfl.cluster.local import LocalCluster
from rookfl.cluster.node_files import NodeAddress, write_cluster_files
from testkit.network import Network

_ROUND_TRIP_SECONDS = {(0, 1): 0.06, (0, 2): 0.1, (1, 2): 0.15}
_REGION_COUNT = 3
_COORDINATOR_COUNT = 5
_FIRST_PORT = 7000


class RegionalCluster(LocalCluster):
    """Requires `enter_private_namespaces`. Each node is a machine, and each region a domain."""

    def __init__(self, directory: Path, aggregator_count: int, selector_count: int) -> None:
        counts = {
            "coordinator": _COORDINATOR_COUNT,
            "aggregator": aggregator_count,
            "selector": selector_count,
        }
        self.regions = {
            f"{role}-{index}": index % _REGION_COUNT
            for role, count in counts.items()
            for index in range(count)
        }
        self._network = network = Network(list(self.regions))
        self.delay_process_ids = network.add_delays(
            {
                link: _ROUND_TRIP_SECONDS[pair] / 2
                for link in itertools.permutations(self.regions, 2)
                if (pair := tuple(sorted(map(self.regions.get, link)))) in _ROUND_TRIP_SECONDS
            }
        )
        nodes = {
            role: [
                NodeAddress(name, network.addresses[name], _FIRST_PORT, f"region-{region}")
                for name, region in self.regions.items()
                if name.startswith(role)
            ]
            for role in counts
        }
        write_cluster_files(
            directory,
            nodes["coordinator"],
            nodes["aggregator"],
            use_tls=True,
            selectors=nodes["selector"],
        )
        super().__init__(directory)
        self.command_prefixes = {name: network.get_command_prefix(name) for name in self.regions}

    def find_leading_region(self, leader_names: list[str]) -> int:
        return Counter(map(self.regions.get, leader_names)).most_common(1)[0][0]

    def set_region_connected(self, region: int, is_connected: bool) -> None:
        """A disconnected region's nodes reach no other node and no phone."""
        for name in self.regions:
            if self.regions[name] == region:
                self._network.set_connected(name, is_connected)
