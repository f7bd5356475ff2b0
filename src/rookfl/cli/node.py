"""`rookfl coordinator` and the other roles' commands run one node; `rookfl node` manages all."""

import logging
import signal
import sys
import time
from collections.abc import Coroutine
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rookfl.cli.common.imports import freeze_imports
from rookfl.cli.common.operator_session import operator_command
from rookfl.cli.common.options import (
    DEFAULT_CLUSTER_DIRECTORY,
    ClusterOption,
    CommandError,
    JsonOption,
    open_cluster,
)
from rookfl.cli.common.output import escape_unprintable, print_json, print_table
from rookfl.system.serialization.config_files import read_config

if TYPE_CHECKING:
    from rookfl.client.operator import OperatorClient
    from rookfl.core.records.identifiers import Role
    from rookfl.node.config import NodeConfig

node_app = typer.Typer(
    help="List, await and remove the nodes of a running cluster.", no_args_is_help=True
)

ConfigArgument = Annotated[Path, typer.Argument(metavar="CONFIG.toml", help="The node file.")]
LogFileOption = Annotated[
    Path | None,
    typer.Option(dir_okay=False, help="Log to this file instead of stderr, and rotate it."),
]

_POLL_SECONDS = 0.5

_logger = logging.getLogger(__name__)

_THREAD_SWITCH_SECONDS = 0.0005


def start_coordinator(
    config_file: ConfigArgument,
    bootstrap: Annotated[
        bool,
        typer.Option(
            "--bootstrap", help="Create a new etcd cluster, unless this node was in one before."
        ),
    ] = False,
    min_quorum: Annotated[
        int, typer.Option(min=1, max=2**31, help="Applies if the node file has a lower min_quorum.")
    ] = 1,
    log_file: LogFileOption = None,
) -> None:
    """Run a coordinator and its etcd member until SIGTERM or SIGINT."""
    with freeze_imports():
        from msgspec import structs

        from rookfl.etcd_supervisor.member_state import request_bootstrap
        from rookfl.node.config import CoordinatorConfig

        config = read_config(config_file, CoordinatorConfig)
        config = structs.replace(config, min_quorum=max(config.min_quorum, min_quorum))
        config.check_tls_files()
        if bootstrap:
            request_bootstrap(config)

        from rookfl.coordinator.main import run_coordinator

    _run_node(config.name, run_coordinator(config), log_file, (config, config_file))


def start_aggregator(config_file: ConfigArgument, log_file: LogFileOption = None) -> None:
    """Run an aggregator until SIGTERM or SIGINT."""
    _start_device_node(config_file, log_file, "aggregator")


def start_selector(config_file: ConfigArgument, log_file: LogFileOption = None) -> None:
    """Run a selector, which keeps first check-ins off the aggregators, until SIGTERM or SIGINT."""
    _start_device_node(config_file, log_file, "selector")


def _start_device_node(config_file: Path, log_file: Path | None, role: "Role") -> None:
    with freeze_imports():
        from rookfl.node.config import AggregatorConfig

        config = read_config(config_file, AggregatorConfig)
        config.check_tls_files()

        from rookfl.aggregator.main import run_aggregator

    _run_node(config.name, run_aggregator(config, role), log_file, (config, config_file))


def start_key_holder(config_file: ConfigArgument, log_file: LogFileOption = None) -> None:
    """Run a key holder of secure aggregation until SIGTERM or SIGINT."""
    with freeze_imports():
        from rookfl.node.config import check_tls_files
        from rookfl.node.key_holders.config import KeyHolderConfig

        config = read_config(config_file, KeyHolderConfig)
        check_tls_files(config.tls_tables)

        from rookfl.key_holder.main import run_key_holder

    _run_node(config.name, run_key_holder(config), log_file)


@node_app.command("list")
@operator_command
async def list_nodes(client: "OperatorClient", as_json: JsonOption = False) -> None:
    """Show each node's state and weight, and the leader."""
    cluster = await client.get_cluster()
    if as_json:
        return print_json(cluster)
    rows = [
        [
            node.name,
            "leader" if node.name == cluster.leader else node.role,
            (node.impairment or "ready")
            if node.is_ready
            else "not_ready"
            if node.is_alive
            else "dead",
            node.failure_domain,
            node.url,
            str(node.format_version),
            "-" if node.weight is None else f"{node.weight:.2f}",
        ]
        for node in cluster.nodes
    ]
    for name, problem in cluster.artifact_store_problems.items():
        typer.echo(f"warning: {escape_unprintable(f'{name}: {problem}')}", err=True)
    for holder in cluster.key_holders:
        state = "ready" if holder.is_ready else "not_ready"
        rows.append([holder.name, "key-holder", state, "-", holder.url, "-", "-"])
        if holder.problem:
            typer.echo(f"warning: {escape_unprintable(holder.problem)}", err=True)
    return print_table(["NAME", "ROLE", "STATE", "DOMAIN", "URL", "FORMAT", "WEIGHT"], rows)


@node_app.command("wait")
def wait_for_nodes(
    names: Annotated[list[str], typer.Argument(metavar="NAME...", help="The nodes to wait for.")],
    timeout_seconds: Annotated[float, typer.Option("--timeout", min=0, help="In seconds.")] = 600,
    directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Return once each node has reported that it is ready."""
    cluster, deadline = open_cluster(directory), time.monotonic() + timeout_seconds
    while problems := {name: p for name in names if (p := cluster.find_readiness_problem(name))}:
        names = list(problems)
        if time.monotonic() > deadline:
            causes = escape_unprintable("; ".join(problems.values()))
            raise CommandError(
                f"not ready after {timeout_seconds:g} s: {', '.join(names)} ({causes})"
            )
        time.sleep(_POLL_SECONDS)


@node_app.command("remove")
@operator_command
async def remove_node(
    client: "OperatorClient", name: Annotated[str, typer.Argument(help="A stopped node.")]
) -> None:
    """Delete the registration of a retired node, and a coordinator's etcd member."""
    if name not in [node.name for node in (await client.get_cluster()).nodes]:
        raise CommandError(f"no node named {name!r} is registered")
    await client.remove_node(name)
    typer.echo(f"Removed {name}")


def _run_node(
    name: str,
    node: Coroutine[object, object, None],
    log_file: Path | None,
    reloaded_config: "tuple[NodeConfig, Path] | None" = None,
) -> None:
    import asyncio

    import uvloop

    from rookfl.node.monitoring.log_file import redirect_stderr
    from rookfl.node.monitoring.logs import configure_logging, log_loop_error
    from rookfl.node.reload import reload_addresses
    from rookfl.system.process.descriptors import prepare_descriptors
    from rookfl.system.process.memory import configure_allocator

    async def run_until_signal() -> None:
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(log_loop_error)
        task = asyncio.create_task(node)
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            loop.add_signal_handler(signal_number, task.cancel)
        if reloaded_config:
            reload_task = asyncio.create_task(reload_addresses(*reloaded_config))
            task.add_done_callback(lambda _: reload_task.cancel())
        await task

    if log_file:
        redirect_stderr(log_file)
    configure_logging(name)
    configure_allocator()
    # The event loop waits this long after each system call while a thread plans a round.
    sys.setswitchinterval(_THREAD_SWITCH_SECONDS)
    prepare_descriptors()
    _logger.info("%s is starting", name)
    try:
        uvloop.run(run_until_signal())
    except asyncio.CancelledError:
        _logger.info("%s has stopped", name)
    except EOFError as error:
        # Typer would take it for the end of a prompt, and print no traceback.
        raise RuntimeError(f"{name} has failed") from error
