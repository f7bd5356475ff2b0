"""One federated run of a case."""

import contextlib

import numpy as np
import torch
from msgspec import Struct

from benchmarks.generality import variants
from benchmarks.generality.centralized import compute_baseline, create_initial_model
from benchmarks.generality.dataset import get_dataset
from benchmarks.generality.task import CaseTask
from rookfl.protocol.job_config import convert_job_config
from rookfl.simulator.virtual.job import VirtualJob

ROUND_COUNT = 60
LAST_VERSION_COUNT = 10
ARMS = ("default", *variants.FAULTS, *variants.ORACLES, "central-oracle")


class Run(Struct, frozen=True):
    # Of every version from 0, with dialects weighted equally.
    accuracies: list[float]
    seconds_per_round: float
    dropout_percent: float
    # By dialect, the mean of the last versions.
    dialect_accuracies: list[float] = []

    @property
    def last_accuracies(self):
        return self.accuracies[-LAST_VERSION_COUNT:]

    @property
    def accuracy(self):
        return float(np.mean(self.last_accuracies))


def create_job(case, config, task, job_type=VirtualJob):
    dataset = get_dataset(case.scenario)
    return job_type(config, create_initial_model(case), dataset, task, case.scenario.seed)


@contextlib.contextmanager
def _flush_denormals():
    """The softmax of a converged model has denormal values, which are slow."""
    torch.set_flush_denormal(True)
    try:
        yield
    finally:
        torch.set_flush_denormal(False)


def run_job(job, round_count=ROUND_COUNT):
    initial_accuracies = job.task.compute_accuracies(job.model)
    with _flush_denormals(), np.errstate(over="ignore", invalid="ignore"):
        attempts = job.run_attempts(round_count)
    accuracies = [initial_accuracies, *(a.accuracies for a in attempts if a.accuracies)]
    return Run(
        np.mean(accuracies, axis=1).tolist(),
        float(np.mean([attempt.seconds for attempt in attempts])),
        100 * float(np.mean([a.dropout_count / a.invited_count for a in attempts])),
        np.mean(accuracies[-LAST_VERSION_COUNT:], axis=0).tolist(),
    )


def run_arm(case, arm="default", settings=None, round_count=ROUND_COUNT, split="test"):
    """`settings` is the table of a `job.toml`, and `arm` one of `ARMS`."""
    if arm == "central-oracle":
        # Converged training on what a server can obtain shows whether any method can pass the case.
        return Run([compute_baseline(case, ("finishers",))["test"]], 0.0, 0.0)
    settings, task = settings or {}, CaseTask(case, split)
    if arm in variants.FAULTS:
        task = variants.FaultyTask(case, split, arm)
    elif arm in variants.ORACLES:
        settings, task = variants.ORACLE_SETTINGS | settings, variants.OracleTask(case, split, arm)
    elif arm not in ARMS:
        raise ValueError(f"arm is {arm!r}; expected one of {', '.join(ARMS)}")
    return run_job(create_job(case, convert_job_config(settings), task), round_count)
