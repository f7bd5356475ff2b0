import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.client.http.downloads import Download
from rookfl.protocol.device import ModelVersion
from rookfl.protocol.errors import UnavailableError
from rookfl.simulator.devices.shared_model import SharedModel
from rookfl.tensors import compute_digest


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


@given(st.lists(st.sampled_from([b"abcdef", b"abcdeX", b"Xbcdef", b"abcde", b""])))
def test_only_correct_downloads_pass_the_shared_digest_check(contents):
    digest = compute_digest(b"abcdef")
    shared_model = SharedModel(ModelVersion(version=0, digest=digest, size=6, url=""))
    for content in contents:
        chunks = [shared_model.deduplicate_chunk(i, content[i : i + 3]) for i in (0, 3)]
        download = Download("", digest, 6, chunks=chunks)
        if content == b"abcdef":
            shared_model.check_digest(download, "")
        else:
            with pytest.raises(UnavailableError):
                shared_model.check_digest(download, "")
        assert download.is_complete == (content == b"abcdef")
