"""A private network with one namespace per node, and packet loss between chosen nodes."""

import os
import subprocess
import sys
from collections.abc import Iterable, Mapping
from pathlib import Path

from testkit.delay_line import start_delay_line

_NAMESPACE_VARIABLE = "ROOKFL_ROBUSTNESS_NAMESPACE"
CLIENT_ADDRESS = "10.0.0.1"
# Packets routed to this gateway go to a hardware address that no interface has. A blackhole route
# would instead fail the sender's system call at once, which a real partition does not do.
_DROP_GATEWAY = "10.0.0.254"
_DROP_HARDWARE_ADDRESS = "02:00:00:00:00:fe"
_DROP_TABLE = 100
_DELAY_DEVICE, _DELAY_TABLE = "delay0", 101
# One process moves about 150 MB/s, and beyond that would delay etcd's packets for seconds.
_DELAY_QUEUE_COUNT = 8
# Listeners use ports below the ephemeral range, so a rule on these ports drops requests only.
_LISTENER_PORTS = "1-32767"


def enter_private_namespaces() -> None:
    """Restart this program in new user, network, mount and PID namespaces. Needs no privileges.

    The kernel ends every process and mount of the run when the program exits.
    """
    if _NAMESPACE_VARIABLE not in os.environ:
        options = "--map-root-user --net --pid --fork --kill-child --mount-proc"
        environment = {
            **os.environ,
            _NAMESPACE_VARIABLE: "1",
            "PATH": f"{os.environ['PATH']}:/usr/sbin:/sbin",
        }
        command = ["unshare", *options.split(), sys.executable, *sys.orig_argv[1:]]
        os.execvpe("unshare", command, environment)


class Network:
    """Clients stay in the calling process's namespace, and reach every node during a partition."""

    def __init__(self, node_names: list[str]) -> None:
        self.addresses = {name: f"10.0.0.{10 + index}" for index, name in enumerate(node_names)}
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
        _run_ip_commands(
            "link set lo up",
            "link add name bridge0 type bridge",
            f"address add {CLIENT_ADDRESS}/24 dev bridge0",
            "link set bridge0 up",
        )
        for index, (name, address) in enumerate(self.addresses.items()):
            _run_ip_commands(
                f"netns add {name}",
                f"link add name port{index} type veth peer name eth0 netns {name}",
                f"link set port{index} master bridge0 up",
            )
            _run_ip_commands(
                "link set lo up",
                f"address add {address}/24 dev eth0",
                "link set eth0 up",
                f"neighbor add {_DROP_GATEWAY} lladdr {_DROP_HARDWARE_ADDRESS} dev eth0",
                f"route add default via {_DROP_GATEWAY} table {_DROP_TABLE}",
                namespace=name,
            )

    def get_command_prefix(self, name: str) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{name}"]

    def set_packet_loss(
        self, links: Iterable[tuple[str, str]], *, is_lost: bool, requests_only: bool = False
    ) -> None:
        """Start or stop dropping packets on each (source, destination) link.

        With `requests_only`, the destination can still connect to the source and get replies.
        """
        action = "add" if is_lost else "delete"
        selector = f"ipproto tcp dport {_LISTENER_PORTS}" if requests_only else ""
        commands: dict[str, list[str]] = {}
        for source, destination in links:
            rule = f"rule {action} to {self.addresses[destination]} {selector} table {_DROP_TABLE}"
            commands.setdefault(source, []).append(rule)
        for source, rules in commands.items():
            _run_ip_commands(*rules, namespace=source)

    def set_client_loss(self, name: str, *, is_lost: bool) -> None:
        """Start or stop dropping the packets between the node and the clients, both ways."""
        action = f"replace lladdr {_DROP_HARDWARE_ADDRESS}" if is_lost else "delete"
        _run_ip_commands(f"neighbor {action} to {self.addresses[name]} dev bridge0")
        _run_ip_commands(f"neighbor {action} to {CLIENT_ADDRESS} dev eth0", namespace=name)

    def add_delays(self, delays: Mapping[tuple[str, str], float]) -> list[int]:
        """Delay each (source, destination) link by its seconds, and return the delaying PIDs."""
        addresses = self.addresses
        links = {(addresses[a], addresses[b]): seconds for (a, b), seconds in delays.items()}
        process_ids = [start_delay_line(_DELAY_DEVICE, links) for _ in range(_DELAY_QUEUE_COUNT)]
        settings = {"ip_forward": 1, "conf/all/rp_filter": 0, f"conf/{_DELAY_DEVICE}/rp_filter": 0}
        for name, value in settings.items():
            Path("/proc/sys/net/ipv4", name).write_text(str(value))
        _run_ip_commands(
            f"link set {_DELAY_DEVICE} txqueuelen 10000 up",
            f"route add default dev {_DELAY_DEVICE} table {_DELAY_TABLE}",
            f"rule add iif bridge0 table {_DELAY_TABLE}",
        )
        for name in addresses:
            routes = [
                f"route add {addresses[b]} via {CLIENT_ADDRESS}" for a, b in delays if a == name
            ]
            _run_ip_commands(*routes, namespace=name)
        return process_ids

    def set_mtu(self, size: int) -> None:
        """Call after `add_delays`."""
        for name in self.addresses:
            _run_ip_commands(f"link set eth0 mtu {size}", namespace=name)
        devices = *map(self._get_port, self.addresses), "bridge0", _DELAY_DEVICE
        _run_ip_commands(*(f"link set {device} mtu {size}" for device in devices))

    def set_connected(self, name: str, is_connected: bool) -> None:
        """A disconnected node's packets are lost without an error, also those of clients."""
        _run_ip_commands(
            f"link set {self._get_port(name)} {'master bridge0' if is_connected else 'nomaster'}"
        )

    def set_rate(self, name: str, megabytes_per_second: float) -> None:
        """Limit each direction of the node's link."""
        limit = format_rate_limit(megabytes_per_second)
        for command in (
            f"tc qdisc replace dev {self._get_port(name)} root {limit}",
            f"tc -netns {name} qdisc replace dev eth0 root {limit}",
        ):
            subprocess.run(command.split(), check=True)

    def set_random_loss(self, name: str, percent: int) -> None:
        """Drop this share of the packets that the node sends. It needs nftables."""
        port = self._get_port(name)
        # A drop inside the sender's namespace would fail its system call.
        rules = f"""
            add table netdev {port}
            add chain netdev {port} loss {{ type filter hook ingress device {port} priority 0; }}
            flush chain netdev {port} loss
            add rule netdev {port} loss numgen random mod 100 < {percent} drop
        """
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def _get_port(self, name: str) -> str:
        return f"port{list(self.addresses).index(name)}"


def format_rate_limit(megabytes_per_second: float) -> str:
    return f"tbf rate {megabytes_per_second}mbps burst 1mb latency 20ms"


def _run_ip_commands(*commands: str, namespace: str | None = None) -> None:
    options = ["-netns", namespace] if namespace else []
    subprocess.run(
        ["ip", *options, "-batch", "-"], input="\n".join(commands), text=True, check=True
    )
