"""The checksum of etcd's log accepts what etcd does to a log, and detects every loss."""

import tempfile
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.etcd_supervisor.log_checkpoint import LostLogError, advance_checkpoint, is_log_intact

RECORD_SIZES = st.lists(st.integers(1, 40), min_size=2, max_size=12)


def encode_frames(sizes):
    """The header's top byte has the padding's size, and a flag if there is any."""
    frames = []
    for size in sizes:
        padding = -size % 8
        header = size.to_bytes(7, "little") + bytes([padding and 0x80 | padding])
        frames.append(header + b"\xff" * size + bytes(padding))
    return b"".join(frames)


@given(RECORD_SIZES, st.data())
def test_growing_log_is_intact_and_any_covered_change_is_detected(sizes, data):
    content = encode_frames(sizes)
    ends = sorted(data.draw(st.lists(st.integers(0, len(content)), max_size=4)))
    with tempfile.TemporaryDirectory() as name:
        directory, checkpoint = Path(name), None
        for end in [*ends, len(content)]:
            (directory / "0.wal").write_bytes(content[:end].ljust(1024, b"\0"))
            assert is_log_intact(directory, checkpoint)
            checkpoint = advance_checkpoint(directory, checkpoint)
        assert checkpoint.offset == len(encode_frames(sizes[:-1]))

        damaged = bytearray(content)
        damaged[data.draw(st.integers(0, checkpoint.offset - 1))] ^= 1
        for log in (damaged, content[: checkpoint.offset - 1]):
            (directory / "0.wal").write_bytes(log)
            assert not is_log_intact(directory, checkpoint)


def test_next_segment_is_accepted_and_its_loss_is_detected(tmp_path):
    (tmp_path / "0.wal").write_bytes(encode_frames([5, 9]))
    checkpoint = advance_checkpoint(tmp_path, None)
    (tmp_path / "1.wal").write_bytes(encode_frames([3, 8]))
    assert is_log_intact(tmp_path, checkpoint)
    checkpoint = advance_checkpoint(tmp_path, checkpoint)
    (tmp_path / "1.wal").unlink()
    assert not is_log_intact(tmp_path, checkpoint)
    with pytest.raises(LostLogError, match=r"1\.wal is missing"):
        advance_checkpoint(tmp_path, checkpoint)
