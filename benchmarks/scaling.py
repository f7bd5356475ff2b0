"""Runs full-size rounds on machines that are network namespaces with rate-limited links.

Each coordinator and each group of aggregators has one full-duplex link, and the phones have no
limit. The roofline is the time that the downloads alone need on the aggregators' links. The last
line of the output is JSON.
"""

import asyncio
import subprocess
import tempfile
from pathlib import Path
from typing import Annotated

import psutil
import typer

from benchmarks import harness
from benchmarks.capacity import measure_capacity
from rookfl.cluster.local import LocalCluster
from rookfl.cluster.node_files import PORTS_PER_NODE, NodeAddress, write_cluster_files
from tests.robustness.network import Network, enter_private_namespaces

_FIRST_PORT = 7000
# The rate limit counts whole Ethernet frames.
_PAYLOAD_FRACTION = 1448 / 1514
_COORDINATOR_NAMES = [f"coordinator-{index}" for index in range(3)]
# With TLS, the cores of one machine would limit a round before its links do.
_PLAIN = {"behind_tls_proxy": True}
_SETTINGS = {"listener": _PLAIN, "peer_listener": _PLAIN}
_ETCD_SETTINGS = {"etcd_member": {"client_listener": _PLAIN, "peer_listener": _PLAIN}}


def create_cluster(
    directory: Path, megabytes_per_second: dict[str, int], process_count: int, use_tls: bool
) -> LocalCluster:
    """`megabytes_per_second` has the link rate of each machine, by name."""
    network = Network(list(megabytes_per_second))
    coordinators, aggregators = [], []
    for index, (machine, address) in enumerate(network.addresses.items()):
        limit = f"root tbf rate {megabytes_per_second[machine]}mbps burst 1mb latency 20ms"
        for command in (f"qdisc add dev port{index}", f"-netns {machine} qdisc add dev eth0"):
            subprocess.run(["tc", *command.split(), *limit.split()], check=True)
        if machine in _COORDINATOR_NAMES:
            settings = _SETTINGS | _ETCD_SETTINGS
            coordinators.append(NodeAddress(machine, address, _FIRST_PORT, None, settings))
        else:
            ports = range(_FIRST_PORT, _FIRST_PORT + process_count * PORTS_PER_NODE, PORTS_PER_NODE)
            aggregators += (
                NodeAddress(f"{machine}-{port}", address, port, machine, _SETTINGS)
                for port in ports
            )
    write_cluster_files(directory, coordinators, aggregators, use_tls=use_tls)
    cluster = LocalCluster(directory)
    for node in coordinators + aggregators:
        machine = node.failure_domain or node.name
        cluster.command_prefixes[node.name] = network.get_command_prefix(machine)
    return cluster


def run_benchmark(
    machine_count: Annotated[int, typer.Option(min=2, max=16)] = 8,
    process_count: Annotated[int, typer.Option(min=1, max=4, help="Per machine.")] = 4,
    aggregator_megabytes_per_second: Annotated[int, typer.Option(min=1)] = 300,
    coordinator_megabytes_per_second: Annotated[int, typer.Option(min=1)] = 100,
    round_count: Annotated[int, typer.Option("--rounds", min=1)] = 1,
    cohort_size: Annotated[int, typer.Option(min=10)] = 6000,
    parameter_count: Annotated[int, typer.Option(min=1024)] = harness.FULL_PARAMETER_COUNT,
    load_process_count: Annotated[int, typer.Option(min=1, help="Per machine.")] = 3,
    use_tls: Annotated[bool, typer.Option("--tls")] = False,
) -> None:
    """Measure the time of a round against its network roofline, and the traffic between nodes."""
    enter_private_namespaces()
    rates = {f"machine-{index}": aggregator_megabytes_per_second for index in range(machine_count)}
    rates |= dict.fromkeys(_COORDINATOR_NAMES, coordinator_megabytes_per_second)
    counts = harness.get_behavior_counts(cohort_size)
    sizes = round_count, parameter_count, machine_count * load_process_count
    with (
        tempfile.TemporaryDirectory(prefix="rookfl-benchmark-") as directory,
        create_cluster(Path(directory), rates, process_count, use_tls) as cluster,
    ):
        summary = asyncio.run(measure_capacity(cluster, counts, *sizes, has_fixed_order=True))
    interfaces = psutil.net_io_counters(pernic=True)
    received_size = sum(interfaces[f"port{index}"].bytes_sent for index in range(machine_count))
    download_size = cohort_size * 4 * parameter_count / _PAYLOAD_FRACTION
    roofline_seconds = download_size / (machine_count * aggregator_megabytes_per_second * 1e6)
    summary |= {
        "roofline_share": round(roofline_seconds / summary["round_seconds"], 3),
        # What aggregators receive from other machines, mostly checkpoints, over what phones send.
        "peer_traffic_share": round(received_size / interfaces["bridge0"].bytes_sent - 1, 3),
    }
    harness.report_summary(summary)


if __name__ == "__main__":
    typer.run(run_benchmark)
