"""Encodes and parses updates with sampled rows."""

import numpy as np

from rookfl.aggregator.uploads.parser import UpdateParser
from rookfl.core.aggregation.planning import create_plan
from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import LearningState
from rookfl.protocol.encodings import encode_quantized

SCHEMA = {
    "bias": (40,),
    "kernel": (3, 3, 20, 50),
    "tall": (600, 24),
    "vector": (4096,),
    "wide": (30, 1100),
}
CONFIG = JobConfig()
PLAN = create_plan(CONFIG, LearningState(10.0), {"en/0": 10})


def create_delta(seed, schema=SCHEMA):
    """A few slices of each tensor's longer axis hold most of its norm."""
    generator, delta = np.random.default_rng(seed), {}
    for name, shape in schema.items():
        factor_shape = [size if size == max(shape) else 1 for size in shape]
        factors = generator.lognormal(-6, 1.5, factor_shape)
        delta[name] = (generator.normal(size=shape) * factors).astype(np.float32)
    return delta


def encode_update(delta, fraction=0.25, seed=0, encoding="int4"):
    return encode_quantized(delta, encoding, (), np.random.default_rng(seed), fraction)


def parse_update(body, schema=SCHEMA):
    return UpdateParser(schema, accepts_samples=True).parse_update(memoryview(body))
