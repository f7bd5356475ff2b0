"""Secure rounds on a real cluster: results, refusals, selection and what operators see."""

import asyncio
from functools import partial

import numpy as np
import pytest
from msgspec import json

from rookfl.cli.job.status import print_job
from rookfl.client import AsyncDeviceClient, Outcome, RefusalError, TrainingResult
from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job
from rookfl.core.config import SecureAggregationConfig
from rookfl.core.records.outliers import OutlierCount
from rookfl.core.records.rounds import Phase
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.core.settings.targeting import TargetingConfig
from rookfl.node.key_holders.client import open_key_holder_client
from rookfl.protocol.device import MASKED_ENCODING, MASKED_ENCODINGS, CheckIn
from rookfl.protocol.secure.reports import read_update_id
from testkit.deployment import run_rookfl
from testkit.jobs import Device, Job, create_config, encode_values, list_update_ids, send_request
from testkit.operations import delete_job
from testkit.regressions import get_text, train_until
from testkit.secure_jobs import (
    MODEL,
    SIZE,
    create_secure_config,
    create_updates,
    publish_round,
    wait_for_blocked_reason,
)
from testkit.waiting import WAIT_TIMEOUT_SECONDS
from tests.integration.node.observation import scrape_samples, sum_samples
from tests.integration.operators import create_named_client

TWO_SLICES = SecureAggregationConfig(slice_count=2, bit_count=24)


@pytest.fixture(scope="module")
def cluster(run_cluster):
    policy = {"min_slice_update_count": 2}
    with run_cluster(use_key_holders=True, holder_policy=policy) as shared_cluster:
        yield shared_cluster


@pytest.fixture
def create_job(cluster, transport):
    async def create_secure_job(cohort_size, quorum, model=MODEL, **changes):
        job = Job(cluster, transport)
        await job.create(create_secure_config(cohort_size, quorum, **changes), model)
        return job

    return create_secure_job


async def send_report(device, content, **headers):
    headers = {"Rookfl-Update-Id": read_update_id(content) or "0" * 32} | headers
    return await device.send_upload(content, headers)


async def test_versions_are_the_weighted_means_and_hold_no_measurement(create_job, capsys):
    job = await create_job(5, 3)
    for version in (1, 2, 3):
        await publish_round(job, version, update_count=4)

    manifest = await job.operator.get_manifest(job.job_id, 3)
    assert len(manifest.secure.signatures) >= 3
    assert {(entry.norm, entry.scale, entry.density) for entry in manifest.updates} == {(0, 0, 0)}
    print_job(await job.operator.get_job(job.job_id), as_json=False)
    assert "secure aggregation (1 slice, 24 or 32 bits per value)" in capsys.readouterr().out
    assert "Secure aggregation" in await get_text(job, f"/dashboard/content?job={job.job_id}")


async def test_invalid_uploads_are_refused_and_leave_no_residue(create_job):
    job = await create_job(3, 3)
    device, other, _ = await job.open_round()
    updates = create_updates(3)
    content = await device.mask_values(updates[0][0])

    def flip_byte(index):
        return content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :]

    for body, headers, status, code, message_part in [
        (encode_values(MODEL), {}, 400, "malformed_update", "not a masked report"),
        (content[:-1], {}, 400, "truncated_body", "bytes"),
        (content + bytes(2**16), {}, 413, "oversized_body", "a masked report"),
        (flip_byte(200), {}, 400, "malformed_update", "CRC-32"),
        (flip_byte(len(content) - 99), {}, 400, "malformed_update", "checksum"),
        (content, {"Rookfl-Example-Count": "2"}, 400, "malformed_update", "weight"),
        (content, {"Rookfl-Update-Id": "1" * 32}, 400, "malformed_update", "update ID"),
        (content, {"Rookfl-Metrics": '{"loss": 1}'}, 400, "invalid_request", "Rookfl-Metrics"),
    ]:
        (await send_report(device, body, **headers)).assert_refusal(status, code, message_part)
    (await send_report(other, content)).assert_refusal(400, "malformed_update", "another device")

    await publish_round(job, 1, is_open=True)


async def test_repeated_uploads_count_once(create_job):
    job = await create_job(2, 2)
    first, second = await job.open_round()
    contents = [await first.mask_values({"w": [1] * SIZE}) for _ in range(2)]
    replies = await asyncio.gather(*(send_report(first, content) for content in contents * 2))
    accepted_ids = {reply.json["update_id"] for reply in replies if reply.status == 200}
    receipt = await second.upload_values({"w": [1] * SIZE})

    assert np.allclose((await job.wait_for_values(1))["w"], 1, atol=0.2)
    assert await job.get_update_ids(1) == sorted([*accepted_ids, receipt.update_id])


async def test_attempt_below_the_quorum_is_retried_by_the_same_devices(create_job):
    job = await create_job(3, 3)
    await job.open_round()
    await job.report_updates(*create_updates(2))
    assert "the quorum is 3" in (await job.wait_for_round_end())[1].abandon_reason
    await publish_round(job, 1)


async def test_round_stays_open_until_every_slice_has_its_minimum(create_job):
    job = await create_job(32, 4, secure_aggregation=TWO_SLICES, goal_count=4)
    slices = [[], []]
    for device in await job.open_round():
        slices[device.assignment.secure.slice_index].append(device)

    async def upload_values(devices):
        return await asyncio.gather(*(d.upload_values({"w": [1] * SIZE}) for d in devices))

    receipts = await upload_values(slices[0][:3] + slices[1][:1])
    await asyncio.sleep(1)
    assert (await job.operator.get_job(job.job_id)).active_round.phase is Phase.OPEN
    receipts += await upload_values(slices[1][1:2])
    assert np.allclose((await job.wait_for_values(1))["w"], 1, atol=0.2)
    assert await job.get_update_ids(1) == list_update_ids(receipts)


async def test_list_that_the_holders_would_refuse_is_never_endorsed(create_job):
    job = await create_job(32, 4, secure_aggregation=TWO_SLICES)
    job.devices = sorted(await job.open_round(), key=lambda d: d.assignment.secure.slice_index)
    await job.report_updates(*create_updates(4))
    reason = (await job.wait_for_round_end())[1].abandon_reason
    assert "slice 1 has 0 updates; min_slice_update_count is 2" in reason

    await job.open_round()
    receipts = await job.report_updates(*[({"w": [1] * SIZE}, 1)] * 32)
    await job.wait_for_values(1)
    assert await job.get_update_ids(1) == list_update_ids(receipts)


async def test_quorum_below_the_slices_minimum_blocks_the_job(create_job):
    job = await create_job(3, 3, secure_aggregation=TWO_SLICES)
    opening = asyncio.create_task(job.open_round())
    await wait_for_blocked_reason(job, "need 2 updates in each of 2 slices, and quorum is 3")
    await job.operator.update_config(job.job_id, {"secure_aggregation": {"slice_count": 1}})
    await opening
    await publish_round(job, 1, is_open=True)


async def test_devices_without_support_or_a_bound_key_are_not_selected(create_job):
    job = await create_job(2, 2)
    job.is_secure = False
    url = f"{job.cluster.device_urls[0]}/v1/jobs/{job.job_id}/check-in"
    for token, encodings in [(Device(job, "a").token, MASKED_ENCODING), (job.devices[0].token, "")]:
        body = f'{{"encodings": ["{encodings}"]}}'.encode()
        reply = await send_request(job.transport, "POST", url, token, body=body)
        assert reply.json["status"] == "rejected"
    await publish_round(job, 1)


async def test_app_without_exact_values_is_refused_by_every_secure_job(create_job):
    job = await create_job(2, 2)
    other = await create_job(1, 1, secure_aggregation=None)

    async def check_in(*other_job_ids):
        url = f"{job.cluster.device_urls[0]}/v1/jobs/{job.job_id}/check-in"
        body = json.encode(CheckIn(encodings=(MASKED_ENCODING,), other_job_ids=other_job_ids))
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while True:
                reply = await send_request(job.transport, "POST", url, token, body=body)
                if reply.json.get("status") not in ("rejected", "pending"):
                    return reply
                await asyncio.sleep(0.05)

    token = Device(job, "old-app").token
    for other_job_ids in [(), ("unknown",)]:
        (await check_in(*other_job_ids)).assert_refusal(400, "invalid_request", "update the app")
    assert (await check_in(other.job_id)).json["job_id"] == other.job_id


async def test_statistics_of_any_magnitude_are_exact(create_job):
    job = await create_job(2, 2, model=MODEL | {"bn.running_var": [1e-6, 1e6]})
    await job.open_round()
    await job.report_updates(*[({"w": [0.1] * SIZE, "bn.running_var": [1e-7, 1e5]}, 1)] * 2)
    variances = (await job.wait_for_values(1))["bn.running_var"]
    assert variances == pytest.approx([1.1e-6, 1.1e6], rel=1e-6, abs=0)


async def test_old_masking_app_stays_with_the_entry_job(create_job):
    entry = await create_job(1, 1, secure_aggregation=None)
    routed = await create_job(2, 2, targeting=TargetingConfig(entry_job=entry.job_id))
    url = f"{entry.cluster.device_urls[0]}/v1/jobs/{entry.job_id}/check-in"
    body = json.encode(CheckIn(encodings=(MASKED_ENCODING,), routed_round_ids={}))
    token, reply = Device(routed, "old-app").token, None
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while reply is None or reply.json.get("status") in ("rejected", "pending"):
            await asyncio.sleep(0.05)
            reply = await send_request(entry.transport, "POST", url, token, body=body)
    assert reply.json.get("job_id") == entry.job_id


async def test_outlier_is_counted_by_its_cause_alone(create_job):
    model = {"w": np.random.default_rng(0).normal(size=SIZE).tolist()}
    job = await create_job(3, 2, model=model)
    faulty, *others = await job.open_round()

    def train(weights, settings):
        return TrainingResult({"w": 2 * weights["w"]}, 1)

    assert (await faulty.client.run_round(train)).error.code == "outlier_update"
    for device in others:
        await device.upload_values({"w": [0.01] * SIZE})
    await job.wait_for_values(1)
    (outlier,) = (await job.operator.get_manifest(job.job_id, 1)).outliers
    assert (outlier.cause, outlier.norm, outlier.base_projection) == ("weights", 0, None)


@pytest.mark.parametrize(("app_version", "is_published"), [("1.0", True), ("2.0", False)])
async def test_only_the_app_version_that_set_the_limits_lifts_them(
    create_job, app_version, is_published
):
    job = await create_job(20, 20)

    async def run_round(version, delta):
        result = TrainingResult({"w": delta}, 1, True)
        for device in job.devices:
            arguments = job.cluster.device_urls, job.job_id, device.token, job.transport
            device.client = AsyncDeviceClient(*arguments, app_version=version, secure=device.secure)
        results = await asyncio.gather(
            *(
                device.client.complete_assignment(device.assignment, lambda *_: result)
                for device in await job.open_round()
            )
        )
        return {item.outcome for item in results}, (await job.wait_for_round_end())[1]

    assert (await run_round("1.0", np.pad(np.ones(16), (0, SIZE - 16))))[0] == {Outcome.ACCEPTED}
    noise = np.random.default_rng(0).normal(0, 0.1, SIZE)
    _, ended = await run_round(app_version, noise)
    assert ended.outlier_counts == (OutlierCount(app_version, "density", 20),)
    _, ended = await run_round(app_version, noise)
    assert (ended.phase is Phase.PUBLISHED) == is_published


async def test_non_finite_update_is_counted_once_per_ticket(create_job):
    async def count_errors():
        samples = await scrape_samples(job.cluster, job.transport, job.cluster.device_urls)
        return sum_samples(samples, "rookfl_request_errors_total", code="non_finite_update")

    job = await create_job(5, 2)
    initial_count = await count_errors()
    faulty, other, *_ = await job.open_round()
    update = TrainingResult({"w": np.full(SIZE, np.nan)}, 1, True)
    for _ in range(2):
        result = await faulty.client.complete_assignment(faulty.assignment, lambda *_: update)
        assert result.outcome is Outcome.DECLINED
    await other.abort_update()
    assert await count_errors() == initial_count + 1


async def test_regression_guard_alerts_on_the_masked_metrics(create_job):
    job = await create_job(2, 2, model={"b": [0] * SIZE}, min_metric_group_size=2)
    for device in job.devices:
        # An installed app, which cannot mask its scores.
        device.client._list_encodings = lambda: tuple(MASKED_ENCODINGS)
    status = await train_until(job, lambda s: s.unconfirmed_alert, lambda b: 1 if b < 1.5 else 6)
    assert (status.state, status.regression) == ("running", None)
    assert status.unconfirmed_alert.previous_version == 1
    assert "[secure_aggregation]" in status.unconfirmed_alert.cause
    evaluation = (await job.operator.get_manifest(job.job_id, 3)).evaluation
    assert evaluation["loss"].mean == pytest.approx(6)


async def test_private_job_adds_noise_to_the_unmasked_sum(create_job):
    privacy = PrivacyConfig(5, 1e-8, round_count=1)
    job = await create_job(3, 3, privacy=privacy, clip_norm=2.0, max_example_count=1)
    await job.open_round()
    receipts = await job.report_updates(*[({"w": [1] * SIZE}, 1)] * 3)
    values = (await job.wait_for_values(1))["w"]

    assert np.std(values) > 0.5, "without noise, every value would be 2 / sqrt(SIZE)"
    assert await job.get_update_ids(1) == list_update_ids(receipts)
    assert (await job.operator.get_job(job.job_id)).state == "finished"


async def test_holders_erase_the_keys_of_a_round_however_it_ends(create_job, cluster):
    job = await create_job(3, 3)

    async def wait_for_erasure():
        for key in job.devices[0].assignment.secure.descriptor.attempt_keys:
            async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
                while True:
                    status = await key_holders.fetch_status(key.holder_index)
                    if key.encryption_key not in status.encryption_keys:
                        break
                    await asyncio.sleep(0.05)

    config = cluster.read_node_config(cluster.coordinator_names[0])
    async with open_key_holder_client(config) as key_holders:
        await publish_round(job, 1)
        await wait_for_erasure()
        for end_round in (partial(job.operator.roll_back_job, version=0), job.operator.stop_job):
            job.replace_devices()
            await job.open_round()
            await job.devices[0].upload_values({"w": [1] * SIZE})
            await end_round(job.job_id)
            await wait_for_erasure()


async def test_no_route_takes_a_device_to_a_plain_upload(create_job):
    job = await create_job(2, 2)
    config = create_config(2, 2, targeting=TargetingConfig(entry_job=job.job_id, locales=("de",)))
    with pytest.raises(RefusalError, match=r"has \[secure_aggregation\], so job .* needs it too"):
        await Job(job.cluster, job.transport).create(config)
    with pytest.raises(RefusalError, match="cannot be added or removed"):
        await job.operator.update_config(job.job_id, {"secure_aggregation": None})


async def test_routed_device_skips_the_evaluation_of_its_plain_entry_job(cluster, transport):
    entry, routed = Job(cluster, transport), Job(cluster, transport)
    await entry.create(create_config(1, 1), MODEL)
    targeting = TargetingConfig(entry_job=entry.job_id, locales=("de",))
    await routed.create(create_secure_config(2, 2, targeting=targeting), MODEL)
    await entry.operator.start_evaluation(entry.job_id, 0)
    url = f"{cluster.device_urls[0]}/v1/jobs/{entry.job_id}/check-in"
    request = CheckIn(
        "de", encodings=tuple(MASKED_ENCODINGS), can_evaluate=True, routed_round_ids={}
    )

    async def wait_for_assignment(device):
        while True:
            reply = await send_request(
                transport, "POST", url, device.token, body=json.encode(request)
            )
            if reply.json["status"] == "assigned":
                return reply.json["job_id"], bool(reply.json["secure"])
            await asyncio.sleep(0.05)

    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        results = await asyncio.gather(*map(wait_for_assignment, routed.devices))
    assert results == [(routed.job_id, True)] * 2


async def test_frozen_tensors_and_control_variates_are_masked_too(create_job):
    model = MODEL | {"frozen": [7] * 10}
    job = await create_job(2, 2, model=model, frozen_tensors=("frozen",), control_variates=True)

    def train(weights, settings):
        return TrainingResult({name: tensor + 1 for name, tensor in weights.items()}, 1)

    await asyncio.gather(*(device.client.run_round(train) for device in job.devices))
    values = await job.wait_for_values(1)
    assert values["frozen"] == model["frozen"]
    assert np.allclose(values["w"], 1, atol=0.2)


@pytest.mark.parametrize("lost_count", [0, 1])
async def test_restored_job_verifies_and_continues(create_job, tmp_path, lost_count):
    # Every round has the same deltas, so they equal version 1 and would count as uploaded weights.
    job = await create_job(3, 3, reject_outliers=False)
    await publish_round(job, 1)
    await back_up_job(job.operator, job.job_id, tmp_path)
    if lost_count:
        await publish_round(job, 2)
    await delete_job(job)

    status = await restore_job(job.operator, job.job_id, tmp_path)
    assert (await job.operator.verify_version(job.job_id, 1)).is_rederived
    await job.operator.resume_job(job.job_id)
    if lost_count:
        job.replace_devices()
    await publish_round(job, status.latest.version + 1)


async def test_only_an_administrator_reads_a_sum(create_job):
    job = await create_job(3, 3)
    await publish_round(job, 1)
    digest = (await job.operator.get_version(job.job_id, 1)).sum_digest
    trainer = (await create_named_client(job, "trainer"))[2]
    with pytest.raises(RefusalError, match="needs the role administrator"):
        await trainer.get_blob(job.job_id, 1, digest)
    assert await trainer.get_manifest(job.job_id, 1)
    assert await job.operator.get_blob(job.job_id, 1, digest)


async def test_fixed_clip_norm_that_is_too_coarse_is_refused_before_any_device_trains(create_job):
    with pytest.raises(RefusalError, match="set adaptive_clipping = true"):
        await create_job(3, 3, max_example_count=1000)
    job = await create_job(3, 3, reject_outliers=False)
    with pytest.raises(RefusalError, match="set adaptive_clipping = true"):
        await job.operator.update_config(job.job_id, {"max_example_count": 1000})
    updates = [({"w": [1e-4] * SIZE}, 8)] * 3
    await job.open_round()
    await job.report_updates(*updates)
    base = (await job.wait_for_values(1))["w"]

    opening = asyncio.create_task(job.open_round())
    await wait_for_blocked_reason(job, "lower clip_norm to 20")
    await job.operator.update_config(job.job_id, {"clip_norm": 20})
    await opening
    await job.report_updates(*updates)
    step = np.subtract((await job.wait_for_values(2))["w"], base)
    assert np.linalg.norm(step - 1e-4) < 0.01 * np.linalg.norm(step)
    assert len((await job.operator.get_job(job.job_id)).ended_rounds) == 2


async def test_range_that_devices_would_round_too_coarsely_is_refused(create_job):
    metrics = {"loss": (0, 1e9)}
    with pytest.raises(RefusalError, match=r"metrics.loss is \[0, 1e\+09\]"):
        await create_job(5, 3, metrics=metrics)
    job = await create_job(5, 3)
    with pytest.raises(RefusalError, match=r"metrics.loss is \[0, 1e\+09\]"):
        await job.operator.update_config(job.job_id, {"metrics": metrics})


async def test_mean_does_not_favor_a_small_locale(create_job, monkeypatch):
    # The devices' random factors would give the mean a standard deviation of 0.005.
    monkeypatch.setattr("rookfl.core.secure.tail._METRIC_JITTER", 0)
    job = await create_job(100, 100, correct_dropout=True)
    for index, device in enumerate(job.devices):
        device.set_locale("de-DE" if index < 20 else "en-US")

    def train(loss, model, settings):
        return TrainingResult({name: x + 1 for name, x in model.items()}, 1, metrics={"loss": loss})

    devices = zip(job.devices, [4] * 20 + [2] * 80, strict=True)
    await asyncio.gather(*(item.client.run_round(partial(train, loss)) for item, loss in devices))
    await job.wait_for_values(1)
    mean = (await job.operator.get_manifest(job.job_id, 1)).evaluation["loss"].mean
    assert mean == pytest.approx(0.2 * 4 + 0.8 * 2, abs=0.001)
    assert all(row.is_uncorrected for row in await job.operator.list_metrics(job.job_id))
    assert "(uncorrected)" in await run_rookfl(
        "job", "metrics", job.job_id, f"--cluster={job.cluster.directory}"
    )
