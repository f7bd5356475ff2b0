"""Pausing, stopping, updating, rolling back and pruning jobs on a running cluster."""

import asyncio

import pytest
from msgspec import structs

from rookfl.client import RefusalError
from rookfl.core.config import AverageConfig
from rookfl.protocol.device import Rejection
from testkit.jobs import WAIT_TIMEOUT_SECONDS, Device, decode_values, send_request
from testkit.waiting import wait_until


async def publish_delta(job, value):
    await job.open_round()
    await job.report_updates(({"w": [value]}, 1))
    return (await job.wait_for_values(job.devices[0].assignment.model.version + 1))["w"][0]


async def send_command(job, method, name, body, headers=None):
    url = f"{job.cluster.operator_urls[0]}/v1/jobs/{job.job_id}/{name}"
    token = job.cluster.operator_token
    return await send_request(job.transport, method, url, token, headers, body)


async def test_pause_lets_the_round_finish_and_opens_no_other_until_resumed(create_job):
    job = await create_job(1, 1, {"w": [100]})
    (device,) = await job.open_round()
    assert (await job.operator.pause_job(job.job_id)).state == "paused"
    await device.upload_values({"w": [2]})
    assert await job.wait_for_values(1) == {"w": [102]}
    assert isinstance(await device.client.check_in(), Rejection)
    status = await job.operator.get_job(job.job_id)
    assert (status.active_round, status.selecting_round, status.is_finished) == (None, None, False)

    assert (await job.operator.resume_job(job.job_id)).state == "running"
    assert await publish_delta(job, 3) == 105
    assert device.assignment.round_id == 2


async def test_stop_abandons_the_round_and_is_permanent(create_job):
    job = await create_job(2, 1, {"w": [100]})
    first, second = await job.open_round()
    await first.upload_values({"w": [2]})
    status = await job.operator.stop_job(job.job_id)
    assert (status.state, status.is_finished, status.latest.version) == ("stopped", True, 0)
    assert status.ended_rounds[-1].abandon_reason == "an operator stopped the job"
    with pytest.raises(RefusalError, match="round_abandoned"):
        await second.upload_values({"w": [2]})
    with pytest.raises(RefusalError, match="job_finished"):
        await second.join_round()
    with pytest.raises(RefusalError, match="job_finished"):
        await job.operator.resume_job(job.job_id)
    with pytest.raises(RefusalError, match="job_finished"):
        await job.operator.update_config(job.job_id, {"quorum": 2})
    assert (await job.operator.stop_job(job.job_id)).state == "stopped"
    assert (await first.client.get_latest_version()).version == 0


async def test_update_applies_from_the_next_round(create_job):
    job = await create_job(1, 1, {"w": [100]})
    (device,) = await job.open_round()
    changes = {
        "cohort_size": 2,
        "max_cohort_size": 2,
        "deadline_seconds": 900,
        "optimizer": {"learning_rate": 0.5},
        "training": {"epoch_count": 3},
    }
    status = await job.operator.update_config(job.job_id, changes)
    assert (status.config.cohort_size, status.next_config.cohort_size) == (1, 2)
    await device.upload_values({"w": [2]})
    assert await job.wait_for_values(1) == {"w": [102]}

    job.devices.append(Device(job, "second"))
    assert await publish_delta(job, 2) == 103
    assert device.assignment.remaining_seconds > 500
    assert device.assignment.training["epoch_count"] == 3
    status = await job.operator.get_job(job.job_id)
    assert (status.next_config, status.ended_rounds[-1].invited_count) == (None, 2)


async def test_another_optimizer_starts_with_an_empty_state(create_job):
    job = await create_job(1, 1, {"w": [100]}, optimizer=AverageConfig(momentum=0.5))
    assert [await publish_delta(job, 2), await publish_delta(job, 2)] == [102, 105]
    optimizer = {"kind": "adam", "learning_rate": 1, "warmup_rounds": 2}
    await job.operator.update_config(job.job_id, {"optimizer": optimizer})
    # Adam's first step is the sign of the delta, at half the rate during the warm-up.
    assert await publish_delta(job, 2) == pytest.approx(105.5)


async def test_higher_max_version_continues_a_finished_job(create_job):
    job = await create_job(1, 1, {"w": [100]}, max_version=1)
    await publish_delta(job, 2)
    assert (await job.operator.get_job(job.job_id)).state == "finished"
    assert (await job.operator.update_config(job.job_id, {"max_version": None})).state == "running"
    assert await publish_delta(job, 2) == 104


@pytest.mark.parametrize(
    ("body", "status", "code", "message_part"),
    [
        (b'{"qourum": 1}', 422, "invalid_config", "allowed: cohort_size"),
        (b'{"quorum": 5}', 422, "invalid_config", "quorum (5) exceeds cohort_size (1)"),
        (b'{"upload_encoding": "int3"}', 422, "invalid_config", "float16, float32"),
        (b"[]", 400, "invalid_request", "Expected `object`"),
        (b'{"training": ' * 1000, 400, "invalid_request", "the body is invalid"),
        (b" " * 20_000, 413, "oversized_body", "16384"),
    ],
    ids=range(6),
)
async def test_invalid_update_changes_nothing(create_job, body, status, code, message_part):
    job = await create_job(1, 1)
    before = await job.operator.get_job(job.job_id)
    (await send_command(job, "PATCH", "config", body)).assert_refusal(status, code, message_part)
    after = await job.operator.get_job(job.job_id)
    # The forecast follows the machine's free disk space.
    assert structs.replace(after, disk=None) == structs.replace(before, disk=None)


async def test_rollback_publishes_old_parameters_without_the_momentum(create_job):
    job = await create_job(1, 1, {"w": [100]}, optimizer=AverageConfig(momentum=0.5))
    assert [await publish_delta(job, 2), await publish_delta(job, 50)] == [102, 153]
    (device,) = await job.open_round()

    status = await job.operator.roll_back_job(job.job_id, 1)
    assert status.latest.version == 3
    assert await job.wait_for_values(3) == {"w": [102]}
    manifest = await job.operator.get_manifest(job.job_id, 3)
    assert (manifest.rollback_version, manifest.updates) == (1, [])
    assert (await device.client.get_latest_version()).version == 3
    with pytest.raises(RefusalError, match="round_abandoned"):
        await device.upload_values({"w": [1000]})
    assert await publish_delta(job, 4) == 106
    with pytest.raises(RefusalError, match=r"not_found.*no version 9"):
        await job.operator.roll_back_job(job.job_id, 9)


async def test_repeated_idempotency_key_rolls_back_once(create_job):
    job = await create_job(1, 1, {"w": [100]})
    await publish_delta(job, 2)
    arguments = job, "POST", "rollback", b'{"version": 0}', {"Idempotency-Key": "first"}
    replies = await asyncio.gather(*(send_command(*arguments) for _ in range(4)))
    assert [reply.json["latest"]["version"] for reply in replies] == [2] * 4
    for _ in range(20):
        await job.operator.resume_job(job.job_id)
    assert (await send_command(*arguments)).json["latest"]["version"] == 2


async def test_prune_deletes_old_models_everywhere_and_keeps_the_chain(create_job, cluster):
    job = await create_job(1, 1, {"w": [100]})
    for _ in range(6):
        await publish_delta(job, 1)
    with pytest.raises(RefusalError, match="expected at most 3"):
        await job.operator.prune_job(job.job_id, 4)
    assert (await job.operator.prune_job(job.job_id, 2)).first_model_version == 2

    record = await job.operator.get_version(job.job_id, 1)
    expected_names = [record.manifest_digest] * len(cluster.coordinator_names)
    pattern = f"**/blobs/{job.job_id}/1/*"
    await wait_until(
        lambda: [path.stem for path in cluster.directory.glob(pattern)] == expected_names
    )
    for command in (job.operator.get_model, job.operator.roll_back_job):
        with pytest.raises(RefusalError, match="pruned"):
            await command(job.job_id, 1)
    assert decode_values(await job.operator.get_model(job.job_id, 2)) == {"w": [102]}
    results = [await job.operator.verify_version(job.job_id, version) for version in (1, 2, 3)]
    assert [result.is_rederived for result in results] == [False, False, True]


async def test_status_says_why_no_round_opens(create_job):
    job = await create_job(2, 2)

    async def wait_for_reason(expected):
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while True:
                if (await job.operator.get_job(job.job_id)).selecting_round.wait_reason == expected:
                    return
                await asyncio.sleep(0.1)

    async with asyncio.TaskGroup() as task_group:
        task_group.create_task(job.devices[0].join_round())
        await wait_for_reason("1 eligible devices are waiting; the quorum is 2")
        await job.operator.update_config(job.job_id, {"checkpoint_replica_count": 3})
        task_group.create_task(job.devices[1].join_round())
        await wait_for_reason(
            "3 failure domains have a ready aggregator; checkpoint_replica_count requires 4"
        )
        await job.operator.update_config(job.job_id, {"checkpoint_replica_count": 1})
    assert (await job.operator.get_job(job.job_id)).active_round.wait_reason is None
