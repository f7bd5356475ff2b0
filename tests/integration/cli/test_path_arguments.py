"""A URL is never taken for a local path."""

import pytest

from testkit.deployment import run_rookfl


@pytest.mark.parametrize(
    "arguments",
    [
        ("backup", "create", "gs://bucket/backup"),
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


@pytest.mark.parametrize("path", ["backup-12:30", "old/s3:/bucket", "{directory}/s3:/bucket"])
async def test_local_path_with_a_colon_is_accepted(path, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    path = path.format(directory=tmp_path)
    await run_rookfl("cluster", "init", f"--cluster={path}")
    assert (tmp_path / path / "cluster.toml").exists()
