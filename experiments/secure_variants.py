"""Encodings of secure aggregation in a `VirtualJob` (journal/secure-encoding.md).

python -m experiments.secure_variants CASE PRESET SEED ROUND_COUNT ARM[,ARM...]
An ARM is `plain`, `secure`, or settings such as `slices=2+even`. Each run prints one JSON line.
"""

import contextlib
import json
import sys
from unittest.mock import patch

import numpy as np

from benchmarks import privacy
from benchmarks.accuracy.cases import CASES
from experiments.sampling_variants import TARGET_PERCENT, create_job
from rookfl.core.secure import slices
from rookfl.protocol.job_config import convert_job_config
from rookfl.simulator.virtual import timeline
from rookfl.simulator.virtual.job import VirtualJob
from rookfl.simulator.virtual.masking import VirtualMaskedSum
from rookfl.tensors import flatten_tensors

_BUGS = {
    "nan": lambda delta, base: delta * np.nan,
    "rate": lambda delta, base: 100 * delta,
    "weights": lambda delta, base: delta + base,
}


def patch_training(create_delta, share):
    """A `share` of the phones have a faulty training function."""
    iterate_uploads, generator = VirtualJob.iterate_uploads, np.random.default_rng(0)

    def iterate_faulty_uploads(job, *arguments):
        base = flatten_tensors(job.model)
        for update in iterate_uploads(job, *arguments):
            is_faulty = generator.random() < share
            yield update._replace(delta=create_delta(update.delta, base)) if is_faulty else update

    return patch.object(VirtualJob, "iterate_uploads", iterate_faulty_uploads)


def patch_words(attack, share):
    """A `share` of the phones bypass the SDK, and mask words of their choice."""
    add_words, generator = VirtualMaskedSum.add_words, np.random.default_rng(0)

    def add_malicious_words(masked_sum, slice_index, body, tail):
        modulus = 1 << masked_sum.parameters.bit_count
        if generator.random() >= share:
            pass
        elif attack == "garbage":
            body = generator.integers(0, modulus, body.size)
        elif attack == "noise":
            # Half of the largest RMS that the leader accepts.
            body = np.rint(generator.normal(0, modulus / 12, body.size)).astype(np.int64)
        else:
            body = -round(modulus / 12 / max(body.std(), 0.1)) * body
        add_words(masked_sum, slice_index, body, tail)

    return patch.object(VirtualMaskedSum, "add_words", add_malicious_words)


def create_patches(key, value):
    if key in _BUGS:
        return [patch_training(_BUGS[key], value)]
    if key in ("garbage", "noise", "ascent"):
        return [patch_words(key, value)]
    if key == "even":
        return [patch.object(slices, "_MAX_SHARE_RATIO", 1)]
    return []


def create_table(settings):
    cohort_size = int(settings.get("cohort", 6000))
    table = {"cohort_size": cohort_size, "quorum": cohort_size // 2}
    if "epsilon" in settings:
        table = privacy.create_job_table(
            cohort_size, epsilon=settings["epsilon"], round_count=settings["round_count"]
        )
    keys = {"slices": "slice_count"}
    secure = {name: int(settings[key]) for key, name in keys.items() if key in settings}
    return table if "plain" in settings else table | {"secure_aggregation": secure}


def run_arm(case_name, preset, seed, round_count, arm):
    items = (item.partition("=") for item in arm.split("+"))
    settings = {key: float(value or 1) for key, _, value in items}
    config = convert_job_config(create_table(settings | {"round_count": round_count}))
    attempts, spans, outlier_count = [], [], 0
    with contextlib.ExitStack() as stack, np.errstate(over="ignore", invalid="ignore"):
        for item in settings.items():
            for variant in create_patches(*item):
                stack.enter_context(variant)
        if config.privacy:
            job = privacy.PrivateJob(CASES[case_name].replace_seed(seed), config, "validation")
        else:
            job = create_job(case_name, preset, seed, config)
        for round_id in range(1, round_count + 1):
            attempts.append(job.run_attempt(round_id))
            outlier_count += sum(item.count for item in job.last_round.outlier_counts)
            if attempts[-1].accuracies and (secure := job.manifest.secure):
                spans.append(round(2**secure.descriptor.bits / secure.deviation, 1))
    accuracies = [float(np.mean(item.accuracies)) for item in attempts if item.accuracies]
    published = [index for index, item in enumerate(attempts) if item.accuracies]
    index = max(i for i, value in enumerate([0, *accuracies]) if value < TARGET_PERCENT)
    count = published[index] + 1 if index < len(published) else None
    # Two seconds between rounds, and no first prefetch.
    seconds = [attempt.seconds - timeline.ROUND_OVERHEAD_SECONDS + 2 for attempt in attempts]
    return {
        "run": f"{case_name} {preset} {seed} {arm}",
        "rounds_to_target": count,
        "seconds": count and round(sum(seconds[:count])),
        "round_seconds": [round(value, 1) for value in seconds[9::20]],
        "accuracies": [
            round(float(np.mean(accuracies[end - 5 : end])), 2)
            for end in range(10, len(accuracies) + 1, 10)
        ],
        "last": round(float(np.mean(accuracies[-5:] or 0)), 2),
        "abandoned": len(attempts) - len(published),
        "outliers": outlier_count,
        "spans": spans and [spans[0], min(spans), float(np.median(spans))],
    }


if __name__ == "__main__":
    for arm_name in sys.argv[5].split(","):
        result = run_arm(*sys.argv[1:3], int(sys.argv[3]), int(sys.argv[4]), arm_name)
        print(json.dumps(result), flush=True)
