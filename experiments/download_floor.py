"""Bits per value of each download, against ideal entropy coders (journal/derived-files.md).

python -m experiments.download_floor --version 15
"""

import numpy as np
import torch
import typer

from experiments.difference_downloads import create_job
from rookfl.aggregator.downloads.difference_encoder import encode_difference
from rookfl.copies import ModelStep
from rookfl.core.config import JobConfig
from rookfl.core.rounds.downloads import FAR_PREVIEW, NEAR_PREVIEW, Grid
from rookfl.tensors import view_tensors

# It has 88% of the large preset's values.
_TENSOR_NAME = "output.weight"
_RANK = 48


def split_blocks(content):
    """Return the codes of each block, their unit, and the stride and phase of their lattice."""
    blocks = view_tensors(content)[_TENSOR_NAME]
    codes = blocks[:, 4:].view(np.int8).astype(float)
    is_lattice = np.all((codes - codes[:, :1]) % 3 == 0, axis=1, keepdims=True)
    units = blocks[:, :4].copy().view("<f4").astype(float) / 127
    return codes, units, np.where(is_lattice, 3, 1), np.where(is_lattice, codes[:, :1] % 3, 0)


def decode_values(content, shape):
    codes, units, _, _ = split_blocks(content)
    return (codes * units).reshape(shape)


def compute_entropy(residuals, contexts):
    contexts = np.broadcast_to(contexts, residuals.shape).astype(np.int64)
    joint = np.unique(1024 * contexts + residuals.astype(int), return_counts=True)[1]
    marginal = np.unique(contexts, return_counts=True)[1]
    return ((marginal * np.log2(marginal)).sum() - (joint * np.log2(joint)).sum()) / residuals.size


def compute_entropies(content, prediction):
    """Condition on the block's energy, then also on the fraction, and then on the column."""
    codes, units, strides, phases = split_blocks(content)
    points = (prediction.reshape(codes.shape) / units - phases) / strides
    fractions = points - np.rint(points)
    residuals = ((codes - phases) / strides - np.rint(points)) * np.where(fractions < 0, -1, 1)
    block = np.floor(2 * np.log2((residuals**2).mean(1, keepdims=True) + 0.02)) + 50
    fraction = 8 * block + np.minimum(3, np.floor(8 * np.abs(fractions)))
    energies = (residuals.reshape(prediction.shape) ** 2).mean(0)
    column = np.broadcast_to(np.floor(3 * np.log2(energies + 0.01)) + 40, prediction.shape)
    contexts = block, fraction, 100 * fraction + column.reshape(codes.shape)
    return [compute_entropy(residuals, item) for item in contexts]


def compute_low_rank_bits(content, prediction, target):
    """Return the entropy after a low-rank correction, plus an estimate of its own bits."""
    left, values, right = np.linalg.svd(target - prediction, full_matrices=False)
    corrected = prediction + (left[:, :_RANK] * values[:_RANK]) @ right[:_RANK]
    row_count, column_count = target.shape
    noise = (values[_RANK:] ** 2).sum() / target.size
    bits = np.maximum(0, np.log2(values[:_RANK] ** 2 / row_count / noise) / 2).sum()
    side_bits = (bits * (1 + column_count / row_count) + 0.3 * _RANK) / column_count
    return compute_entropies(content, corrected)[-1] + side_bits


def print_bits(version: int = 15, cohort_size: int = 1500) -> None:
    torch.set_num_threads(1)
    config = JobConfig(cohort_size=cohort_size, quorum=cohort_size // 2)
    job, models = create_job("default", 1, config, "large", "on"), []
    for round_id in range(1, version + 1):
        job.run_attempt(round_id)
        models = [*models[-3:], job.latest.blobs[job.latest.record.model_digest]]
    grids = FAR_PREVIEW, NEAR_PREVIEW, Grid(3, variant=0)
    far, near, copy = (
        ModelStep(config, model, parent).encode_copy(grid)
        for parent, model, grid in zip(models[:-1], models[1:], grids, strict=True)
    )
    model = job.model[_TENSOR_NAME]
    pairs = {"far": (far, None), "near": (near, None), "catch-up": (near, far)}
    pairs |= {"copy": (copy, None), "from far": (copy, far), "from near": (copy, near)}
    print("file, real, block, fraction, column, low rank")
    for name, (content, base) in pairs.items():
        prediction = decode_values(base, model.shape) if base else np.zeros(model.shape)
        target = model if content is copy else decode_values(content, model.shape)
        real = 8 * len(encode_difference(content, base)) / sum(x.size for x in job.model.values())
        ideal = compute_entropies(content, prediction)
        low_rank = compute_low_rank_bits(content, prediction, target)
        print(name, *(f"{bits:.2f}" for bits in (real, *ideal, low_rank)), sep=", ")


if __name__ == "__main__":
    typer.run(print_bits)
