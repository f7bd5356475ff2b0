"""`rookfl cluster`: create, start, stop and inspect a cluster on this machine."""

import contextlib
import json
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import typer

from rookfl.cli.common.options import (
    DEFAULT_CLUSTER_DIRECTORY,
    ClusterOption,
    JsonOption,
    open_cluster,
)
from rookfl.cli.common.output import escape_unprintable, print_table
from rookfl.system.serialization.config_files import ConfigError

cluster_app = typer.Typer(help="Manage a cluster on this machine.", no_args_is_help=True)


@cluster_app.command("init")
def create_cluster(
    directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
    coordinator_count: Annotated[
        int, typer.Option("--coordinators", min=1, max=7, help="3 survive one failure, 5 two.")
    ] = 3,
    aggregator_count: Annotated[
        int, typer.Option("--aggregators", min=1, max=256, help="Number of aggregators.")
    ] = 3,
    selector_count: Annotated[
        int, typer.Option("--selectors", min=0, max=256, help="They answer first check-ins.")
    ] = 2,
    domain_count: Annotated[
        int, typer.Option("--domains", min=1, help="Failure domains of the aggregators.")
    ] = 3,
    use_tls: Annotated[
        bool,
        typer.Option("--tls", help="Use TLS for devices and operators too."),
    ] = False,
    use_key_holders: Annotated[
        bool, typer.Option("--key-holders", help="Add the four key holders of secure aggregation.")
    ] = False,
) -> None:
    """Write the node files and secrets of a new cluster."""
    from rookfl.cluster.local import LocalCluster

    cluster = LocalCluster.create(
        directory,
        coordinator_count=coordinator_count,
        aggregator_count=aggregator_count,
        selector_count=selector_count,
        domain_count=domain_count,
        use_tls=use_tls,
        use_key_holders=use_key_holders,
    )
    typer.echo(f"Created {len(cluster.process_names)} nodes in {cluster.directory}")


@cluster_app.command("up")
def start_cluster(directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY) -> None:
    """Start the stopped nodes in the background, and wait until all are ready."""
    open_cluster(directory).start()
    print_status(directory)


@cluster_app.command("down")
def stop_cluster(directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY) -> None:
    """Stop all nodes. Their data is kept."""
    from rookfl.cluster.local import find_processes, stop_nodes

    if not (running_count := len(find_processes(directory))):
        # `directory` may not be that of a cluster.
        with contextlib.suppress(ConfigError):
            open_cluster(directory)
    stop_nodes(directory)
    typer.echo(f"Stopped {running_count} nodes")


@cluster_app.command("status")
def print_status(
    directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY, as_json: JsonOption = False
) -> None:
    """Show each node's state: ready, not_ready, stopped, or unknown if a file is invalid."""
    nodes = _describe_nodes(directory)
    if as_json:
        is_ready = bool(nodes) and all(node["state"] == "ready" for node in nodes)
        typer.echo(json.dumps({"is_ready": is_ready, "nodes": nodes}))
        return
    print_table(["NAME", "ROLE", "STATE", "PID", "URL"], [node.values() for node in nodes])
    for node in nodes:
        if (node["role"], node["state"]) == ("coordinator", "ready"):
            typer.echo(f"Dashboard: {node['url']}/dashboard/")
            typer.echo("Its token is the output of `rookfl secret show monitoring.token`.")
            break


def _describe_nodes(directory: Path) -> list[dict[str, object]]:
    from rookfl.cluster.local import find_processes

    @contextlib.contextmanager
    def report_invalid_file() -> Iterator[None]:
        try:
            yield
        except ConfigError as error:
            typer.echo(f"warning: {escape_unprintable(str(error))}", err=True)

    processes, cluster = find_processes(directory), None
    with report_invalid_file():
        cluster = open_cluster(directory)
    nodes = []
    for name in cluster.node_names + cluster.key_holder_names if cluster else processes:
        process = processes.get(name)
        node: dict[str, object] = {
            "name": name,
            "role": cluster and cluster.get_role(name),
            "state": "unknown" if process else "stopped",
            "process_id": process and process.process_id,
            "url": None,
        }
        if cluster:
            with report_invalid_file():
                node["url"] = cluster.read_url(name)
                if process:
                    node["state"] = "ready" if cluster.is_node_ready(name) else "not_ready"
        nodes.append(node)
    return nodes
