"""The `rookfl` command."""

import sys

import typer

from rookfl.cli import (
    backup,
    demo,
    deployment,
    evaluate,
    job,
    model,
    openapi,
    rotation,
    simulate,
    token,
    verify,
)
from rookfl.cli.cluster import cluster_app
from rookfl.cli.node import node_app, start_aggregator, start_coordinator
from rookfl.cli.options import CommandError
from rookfl.cluster.errors import ClusterError
from rookfl.protocol.config_files import ConfigError
from rookfl.protocol.errors import ProtocolError
from rookfl.simulator.text.records import CorpusError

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
app.add_typer(backup.app, name="backup")
app.command("coordinator")(start_coordinator)
app.command("aggregator")(start_aggregator)
app.add_typer(job.app, name="job")
app.command("verify")(verify.verify_job)
app.command("token")(token.print_token)
app.command("openapi")(openapi.print_description)
app.command("model")(model.write_model)
app.command("evaluate")(evaluate.evaluate_model)
app.command("simulate")(simulate.simulate_phones)
app.command("demo")(demo.run_demo)


def run_cli() -> None:
    try:
        app(prog_name="rookfl")
    except (ClusterError, CommandError, ConfigError, CorpusError, OSError, ProtocolError) as error:
        sys.exit(f"error: {error}")
