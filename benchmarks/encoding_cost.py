"""Size, CPU time and error per encoding on the 8 MB model: python -m benchmarks.encoding_cost"""

import json
import timeit
from functools import partial
from typing import get_args

import numpy as np

from rookfl.aggregator.uploads.parser import UpdateParser
from rookfl.core.aggregation import kernels
from rookfl.core.config import Encoding
from rookfl.protocol.encodings import decode_quantized, encode_quantized
from rookfl.simulator.model import SgdSettings, create_model, train_model
from rookfl.simulator.population import Population
from rookfl.simulator.scenario import Scenario
from rookfl.tensors import flatten_tensors, get_schema

PHONE_COUNT = 20


def measure_milliseconds(function, *arguments):
    return round(
        1e3 * np.median(timeit.repeat(partial(function, *arguments), number=1, repeat=31)), 2
    )


def compute_norm_ratio(values, reference):
    return float(np.linalg.norm(values) / np.linalg.norm(reference))


def aggregate_update(body, parser, total):
    delta = parser.parse_update(memoryview(body))
    kernels.add_fixed_point(total, [delta], [1 / kernels.compute_norm(delta)], [1])


def measure_encoding(encoding, model, deltas):
    generator, schema = np.random.default_rng(0), get_schema(model)
    errors, norm_ratios = [], []
    for delta in deltas:
        body = encode_quantized(delta, encoding, (), generator)
        exact, decoded = flatten_tensors(delta), flatten_tensors(decode_quantized(body))
        errors.append(compute_norm_ratio(decoded - exact, exact))
        norm_ratios.append(compute_norm_ratio(decoded, exact))
    copy, parameters = encode_quantized(model, encoding), flatten_tensors(model)
    model_error = flatten_tensors(decode_quantized(copy)) - parameters
    parser, total = UpdateParser(schema), np.zeros(parameters.size, np.int64)
    return {
        "encoding": encoding,
        "size": len(body),
        "delta_error": round(np.median(errors), 4),
        "delta_norm_ratio": round(np.median(norm_ratios), 4),
        "model_error": round(compute_norm_ratio(model_error, parameters), 4),
        "encode_delta_ms": measure_milliseconds(encode_quantized, delta, encoding, (), generator),
        "aggregate_update_ms": measure_milliseconds(aggregate_update, body, parser, total),
        "encode_model_ms": measure_milliseconds(encode_quantized, model, encoding),
        "decode_model_ms": measure_milliseconds(decode_quantized, copy),
    }


def run_benchmark():
    model, population = create_model("large", seed=0), Population(Scenario())
    deltas = [
        train_model(
            model,
            population.generate_examples(population.derive_phone(index)),
            SgdSettings(),
            index,
        )
        for index in range(PHONE_COUNT)
    ]
    for encoding in get_args(Encoding):
        print(json.dumps(measure_encoding(encoding, model, deltas)))


if __name__ == "__main__":
    run_benchmark()
