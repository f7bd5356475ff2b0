"""Devices that name one job, and get the releases of its routes."""

import asyncio
from functools import partial

import pytest

from rookfl.client import AsyncDeviceClient, Gate, RefusalError, RetryableError, TrainingResult
from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job
from rookfl.core.settings.targeting import TargetingConfig
from testkit.jobs import Device, decode_values
from testkit.operations import delete_job, run_command


async def test_device_gets_the_release_of_its_route_under_rising_numbers(create_job):
    entry, jobs = await create_job(1, 1), {}
    for value, locale in enumerate(["en", "en-GB", "de"]):
        targeting = TargetingConfig(entry.job_id, locales=(locale,))
        jobs[locale] = job = await create_job(
            1, 1, {"a": [0, 0], "b": [value]}, targeting=targeting
        )
        await job.operator.release_version(job.job_id, 0, skip_gate=True)
    await entry.operator.release_version(entry.job_id, 0, skip_gate=True)
    await entry.operator.stop_job(jobs["de"].job_id)
    client, numbers = Device(entry, "phone").client, []

    async def fetch_value(locale):
        client.locale = locale
        reply = await client.get_release()
        assert (await client.get_release()).release == reply.release
        assert reply.job_release == 1
        numbers.append(reply.release)
        return decode_values(await client.download_model(reply.model))["b"][0]

    locales = ["fr", "de_DE", "en_US", "en_GB", "fr", "en_GB"]
    assert [await fetch_value(locale) for locale in locales] == [10, 2, 0, 1, 10, 1]
    await entry.operator.withdraw_release(jobs["en-GB"].job_id, 1)
    assert await fetch_value("en_GB") == 0
    assert numbers == sorted(set(numbers)) and numbers[0] == 1


async def test_withdrawal_names_the_job_whose_same_files_its_devices_return_to(create_job):
    entry = await create_job(1, 1)
    german, french = [
        await create_job(1, 1, targeting=TargetingConfig(entry.job_id, locales=(locale,)))
        for locale in ("de", "fr")
    ]
    for job in (entry, german, french):
        await job.operator.release_version(job.job_id, 0, skip_gate=True)
    output = await run_command(german, "release", "withdraw", german.job_id, "--release=1")
    assert f"files from job {entry.job_id}, as release 1" in output
    assert french.job_id not in output


async def test_gate_compares_with_the_release_of_the_route_that_it_replaces(create_job):
    entry = await create_job(1, 1, {"a": [0, 0], "b": [1]})
    targeting = TargetingConfig(entry.job_id, locales=("de",), min_app_version="9")
    # No evaluation accepts this route's tensor names.
    exempt = await create_job(1, 1, {"c": [0]}, targeting=targeting)
    await exempt.operator.release_version(exempt.job_id, 0, skip_gate=True)
    await exempt.operator.stop_job(exempt.job_id)
    targeting = TargetingConfig(entry.job_id, locales=("de",))
    options = {"targeting": targeting, "min_metric_group_size": 2}
    job = await create_job(2, 1, {"a": [0, 0], "b": [3]}, **options)
    worse, better = [await create_job(1, 1, {"a": [0, 0], "b": [loss]}) for loss in (2, 0.5)]
    await job.operator.pause_job(job.job_id)
    await entry.operator.release_version(entry.job_id, 0, skip_gate=True)

    async def score_models(device):
        device.client.locale = "de_DE"
        while True:
            await device.client.run_round(
                lambda model, _: TrainingResult(model, 1, metrics={"loss": float(model["b"][0])})
            )

    tasks = [asyncio.create_task(score_models(device)) for device in job.devices]
    try:
        release = partial(job.operator.release_version, job.job_id, 0)
        with pytest.raises(RefusalError, match="loss is worse"):
            await release(source_job_id=worse.job_id, gate=Gate())
        status = await release(source_job_id=better.job_id, gate=Gate(), has_quantized_copy=True)
        assert status.releases[-1].model.job_id == better.job_id
    finally:
        for task in tasks:
            task.cancel()


async def test_devices_of_a_route_wait_for_its_restore(create_job, tmp_path):
    entry = await create_job(1, 1)
    german, french = [
        await create_job(1, 1, targeting=TargetingConfig(entry.job_id, locales=(locale,)))
        for locale in ("de", "fr")
    ]
    for job in (german, entry):
        await job.operator.release_version(job.job_id, 0, skip_gate=True)
        await back_up_job(job.operator, job.job_id, tmp_path)
    for job in (german, french, entry):
        await delete_job(job)

    async def get_job_id(locale):
        arguments = entry.cluster.device_urls, entry.job_id, entry.devices[0].token, entry.transport
        client = AsyncDeviceClient(*arguments, locale=locale, retry_timeout_seconds=0)
        return (await client.get_release()).job_id

    arguments = "backup", "restore", str(tmp_path), entry.job_id, "--serve-release=1"
    output = await run_command(entry, *arguments)
    with pytest.raises(RetryableError, match="is not restored"):
        await get_job_id("de")
    assert f"Restore job {german.job_id} next" in output and french.job_id not in output
    assert await get_job_id("fr") == entry.job_id
    await restore_job(entry.operator, german.job_id, tmp_path, served_release=1)
    assert await get_job_id("de") == german.job_id

    for job in (german, entry):
        await delete_job(job)
    assert "next" not in await run_command(entry, *arguments, "--withdraw-missing-releases")
    assert await get_job_id("de") == entry.job_id


async def test_withdrawal_in_the_entry_job_names_a_route_with_the_same_files(create_job):
    entry = await create_job(1, 1)
    german = await create_job(1, 1, targeting=TargetingConfig(entry.job_id, locales=("de",)))
    for job in (entry, german):
        await job.operator.release_version(
            job.job_id, 0, source_job_id=entry.job_id, skip_gate=True
        )
    output = await run_command(entry, "release", "withdraw", entry.job_id, "--release=1")
    assert f"from job {german.job_id}, as release 1" in output
