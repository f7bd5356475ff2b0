"""Devices that name one job, and get the releases of its routes."""

from rookfl.core.settings.targeting import TargetingConfig
from testkit.jobs import Device, decode_values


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
