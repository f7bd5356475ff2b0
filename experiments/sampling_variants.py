"""Variants of sampled uploads in a `VirtualJob` (journal/sampling.md).

python -m experiments.sampling_variants CASE PRESET SEED ROUND_COUNT ARM[,ARM...]
An ARM is `default`, or settings such as `share=0.4+ratio=4`. Each run prints one JSON line.
"""

import contextlib
import json
import math
import sys
import types
from unittest.mock import patch

import numpy as np

from benchmarks.accuracy.cases import CASES
from benchmarks.accuracy.in_process import InProcessJob
from rookfl.core.config import JobConfig
from rookfl.core.devices import work_plan
from rookfl.core.rounds import budget
from rookfl.simulator.model import PRESET_SIZES
from rookfl.simulator.virtual import timeline
from rookfl.simulator.virtual.codecs import Codec
from rookfl.tensors import sampling

TARGET_PERCENT = 55.5
# The shapes of `large`, at a seventh of its cost.
PRESET_SIZES["medium"] = 32, 512


def create_patches(key, value):
    list_headers = sampling.list_headers

    def list_tall_headers(*arguments):
        return sorted(list_headers(*arguments), key=lambda header: header.row_length)[:1]

    match key:
        case "share":
            return [patch.object(module, "UPLOAD_SHARE", value) for module in (work_plan, budget)]
        case "ratio":
            return [patch.object(budget, "_MAX_ROW_FRACTION_RATIO", value)]
        case "majority":
            return [patch.object(budget, "_MAJORITY_COVERAGE", budget.Coverage(value))]
        case "offset":
            return [patch.object(sampling, "NORM_OFFSET", value)]
        case "exponent":
            functions = types.SimpleNamespace(**vars(math) | {"sqrt": lambda size: size**value})
            return [patch.object(sampling, "math", functions)]
        case "tall":
            return [patch.object(sampling, "list_headers", list_tall_headers)]
        case "lossless":
            # The times and bytes of a sample, with the values of the whole delta.
            return [patch.object(Codec, "apply_sampling", lambda c, v, _: c.apply_encoding(v))]
    return []


def create_job(case_name, preset, seed, config):
    if case_name in CASES:
        return InProcessJob(CASES[case_name].replace_seed(seed), config, "validation", preset)
    import torch

    from benchmarks.generality import cases, runs, task

    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    [case] = cases.generate_cases(seed, [case_name])
    return runs.create_job(case, config, task.CaseTask(case, "validation"))


def run_arm(case_name, preset, seed, round_count, arm):
    settings = {k: float(v) for k, v in (i.split("=") for i in arm.split("+") if i != "default")}
    config = JobConfig(
        cohort_size=int(settings.get("cohort", 6000)),
        min_row_fraction=settings.get("min", "auto"),
        upload_encoding=f"int{settings.get('bits', 4):.0f}",
        short_round_count=0 if settings.get("full") else 15,
    )
    with contextlib.ExitStack() as stack, np.errstate(over="ignore", invalid="ignore"):
        for item in settings.items():
            for variant in create_patches(*item):
                stack.enter_context(variant)
        job, attempts, outlier_count = create_job(case_name, preset, seed, config), [], 0
        for round_id in range(1, round_count + 1):
            attempts.append(job.run_attempt(round_id))
            outlier_count += sum(item.count for item in job.last_round.outlier_counts)
    attempts = [attempt for attempt in attempts if attempt.accuracies]
    accuracies = [float(np.mean(attempt.accuracies)) for attempt in attempts]
    count = 1 + max(i for i, value in enumerate([0, *accuracies]) if value < TARGET_PERCENT)
    # Two seconds between rounds, and no first prefetch.
    seconds = [attempt.seconds - timeline.ROUND_OVERHEAD_SECONDS + 2 for attempt in attempts]
    return {
        "run": f"{case_name} {preset} {seed} {arm}",
        "rounds_to_target": count if count <= len(attempts) else None,
        "seconds": round(sum(seconds[:count])),
        "gigabytes": round(sum(attempt.phone_bytes for attempt in attempts[:count]) / 1e9),
        "round_seconds": [round(value, 1) for value in seconds[4::5]],
        "accuracies": np.round(
            np.reshape(accuracies[: len(attempts) // 5 * 5], (-1, 5)).mean(1), 2
        ).tolist(),
        "lowest": round(float(np.mean([a.accuracies for a in attempts[-5:]], axis=0).min()), 1),
        "outliers": outlier_count,
    }


if __name__ == "__main__":
    for arm_name in sys.argv[5].split(","):
        result = run_arm(*sys.argv[1:3], int(sys.argv[3]), int(sys.argv[4]), arm_name)
        print(json.dumps(result), flush=True)
