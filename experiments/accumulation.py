"""Compares ways to add one 8 MB update to a running sum: `python -m experiments.accumulation`."""

import itertools
import statistics
import time

import numpy as np

from rookfl.aggregator.uploads.parser import UpdateParser
from rookfl.core.aggregation import kernels
from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.protocol.encodings import encode_quantized
from rookfl.tensors import compute_digest
from rookfl.tensors.quantization import CODE_BITS

PARAMETER_COUNT = 2**21
CHUNK_SIZE = 2**14


def measure_milliseconds(function):
    samples = []
    for _ in range(31):
        started_at = time.thread_time()
        function()
        samples.append(1000 * (time.thread_time() - started_at))
    return statistics.median(samples)


def count_order_dependent_values(dtype, deltas):
    """Return how many float32 means differ between two arrival orders."""
    means = [
        sum(order, np.zeros(deltas.shape[1], dtype)) / len(deltas)
        for order in (deltas, deltas[::-1])
    ]
    return int(np.count_nonzero(means[0].astype(np.float32) != means[1].astype(np.float32)))


def measure_kernels(delta, encoding):
    """Return CPU ms per update. The buffers rotate, because a busy server's caches are cold."""
    body = np.frombuffer(encode_quantized({"delta": delta}, encoding), np.uint8)
    parser = UpdateParser({"delta": delta.shape})
    deltas = itertools.cycle([parser.parse_update(body.copy().data) for _ in range(32)])
    totals = itertools.cycle(np.ones((16, PARAMETER_COUNT), np.int64))
    results = {"norm": measure_milliseconds(lambda: kernels.compute_norm(next(deltas)))}
    for size in (1, 2, 4, 8):

        def add_batch(size=size):
            batch = list(itertools.islice(deltas, size))
            kernels.add_fixed_point(next(totals), batch, [2.0**24] * size, [7] * size)

        results[f"add {size}"] = measure_milliseconds(add_batch) / size
    return {name: round(milliseconds, 2) for name, milliseconds in results.items()}


def run_experiment():
    rng = np.random.default_rng(0)
    delta = rng.normal(0, 1e-3, PARAMETER_COUNT).astype(np.float32)
    total, float_total = np.zeros(PARAMETER_COUNT, np.int64), np.zeros(PARAMETER_COUNT)
    accumulator = Accumulator(PARAMETER_COUNT)
    checkpoint = accumulator.encode_checkpoint()
    kernels.compile_kernels()

    def add_with_numpy(chunk_size):
        for start in range(0, PARAMETER_COUNT, chunk_size):
            span = slice(start, start + chunk_size)
            total[span] += 7 * np.rint(delta[span].astype(np.float64) * 2.0**24).astype(np.int64)

    candidates = {
        "float64 sum, NumPy": lambda: np.add(
            float_total, 7.0 * delta.astype(np.float64), float_total
        ),
        "int64 sum, NumPy": lambda: add_with_numpy(PARAMETER_COUNT),
        "int64 sum, NumPy in chunks": lambda: add_with_numpy(CHUNK_SIZE),
        "encode a checkpoint": accumulator.encode_checkpoint,
        "SHA-256 of a checkpoint": lambda: compute_digest(checkpoint),
    }
    for name, function in candidates.items():
        print(f"{name}: {measure_milliseconds(function):.2f} CPU ms")

    for encoding in ("float32", *CODE_BITS):
        print(encoding, measure_kernels(delta, encoding))

    deltas = rng.normal(size=(3600, 20_000)) * 10.0 ** rng.uniform(-9, 0, (3600, 1))
    for dtype in (np.float32, np.float64):
        count = count_order_dependent_values(dtype, deltas.astype(np.float32))
        print(f"{dtype.__name__} sum: {count} of 20000 means depend on the arrival order")


if __name__ == "__main__":
    run_experiment()
