"""`rookfl evaluate`: score a model on held-out data."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from rookfl.cli.common.options import CommandError, JsonOption
from rookfl.cli.common.text_options import (
    CorpusOption,
    ScoreOption,
    import_user_function,
    print_suggestions,
    report_user_errors,
)


def evaluate_model(
    model_file: Annotated[
        Path, typer.Argument(help="Without --score, a model from `rookfl model --architecture`.")
    ],
    corpus_name: CorpusOption = None,
    scoring_function: ScoreOption = None,
    prefixes: Annotated[
        list[str] | None,
        typer.Option("--prefix", help="Text to continue. Repeatable. Default: common prefixes."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Print a model's accuracy on test authors, and a built-in model's next-word suggestions."""
    from rookfl.client.model_files import read_model_file
    from rookfl.simulator.model import IncompatibleJobError
    from rookfl.simulator.population import create_population
    from rookfl.simulator.scenario import Scenario
    from rookfl.simulator.scoring import Scorer, compute_mean_score
    from rookfl.simulator.text.corpus import find_recorded_vocabulary
    from rookfl.simulator.text.models import find_architecture, find_vocabulary
    from rookfl.simulator.workloads import TextWorkload
    from rookfl.tensors import get_metadata
    from rookfl.tensors.control_variates import split_controls
    from rookfl.tensors.layer_names import record_layer_names
    from rookfl.tensors.model_import import import_model

    if not (corpus_name or scoring_function):
        raise typer.BadParameter("expected --corpus, --score or both")
    if prefixes and scoring_function:
        raise typer.BadParameter("--prefix needs a built-in model, and excludes --score")
    score = import_user_function(scoring_function)
    try:
        model, _ = split_controls(import_model(content := read_model_file(model_file)))
        architecture = None if score else find_architecture(model)
        record_layer_names(model, metadata := get_metadata(content))
        if architecture:
            vocabulary = find_vocabulary(architecture, metadata)
        else:
            vocabulary = find_recorded_vocabulary(metadata if corpus_name else {})
    except (IncompatibleJobError, ValueError) as error:
        raise CommandError(f"{model_file}: {error}") from error
    population = create_population(Scenario(), corpus_name, vocabulary)
    with report_user_errors():
        accuracies = Scorer(population, score).score_model(model)
        accuracy, suggestions = compute_mean_score(accuracies), {}
    if architecture and corpus_name:
        suggestions = TextWorkload(architecture, corpus_name, vocabulary).suggest_words(
            model, prefixes
        )
    if as_json:
        result = {"accuracy": accuracy, "accuracies": accuracies, "suggestions": suggestions}
        typer.echo(msgspec.json.encode(result))
        return
    title, template = ("Score", "{:.4g}") if score else ("Accuracy on test authors", "{:.1f}%")
    details = ", ".join(f"{name!r} {template.format(value)}" for name, value in accuracies.items())
    typer.echo(f"{title}: {template.format(accuracy)} ({details})")
    print_suggestions(suggestions)
