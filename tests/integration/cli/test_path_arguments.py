"""A URL is never taken for a local path."""

import pytest

from rookfl.cluster.archive import DirectoryArchive
from rookfl.cluster.backup.directories import open_directory
from rookfl.system.errors import ClusterError
from testkit.deployment import run_rookfl


@pytest.mark.parametrize(
    "arguments",
    [
        ("backup", "create", "gs://bucket/backup"),
        ("backup", "create", "user@host:/srv/backup"),
        ("job", "archive", "job", "s3:/bucket/archive", "--before=2"),
        ("verify", "--archive=https://bucket/archive"),
        ("job", "fetch", "--output=s3://bucket/model"),
        ("job", "fetch", "--output=gs://bucket/model"),
        ("cluster", "init", "--cluster=file:///cluster"),
        ("model", "https://example.com/model"),
    ],
)
async def test_url_is_refused_before_anything_is_written(arguments, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    assert "is a URL; expected a local path" in await run_rookfl(*arguments, expected_code=1)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    "address",
    [
        *("", " ", "user@host:/srv/b", "host:b", "10.0.0.12:80/b", "host:9000/b", "[::1]:/b"),
        *("arn:aws:s3:::b", "s3:b/x", " s3://b/x", "S3://b/x", "//host/share", r"\\host\share"),
        *("user@nas01:22/srv/b", "user@nas01:22", "nas-01:22/srv/b", "~/b", "~user/b"),
    ],
)
def test_remote_or_empty_address_is_no_backup_directory(address):
    with pytest.raises(ClusterError, match=r"expected an? .*path or s3://BUCKET/PREFIX"):
        DirectoryArchive(address)


@pytest.mark.parametrize("address", ["b-12:30", "2027-01-10T14:09:40+01:00", "./host:b", "/a:b"])
def test_local_backup_directory_can_have_a_colon(address):
    assert str(open_directory(address)) == address.removeprefix("./")


@pytest.mark.parametrize("path", ["backup-12:30", "old/s3:/bucket", "{directory}/s3:/bucket"])
async def test_local_path_with_a_colon_is_accepted(path, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    path = path.format(directory=tmp_path)
    await run_rookfl("cluster", "init", f"--cluster={path}")
    assert (tmp_path / path / "cluster.toml").exists()
