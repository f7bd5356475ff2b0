"""The options and the output that the commands for real text share."""

import enum
from typing import Annotated

import typer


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


def print_suggestions(suggestions: dict[str, list[str]]) -> None:
    for prefix, words in suggestions.items():
        typer.echo(f"{prefix:>30} -> {' | '.join(words)}")
