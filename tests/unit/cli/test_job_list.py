"""The table of `rookfl job list`."""

import asyncio
from types import SimpleNamespace
from unittest import mock

from rookfl.cli.common import operator_session
from rookfl.cli.job import status


def test_state_column_is_aligned_after_a_restore(capsys, monkeypatch):
    client = mock.AsyncMock()
    client.list_jobs.return_value = [
        SimpleNamespace(job_id=job_id, latest=SimpleNamespace(version=version))
        for job_id, version in [("new", 0), ("restored", 1_800_000_000_000)]
    ]
    client.get_cluster.return_value.unreadable_jobs = {"damaged": "bad checksum"}
    monkeypatch.setattr(status, "_format_state", lambda job: "paused")
    monkeypatch.setattr(
        operator_session, "run_operation", lambda *arguments: asyncio.run(arguments[-1](client))
    )
    monkeypatch.setattr(operator_session, "resolve_operator_connection", mock.Mock())
    status.list_jobs()
    assert capsys.readouterr().out.splitlines() == [
        "JOB       VERSION        STATE",
        "new       0              paused",
        "restored  1800000000000  paused",
        "damaged   unknown        blocked: bad checksum",
    ]
