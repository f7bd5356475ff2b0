"""A secure job's devices compare models through masked sums on a real cluster."""

import asyncio
import signal

import pytest

from rookfl.client import Outcome, TrainingResult
from rookfl.core.records.releases import Gate
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.protocol.device import MASKED_ENCODINGS
from rookfl.protocol.errors import RefusalError
from rookfl.storage.state.records import decode_job
from testkit.device_process import enroll_processes, read_events, start_device_process
from testkit.jobs import Job, encode_values
from testkit.regressions import is_paused, train_until
from testkit.secure_jobs import create_secure_config
from testkit.waiting import WAIT_TIMEOUT_SECONDS, poll_until
from tests.programs import build_kotlin_client

METRICS = {"loss": (0.0, 10.0)}


@pytest.fixture(scope="module")
def cluster(run_cluster):
    with run_cluster(use_key_holders=True) as shared_cluster:
        yield shared_cluster


@pytest.fixture
def job(cluster, transport):
    return Job(cluster, transport)


def create_model(loss):
    return encode_values({"loss": [loss] * 64})


async def create_job(job, device_count, quorum=None, **settings):
    settings = {"metrics": METRICS, "min_metric_group_size": 1, "max_version": 1} | settings
    config = create_secure_config(device_count, quorum or device_count, **settings)
    await job.create(config, create_model(4))


async def run_round(devices, offsets):
    """A device's loss is the model's first value plus its offset. Training subtracts 1."""

    def create_function(offset):
        def train(model, settings):
            metrics = {"loss": float(model["loss"][0]) + offset}
            return TrainingResult({"loss": model["loss"] - 1}, 5, metrics=metrics)

        return train

    pairs = zip(devices, offsets, strict=True)
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS / 2):
        results = await asyncio.gather(*(d.client.run_round(create_function(x)) for d, x in pairs))
    return [result.outcome for result in results]


async def wait_for_scores(job, evaluation_id=1):
    result = await job.operator.wait_for_evaluation(job.job_id, evaluation_id, WAIT_TIMEOUT_SECONDS)
    return result.metrics["loss"]


async def test_gate_compares_each_locale_and_a_device_scores_a_model_once(job):
    await create_job(job, 8, 4, max_cohort_size=8)
    for index, device in enumerate(job.devices):
        device.set_locale("en" if index < 4 else "hi")
    offsets = [0, 0, 1, 1, 2, 2, 3, 3]
    await run_round(job.devices, offsets)
    await job.wait_for_values(1)
    await job.operator.start_evaluation(job.job_id, 1, 0)

    assert await run_round(job.devices, offsets) == [Outcome.ACCEPTED] * 8

    scores = await wait_for_scores(job)
    assert scores.overall.baseline.mean == pytest.approx(5.5, abs=1e-4)
    assert scores.overall.difference.mean == pytest.approx(-1, abs=0.01)
    assert scores.locales["hi"].baseline.mean == pytest.approx(6.5, abs=1e-4)
    gate = {"gate": Gate(min_locale_share=1), "evaluation_id": 1}
    status = await job.operator.release_version(job.job_id, 1, **gate)
    assert status.releases[-1].evaluation_id == 1

    await job.operator.start_evaluation(job.job_id, create_model(2), 0)
    assert await run_round(job.devices, offsets) == [Outcome.REFUSED] * 8
    await job.operator.cancel_evaluation(job.job_id, 2)


async def test_pool_of_a_rare_locale_takes_part_of_the_largest_one(job):
    # A slice needs 19 expected reports, so the pool lacks 14.5, and "en" can spare 21.
    await create_job(job, 89, min_metric_group_size=10)
    for index, device in enumerate(job.devices):
        device.set_locale("en" if index < 80 else "hi")
    await job.operator.start_evaluation(job.job_id, create_model(3), 0)

    assert await run_round(job.devices, [0] * 80 + [2] * 9) == [Outcome.ACCEPTED] * 89

    scores = await wait_for_scores(job)
    large, pool = scores.locales["en"], scores.locales["other"]
    assert large.baseline.mean == pytest.approx(4, abs=1e-3)
    assert pool.baseline.mean == pytest.approx(4 + 2 * 9 / pool.device_count, abs=1e-3)
    assert large.device_count + pool.device_count == 89


async def test_private_result_has_noise_and_survives_the_loss_of_a_holder(job):
    await create_job(job, 4, privacy=PrivacyConfig(1000, 1e-3, 1), clip_norm=8.0)
    await run_round(job.devices, [0] * 4)
    await job.wait_for_values(1)
    job.replace_devices()
    name = job.cluster.key_holder_names[2]
    await asyncio.to_thread(job.cluster.stop_node, name, signal.SIGKILL)
    differences = []
    for evaluation_id in 1, 2:
        await job.operator.start_evaluation(job.job_id, create_model(1), 0)
        assert await run_round(job.devices, [0] * 4) == [Outcome.ACCEPTED] * 4
        differences.append((await wait_for_scores(job, evaluation_id)).overall.difference.mean)
        scored = job.devices
        job.replace_devices()
    await asyncio.to_thread(job.cluster.start_node, name)
    await asyncio.to_thread(job.cluster.wait_until_ready)

    # The noise has a standard deviation of 0.1.
    assert differences == pytest.approx([-3, -3], abs=0.6)
    assert abs(differences[0] - differences[1]) > 1e-5
    await job.operator.start_evaluation(job.job_id, 1)
    assert await run_round(scored, [0] * 4) == [Outcome.REFUSED] * 4
    await job.operator.cancel_evaluation(job.job_id, 3)


async def test_evaluation_before_the_first_round_spends_the_budget(job):
    await create_job(job, 4, privacy=PrivacyConfig(1000, 1e-3, 10), clip_norm=8.0)
    await job.operator.pause_job(job.job_id)
    assert (await job.operator.get_job(job.job_id)).latest.privacy.spent_epsilon == 0
    await job.operator.start_evaluation(job.job_id, 0)
    assert await run_round(job.devices, [0] * 4) == [Outcome.ACCEPTED] * 4
    await wait_for_scores(job)
    account = (await job.operator.get_job(job.job_id)).latest.privacy
    assert account.spent_round_count == 0
    assert 990 < account.spent_epsilon <= 1000


@pytest.mark.parametrize("is_erased", [False, True])
async def test_finished_private_job_invites_no_device_that_has_trained(job, is_erased):
    settings = {"clip_norm": 8.0, "max_version": None, "max_cohort_size": 4}
    settings |= {"privacy_audit_seconds": 0} if is_erased else {}
    await create_job(job, 4, privacy=PrivacyConfig(1000, 1e-3, 2), **settings)
    trained = []
    for version in 1, 2:
        await run_round(job.devices, [0] * 4)
        if is_erased and version == 2:
            # The job has finished, so the erasure of the sum may precede the verification.
            await job.operator.wait_for_version(job.job_id, version, WAIT_TIMEOUT_SECONDS)
            await job.operator.verify_version(job.job_id, version)
        else:
            await job.wait_for_values(version)
        trained += job.devices
        job.replace_devices()
    if is_erased:
        await poll_until(
            lambda: job.operator.get_backup(job.job_id),
            lambda backup: decode_job(backup.job_record).is_privacy_state_erased,
        )
    await job.operator.start_evaluation(job.job_id, 2)
    waiting = asyncio.create_task(run_round(trained, [0] * 8))
    try:
        # Without the filter, these devices fill the cohort meanwhile.
        await asyncio.sleep(3)
        assert (await job.operator.get_job(job.job_id)).active_round is None
        assert await run_round(job.devices, [0] * 4) == [Outcome.ACCEPTED] * 4
        result = await job.operator.wait_for_evaluation(job.job_id, 1, WAIT_TIMEOUT_SECONDS)
        assert (result.state, result.abandoned_round_count) == ("completed", 0)
    finally:
        waiting.cancel()
        await asyncio.gather(waiting, return_exceptions=True)


@pytest.mark.parametrize("is_harmed", [True, False])
async def test_guard_tests_a_rise_of_the_loss_on_masked_scores(job, is_harmed):
    start = 1000.0 + is_harmed
    config = create_secure_config(4, 4, min_metric_group_size=2)
    await job.create(config, {"b": [start] * 64})
    offsets = [0.0]

    def get_loss(value):
        # Without harm, the devices' text changes, and both versions get the same loss.
        offsets.append(value - start)
        return 6 if (offsets[-1] if is_harmed else max(offsets)) > 1.5 else 1

    def is_done(status):
        has_result = any(round_.phase == "evaluated" for round_ in status.ended_rounds)
        return has_result and (is_paused(status) if is_harmed else not status.unconfirmed_alert)

    status = await train_until(job, is_done, get_loss)

    assert (await job.operator.get_evaluation(job.job_id, 1)).is_check
    if is_harmed:
        assert status.regression.last_good_version == 1
        assert status.regression.value == pytest.approx(6, abs=0.01)
    else:
        assert (status.state, status.regression) == ("running", None)
    await job.operator.stop_job(job.job_id)


async def test_app_that_cannot_mask_scores_is_not_invited(job, monkeypatch):
    await create_job(job, 1)
    await run_round(job.devices, [0])
    await job.wait_for_values(1)
    await job.operator.start_evaluation(job.job_id, 1)
    client = job.devices[0].client
    monkeypatch.setattr(client, "_list_encodings", lambda: tuple(MASKED_ENCODINGS))
    with pytest.raises(RefusalError, match="job_finished"):
        await client.check_in(can_evaluate=True)
    await job.operator.cancel_evaluation(job.job_id, 1)


async def test_kotlin_device_masks_its_scores(job, tmp_path):
    await create_job(job, 1, metrics=METRICS | {"accuracy": (0.0, 1.0), "f1": (0.0, 1.0)})
    await job.operator.start_evaluation(job.job_id, create_model(1.5), create_model(7))
    command = [*build_kotlin_client(), "rookfl.TestDeviceKt"]
    token, variables = enroll_processes(job.cluster)
    arguments = command, job.job_id, job.cluster.device_urls, token, tmp_path
    async with start_device_process(*arguments, variables=variables) as process:
        events = await read_events(process)

    assert [event["event"] for event in events].count("accepted") == 2
    metrics = (await job.operator.get_evaluation(job.job_id, 1)).metrics
    scores = metrics["loss"].overall
    assert (scores.candidate.mean, scores.baseline.mean) == pytest.approx((1.5, 7), abs=1e-4)
    assert metrics["accuracy"].counts["all"].invalid_count == 1
    assert metrics["f1"].counts["all"].absent_count == 1
