"""The table of `rookfl job list`."""

import asyncio
from types import SimpleNamespace
from unittest import mock

from rookfl.cli.common import operator_session
from rookfl.cli.job import status
from rookfl.protocol.operator import JobSummary


def test_state_column_is_aligned_after_a_restore(capsys, monkeypatch):
    client = mock.AsyncMock()
    client.list_jobs.return_value = [
        SimpleNamespace(job_id="new", summary=JobSummary("paused", None, 0)),
        SimpleNamespace(
            job_id="restored",
            summary=JobSummary("waiting", "0 phones", 1_800_000_000_000, 8.25, 0.5, 3, 1.5),
        ),
    ]
    client.get_cluster.return_value.unreadable_jobs = {"damaged": "checksum"}
    monkeypatch.setattr(
        operator_session, "run_operation", lambda *arguments: asyncio.run(arguments[-1](client))
    )
    monkeypatch.setattr(operator_session, "resolve_operator_connection", mock.Mock())
    status.list_jobs()
    assert capsys.readouterr().out.splitlines() == [
        "JOB       VERSION        SECONDS_PER_ROUND  ACCURACY  RELEASE  EPSILON  STATE",
        "damaged   -              -                  -         -        -        blocked: checksum",
        "new       0              -                  -         -        -        paused",
        "restored  1800000000000  8.2                0.5       3        1.5      waiting: 0 phones",
    ]
