"""Copies of a large model leave the event loop free, and keep the library's bytes."""

import asyncio
import sys
import threading

import numpy as np
import safetensors.numpy
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra import numpy as numpy_st

from rookfl import tensors
from rookfl.http_server import memory_files

DTYPES = ["?", "u1", "i1", "i2", "u2", "i4", "u4", "i8", "u8", "f2", "f4", "f8", ">f4", ">i8"]
ARRAYS = numpy_st.arrays(st.sampled_from(DTYPES), numpy_st.array_shapes(min_dims=0, min_side=0))
NAMES = st.text().filter(lambda name: name != tensors.METADATA_FIELD)


@given(
    st.dictionaries(NAMES, ARRAYS | ARRAYS.map(np.transpose), max_size=5),
    st.dictionaries(st.text(), st.text(), max_size=1),
)
def test_encoding_equals_that_of_the_library(arrays, metadata):
    contiguous = {name: np.asarray(array, order="C") for name, array in arrays.items()}
    expected = safetensors.numpy.save(contiguous, metadata or None)
    assert tensors.encode_tensors(arrays, metadata) == expected


def test_encoding_lets_other_threads_run_between_blocks():
    """The interpreter can switch threads only between calls, so each must copy little."""
    arrays = {"weight": np.arange(2**24 + 1, dtype=np.float32)}
    positions = []

    def record_write(_frame, event, function):
        if event == "c_return" and function.__name__ == "write":
            positions.append(function.__self__.tell())

    sys.setprofile(record_write)
    try:
        content = tensors.encode_tensors(arrays)
    finally:
        sys.setprofile(None)
    assert content == safetensors.numpy.save(arrays)
    assert max(np.diff([0, *positions, len(content)])) <= 8 * 2**20


async def test_large_download_is_copied_once_and_off_the_event_loop(monkeypatch):
    threads, create_file = [], memory_files.MemoryFile

    def record_thread(content):
        threads.append(threading.current_thread())
        return create_file(content)

    monkeypatch.setattr(memory_files, "MemoryFile", record_thread)
    content = b"large" * 2**23
    files = await asyncio.gather(*(memory_files.load_memory_file(content) for _ in range(3)))
    assert len(set(files)) == len(threads) == 1
    assert threads[0] is not threading.current_thread()
