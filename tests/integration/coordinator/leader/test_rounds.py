"""Quorum, deadline, duplicates, aborts and the aggregation rule, on a running cluster."""

import asyncio

import numpy as np
import pytest

from rookfl.client import HttpTransport, Outcome, RefusalError, TrainingResult
from rookfl.core.config import AdamConfig, JobConfig
from rookfl.core.records.rounds import Phase
from rookfl.protocol.device import Aborted, Assignment, Missing
from rookfl.system.process.file_limit import raise_file_limit
from testkit.jobs import Device, Job, create_config, encode_values, list_update_ids

MODEL = {"w": [100]}
UPDATE_ID = "0123456789abcdef" * 2
# Long enough for a few uploads on a busy machine.
SHORT_DEADLINE_SECONDS = 10


async def test_duplicates_get_the_original_receipt_and_count_once(create_job):
    job = await create_job(cohort_size=2, quorum=2, model=MODEL)
    device, other_device = await job.open_round()

    def send_copy():
        return device.upload_values({"w": [2]}, 1, UPDATE_ID)

    receipts = await asyncio.gather(*(send_copy() for _ in range(8)))
    receipts.append(await send_copy())
    other_receipt = await other_device.upload_values({"w": [6]}, 3)
    assert await job.wait_for_values(1) == {"w": [100 + (2 + 6 * 3) / 4]}
    receipts += [await send_copy(), await device.get_status()]

    assert set(receipts) == {receipts[0]}
    assert (receipts[0].update_id, receipts[0].weight) == (UPDATE_ID, 1)
    assert await job.get_update_ids(1) == list_update_ids([receipts[0], other_receipt])


async def test_second_payload_of_a_device_is_not_counted(create_job):
    job = await create_job(cohort_size=2, quorum=2, model=MODEL)
    device, other_device = await job.open_round()
    receipt = await device.upload_values({"w": [2]}, 1, UPDATE_ID)
    body = encode_values({"w": [90]})

    async def assert_first_payload_stands():
        (await device.send_upload(body)).assert_refusal(409, "already_submitted", "update")
        assert await device.upload_values({"w": [90]}, 7, UPDATE_ID) == receipt

    await assert_first_payload_stands()
    await other_device.upload_values({"w": [6]}, 3)
    assert await job.wait_for_values(1) == {"w": [100 + (2 + 6 * 3) / 4]}
    await assert_first_payload_stands()


async def test_one_of_several_concurrent_payloads_is_counted(create_job):
    job = await create_job(cohort_size=2, quorum=1, model=MODEL)
    device, other_device = await job.open_round()
    deltas = [1, 2, 4, 8, 16]
    replies = await asyncio.gather(
        *(device.send_upload(encode_values({"w": [delta]})) for delta in deltas)
    )
    await other_device.abort_update()

    assert sorted(reply.status for reply in replies) == [200, 409, 409, 409, 409]
    accepted_index = [reply.status for reply in replies].index(200)
    assert await job.wait_for_values(1) == {"w": [100 + deltas[accepted_index]]}


async def test_status_and_abort(create_job):
    job = await create_job(cohort_size=3, quorum=2, model=MODEL)
    uploader, aborter, last_device = await job.open_round()

    status = await uploader.get_status()
    assert isinstance(status, Missing)
    assert 0 < status.remaining_seconds <= 500
    receipt = await uploader.upload_values({"w": [2]}, 1)
    assert await uploader.get_status() == receipt
    assert await uploader.abort_update() == receipt

    assert await aborter.abort_update() == Aborted()
    assert await aborter.abort_update() == Aborted()
    assert await aborter.get_status() == Aborted()
    reply = await aborter.send_upload(encode_values({"w": [90]}))
    reply.assert_refusal(409, "update_aborted", "abort")

    await last_device.upload_values({"w": [6]}, 3)
    assert await job.wait_for_values(1) == {"w": [100 + (2 + 6 * 3) / 4]}


async def test_repeated_check_in_returns_the_same_assignment(create_job):
    job = await create_job(cohort_size=2, quorum=2, training={"epochs": 3})
    device, _ = await job.open_round()
    for _ in range(6):
        reply = await Device(job, "device-0").client.wait_for_assignment()
        assert (reply.ticket, reply.model.digest, reply.training) == (
            device.assignment.ticket,
            device.assignment.model.digest,
            JobConfig().assigned_training | {"epochs": 3},
        )
    assert not isinstance(await Device(job, "not-invited").client.check_in(), Assignment)


@pytest.fixture
async def crowd_transport(disable_garbage_collection):
    """6,000 devices share one event loop, and would take its lag for an overloaded server.

    Garbage collections of their open requests would take more than half of the loop's time.
    """
    raise_file_limit()
    timeouts = dict.fromkeys(["connect_timeout_seconds", "read_timeout_seconds"], 60)
    async with HttpTransport(**timeouts) as transport:
        yield transport


async def test_default_quorum_abandons_2999_updates_and_publishes_3000_or_6000(
    cluster, crowd_transport
):
    job = Job(cluster, crowd_transport)
    await job.create(create_config(JobConfig().cohort_size, JobConfig().quorum), MODEL)

    await job.open_round()
    await job.report_updates(*[({"w": [90]}, 1)] * 2999)
    status, ended_round = await job.wait_for_round_end()
    assert (ended_round.phase, ended_round.update_count) == (Phase.ABANDONED, 2999)
    assert status.latest.version == 0

    await job.open_round()
    receipts = await job.report_updates(*[({"w": [2]}, 1), ({"w": [6]}, 3)] * 1500)
    assert await job.wait_for_values(1) == {"w": [100 + (2 + 6 * 3) / 4]}
    assert await job.get_update_ids(1) == list_update_ids(receipts)
    assert len(receipts) == 3000

    await job.open_round()
    receipts = await job.report_updates(*[({"w": [-1]}, 1), ({"w": [-7]}, 2)] * 3000)
    assert await job.wait_for_values(2) == {"w": [105 - (1 + 7 * 2) / 3]}
    assert await job.get_update_ids(2) == list_update_ids(receipts)
    assert len(receipts) == 6000


async def test_deadline_abandons_below_quorum_and_publishes_at_quorum(create_job):
    job = await create_job(5, 3, MODEL, deadline_seconds=SHORT_DEADLINE_SECONDS)
    devices = await job.open_round()
    await asyncio.gather(*(device.upload_values({"w": [90]}) for device in devices[:2]))
    status, abandoned_round = await job.wait_for_round_end()
    assert (abandoned_round.phase, status.latest.version) == (Phase.ABANDONED, 0)
    assert "quorum" in abandoned_round.abandon_reason
    for device in (devices[0], devices[4]):
        with pytest.raises(RefusalError, match="round_abandoned"):
            await device.get_status()

    await job.open_round()
    assert devices[0].assignment.round_id > abandoned_round.round_id
    assert devices[0].assignment.model.version == 0
    await asyncio.gather(*(devices[index].upload_values({"w": [3 * index]}) for index in range(3)))
    assert await job.wait_for_values(1) == {"w": [100 + (0 + 3 + 6) / 3]}
    with pytest.raises(RefusalError, match="stale_base"):
        await devices[4].get_status()


async def test_refused_example_counts_do_not_reach_the_quorum(create_job):
    job = await create_job(cohort_size=3, quorum=3, model=MODEL)
    for device in await job.open_round():
        with pytest.raises(RefusalError, match="invalid_example_count"):
            await device.upload_values({"w": [2]}, example_count=0)
        await device.abort_update()
    status, ended_round = await job.wait_for_round_end()
    assert (ended_round.phase, ended_round.update_count) == (Phase.ABANDONED, 0)
    assert status.latest.version == 0


async def test_example_count_is_capped(create_job):
    job = await create_job(cohort_size=2, quorum=2, model=MODEL, max_example_count=3)
    await job.open_round()
    await job.report_updates(({"w": [2]}, 1), ({"w": [6]}, 2**53 - 1))
    assert await job.wait_for_values(1) == {"w": [100 + (2 + 6 * 3) / 4]}


async def test_large_deltas_are_clipped_without_overflow(create_job):
    job = await create_job(cohort_size=2, quorum=2, model={"w": [0, 0]}, clip_norm=5)
    await job.open_round()
    await job.report_updates(({"w": [30, 40]}, 3), ({"w": [3e38, -3e38]}, 1))
    expected = (3 * np.array([3, 4]) + np.array([5, -5]) / np.sqrt(2)) / 4
    assert (await job.wait_for_values(1))["w"] == pytest.approx(expected, abs=1e-6)


async def test_batch_norm_statistics_bypass_the_optimizer(create_job):
    model = {"bn.running_mean": [0], "bn.running_var": [0.01], "w": [1]}
    optimizer = AdamConfig(learning_rate=0.1, warmup_rounds=1)
    job = await create_job(cohort_size=2, quorum=2, model=model, optimizer=optimizer)
    await job.open_round()
    await job.report_updates(
        ({"bn.running_mean": [2], "bn.running_var": [-0.008], "w": [-2]}, 1),
        ({"bn.running_mean": [6], "bn.running_var": [-0.004], "w": [-6]}, 3),
    )
    values = await job.wait_for_values(1)
    assert values["bn.running_mean"] == [(2 + 6 * 3) / 4]
    assert values["bn.running_var"] == pytest.approx([0.01 - (0.008 + 0.004 * 3) / 4], abs=1e-6)
    # Adam's first step is the learning rate times the sign of the mean delta.
    assert values["w"] == pytest.approx([1 - 0.1], abs=1e-6)


async def test_sdk_runs_rounds_with_in_place_training_and_empty_devices(create_job):
    def create_training_function(increment, example_count):
        def train(model, settings):
            model["w"] += increment * settings["rate"]
            return TrainingResult(model, example_count)

        return train

    job = await create_job(3, 2, MODEL, training={"rate": 2}, max_version=2)
    functions = [create_training_function(*values) for values in [(1, 1), (3, 3), (45, 0)]]
    for version in (1, 2):
        results = await asyncio.gather(
            *(d.client.run_round(train) for d, train in zip(job.devices, functions, strict=True))
        )
        outcomes = [result.outcome for result in results]
        assert outcomes == [Outcome.ACCEPTED, Outcome.ACCEPTED, Outcome.DECLINED]
        assert await job.wait_for_values(version) == {"w": [100 + version * (2 + 6 * 3) / 4]}

    client = job.devices[0].client
    assert (await client.get_latest_version()).version == client.highest_version == 2
    with pytest.raises(RefusalError, match="job_finished"):
        await client.run_round(functions[0])


async def test_two_jobs_run_at_once_with_the_same_devices(create_job):
    first_job = await create_job(cohort_size=2, quorum=2, model=MODEL)
    second_job = await create_job(cohort_size=2, quorum=2, model={"v": [0, 10]})
    await asyncio.gather(first_job.open_round(), second_job.open_round())
    await asyncio.gather(
        first_job.report_updates(({"w": [2]}, 1), ({"w": [6]}, 3)),
        second_job.report_updates(({"v": [3, 0]}, 2), ({"v": [0, -3]}, 1)),
    )
    assert await first_job.wait_for_values(1) == {"w": [100 + (2 + 6 * 3) / 4]}
    assert await second_job.wait_for_values(1) == {"v": [3 * 2 / 3, 10 - 3 / 3]}
    job_ids = {status.job_id for status in await first_job.operator.list_jobs()}
    assert {first_job.job_id, second_job.job_id} <= job_ids
