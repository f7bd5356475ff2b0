"""The model and delta of the tests of faulty devices."""

import numpy as np

MODEL = {"w": np.random.default_rng(0).normal(0, 1, 400)}
DELTA = np.pad(np.full(16, 0.25), (0, 384))
