"""Prints the CPU seconds of one optimizer step on each model of 2 million parameters.

python -m experiments.optimizer_cost
"""

import time

import numpy as np

from rookfl.core.config import AdaptiveConfig
from rookfl.simulator.model import create_model
from rookfl.simulator.text.models import ARCHITECTURES
from testkit.optimizer_steps import compute_step


def measure_steps(config, model):
    generator, state, durations = np.random.default_rng(0), {}, []
    for step_number in (1, 2, 3, 4, 10_000, 10_001, 10_002):
        delta = generator.normal(0, 1e-4, sum(tensor.size for tensor in model.values()))
        start = time.process_time()
        _, state = compute_step(config, state, model, delta, step_number, 3000.0)
        durations.append(time.process_time() - start)
    # The first two steps compile.
    return durations[2:]


if __name__ == "__main__":
    models = {n: ARCHITECTURES[n].create_model(0) for n in ("lstm-large", "transformer-large")}
    for name, model in (models | {"large": create_model("large", 0)}).items():
        print(name, *(f"{seconds:.3f}" for seconds in measure_steps(AdaptiveConfig(), model)))
