"""The values that an aggregator's loops read from an uploaded body."""

import numpy as np

from rookfl.aggregator.uploads.parser import UpdateParser
from rookfl.core.aggregation import kernels


def decode_delta(delta):
    tiles = [np.empty(0, np.float32)]
    for run in delta.layout:
        for start in range(0, run[0], 1024):
            count, tile = min(1024, run[0] - start), np.empty(1024, np.float32)
            tiles.append(kernels._read_tile(delta.content, run, start, count, tile))
    return np.concatenate(tiles)


def decode_update(body, schema):
    return decode_delta(UpdateParser(schema).parse_update(body))
