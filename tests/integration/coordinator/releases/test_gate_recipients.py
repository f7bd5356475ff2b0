"""A gate covers the devices that would get the release, whichever job they train."""

import asyncio
import contextlib

import pytest

from rookfl.client import Gate, RefusalError, TrainingResult
from rookfl.core.settings.targeting import TargetingConfig
from rookfl.protocol.evaluations import VersionReference
from testkit.jobs import Device
from testkit.waiting import WAIT_TIMEOUT_SECONDS

# A model has its loss for each of these locales.
LOCALES = "en-US", "en-GB", "de-DE"


@pytest.fixture
def create_paused_job(create_job):
    async def create(losses=(2, 2, 2), cohort_size=2, entry=None, locale=None):
        targeting = entry and TargetingConfig(entry.job_id, locales=(locale,))
        model = {"a": [0, 0], "b": list(losses)}
        job = await create_job(
            cohort_size, cohort_size, model, targeting=targeting, min_metric_group_size=2
        )
        await job.operator.pause_job(job.job_id)
        return job

    return create


@contextlib.asynccontextmanager
async def run_devices(entry, locales):
    """Two devices of each locale check in at `entry`. Yield the locales of those that score."""
    scored_locales = set()

    async def run_device(locale, index):
        client = Device(entry, f"{locale}-{index}").client
        client.locale = locale

        def score(model, _):
            scored_locales.add(locale)
            loss = float(model["b"][LOCALES.index(locale)])
            return TrainingResult(model, 1, metrics={"loss": loss})

        while True:
            result = await client.run_round(score)
            await asyncio.sleep(0 if result.receipt else 0.1)

    tasks = [asyncio.create_task(run_device(x, index)) for x in locales for index in range(2)]
    try:
        async with asyncio.timeout(2 * WAIT_TIMEOUT_SECONDS):
            yield scored_locales
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def release(job, source, **options):
    options = options or {"skip_gate": True}
    return await job.operator.release_version(job.job_id, 0, source_job_id=source.job_id, **options)


async def compare(job, candidate, baseline):
    models = (VersionReference(0, item.job_id) for item in (candidate, baseline))
    number = (await job.operator.start_evaluation(job.job_id, *models)).evaluation_id
    assert (await job.operator.wait_for_evaluation(job.job_id, number)).state == "completed"
    return number


async def test_gate_needs_the_devices_of_a_more_specific_job_without_a_release(create_paused_job):
    entry = await create_paused_job()
    english, british = [await create_paused_job(entry=entry, locale=x) for x in ("en", "en-GB")]
    candidate = await create_paused_job((1, 4, 2))
    async with run_devices(entry, ["en-US", "en-GB"]):
        with pytest.raises(RefusalError, match=r"more_specific_job has 50\.0% of the fleet"):
            await release(english, candidate, gate=Gate())
        await release(british, british)
        number = (await release(english, candidate, gate=Gate())).releases[-1].evaluation_id

    await english.operator.withdraw_release(english.job_id, 1)
    await british.operator.withdraw_release(british.job_id, 1)
    with pytest.raises(RefusalError, match="other devices would get the model"):
        await release(english, candidate, evaluation_id=number)


@pytest.mark.parametrize("is_training", [True, False])
async def test_gate_omits_the_devices_that_keep_another_release(create_paused_job, is_training):
    entry = await create_paused_job()
    german = await create_paused_job(entry=entry, locale="de")
    await release(german, german)
    if not is_training:
        await german.operator.stop_job(german.job_id)
    harmful, better = [await create_paused_job(losses) for losses in ((3, 2, 0), (1, 2, 9))]
    async with run_devices(entry, ["en-US", "de-DE"]) as scored_locales:
        with pytest.raises(RefusalError, match="loss is worse"):
            await release(entry, harmful, gate=Gate())
        await release(entry, better, gate=Gate())
        assert scored_locales == {"en-US"}

        best = await create_paused_job((0.5, 2, 1))
        number = await compare(entry, best, better)
        with pytest.raises(RefusalError, match=r"50\.0% of the evaluating devices get another"):
            await release(entry, best, evaluation_id=number)


async def test_comparison_from_before_a_change_of_targeting_is_refused(create_paused_job):
    entry = await create_paused_job()
    job = await create_paused_job(entry=entry, locale="en")
    candidate = await create_paused_job((1, 1, 9))
    async with run_devices(entry, ["en-US"]):
        number = await compare(job, candidate, job)
    targeting = {"entry_job": entry.job_id, "locales": ["en", "de"]}
    await job.operator.update_config(job.job_id, {"targeting": targeting})
    with pytest.raises(RefusalError, match="other devices would get the model"):
        await release(job, candidate, evaluation_id=number)


async def test_rollout_needs_a_comparison_with_a_later_release_that_it_replaces(create_paused_job):
    entry = await create_paused_job()
    job = await create_paused_job(entry=entry, locale="de")
    staged, best, worst = [await create_paused_job([loss] * 3) for loss in (1, 0.5, 3)]
    async with run_devices(entry, ["de-DE"]):
        await release(entry, entry)
        await release(job, staged, gate=Gate(), percentage=10)
        await job.operator.extend_rollout(job.job_id, 1, 20)
        for model in best, worst:
            await release(entry, model)
            if model is best:
                await compare(job, staged, model)
            with pytest.raises(RefusalError, match="would replace release"):
                await job.operator.extend_rollout(job.job_id, 1, 100)
        await compare(job, staged, worst)
        status = await job.operator.extend_rollout(job.job_id, 1, 100)
    assert status.releases[-1].percentage == 100


async def test_comparison_whose_round_had_another_targeting_is_refused(create_paused_job):
    entry = await create_paused_job()
    job = await create_paused_job(entry=entry, locale="en")
    candidate = await create_paused_job((1, 1, 9))

    async def set_locales(*locales):
        targeting = {"entry_job": entry.job_id, "locales": list(locales)}
        await job.operator.update_config(job.job_id, {"targeting": targeting})

    await set_locales("en", "de")
    models = (VersionReference(0, item.job_id) for item in (candidate, job))
    number = (await job.operator.start_evaluation(job.job_id, *models)).evaluation_id
    await set_locales("en")
    async with run_devices(entry, ["en-US", "de-DE"]) as scored_locales:
        assert (await job.operator.wait_for_evaluation(job.job_id, number)).state == "completed"
    assert scored_locales == {"en-US"}
    await set_locales("en", "de")
    with pytest.raises(RefusalError, match="other devices would get the model"):
        await release(job, candidate, evaluation_id=number)


@pytest.mark.parametrize("is_routed", [False, True])
async def test_rollout_is_refused_once_omitted_devices_lose_their_release(
    create_paused_job, is_routed
):
    entry = await create_paused_job()
    job = await create_paused_job(entry=entry, locale="en") if is_routed else entry
    british = await create_paused_job(entry=entry, locale="en-GB")
    candidate = await create_paused_job((1, 9, 2))
    await release(british, british)
    await release(british, await create_paused_job((2, 1, 2)), skip_gate=True, percentage=10)
    async with run_devices(entry, ["en-US", "en-GB"]) as scored_locales:
        await release(job, candidate, gate=Gate(), percentage=1)
    assert scored_locales == {"en-US"}

    # None of these changes adds a recipient.
    await british.operator.withdraw_release(british.job_id, 2)
    german = await create_paused_job(entry=entry, locale="de")
    await release(german, german)
    await job.operator.extend_rollout(job.job_id, 1, 2)

    await british.operator.withdraw_release(british.job_id, 3)
    with pytest.raises(RefusalError, match="devices that have not scored it"):
        await job.operator.extend_rollout(job.job_id, 1, 100)
    assert (await job.operator.get_job(job.job_id)).releases[-1].percentage == 2


async def read_digest(job, locale):
    client = Device(job, "phone").client
    client.locale = locale
    return (await client.get_release()).model.digest


@pytest.mark.parametrize("is_routed", [False, True])
async def test_withdrawal_serves_no_gated_model_to_omitted_devices(create_paused_job, is_routed):
    entry = await create_paused_job()
    job = await create_paused_job(entry=entry, locale="en") if is_routed else entry
    british = await create_paused_job((2, 1, 2), entry=entry, locale="en-GB")
    earlier = (await release(entry, entry)).releases[-1].model.digest
    await release(british, british)
    async with run_devices(entry, ["en-US", "en-GB"]):
        first = (await release(job, await create_paused_job((1.75, 3, 2)), gate=Gate())).releases[
            -1
        ]
        # No device gets the earlier release yet, so this gate needs no comparison with it.
        gated = (await release(job, await create_paused_job((1.5, 3, 2)), gate=Gate())).releases[-1]
        assert gated.evaluation_id == first.evaluation_id + 1

        await british.operator.withdraw_release(british.job_id, 1)
        assert await read_digest(entry, "en-GB") == earlier
        await british.operator.stop_job(british.job_id)
        await british.operator.delete_job(british.job_id)
        assert await read_digest(entry, "en-GB") == earlier
        assert await read_digest(entry, "en-US") == gated.model.digest
        if is_routed:
            assert await read_digest(job, "en-GB") == gated.model.digest

        sizes = dict.fromkeys(["cohort_size", "max_cohort_size", "quorum"], 4)
        await job.operator.update_config(job.job_id, sizes)
        # The first is better than the gated model, but worse than the one that en-GB gets.
        with pytest.raises(RefusalError, match="locale=en-gb is worse: it changes from 2 "):
            await release(job, await create_paused_job((0.5, 2.5, 2)), gate=Gate())
        status = await release(job, await create_paused_job((0.5, 1, 2)), gate=Gate())
    assert await read_digest(entry, "en-GB") == status.releases[-1].model.digest


async def test_new_route_serves_no_earlier_release(create_paused_job):
    entry, job = await create_paused_job(), await create_paused_job((3, 3, 3))
    for item in entry, job:
        await release(item, item)
    targeting = {"entry_job": entry.job_id, "locales": ["de"]}
    await job.operator.update_config(job.job_id, {"targeting": targeting})
    client = Device(entry, "phone").client
    client.locale = "de-DE"
    assert (await client.get_release()).job_id == entry.job_id
