"""A repeated base whose list the key holders refuse, because it nearly equals the lost one."""

import asyncio

import numpy as np
import pytest

from rookfl.client import TrainingResult
from rookfl.tensors import encode_tensors
from testkit.jobs import Job
from testkit.known_bugs import expect_bug, mark_known_bug
from testkit.secure_jobs import MODEL, SIZE, create_secure_config, decline_round, lose_sum
from testkit.waiting import WAIT_TIMEOUT_SECONDS

DEVICE_COUNT = 24


@pytest.fixture(scope="module")
def cluster(run_cluster):
    policy = {"min_effective_size": 2}
    with run_cluster(use_key_holders=True, holder_policy=policy) as shared_cluster:
        yield shared_cluster


async def retry_lost_sum(job, quorum):
    """Train the repeat with one changed weight. Return the status after the retry."""
    await job.create(create_secure_config(DEVICE_COUNT, quorum, max_version=2), MODEL)
    await lose_sum(job)
    _, declined = await decline_round(job)

    async def run_device(device, example_count):
        result = TrainingResult({"w": np.ones(SIZE)}, example_count, True)
        while True:
            await device.client.run_round(lambda *_: result)

    # The first device had one example in `lose_sum`.
    counts = [2, *(1 + index % 8 for index in range(DEVICE_COUNT - 1))]
    tasks = list(map(asyncio.create_task, map(run_device, job.devices, counts)))
    try:
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while True:
                status = await job.operator.get_job(job.job_id)
                rounds = [r for r in status.ended_rounds if r.round_id > declined.round_id]
                if status.state == "finished" or (len(rounds) > 1 and quorum == DEVICE_COUNT):
                    assert "differs from an earlier one" in rounds[0].abandon_reason
                    return status
                await asyncio.sleep(0.05)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


@pytest.mark.parametrize(("quorum", "update_count"), [(18, 18), (10, 19)])
async def test_refused_list_is_retried_with_fewer_devices(cluster, transport, quorum, update_count):
    job = Job(cluster, transport)
    await retry_lost_sum(job, quorum)
    assert (await job.wait_for_values(2))["w"] == pytest.approx([1] * SIZE, abs=0.003)
    assert len(await job.get_update_ids(2)) == update_count


@mark_known_bug("fleet-near-quorum-cannot-retrain-model")
async def test_fleet_of_one_quorum_continues_with_a_changed_weight(cluster, transport):
    status = await retry_lost_sum(Job(cluster, transport), DEVICE_COUNT)
    with expect_bug():
        assert status.state == "finished"


async def test_list_with_one_clipped_update_is_not_unmasked_twice(cluster, transport):
    job = Job(cluster, transport)
    settings = {"reject_outliers": False, "max_example_count": 1000}
    await job.create(create_secure_config(8, 4, **settings), MODEL)

    async def report_values(first_value, value):
        await job.open_round()
        await job.report_updates(*(({"w": [x] * SIZE}, 10) for x in [first_value] + [value] * 7))
        return (await job.wait_for_round_end())[1].abandon_reason

    for value in [0.1 / 3**index for index in range(6)]:
        assert await report_values(value, value) is None
    assert "1 updates exceed" in await report_values(8, value)
    await decline_round(job)
    assert "its clip norm" in await report_values(8, value)

    async def run_device(device):
        result = TrainingResult({"w": np.full(SIZE, 8.0)}, 10, True)
        while True:
            await device.client.run_round(lambda *_: result)

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(run_device(device)) for device in job.devices]
        base, values = [(await job.wait_for_values(version))["w"] for version in (7, 8)]
        for task in tasks:
            task.cancel()
    assert len(await job.get_update_ids(8)) == 6
    assert np.subtract(values, base) == pytest.approx(8, rel=0.01)


@pytest.mark.parametrize("change", ["controls", "metadata", "clip_norm", "training", "metrics"])
async def test_second_job_with_the_same_tensors_cannot_isolate_a_device(cluster, transport, change):
    model = {"w": np.random.default_rng(list(change.encode())).random(SIZE, np.float32)}

    async def run_job(device_count, metadata=None, **settings):
        job = Job(cluster, transport)
        config = create_secure_config(device_count, device_count, max_version=1, **settings)
        await job.create(config, encode_tensors(model, metadata))
        await job.open_round()
        names = ["w", "rookfl.control/w"] if config.control_variates else ["w"]
        await job.report_updates(*[({name: [-1] * SIZE for name in names}, 8)] * device_count)
        return (await job.wait_for_round_end())[1].abandon_reason or ""

    assert not await run_job(6)
    arguments = {
        "controls": {"device_count": 5, "control_variates": True},
        "metadata": {"device_count": 5, "metadata": {"format": "pt"}},
        "clip_norm": {"device_count": 6, "clip_norm": 2.0},
        "training": {"device_count": 6, "training": {"learning_rate": 0.05}},
        "metrics": {"device_count": 6, "metrics": {"loss": (0.0, 5.0)}},
    }
    assert "differs from an earlier one" in await run_job(**arguments[change])


async def retrain_after_rollback(job, clip_norm, norm_growth, max_norm=4):
    """Return the abandon reason of a normalized round that repeats the list of version 2.

    One norm is 0.5. The others are 2 to `max_norm`, times `norm_growth` from version 2 on.
    """
    generator = np.random.default_rng([clip_norm, norm_growth, max_norm])
    settings = {"adaptive_clipping": True, "clip_norm": float(clip_norm)}
    config = create_secure_config(DEVICE_COUNT, DEVICE_COUNT, **settings)
    await job.create(config, encode_tensors({"w": generator.random(SIZE, np.float32)}))
    directions = generator.laplace(size=(DEVICE_COUNT, SIZE))
    directions /= np.linalg.norm(directions, axis=1, keepdims=True)

    async def report_deltas(factor):
        norms = np.append(0.5, factor * np.linspace(2, max_norm, DEVICE_COUNT - 1))
        await job.open_round()
        await job.report_updates(*(({"w": row}, 8) for row in directions * norms[:, None]))
        return (await job.wait_for_round_end())[1].abandon_reason or ""

    assert not await report_deltas(1)
    assert not await report_deltas(norm_growth)
    assert not (await job.operator.get_manifest(job.job_id, 2)).plan.is_normalized
    await job.operator.roll_back_job(job.job_id, 1)
    return await report_deltas(norm_growth)


async def test_fleet_of_one_quorum_continues_after_a_rollback(cluster, transport):
    job = Job(cluster, transport)
    assert not await retrain_after_rollback(job, clip_norm=100, norm_growth=1)
    assert (await job.operator.get_manifest(job.job_id, 4)).plan.is_normalized


async def test_normalized_round_cannot_isolate_the_unclipped_device(cluster, transport):
    reason = await retrain_after_rollback(Job(cluster, transport), clip_norm=1, norm_growth=1)
    assert "differs from an earlier one" in reason


async def test_normalized_round_cannot_isolate_a_device_after_norms_rose(cluster, transport):
    reason = await retrain_after_rollback(Job(cluster, transport), clip_norm=100, norm_growth=2)
    assert "differs from an earlier one" in reason


async def test_normalized_round_cannot_isolate_the_device_with_another_norm(cluster, transport):
    job = Job(cluster, transport)
    reason = await retrain_after_rollback(job, clip_norm=100, norm_growth=1, max_norm=2)
    assert "differs from an earlier one" in reason


async def test_retry_of_a_normalized_round_does_not_repeat_the_earlier_sum(cluster, transport):
    """With the earlier list and clip norm, all devices whose data is unchanged would cancel."""
    job, generator = Job(cluster, transport), np.random.default_rng(38)
    config = create_secure_config(DEVICE_COUNT, 20, adaptive_clipping=True, clip_norm=100.0)
    model = {"w": generator.random(SIZE, np.float32), "bn.running_var": np.ones(4, np.float32)}
    await job.create(config, encode_tensors(model))
    rows = generator.laplace(size=(DEVICE_COUNT, SIZE))
    rows *= (np.linspace(2, 3.9, DEVICE_COUNT) / np.linalg.norm(rows, axis=1))[:, None]
    deltas = [{"w": row, "bn.running_var": np.full(4, 0.01)} for row in rows]

    async def report_deltas():
        await job.open_round()
        await job.report_updates(*((delta, 8) for delta in deltas))
        return (await job.wait_for_round_end())[1].abandon_reason or ""

    assert not await report_deltas()
    assert not await report_deltas()
    await job.operator.roll_back_job(job.job_id, 1)
    assert "its clip norm" in await report_deltas()

    async def run_device(device, delta):
        while True:
            await device.client.run_round(lambda *_: TrainingResult(dict(delta), 8, True))

    async with asyncio.TaskGroup() as group:
        tasks = list(map(group.create_task, map(run_device, job.devices, deltas)))
        await job.wait_for_values(4)
        for task in tasks:
            task.cancel()
    manifest = await job.operator.get_manifest(job.job_id, 4)
    assert (len(manifest.updates), manifest.plan.is_normalized) == (20, True)


@pytest.mark.parametrize(("clip_norm", "is_refused"), [(1000, False), (2, True)])
async def test_halves_of_a_list_need_its_clip_norm(cluster, transport, clip_norm, is_refused):
    model = encode_tensors({"w": np.random.default_rng(clip_norm).random(SIZE, np.float32)})

    async def run_job(example_counts, **settings):
        job = Job(cluster, transport)
        await job.create(create_secure_config(8, 8, max_version=1, **settings), model)
        await job.open_round()
        await job.report_updates(*(({"w": [-1] * SIZE}, count) for count in example_counts))
        return (await job.wait_for_round_end())[1].abandon_reason or ""

    assert not await run_job([8] * 8)
    assert not await run_job([7] * 4 + [1] * 4, clip_norm=float(clip_norm))
    reason = await run_job([1] * 4 + [7] * 4, clip_norm=float(clip_norm))
    assert "its clip norm" in reason if is_refused else not reason


@mark_known_bug("changed-data-isolates-device-in-equal-list")
async def test_equal_list_cannot_isolate_the_device_whose_data_changed(cluster, transport):
    job, values = Job(cluster, transport), np.random.default_rng(7).random(SIZE, np.float32)
    await job.create(create_secure_config(6, 6), encode_tensors({"w": values}))

    async def report_values(first_value):
        await job.open_round()
        await job.report_updates(*(({"w": [x] * SIZE}, 8) for x in [first_value] + [-1] * 5))
        return (await job.wait_for_round_end())[1].abandon_reason or ""

    assert not await report_values(-1)
    await job.operator.roll_back_job(job.job_id, 0)
    reason = await report_values(-2)
    with expect_bug():
        assert "differs from an earlier one" in reason
