"""The fault test's `--backups` checks accept a true history, and report each false one."""

import asyncio
from dataclasses import replace

import pytest

from rookfl.cluster.backup.saving import back_up_job
from testkit.operations import delete_job
from tests.integration.coordinator.blobs import publish_versions
from tests.robustness.backups import Backup, list_violations
from tests.robustness.history import Exchange, Fault, History, ReleaseCommand, Run


@pytest.mark.parametrize(
    ("defect", "expected_promises"),
    [
        (None, set()),
        ("failure", {"B1"}),
        ("version", {"B1", "B2"}),
        ("manifest", {"B3"}),
        ("model", {"B3"}),
        ("release", {"B3"}),
    ],
)
async def test_each_defect_is_reported(create_job, tmp_path, defect, expected_promises):
    job = await create_job(1, 1)
    operator, job_id, records = job.operator, job.job_id, await publish_versions(job, 2)
    await back_up_job(operator, job_id, tmp_path)
    config = (await operator.get_job(job_id)).config
    manifests = [await operator.get_blob(job_id, r.version, r.manifest_digest) for r in records]
    models = [await operator.get_model(job_id, record.version) for record in records]
    await delete_job(job)

    reply = {"version": 2 + (defect == "version"), "digest": records[2].model_digest}
    url = f"/v1/jobs/{job_id}/latest"
    events = [
        Run(format_version=2, job_id=job_id, seed=0, parameter_count=3, config=config, start=0),
        Exchange(client="reader", method="GET", url=url, start=1, end=2, reply=reply),
        Fault(kind="kill", start=3, end=5),
    ]
    backups = [Backup(4, 6, tmp_path, None)]
    if defect == "failure":
        backups.append(replace(backups[0], error="unavailable"))
    elif defect == "manifest":
        manifests[1] = manifests[0]
    elif defect == "model":
        models[1] = models[0]
    elif defect == "release":
        events.append(ReleaseCommand(name="release", start=1, end=2, version=1, percentage=100))

    violations = list_violations(backups, History(events, manifests, models), job.cluster)
    assert {
        promise for promise, _ in await asyncio.to_thread(list, violations)
    } == expected_promises
