"""`rookfl model`: write the model that simulated phones train."""

from pathlib import Path
from typing import Annotated

import typer

from rookfl.cli.common.text_options import ArchitectureOption


def write_model(
    output_file: Annotated[Path, typer.Argument(help="The safetensors file to create.")],
    architecture: ArchitectureOption = None,
    is_large: Annotated[
        bool, typer.Option("--large", help="2.1 million parameters (8 MB) instead of a quick size.")
    ] = False,
    seed: Annotated[int, typer.Option(min=0, help="Seed of the initial values.")] = 1,
) -> None:
    """Write an untrained next-word model, which simulated phones can train."""
    from rookfl.simulator.model import Preset, create_model
    from rookfl.simulator.text.models import ARCHITECTURES
    from rookfl.tensors import encode_tensors

    preset: Preset = "large" if is_large else "small"
    if architecture:
        content = encode_tensors(ARCHITECTURES[f"{architecture}-{preset}"].create_model(seed))
    else:
        content = encode_tensors(create_model(preset, seed))
    # An existing file may hold a trained model.
    with output_file.open("xb") as output:
        output.write(content)
    typer.echo(f"Wrote {len(content)} bytes to {output_file}")
