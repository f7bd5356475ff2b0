"""zlib decodes every stream of the encoder of literals."""

import zlib

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from rookfl.aggregator.downloads.huffman import encode_literals


def check_round_trip(content, offsets):
    encoded = encode_literals(np.array(content, np.uint8), np.array(offsets, np.int64)).tobytes()
    final_block = zlib.compress(b"end", wbits=-zlib.MAX_WBITS)
    assert zlib.decompress(encoded + final_block, -zlib.MAX_WBITS) == bytes(content) + b"end"
    return encoded


@given(st.lists(st.binary(max_size=600), max_size=5))
def test_any_spans_are_decoded(spans):
    check_round_trip(list(b"".join(spans)), np.cumsum([0, *map(len, spans)]))


def test_fibonacci_counts_get_codes_of_at_most_15_bits():
    counts = [1, 2]
    while len(counts) < 24:
        counts.append(counts[-1] + counts[-2])
    content = np.repeat(np.arange(len(counts)), counts).tolist()
    # The entropy is 2.51 bits.
    assert 8 * len(check_round_trip(content, [0, len(content)])) / len(content) < 2.7
