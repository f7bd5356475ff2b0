import os

import pytest

from rookfl.http_server.memory_files import get_memory_file


def test_file_is_shared_while_in_use_and_closed_afterward():
    file = get_memory_file(b"first")
    descriptor = file.descriptor
    for content in (b"second", b"third", b"fourth"):
        get_memory_file(content)
    assert get_memory_file(b"first") is file
    assert os.pread(descriptor, 100, 0) == b"first"
    del file
    with pytest.raises(OSError, match="Bad file descriptor"):
        os.fstat(descriptor)
