"""`rookfl deployment`: generate the files of a cluster on several hosts."""

from pathlib import Path
from typing import Annotated

import typer

from rookfl.cli.common.options import DEFAULT_CLUSTER_DIRECTORY, ClusterOption, open_cluster
from rookfl.system.serialization.config_files import read_config

app = typer.Typer(help="Prepare a cluster on several hosts.", no_args_is_help=True)


@app.command("generate")
def generate_deployment(
    inventory_file: Annotated[
        Path, typer.Argument(metavar="INVENTORY.toml", help="The nodes and their hosts.")
    ],
    directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Write each node's file, secrets and certificate. Existing secrets are kept."""
    from rookfl.cluster.directory import CLUSTER_FILE
    from rookfl.cluster.inventory import Inventory, write_deployment
    from rookfl.node.config import AggregatorConfig

    is_existing = (directory / CLUSTER_FILE).exists()
    lacks_key = is_existing and not open_cluster(directory).release_key_files.has_key
    write_deployment(read_config(inventory_file, Inventory), directory)
    cluster = open_cluster(directory)
    typer.echo(
        f"Wrote the directories of {len(cluster.process_names)} nodes in {cluster.directory}"
    )
    if lacks_key:
        typer.echo(
            f"warning: created {cluster.release_key_files.original}; if the coordinators already "
            "have a release.key, replace this one by theirs and generate again",
            err=True,
        )
    configs = map(cluster.read_node_config, cluster.aggregator_names)
    if len({c.failure_domain for c in configs if isinstance(c, AggregatorConfig)}) < 2:
        typer.echo(
            "warning: all aggregators are in one failure domain, so no job can open a round; "
            "checkpoint_replica_count requires at least 2 domains",
            err=True,
        )
