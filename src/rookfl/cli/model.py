"""`rookfl model`: write the model that simulated phones train."""

from pathlib import Path
from typing import Annotated

import typer

from rookfl.cli.common.text_options import ArchitectureOption, VocabularyOption, read_vocabulary


def write_model(
    output_file: Annotated[Path, typer.Argument(help="The safetensors file to create.")],
    architecture: ArchitectureOption = None,
    is_large: Annotated[
        bool, typer.Option("--large", help="2.1 million parameters (8 MB) instead of a quick size.")
    ] = False,
    seed: Annotated[int, typer.Option(min=0, help="Seed of the initial values.")] = 1,
    vocabulary_file: VocabularyOption = None,
) -> None:
    """Write an untrained next-word model, which simulated phones can train."""
    from rookfl.simulator.model import Preset, create_model
    from rookfl.simulator.text.models import ARCHITECTURES
    from rookfl.tensors import encode_tensors
    from rookfl.tensors.vocabulary import VOCABULARY_KEY, format_vocabulary

    preset: Preset = "large" if is_large else "small"
    if architecture:
        selected, metadata = ARCHITECTURES[f"{architecture}-{preset}"], None
        if words := read_vocabulary(vocabulary_file):
            selected = selected.resize_vocabulary(len(words))
            metadata = {VOCABULARY_KEY: format_vocabulary(words)}
        content = encode_tensors(selected.create_model(seed), metadata)
    elif vocabulary_file:
        raise typer.BadParameter("--vocabulary requires --architecture")
    else:
        content = encode_tensors(create_model(preset, seed))
    # An existing file may hold a trained model.
    with output_file.open("xb") as output:
        output.write(content)
    typer.echo(f"Wrote {len(content)} bytes to {output_file}")
