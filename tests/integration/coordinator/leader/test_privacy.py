"""A private job on a real cluster: its participation limit, noise, budget and refusals."""

import asyncio
import sys

import numpy as np
import pytest

from rookfl.cluster.local import LocalCluster
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.tensors import decode_tensors
from testkit.jobs import Device, Job, send_request
from testkit.waiting import wait_until
from tests.integration import crash_points
from tests.integration.coordinator.leader.private_rounds import (
    MODEL,
    UPDATE,
    create_private_config,
    open_round,
    publish_round,
)


async def test_limit_and_noise_survive_leader_crashes(tmp_path, transport):
    trigger_file = tmp_path / "crash-point"
    cluster = LocalCluster.create(tmp_path / "cluster")
    prefix = [sys.executable, "-P", crash_points.__file__, str(trigger_file)]
    cluster.command_prefixes.update(dict.fromkeys(cluster.node_names, prefix))
    with cluster:
        job = Job(cluster, transport)
        await job.create(create_private_config(4, min_separation=3), MODEL)
        cohorts = []
        points = ["after_store_publication", "after_commit_published"] * 2
        for version, point in enumerate(points, start=1):
            trigger_file.write_text(point)
            cohorts.append(await publish_round(job, "abcdefghi", version))
            record = await job.operator.get_version(job.job_id, version)
            # The leader that died had stored its result, so a second noise would add blobs.
            pattern = f"**/blobs/{job.job_id}/{version}/{'?' * 64}*"
            assert {path.stem for path in tmp_path.glob(pattern)} == set(record.digests)
            assert trigger_file.with_suffix(".reached").read_text() == point
            await wait_until(lambda: len(cluster.get_process_ids()) < len(cluster.node_names))
            await asyncio.to_thread(cluster.start)

        assert sorted(name for cohort in cohorts[:3] for name in cohort) == list("abcdefghi")
        assert cohorts[3] == cohorts[0]
        status = await job.operator.get_job(job.job_id)
        assert status.state == "finished"
        assert 4.99 < status.latest.privacy.spent_epsilon <= 5


async def test_rollback_refunds_nothing_and_the_job_ends_with_its_budget(cluster, transport):
    job = Job(cluster, transport)
    await job.create(create_private_config(2), MODEL)
    first_cohort = await publish_round(job, "abcdef", 1)
    first = await job.operator.get_version(job.job_id, 1)
    # Three updates are clipped to a norm of 2, and the denominator is the quorum of 2.
    values = np.array((await job.wait_for_values(1))["w"])
    assert values.std() == pytest.approx(first.privacy.noise_multiplier, rel=0.06)

    await job.operator.roll_back_job(job.job_id, 0)
    assert await job.wait_for_values(2) == MODEL
    assert (await job.operator.get_manifest(job.job_id, 2)).privacy == first.privacy
    assert await publish_round(job, "abcdef", 3) == set("abcdef") - first_cohort

    await job.operator.update_config(job.job_id, {"max_version": 100})
    with pytest.raises(RefusalError) as refusal:
        await Device(job, "new").join_round()
    assert refusal.value.code == ErrorCode.JOB_FINISHED


async def test_abandoned_attempt_spends_nothing_and_jobs_get_different_noise(cluster, transport):
    keys = set()
    for _ in range(2):
        job = Job(cluster, transport)
        await job.create(create_private_config(5), MODEL)
        await open_round(job, "abc")
        await job.report_updates((UPDATE, 1))
        status, _ = await job.wait_for_round_end()
        assert (status.latest.version, status.latest.privacy.spent_epsilon) == (0, 0)

        await publish_round(job, "abc", 1)
        record = await job.operator.get_version(job.job_id, 1)
        content = await job.operator.get_blob(job.job_id, 1, record.sum_digest)
        key = decode_tensors(content)["noise_key"].tobytes()
        keys.add(key)
        manifest = await job.operator.get_blob(job.job_id, 1, record.manifest_digest)
        assert key.hex().encode() not in manifest

        device = job.devices[0]
        model_url = device.assignment.model.url.rpartition("/")[0]
        for digest in set(record.digests) - {record.model_digest}:
            reply = await send_request(transport, "GET", f"{model_url}/{digest}", device.token)
            reply.assert_refusal(404, "not_found", "digest")
    assert len(keys) == 2


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"privacy": {"epsilon": 6}}, "privacy is fixed at creation"),
        ({"privacy": {"round_count": 6}}, "privacy is fixed at creation"),
        ({"privacy": None}, "privacy is fixed at creation"),
        ({"max_example_count": 2}, "max_example_count is fixed at creation"),
        ({"adaptive_clipping": True}, "would reveal the norms"),
    ],
)
async def test_update_that_breaks_the_guarantee_is_refused(cluster, transport, changes, message):
    job = Job(cluster, transport)
    await job.create(create_private_config(5), MODEL)
    with pytest.raises(RefusalError, match=message):
        await job.operator.update_config(job.job_id, changes)


async def test_privacy_cannot_be_added_to_a_job_with_public_rounds(create_job):
    job = await create_job(3, 2, max_example_count=1)
    with pytest.raises(RefusalError, match="privacy is fixed at creation"):
        await job.operator.update_config(job.job_id, {"privacy": {"epsilon": 5, "delta": 1e-8}})
