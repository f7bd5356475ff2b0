"""A key holder whose database is damaged does not report readiness."""

import contextlib
import sqlite3

import pytest

from rookfl.core.masking.descriptor import Attempt
from rookfl.key_holder.endorsement_counts import DATABASE_FILE, EndorsementCounts
from rookfl.protocol.errors import UnavailableError


@pytest.mark.parametrize("count", [2**60, -5, "x"])
def test_invalid_initial_count_fails_the_health_check(tmp_path, count):
    counts = EndorsementCounts(tmp_path / DATABASE_FILE)
    counts.check_health()
    with contextlib.closing(sqlite3.connect(tmp_path / DATABASE_FILE)) as database, database:
        database.execute("UPDATE counts SET count = ?", (count,))
    with pytest.raises(UnavailableError, match="is damaged"):
        counts.check_health()


def endorse_list(counts, round_id):
    attempt = Attempt("job", round_id, round_id, "0" * 64)
    device_ids = [f"device-{round_id}-{index}" for index in range(200)]
    assert counts.increment_count(
        attempt, counts.read_count(attempt), [attempt.base_digest], device_ids
    )


def assert_damage_is_reported(counts, path):
    """Check `counts`, and the instances after two restarts."""
    for _ in range(3):
        with pytest.raises(UnavailableError, match="is damaged; move it aside"):
            counts.check_health()
        counts = EndorsementCounts(path)


@pytest.mark.parametrize("name", ["device_lists", "lists_by_model", "tags"])
def test_damage_that_fails_an_endorsement_fails_the_health_check(tmp_path, name):
    path = tmp_path / DATABASE_FILE
    counts = EndorsementCounts(path)
    endorse_list(counts, 1)
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        (page_size,) = database.execute("PRAGMA page_size").fetchone()
        root_pages = dict(database.execute("SELECT name, rootpage FROM sqlite_master"))
        if name == "tags":
            database.execute("UPDATE device_lists SET tags = substr(tags, 2)")
    if name in root_pages:
        content = bytearray(path.read_bytes())
        content[(root_pages[name] - 1) * page_size] ^= 0x80
        path.write_bytes(content)
    with pytest.raises(UnavailableError):
        endorse_list(counts, 2)
    assert_damage_is_reported(counts, path)


def test_temporary_error_is_not_remembered_as_damage(tmp_path):
    (directory := tmp_path / "data").mkdir()
    counts = EndorsementCounts(directory / DATABASE_FILE)
    moved_directory = directory.rename(tmp_path / "moved")
    with pytest.raises(UnavailableError):
        endorse_list(counts, 1)
    moved_directory.rename(directory)
    counts.check_health()


@pytest.mark.parametrize("column", [b"tags", b"model_digest"])
def test_damaged_column_name_fails_the_health_check(tmp_path, column):
    path = tmp_path / DATABASE_FILE
    counts = EndorsementCounts(path)
    endorse_list(counts, 1)
    path.write_bytes(path.read_bytes().replace(column, b"v" + column[1:]))
    with pytest.raises(UnavailableError):
        endorse_list(counts, 2)
    assert_damage_is_reported(counts, path)


@pytest.mark.parametrize("is_moved", [False, True])
def test_restart_with_an_intact_database_passes_the_health_check(tmp_path, is_moved):
    path = tmp_path / DATABASE_FILE
    counts = EndorsementCounts(path)
    endorse_list(counts, 1)
    content = path.read_bytes()
    path.write_bytes(content.replace(b"tags", b"vags"))
    with pytest.raises(UnavailableError, match="is damaged"):
        endorse_list(counts, 2)
    if is_moved:
        path.rename(tmp_path / "moved")
    else:
        path.write_bytes(content)
    counts = EndorsementCounts(path)
    counts.check_health()
    endorse_list(counts, 2)
    assert not path.with_suffix(".damaged").exists()


def test_read_only_database_fails_the_health_check(tmp_path):
    path, write_version_offset = tmp_path / DATABASE_FILE, 18
    counts = EndorsementCounts(path)
    content = bytearray(path.read_bytes())
    counts.check_health()
    assert path.read_bytes() == content
    content[write_version_offset] ^= 4
    path.write_bytes(content)
    with pytest.raises(UnavailableError, match="readonly"):
        counts.check_health()
