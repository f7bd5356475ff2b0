"""`rookfl evaluate`: score a keyboard model on the test authors of a corpus."""

import statistics
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from rookfl.cli.common.options import CommandError, JsonOption
from rookfl.cli.common.text_options import CorpusOption, print_suggestions


def evaluate_model(
    model_file: Annotated[Path, typer.Argument(help="A model from `rookfl model --architecture`.")],
    corpus_name: CorpusOption,
    prefixes: Annotated[
        list[str] | None,
        typer.Option("--prefix", help="Text to continue. Repeatable. Default: common prefixes."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Print a keyboard model's accuracy on test authors, and its next-word suggestions."""
    from rookfl.simulator.model import IncompatibleJobError
    from rookfl.simulator.text.models import find_architecture
    from rookfl.simulator.workloads import TextWorkload
    from rookfl.tensors.control_variates import split_controls
    from rookfl.tensors.model_import import import_model

    assert corpus_name is not None
    try:
        model, _ = split_controls(import_model(model_file.read_bytes()))
        workload = TextWorkload(find_architecture(model), corpus_name)
    except (IncompatibleJobError, ValueError) as error:
        raise CommandError(f"{model_file}: {error}") from error
    sources = workload.corpus.held_out_sets["test"]
    accuracies = dict(zip(sources, workload.compute_accuracies(model), strict=True))
    accuracy = statistics.fmean(accuracies.values())
    suggestions = workload.suggest_words(model, prefixes)
    if as_json:
        result = {"accuracy": accuracy, "accuracies": accuracies, "suggestions": suggestions}
        typer.echo(msgspec.json.encode(result))
        return
    details = ", ".join(f"{source!r} {value:.1f}%" for source, value in accuracies.items())
    typer.echo(f"Accuracy on test authors: {accuracy:.1f}% ({details})")
    print_suggestions(suggestions)
