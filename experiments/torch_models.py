"""Trains PyTorch models with the defaults and with tuned controls, at several cohort sizes.

python -m experiments.torch_models      # needs torch and mlxtend; about 10 CPU-hours
"""

import itertools
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from experiments.torch_tasks import TASKS, TorchTask
from rookfl.core import tensors
from rookfl.core.accumulator import Accumulator, NonFiniteUpdateError
from rookfl.core.config import AdamConfig, AverageConfig, JobConfig, WhitenedConfig
from rookfl.core.manifest import decode_manifest
from rookfl.core.publication import InvalidRoundError, create_initial_version, derive_version
from rookfl.core.tensor_scales import expand_tensor_scales
from rookfl.core.weighting import create_plan
from rookfl.protocol.encodings import decode_quantized, encode_quantized
from testkit.cache import cache_on_disk

STRATUM = "en/0"
ROUND_COUNT = 60
UPDATE_COUNTS = (3, 30, 300)
PRETRAINING_STEP_COUNTS = (0, 150, 2000)
# The table shows each family's best setting, chosen per row on the reported accuracy itself.
FAMILIES = {
    "default": [WhitenedConfig()],
    "fixed rate": [WhitenedConfig(adaptive_rate=False)],
    "FedAvg": [AverageConfig(*pair) for pair in [(0.3, 0), (1, 0), (1, 0.8), (3, 0.8)]],
    "FedAdam": [AdamConfig(rate) for rate in (0.001, 0.003, 0.01, 0.03, 0.1)],
}


@cache_on_disk
def pretrain_model(task_name, step_count):
    task = TorchTask(task_name, seed=0)
    return task.train_centrally(step_count) if step_count else task.get_model()


def sum_updates(task, model, config, plan, generator):
    base = decode_quantized(encode_quantized(model, config.download_encoding))
    scales = expand_tensor_scales(plan.tensor_scales, tensors.get_schema(model))
    accumulator = Accumulator(scales.size)
    for index in range(config.cohort_size):
        delta = task.compute_delta(base, generator, config.assigned_training)
        content = encode_quantized(delta, config.assigned_upload_encoding, (), generator)
        accumulator.add_update(
            scales * tensors.flatten_tensors(decode_quantized(content)),
            config,
            plan,
            pseudonym=str(index),
            update_id="",
            stratum=STRATUM,
            example_count=1,
        )
    return accumulator


@cache_on_disk
def train_federated(task_name, pretraining_step_count, update_count, optimizer):
    """Return the test accuracy of every version. A run that diverges ends with zeros."""
    task, model = TorchTask(task_name, seed=0), pretrain_model(task_name, pretraining_step_count)
    config = JobConfig(cohort_size=update_count, quorum=update_count, optimizer=optimizer)
    latest, generator = create_initial_version("torch", config, model), np.random.default_rng(0)
    accuracies = np.zeros(ROUND_COUNT + 1)
    accuracies[0] = task.compute_accuracy(model)
    for round_id in range(1, ROUND_COUNT + 1):
        state = decode_manifest(latest.blobs[latest.record.manifest_digest]).learning_state
        plan = create_plan(config, state, {STRATUM: update_count})
        try:
            accumulator = sum_updates(task, model, config, plan, generator)
            latest = derive_version(
                latest.record,
                latest.blobs,
                round_id=round_id,
                config=config,
                plan=plan,
                total=accumulator.total,
                entries=accumulator.entries.values(),
            )
        except (NonFiniteUpdateError, InvalidRoundError):
            break
        model = tensors.decode_tensors(latest.blobs[latest.record.model_digest])
        accuracies[round_id] = task.compute_accuracy(model)
    return accuracies


def run_experiment():
    rows = list(itertools.product(TASKS, PRETRAINING_STEP_COUNTS, UPDATE_COUNTS))
    with ProcessPoolExecutor() as executor:
        futures = {
            (row, family): [executor.submit(train_federated, *row, config) for config in configs]
            for row in rows
            for family, configs in FAMILIES.items()
        }
        print("task, pretraining steps, updates; version 0; last 5 versions (lowest):", *FAMILIES)
        for row in rows:
            curves = [
                max((future.result() for future in futures[row, family]), key=lambda c: sum(c[-5:]))
                for family in FAMILIES
            ]
            cells = (f"{curve[-5:].mean():.1f} ({curve[1:].min():.1f})" for curve in curves)
            print(*row, f"{curves[0][0]:.1f}", *cells, sep=" | ")


if __name__ == "__main__":
    run_experiment()
