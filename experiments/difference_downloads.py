"""The accuracy cost of each way to compress downloads (journal/difference-downloads.md).

    python -m experiments.difference_downloads default on,exact,off,chain=1,single=1,variants=3

`on` and `off` are `download_differences`. Every other arm has the download times of `on`: `exact`
trains plain copies, and the rest train their own copies at a fixed spacing.
"""

import json
from typing import Annotated

import numpy as np
import torch
import typer

from benchmarks.accuracy.cases import CASES
from benchmarks.accuracy.in_process import InProcessJob
from benchmarks.generality import runs
from benchmarks.generality.cases import generate_cases
from benchmarks.generality.task import CaseTask
from rookfl.copies import ModelStep
from rookfl.core.config import JobConfig
from rookfl.core.rounds.downloads import Grid
from rookfl.protocol.encodings import decode_quantized, select_quantized_tensors
from rookfl.simulator.virtual.job import VirtualJob
from rookfl.tensors import get_schema

# In standard deviations: the step at which a Gaussian's codes have an entropy of 2 bits.
_CHAIN_STEP = 1.08


class CopyArms:
    """A mixin for `VirtualJob`."""

    chain_copy = None

    def create_variants(self, parent, spacing):
        kind, _, value = self.arm.partition("=")
        self.spacings.append(spacing)
        if kind == "chain":
            return [self.advance_chain(parent, float(value))]
        if kind == "single":
            contents = (item.blobs[item.record.model_digest] for item in (self.latest, parent))
            step = ModelStep(self.config, *contents)
            return [decode_quantized(step.encode_copy(Grid(float(value))))]
        spacing = {"exact": 0.0, "variants": float(value or 0)}.get(kind, spacing)
        return super().create_variants(parent, spacing)

    def advance_chain(self, parent, spacing):
        """Add the quantized difference to the previous copy, with one scale per row."""
        previous = self.chain_copy or decode_quantized(parent.blobs[parent.record.model_digest])
        self.chain_copy = dict(self.model)
        for name in select_quantized_tensors(get_schema(self.model), ()):
            difference = self.model[name] - previous[name]
            rows = difference.reshape(len(difference), -1)
            rows = rows if len(rows) >= rows.shape[1] else rows.T
            steps = _CHAIN_STEP * spacing * np.sqrt((rows**2).mean(1, keepdims=True)) + 1e-20
            rows[...] = np.rint(rows / steps) * steps
            self.chain_copy[name] = previous[name] + difference
        return self.chain_copy


def create_job(case, seed, config, preset, arm):
    if case in CASES:
        job_type = type("Job", (CopyArms, InProcessJob), {"arm": arm, "spacings": []})
        return job_type(CASES[case].replace_seed(seed), config, "validation", preset)
    job_type = type("Job", (CopyArms, VirtualJob), {"arm": arm, "spacings": []})
    return runs.create_job(case, config, CaseTask(case, "validation"), job_type)


def compare_arms(
    pattern: Annotated[str, typer.Argument(help="A synthetic case, or a glob of generated ones.")],
    arm_list: str,
    seed: int = 1,
    round_count: int = 30,
    preset: str = "small",
    cohort_size: int = 6000,
) -> None:
    """Print one line of JSON for each case and arm."""
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    for case in [pattern] if pattern in CASES else generate_cases(seed, [pattern]):
        for arm in arm_list.split(","):
            sizes = {"cohort_size": cohort_size, "quorum": cohort_size // 2}
            config = JobConfig(download_differences=arm != "off", **sizes)
            job = create_job(case, seed, config, preset, arm)
            attempts = [item for item in job.run_attempts(round_count) if item.accuracies]
            result = {
                "case": getattr(case, "name", f"{pattern}-{preset}"),
                "seed": seed,
                "arm": arm,
                "spacings": job.spacings,
                "accuracies": [round(float(np.mean(item.accuracies)), 2) for item in attempts],
                "seconds": [round(item.seconds, 1) for item in attempts],
                "gigabytes": [round(item.phone_bytes / 1e9, 2) for item in attempts],
            }
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    typer.run(compare_arms)
