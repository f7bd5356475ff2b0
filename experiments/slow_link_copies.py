"""Coarser copies for the slowest links only, on the virtual clock (journal/derived-files.md).

python -m experiments.slow_link_copies --factor 2 --seed 1
"""

import json

import numpy as np
import torch
import typer
from msgspec import structs

from benchmarks.generality.cases import generate_cases
from experiments.difference_downloads import create_job
from rookfl.core.config import JobConfig
from rookfl.core.rounds import downloads
from rookfl.simulator.virtual import timeline

_MODEL_SIZE = 2**23
_BUDGET_QUANTILE = 0.02


class SlowLinkCopies:
    """A device gets them if the usual difference would take longer than the budget allows."""

    def __init__(self, job, factor):
        self._job, self._factor = job, factor
        self._max_speed, self._size_ratio, self._slow_ids, self._copies = 0.0, 1.0, set(), []
        self._choose_budget, timeline.choose_budget = timeline.choose_budget, self.choose_budget
        self._create_variants, job.create_variants = job.create_variants, self.create_variants
        self._iterate_uploads, job.iterate_uploads = job.iterate_uploads, self.iterate_uploads
        run_round = timeline.VirtualPhone.run_round

        def run_scaled_round(phone, budget, config, download_size, upload_size):
            if self._is_slow(phone.report):
                download_size /= self._size_ratio
                self._slow_ids.add(phone._phone.device_id)
            run_round(phone, budget, config, download_size, upload_size)

        timeline.VirtualPhone.run_round = run_scaled_round

    def _is_slow(self, report):
        return report and report.download_bytes_per_second < self._max_speed

    def choose_budget(self, config, members, *arguments):
        self._max_speed, self._slow_ids = 0.0, set()
        if spacing := self._job.timeline.copy_spacing:
            spacings = spacing, spacing * self._factor
            usual, coarse = (downloads.estimate_difference_size(_MODEL_SIZE, x) for x in spacings)
            speeds = sorted(x.report.download_bytes_per_second for x in members if x.report)
            self._size_ratio = usual / coarse
            self._max_speed = speeds[int(_BUDGET_QUANTILE * len(speeds))] * self._size_ratio

        def scale_speed(member):
            speed = member.report.download_bytes_per_second * self._size_ratio
            report = structs.replace(member.report, download_bytes_per_second=speed)
            return type(member)(member.stratum, member.can_prefetch, report)

        members = [scale_speed(x) if self._is_slow(x.report) else x for x in members]
        return self._choose_budget(config, members, *arguments)

    def create_variants(self, parent, spacing):
        self._copies = self._create_variants(parent, spacing and spacing * self._factor)
        return self._create_variants(parent, spacing)

    def iterate_uploads(self, round_id, invitations, plans):
        usual_copies = self._job._copies
        flags = np.array([phone.device_id in self._slow_ids for phone, _, _ in invitations])
        for mask, copies in ((~flags, usual_copies), (flags, self._copies)):
            self._job._copies, indices = copies, np.flatnonzero(mask).tolist()
            selected = [invitations[i] for i in indices], [plans[i] for i in indices]
            for update in self._iterate_uploads(round_id, *selected) if indices else ():
                yield update._replace(index=indices[update.index])
        self._job._copies = usual_copies


def run_arm(
    pattern: str = "default",
    seed: int = 1,
    factor: float = 2.0,
    min_gain_fraction: float = 0.06,
    cohort_size: int = 6000,
    round_count: int = 28,
) -> None:
    """A `factor` of 1 is the product. `min_gain_fraction` is the threshold of a catch-up."""
    torch.set_num_threads(1)
    timeline.ROUND_OVERHEAD_SECONDS, downloads._MIN_GAIN_FRACTION = 1.0, min_gain_fraction
    case = pattern if pattern == "default" else next(iter(generate_cases(seed, [pattern])))
    job = create_job(case, seed, JobConfig(cohort_size), "small", "on")
    if factor > 1:
        SlowLinkCopies(job, factor)
    for item in job.run_attempts(round_count):
        accuracy = item.accuracies and float(np.mean(item.accuracies))
        print(json.dumps({"accuracy": accuracy, "seconds": item.seconds, "size": item.phone_bytes}))


if __name__ == "__main__":
    typer.run(run_arm)
