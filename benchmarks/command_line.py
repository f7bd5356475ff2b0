"""The options and the output that the cluster benchmarks share."""

import json
import tomllib
from typing import Annotated, Any, NoReturn, TypeVar

import msgspec
import typer

from testkit.clusters import CORES

DEFAULT_AGGREGATOR_COUNT = max(3, min(8, len(CORES) // 4))
DEFAULT_SELECTOR_COUNT = max(1, len(CORES) // 8)
DEFAULT_LOAD_PROCESS_COUNT = max(2, len(CORES) // 2)
FULL_PARAMETER_COUNT = 2_097_152

_Settings = TypeVar("_Settings")
JobOption = Annotated[str, typer.Option("--job", help="Keys of a job file.")]
ScenarioOption = Annotated[str, typer.Option("--scenario", help="Keys of a scenario file.")]
StoredStateOption = Annotated[
    bool,
    typer.Option(
        "--stored-state/--new-phones", help="Whether arriving phones have kept their slots."
    ),
]
CdnOption = Annotated[bool, typer.Option("--cdn", help="Serve downloads through nginx.")]


def parse_settings(toml_text: str, settings_type: type[_Settings], **defaults: Any) -> _Settings:
    return msgspec.convert(defaults | tomllib.loads(toml_text), settings_type)


def report_summary(summary: dict[str, Any]) -> NoReturn:
    print(json.dumps(summary))
    raise typer.Exit(0 if summary["verified"] else 1)
