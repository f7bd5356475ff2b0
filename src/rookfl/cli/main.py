"""The `rookfl` command."""

import io
import sys
from typing import Annotated

import typer

from rookfl.cli import (
    access,
    apply,
    backup,
    demo,
    deployment,
    evaluate,
    job,
    model,
    openapi,
    privacy,
    query,
    rotation,
    simulate,
    sweep,
    token,
    verify,
)
from rookfl.cli.cluster import cluster_app
from rookfl.cli.common.options import CommandError
from rookfl.cli.common.output import escape_unprintable
from rookfl.cli.common.paths import add_path_checks
from rookfl.cli.job import release
from rookfl.cli.job.evaluations import evaluation_app
from rookfl.cli.node import (
    node_app,
    start_aggregator,
    start_coordinator,
    start_key_holder,
    start_selector,
)
from rookfl.protocol.errors import ProtocolError
from rookfl.simulator.text.records import CorpusError
from rookfl.system.errors import ClusterError, ObjectStoreError
from rookfl.system.process.memory import restart_with_tuned_allocator
from rookfl.system.serialization.config_files import ConfigError

app = typer.Typer(
    help="Fault-tolerant coordinator for synchronous cross-device federated training.",
    no_args_is_help=True,
    add_completion=False,
    rich_markup_mode=None,
    pretty_exceptions_enable=False,
)
app.add_typer(cluster_app, name="cluster")
app.add_typer(deployment.app, name="deployment")
app.add_typer(node_app, name="node")
app.add_typer(rotation.secret_app, name="secret")
app.add_typer(rotation.certificate_app, name="certificate")
app.add_typer(access.operator_app, name="operator")
app.add_typer(access.audit_app, name="audit")
app.add_typer(backup.app, name="backup")
app.command("coordinator")(start_coordinator)
app.command("aggregator")(start_aggregator)
app.command("selector")(start_selector)
app.command("key-holder")(start_key_holder)
app.add_typer(job.app, name="job")
app.command("apply")(apply.apply_portfolio)
app.add_typer(evaluation_app, name="evaluation")
app.add_typer(query.app, name="query")
app.add_typer(release.app, name="release")
app.add_typer(privacy.app, name="privacy")
app.command("verify")(verify.verify_job)
app.command("token")(token.print_token)
app.command("signing-key")(token.print_public_key)
app.command("openapi")(openapi.print_description)
app.command("model")(model.write_model)
app.command("evaluate")(evaluate.evaluate_model)
app.command("simulate")(simulate.simulate_phones)
app.command("sweep")(sweep.run_sweep)
app.command("demo")(demo.run_demo)
add_path_checks(app)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        typer.echo(f"rookfl {version('rookfl')}")
        raise typer.Exit


@app.callback()
def declare_global_options(
    version: Annotated[
        bool,
        typer.Option(
            "--version", callback=_print_version, is_eager=True, help="Print the version."
        ),
    ] = False,
) -> None:
    pass


def run_cli() -> None:
    if sys.argv[1:2] == ["aggregator"]:
        # Small objects between each version's buffers would fragment a shared heap.
        restart_with_tuned_allocator("pymalloc")
    elif sys.argv[1:2] == ["selector"]:
        restart_with_tuned_allocator()
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
    try:
        app(prog_name="rookfl")
    except (
        ClusterError,
        CommandError,
        ConfigError,
        CorpusError,
        ObjectStoreError,
        OSError,
        ProtocolError,
    ) as error:
        sys.exit(f"error: {escape_unprintable(str(error))}")
