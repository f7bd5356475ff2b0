from hypothesis import given
from hypothesis import strategies as st

from rookfl.protocol.device import ModelVersion
from rookfl.simulator.devices.shared_model import SharedModel


def create_shared_model(size):
    return SharedModel(ModelVersion(version=0, digest="", size=size, url=""))


@given(st.lists(st.tuples(st.integers(0, 9), st.sampled_from([b"\0", b"a", b"ab", b"aab", b"b"]))))
def test_returned_chunks_stay_equal_to_the_received_ones(received):
    shared_model = create_shared_model(8)
    returned = [shared_model.deduplicate_chunk(offset, chunk) for offset, chunk in received]
    assert returned == [chunk for _, chunk in received]


def test_equal_bytes_share_memory_across_chunk_boundaries():
    shared_model = create_shared_model(6)
    first = shared_model.deduplicate_chunk(0, b"abc")
    second = shared_model.deduplicate_chunk(1, b"bcdef")
    assert first.obj is second.obj
