import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from rookfl.core.records.identifiers import BlobId
from rookfl.storage.blobs import BlobStore
from rookfl.system.disk_space import DiskSpace
from rookfl.tensors import compute_digest


def write_blob(store, version, content):
    blob_id = BlobId("job", version, compute_digest(content))
    store.write_blob(blob_id, content)
    return blob_id


def test_corrupt_blob_reads_as_missing_and_can_be_rewritten(tmp_path):
    blob_id = write_blob(BlobStore(tmp_path), 1, b"model")
    (tmp_path / "job" / "1" / blob_id.digest).write_bytes(b"modem")
    store = BlobStore(tmp_path)
    assert store.read_blob(blob_id) is None
    write_blob(store, 1, b"model")
    assert store.read_blob(blob_id) == b"model"


def test_content_with_another_digest_is_not_stored(tmp_path):
    with pytest.raises(OSError, match="digest"):
        BlobStore(tmp_path).write_blob(BlobId("job", 1, compute_digest(b"model")), b"modem")
    assert not (tmp_path / "job").exists()


def test_only_unlisted_blobs_of_the_given_version_are_deleted(tmp_path):
    store = BlobStore(tmp_path)
    listed, unlisted = write_blob(store, 1, b"listed"), write_blob(store, 1, b"unlisted")
    unpublished = write_blob(store, 2, b"unlisted")
    assert store.retain_blobs("job", 1, [listed.digest, "0" * 64]) == {listed.digest}
    assert store.read_blob(unlisted) is None
    assert store.read_blob(unpublished) == b"unlisted"


def test_json_is_stored_compressed_under_the_digest_of_its_plain_bytes(tmp_path):
    store, content = BlobStore(tmp_path), b'{"updates":[%s0]}' % (b'{"unknown_field":1},' * 1000)
    blob_id = write_blob(store, 1, content)
    [path] = (tmp_path / "job" / "1").iterdir()
    assert path.stat().st_size < len(content) / 10
    assert store.read_blob(blob_id) == content
    assert store.retain_blobs("job", 1, [blob_id.digest]) == {blob_id.digest}
    stored = path.read_bytes()
    for damaged in (b"", stored[:-9], stored[:12] + bytes(8) + stored[20:]):
        path.write_bytes(damaged)
        assert store.read_blob(blob_id) is None


def test_deleting_a_generation_keeps_equal_blobs_of_the_next(tmp_path):
    store = BlobStore(tmp_path)
    shared, old = write_blob(store, 0, b"model"), write_blob(store, 1, b"old")
    store.write_blob(BlobId("job", 0, shared.digest, generation=1), b"model")
    BlobStore(tmp_path).delete_generations("job", before_generation=1)
    assert [store.read_blob(shared), store.read_blob(old)] == [b"model", None]


@pytest.mark.parametrize(("available_bytes", "expected_count"), [(2500, 2), (4000, 4)])
def test_concurrent_writes_leave_the_reserve(
    tmp_path, monkeypatch, available_bytes, expected_count
):
    class SmallDisk(DiskSpace):
        def measure_available_bytes(self):
            return available_bytes - sum(path.stat().st_size for path in tmp_path.glob("job/*/*"))

    store, barrier = BlobStore(tmp_path, SmallDisk(tmp_path, 0)), threading.Barrier(4)
    write_file = store._write_file

    def write_file_together(path, content):
        with contextlib.suppress(threading.BrokenBarrierError):
            barrier.wait(0.5)
        write_file(path, content)

    monkeypatch.setattr(store, "_write_file", write_file_together)
    with ThreadPoolExecutor(4) as executor:
        writes = [executor.submit(write_blob, store, index, bytes(1000)) for index in range(4)]
    errors = [str(write.exception()) for write in writes if write.exception()]
    assert len(list(tmp_path.glob("job/*/*"))) == 4 - len(errors) == expected_count
    assert all("min_free_disk_bytes" in error for error in errors)
