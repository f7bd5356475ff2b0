"""`rookfl demo`: train the next-word model on a temporary cluster on this machine."""

import os
import tempfile
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from rookfl.cli.common.child_processes import manage_child_processes
from rookfl.cli.common.options import CommandError, JsonOption
from rookfl.cli.common.text_options import (
    ArchitectureName,
    ArchitectureOption,
    CorpusOption,
    print_suggestions,
)


def run_demo(
    round_count: Annotated[
        int | None,
        typer.Option(
            "--rounds",
            min=1,
            max=100_000,
            help="Number of versions to publish. Default: depends on the number of cores.",
        ),
    ] = None,
    corpus_name: CorpusOption = None,
    architecture: ArchitectureOption = None,
    is_secure: Annotated[
        bool,
        typer.Option("--secure-aggregation", help="Mask every update, with four key holders."),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Start a cluster and simulated phones, train a model, and verify every version."""
    import asyncio

    from rookfl.cli.demo.display import DemoDisplay
    from rookfl.cli.demo.plan import create_demo_plan
    from rookfl.cli.demo.training import train_demo_model
    from rookfl.cluster.local import LocalCluster
    from rookfl.core.masking.policy import HolderPolicy
    from rookfl.core.versions.verification import VerificationError
    from rookfl.simulator.simulation import SimulationError
    from rookfl.simulator.text.models import ARCHITECTURES
    from rookfl.simulator.workloads import BASELINE_ACCURACIES, TARGET_GAP, TextWorkload

    text = None
    if corpus_name is not None:
        preset = f"{architecture or ArchitectureName.LSTM}-small"
        text = TextWorkload(ARCHITECTURES[preset], corpus_name)
    elif architecture:
        raise CommandError("--architecture requires --corpus")
    plan = create_demo_plan(len(os.sched_getaffinity(0)), round_count, text, is_secure)
    with (
        manage_child_processes(),
        DemoDisplay(plan, use_stderr=as_json) as display,
        tempfile.TemporaryDirectory(prefix="rookfl-demo-") as directory,
        LocalCluster.create(
            Path(directory),
            aggregator_count=plan.aggregator_count,
            node_timeout_seconds=plan.node_timeout_seconds,
            use_key_holders=is_secure,
            holder_policy=msgspec.structs.asdict(HolderPolicy()),
        ) as cluster,
    ):
        display.print_cluster(cluster)
        try:
            result = asyncio.run(train_demo_model(plan, cluster, display))
        except (SimulationError, VerificationError) as error:
            raise CommandError(str(error)) from error
    if as_json:
        typer.echo(msgspec.json.encode(result))
    else:
        typer.echo(
            f"Versions: {result.published_count} published and {result.verified_count} verified, "
            f"each with at least {result.min_update_count:,} updates. "
            f"Held-out accuracy: {result.initial_accuracy:.1f}% to {result.accuracy:.1f}%."
        )
        if result.suggestions:
            typer.echo("\nThe model's suggestions for the next word:")
            print_suggestions(result.suggestions)
        else:
            target = BASELINE_ACCURACIES["small"] - TARGET_GAP
            margin = result.accuracy - target
            typer.echo(
                f"The target is {target:.1f}%, {TARGET_GAP:g} points below centralized training. "
                f"This model is {abs(margin):.1f} points "
                + ("above it." if margin >= 0 else "below it, and needs more --rounds.")
            )
