"""The options and the output that the commands that train or score a model share."""

import contextlib
import enum
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Annotated, Any

import typer

from rookfl.cli.common.options import CommandError


class ArchitectureName(enum.StrEnum):
    LSTM = "lstm"
    TRANSFORMER = "transformer"


ArchitectureOption = Annotated[
    ArchitectureName | None, typer.Option("--architecture", help="A keyboard model for real text.")
]
CorpusOption = Annotated[
    str | None,
    typer.Option(
        "--corpus",
        metavar="built-in|FILE",
        help="Real text: the built-in corpus, or a .jsonl or .csv file with user and text.",
    ),
]
TrainOption = Annotated[
    str | None,
    typer.Option(
        "--train",
        metavar="MODULE:FUNCTION",
        help="Each phone calls FUNCTION(model, settings, phone). Default: the built-in model.",
    ),
]
ScoreOption = Annotated[
    str | None,
    typer.Option(
        "--score",
        metavar="MODULE:FUNCTION",
        help="FUNCTION(model) returns an accuracy, or one per group. "
        "With --corpus, FUNCTION(model, windows) returns that of one source.",
    ),
]
VocabularyOption = Annotated[
    Path | None,
    typer.Option(
        "--vocabulary", help="A file with a word per line, starting with . and <unknown>."
    ),
]


@contextlib.contextmanager
def report_user_errors() -> Iterator[None]:
    from rookfl.simulator.model import IncompatibleJobError
    from rookfl.simulator.trainers import TrainingFunctionError
    from rookfl.tensors import InvalidModelError

    try:
        yield
    except (IncompatibleJobError, InvalidModelError, TrainingFunctionError) as error:
        raise CommandError(str(error)) from error


def add_working_directory() -> None:
    """A console script's path lacks it. Child processes inherit `sys.path`."""
    sys.path.append(str(Path.cwd()))


def import_user_function(name: str | None) -> Callable[..., Any] | None:
    from rookfl.simulator.trainers import import_function

    if name is None:
        return None
    add_working_directory()
    with report_user_errors():
        return import_function(name)


def read_vocabulary(path: Path | None) -> tuple[str, ...]:
    from rookfl.tensors.vocabulary import parse_vocabulary

    with report_user_errors():
        return tuple(parse_vocabulary(path.read_bytes(), str(path))) if path else ()


def print_suggestions(suggestions: dict[str, list[str]]) -> None:
    for prefix, words in suggestions.items():
        typer.echo(f"{prefix:>30} -> {' | '.join(words)}")
