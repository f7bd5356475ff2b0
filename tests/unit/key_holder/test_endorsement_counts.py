"""A key holder's database: its counts after a disk loss, and the devices of each model."""

import contextlib
import shutil
import sqlite3
import time

import msgspec
import pytest

from rookfl.core.masking.descriptor import Attempt
from rookfl.key_holder import endorsement_counts
from rookfl.key_holder.endorsement_counts import EndorsementCounts, RepeatedDeviceError
from rookfl.system.serialization.hashing import hash_parts

ATTEMPT = Attempt("job", 1, 0, "9f" * 32)


@pytest.mark.parametrize("is_copy", [False, True], ids=["empty", "copy"])
def test_count_changes_after_a_disk_loss_with_a_reset_clock(tmp_path, monkeypatch, is_copy):
    monkeypatch.setattr(time, "time_ns", lambda: 0)
    original_path, replacement_path = tmp_path / "original.sqlite", tmp_path / "replacement.sqlite"
    original = EndorsementCounts(original_path)
    count = original.read_count(ATTEMPT)
    if is_copy:
        shutil.copy(original_path, replacement_path)
    assert original.increment_count(ATTEMPT, count, ["model"], [])
    replacement = EndorsementCounts(replacement_path)
    assert replacement.read_count(ATTEMPT) not in (count, count + 1)


def store_list(counts, digests, device_ids):
    assert counts.increment_count(ATTEMPT, counts.read_count(ATTEMPT), digests, device_ids)


def test_refused_list_stores_nothing(tmp_path):
    counts = EndorsementCounts(tmp_path / "counts.sqlite")
    store_list(counts, ["file", "tensors"], ["a", "b"])
    count = counts.read_count(ATTEMPT)
    with pytest.raises(RepeatedDeviceError):
        store_list(counts, ["other file", "tensors"], ["b", "c"])
    assert counts.read_count(ATTEMPT) == count
    store_list(counts, ["other file", "tensors"], ["c"])
    store_list(counts, ["other tensors"], ["a", "b", "c"])
    assert counts.read_devices(["file", "tensors"]).device_count == 3


@pytest.mark.parametrize("digest_count", [1, 2, 4])
def test_only_lists_beyond_the_retained_count_are_forgotten(tmp_path, monkeypatch, digest_count):
    monkeypatch.setattr(endorsement_counts, "_RETAINED_LIST_COUNT", 3)
    counts = EndorsementCounts(tmp_path / "counts.sqlite")
    for model in "abcd":
        store_list(counts, [f"{model}{index}" for index in range(digest_count)], ["device"])
    for index in range(digest_count):
        device_counts = [counts.read_devices([f"{model}{index}"]).device_count for model in "abcd"]
        assert device_counts == [0, 1, 1, 1]


def test_database_of_format_5_keeps_its_counts_and_devices(tmp_path):
    path = tmp_path / "counts.sqlite"
    count = EndorsementCounts(path).read_count(ATTEMPT)
    weights = {int.from_bytes(hash_parts("device-tag", "model", key)[:4]): 7 for key in "ab"}
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.executescript(
            "DROP TABLE device_lists;"
            "CREATE TABLE lists (base_digest TEXT, weights BLOB, rule BLOB, descriptor_digest);"
            "CREATE TABLE histograms (descriptor_digest BLOB PRIMARY KEY, norm_counts BLOB);"
            "CREATE INDEX lists_by_base ON lists (base_digest)"
        )
        row = "model", msgspec.msgpack.encode(weights)
        database.execute("INSERT INTO lists VALUES (?, ?, '', '')", row)
    for _ in range(2):
        counts = EndorsementCounts(path)
        counts.check_health()
        assert counts.read_count(ATTEMPT) == count
        with pytest.raises(RepeatedDeviceError):
            store_list(counts, ["model"], ["b", "c"])
    store_list(counts, ["model"], ["c"])
