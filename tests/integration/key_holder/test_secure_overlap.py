"""A device is in at most one released sum of a model, and a fleet that is too small says so."""

import asyncio

import numpy as np
import pytest
from msgspec import structs

from rookfl.client import Outcome, TrainingResult
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.protocol.errors import ProtocolError
from rookfl.tensors import encode_tensors
from testkit.deployment import run_rookfl
from testkit.jobs import Device, Job, list_update_ids
from testkit.known_bugs import expect_bug, mark_known_bug
from testkit.secure_jobs import (
    MODEL,
    SIZE,
    create_secure_config,
    create_updates,
    decline_round,
    lose_sum,
    publish_round,
    wait_for_blocked_reason,
)

BLOCKED_REASON = "a device is in at most one sum of a model"


@pytest.fixture(scope="module")
def cluster(run_cluster):
    with run_cluster(use_key_holders=True) as shared_cluster:
        yield shared_cluster


@pytest.fixture
def job(cluster, transport):
    return Job(cluster, transport)


def remove_flag(assignment):
    """Return what a client of 0.5 reads."""
    return structs.replace(assignment, secure=structs.replace(assignment.secure, is_summed=False))


def remove_flag_and_setting(assignment):
    training = dict(assignment.training)
    del training["device_is_in_earlier_sum"]
    return structs.replace(remove_flag(assignment), training=training)


async def run_round(job, edit_assignment=lambda assignment: assignment):
    """Return the result of each device's SDK, and the ended round."""

    def train(model, settings):
        return TrainingResult({name: x + 1 for name, x in model.items()}, 8)

    devices = await job.open_round()
    for device in devices:
        device.assignment = edit_assignment(device.assignment)
    results = await asyncio.gather(
        *(device.client.complete_assignment(device.assignment, train) for device in devices)
    )
    return results, (await job.wait_for_round_end())[1]


async def test_equal_list_cannot_isolate_the_device_whose_data_changed(job):
    await job.create(create_secure_config(6, 6, max_cohort_size=6), MODEL)
    await publish_round(job, 1)
    await job.operator.roll_back_job(job.job_id, 0)

    results, ended = await run_round(job)

    assert {result.outcome for result in results} == {Outcome.DECLINED}
    assert "in an earlier sum of the same model" in results[0].error.message
    assert ended.update_count == 0
    await wait_for_blocked_reason(job, BLOCKED_REASON)

    results, ended = await run_round(job, remove_flag_and_setting)

    assert {result.outcome for result in results} == {Outcome.REFUSED}
    assert "in an earlier sum of the same model" in results[0].error.message
    assert ended.update_count == 0
    await wait_for_blocked_reason(job, BLOCKED_REASON)
    job.replace_devices()
    await publish_round(job, 3)
    assert (await job.operator.get_job(job.job_id)).state == "running"


async def test_key_holders_refuse_repeated_devices_if_their_manifest_is_unreadable(job):
    await job.create(create_secure_config(6, 4), MODEL)
    await publish_round(job, 1)
    digest = (await job.operator.get_job(job.job_id)).latest.manifest_digest
    await job.operator.roll_back_job(job.job_id, 0)
    paths = list(job.cluster.directory.rglob(f"*{digest}*"))
    assert paths
    for path in paths:
        path.unlink()
    job.devices[:4] = [Device(job, f"{job.job_id}-{index}") for index in range(4)]

    results, ended = await run_round(job)

    assert [item.outcome for item in results] == [Outcome.ACCEPTED] * 4 + [Outcome.REFUSED] * 2
    assert ended.abandon_reason is None
    assert (await job.wait_for_values(3))["w"] == pytest.approx([1] * SIZE, abs=0.003)
    assert await job.get_update_ids(3) == list_update_ids(item.receipt for item in results[:4])


@pytest.mark.parametrize("privacy", [None, PrivacyConfig(5, 1e-8, 3, min_separation=1)])
async def test_fleet_of_one_quorum_is_blocked_with_its_cause_after_a_lost_sum(job, privacy):
    await job.create(create_secure_config(3, 3, max_cohort_size=3, privacy=privacy), MODEL)
    await lose_sum(job)
    status, _ = await decline_round(job)
    assert (status.state, status.latest.version) == ("blocked", 0)
    assert BLOCKED_REASON in status.blocked_reason

    job.replace_devices()
    await job.open_round()
    receipts = await job.report_updates(*create_updates(3))
    await job.wait_for_values(1)
    assert await job.get_update_ids(1) == list_update_ids(receipts)


@mark_known_bug("fleet-near-quorum-cannot-retrain-model")
async def test_fleet_of_one_quorum_continues_after_a_lost_sum(job):
    await job.create(create_secure_config(3, 3, max_cohort_size=3), MODEL)
    await lose_sum(job)
    _, ended = await run_round(job)
    with expect_bug():
        assert ended.abandon_reason is None


@mark_known_bug("listed-device-trains-before-its-refusal")
async def test_device_of_the_sum_of_another_job_does_not_train(job, cluster, transport):
    other_job = Job(cluster, transport)
    for item in (job, other_job):
        await item.create(create_secure_config(3, 3, max_cohort_size=3), MODEL)
        item.devices = [Device(item, f"{job.job_id}-shared-{index}") for index in range(3)]
    await publish_round(other_job, 1)
    results, ended = await run_round(job)
    assert ended.update_count == 0
    with expect_bug():
        assert {result.outcome for result in results} == {Outcome.DECLINED}


async def test_job_is_blocked_only_after_a_larger_cohort_was_tried(job):
    await job.create(create_secure_config(5, 4, max_cohort_size=10), MODEL)
    await lose_sum(job)
    job.devices[:3] = [Device(job, f"{job.job_id}-{index}") for index in range(3)]
    for expected_state in ("running", "blocked"):
        await job.open_round()
        await job.report_updates(*create_updates(3))
        assert (await job.wait_for_round_end())[0].state == expected_state

    await job.operator.update_config(job.job_id, {"quorum": 3})
    await publish_round(job, 1, update_count=3)


@pytest.mark.parametrize("change", ["controls", "metadata", "training"])
async def test_second_job_with_the_same_tensors_gets_no_device_of_the_first(
    cluster, transport, change
):
    model = {"w": np.random.default_rng(list(change.encode())).random(SIZE, np.float32)}

    async def run_job(metadata=None, **settings):
        job = Job(cluster, transport)
        config = create_secure_config(3, 3, max_cohort_size=3, reject_outliers=False, **settings)
        await job.create(config, encode_tensors(model, metadata))
        job.devices = [Device(job, f"shared-{index}") for index in range(3)]
        return (await run_round(job))[1].abandon_reason

    assert await run_job() is None
    arguments = {
        "controls": {"control_variates": True},
        "metadata": {"metadata": {"format": "pt"}},
        "training": {"training": {"learning_rate": 0.05}},
    }
    assert BLOCKED_REASON in await run_job(**arguments[change])


async def test_round_without_a_quorum_excludes_no_device(job):
    await job.create(create_secure_config(4, 4, max_cohort_size=4), MODEL)
    await job.open_round()
    await job.report_updates(*create_updates(3))
    assert (await job.wait_for_round_end())[1].abandon_reason.startswith("3 updates arrived")

    await publish_round(job, 1)


async def test_device_in_concurrent_rounds_of_one_model_is_in_one_sum(cluster, transport):
    jobs = [Job(cluster, transport) for _ in range(2)]
    for job in jobs:
        await job.create(create_secure_config(4, 3, max_cohort_size=4), MODEL)
        job.devices[0] = Device(job, f"{jobs[0].job_id}-shared")
        await job.open_round()
        await asyncio.gather(*(d.upload_values({"w": [1] * SIZE}) for d in job.devices[:3]))
    for job in jobs:
        await job.devices[3].abort_update()
        _, ended = await job.wait_for_round_end()
    assert "in an earlier sum of the same model" in ended.abandon_reason

    results, ended = await run_round(jobs[1])

    assert [item.outcome for item in results] == [Outcome.REFUSED] + [Outcome.ACCEPTED] * 3
    assert ended.abandon_reason is None


async def test_unchanged_model_needs_other_devices(job):
    await job.create(create_secure_config(3, 3, max_cohort_size=3), MODEL)
    await job.open_round()
    await job.report_updates(*[(MODEL, 1)] * 3)
    assert await job.wait_for_values(1) == MODEL

    assert BLOCKED_REASON in (await run_round(job))[1].abandon_reason
    job.replace_devices()
    await publish_round(job, 2)


@pytest.mark.parametrize("privacy", [None, PrivacyConfig(50, 1e-8, 9, min_separation=1)])
async def test_device_of_an_earlier_sum_does_not_train(job, privacy):
    await job.create(create_secure_config(9, 3, max_cohort_size=9, privacy=privacy), MODEL)
    fleet = job.devices
    for sum_count in range(3):
        summed, job.devices = fleet[: 3 * sum_count], fleet[3 * sum_count :]
        await asyncio.gather(job.open_round(), *(device.join_round() for device in summed))
        for device in summed:
            with pytest.raises(ProtocolError, match="'device_is_in_earlier_sum' differs"):
                device.client.check_assignment(remove_flag(device.assignment))
            result = await device.client.complete_assignment(device.assignment, pytest.fail)
            assert result.outcome is Outcome.DECLINED
            assert "in an earlier sum of the same model" in result.error.message
        receipts = await job.report_updates(*create_updates(3))
        await job.wait_for_round_end()
        assert await job.get_update_ids(2 * sum_count + 1) == list_update_ids(receipts)
        # The second rollback restores the version of the first.
        await job.operator.roll_back_job(job.job_id, 2 * sum_count)


async def test_device_of_an_earlier_sum_displaces_no_other(job):
    await job.create(create_secure_config(6, 3, max_cohort_size=6), MODEL)
    await publish_round(job, 1)
    await job.operator.pause_job(job.job_id)
    await job.operator.roll_back_job(job.job_id, 0)
    summed = job.devices
    job.replace_devices()
    await job.operator.resume_job(job.job_id)
    waits = [asyncio.create_task(device.join_round()) for device in summed]

    devices = await job.open_round()

    assert all(wait.cancel() for wait in waits)
    assert not any(device.assignment.secure.is_summed for device in devices)
    await publish_round(job, 3, is_open=True)


async def test_rollback_cancels_the_cohort_that_was_invited_ahead(job):
    await job.create(create_secure_config(3, 3, max_cohort_size=3), MODEL)
    await publish_round(job, 1)
    summed = job.devices
    job.replace_devices()
    await job.open_round()
    for device in summed:
        device.client.completed_round_id = device.assignment.round_id
    await asyncio.gather(*(device.client.check_in(can_prefetch=True) for device in summed))
    assert (await job.operator.get_job(job.job_id)).invited_rounds

    status = await job.operator.roll_back_job(job.job_id, 0)

    assert (status.active_round, status.invited_rounds) == (None, ())


async def test_imprecise_version_is_published_with_a_warning(job):
    await job.create(create_secure_config(3, 3), MODEL)
    await job.open_round()
    await job.report_updates(*[({"w": [1e-7] * SIZE}, 1)] * 3)
    await job.wait_for_values(1)

    [warning] = (await job.operator.get_parent_metrics(job.job_id, 1)).warnings
    assert "the secure sum of version 1 has a rounding error" in warning
    assert warning in await run_rookfl(
        "job", "status", job.job_id, "--cluster", job.cluster.directory
    )
