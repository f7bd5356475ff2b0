"""Coarser copies, more variants, and a spacing per tensor size (journal/round-costs.md).

    python -m experiments.copy_grids WORKLOAD SEED ROUND_COUNT TARGET [OPTIONS]

The rounds keep their times, so the arms differ only in the copies. The bits are of real files.
"""

from unittest.mock import patch

import numpy as np
import typer

from experiments import round_length
from rookfl.aggregator.downloads.difference_encoder import encode_difference
from rookfl.copies import ModelStep
from rookfl.core.rounds.downloads import FAR_PREVIEW, NEAR_PREVIEW, VARIANT_COUNT, Grid
from rookfl.protocol.encodings import decode_quantized
from rookfl.simulator.virtual.job import VirtualJob
from rookfl.tensors.quantization import BLOCK_SIZE

# The versions between which `late_factor` takes effect.
_RAMP_VERSIONS = 6, 12
# A scale is rounded up by about this factor.
_SCALE_RATIO = 1.04


class ShiftedStep(ModelStep):
    """Adds `offset` grid steps before the rounding, and scales a tensor's grid by its size."""

    offset = size_exponent = 0.0

    def _compute_spacings(self, name, grid):
        sizes = np.array([self._model[item].size for item in self._shapes])
        ratio = self._model[name].size / np.exp(np.average(np.log(sizes), weights=sizes))
        exponent = self.size_exponent * (name in self._shapes)
        return super()._compute_spacings(name, grid) * ratio**exponent

    def _quantize_tensor(self, name, grid):
        spacings = np.repeat(self._compute_spacings(name, grid), BLOCK_SIZE)
        shift = np.float32(_SCALE_RATIO * self.offset * spacings[: self._model[name].size])
        with (
            patch.dict(self._model, {name: self._model[name].ravel() + shift}),
            patch.dict(self._parent, {name: self._parent[name] + shift}),
        ):
            return super()._quantize_tensor(name, grid)


def run_experiment(
    workload: str,
    seed: int,
    round_count: int,
    target: float,
    factor: float = typer.Option(1.0, help="Of the spacings of copies and previews."),
    late_factor: float = typer.Option(1.0, help="Of the later copies' spacing."),
    triple_count: int = 1,
    size_exponent: float = 0.0,
) -> None:
    create_plain_variants, previews, bits = VirtualJob.create_variants, [], []

    def create_variants(job, parent, spacing):
        if not (parent and spacing):
            return create_plain_variants(job, parent, spacing)
        contents = (item.blobs[item.record.model_digest] for item in (job.latest, parent))
        step = ShiftedStep(job.config, *contents, job.latest.record.copy_lookahead or 0)
        step.size_exponent, files = size_exponent, []
        grids = (
            grid._replace(spacing=factor * grid.spacing) for grid in (FAR_PREVIEW, NEAR_PREVIEW)
        )
        previews.append([step.encode_copy(grid) for grid in grids])
        spacing *= factor * np.interp(len(previews), _RAMP_VERSIONS, (1, late_factor))
        for index in range(triple_count):
            step.offset = (index - (triple_count - 1) / 2) / (VARIANT_COUNT * triple_count)
            files += [step.encode_copy(Grid(spacing, variant=i)) for i in range(VARIANT_COUNT)]
        if len(previews) > 2:
            far, near, copy = previews[-3][0], previews[-2][1], files[1]
            pairs = (far, None), (copy, far), (copy, near), (copy, None)
            value_count = sum(tensor.size for tensor in job.model.values())
            bits.append([8 * len(encode_difference(*pair)) / value_count for pair in pairs])
        return list(map(decode_quantized, files))

    with patch.object(VirtualJob, "create_variants", create_variants):
        round_length.run_experiment(workload, seed, round_count, target)
    print("bits of a far preview, and of a copy from it, from a near one and from no file:")
    print(np.mean(bits, axis=0).round(2))


if __name__ == "__main__":
    typer.run(run_experiment)
