"""The release and the number that a device gets through an entry job."""

import random

import pytest
from msgspec import UNSET, structs

from rookfl.core.config import JobConfig
from rookfl.core.records import releases
from rookfl.core.records.provenance import Provenance
from rookfl.core.records.releases import Release, ReleasedModel
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.release_routes import route_release
from rookfl.core.settings.targeting import DeviceProfile, TargetingConfig
from tests.unit.aggregator.test_check_in_decision import RECORD

ROUTES = {"en": "en", "en-gb": "en-GB", "de": "de"}
LOCALES = {"en_US": ["en"], "en_GB": ["en-gb", "en"], "de_AT": ["de"], "fr": []}


def create_job(job_id, **conditions):
    targeting = TargetingConfig("entry", **conditions) if conditions else None
    config = JobConfig(targeting=targeting)
    return Job(
        job_id=job_id,
        salt="",
        config=config,
        recent_versions=[RECORD],
        selecting_round=None,
        cohort_size=1,
    )


def add_release(job, unix_time, percentage=100, provenance=Provenance()):  # noqa: B008
    model = ReleasedModel(job.job_id, unix_time, f"{job.job_id}{unix_time}", 1)
    release = Release(0, model, unix_time, percentage, provenance=provenance)
    return structs.replace(job, releases=releases.add_release(job.releases, release))


def withdraw_release(job, unix_time):
    fallback = next(iter(releases.list_fallbacks(job.releases)), None)
    history = releases.withdraw_release(job.releases, job.releases[-1].number, unix_time, fallback)
    return structs.replace(job, releases=history)


@pytest.mark.parametrize("seed", range(20))
def test_number_rises_exactly_when_the_served_release_changes(seed):
    generator = random.Random(seed)
    jobs = {job_id: create_job(job_id, locales=(locale,)) for job_id, locale in ROUTES.items()}
    jobs["entry"] = create_job("entry")
    locales = {str(index): generator.choice(list(LOCALES)) for index in range(6)}
    seen = dict.fromkeys(locales, (0, ("entry", 0)))
    for step in range(1, 150):
        job = generator.choice(list(jobs.values()))
        last, action = releases.get_last_release(job.releases), generator.random()
        if action < 0.3:
            locales[generator.choice(list(locales))] = generator.choice(list(LOCALES))
        elif action < 0.65 and last.model:
            job = withdraw_release(job, step)
        elif action < 0.68:
            history = releases.skip_release_numbers(job.releases, 18 * 10**14 + 7919**2 * step)
            job = structs.replace(job, releases=history)
        else:
            is_staged = last.percentage == 100 and generator.random() < 0.3
            job = add_release(job, step, 50 if is_staged else 100)
        jobs[job.job_id] = job
        for device_id, locale in locales.items():
            highest, previous = seen[device_id]
            profile = DeviceProfile(locale)
            routed = route_release(jobs["entry"], jobs.values(), device_id, highest, profile)
            direct = {
                job_id: releases.select_release(jobs[job_id].releases, job_id, device_id)
                for job_id in (*LOCALES[locale], "entry")
            }
            expected_id = next((key for key, item in direct.items() if item.model), "entry")
            assert routed[:2] == (expected_id, direct[expected_id])
            identity = routed.job_id, routed.release.number
            assert highest <= routed.device_number < 2**53
            assert (routed.device_number == highest) == (identity == previous)
            seen[device_id] = routed.device_number, identity


def test_routes_apply_app_versions_and_ignore_earlier_apps_and_releases():
    entry = add_release(create_job("entry"), 1)
    new_apps = add_release(create_job("new", min_app_version="3"), 2)
    stored = add_release(create_job("de", locales=("de",)), 3, provenance=UNSET)
    arm = add_release(create_job("arm", experiment="rate", arm=(0, 100)), 1)

    def get_job_id(*profile, jobs=(new_apps, stored)):
        return route_release(entry, jobs, "device", 0, DeviceProfile(*profile)).job_id

    assert [get_job_id("de", "2.9"), get_job_id("de", "3.0")] == ["entry", "new"]
    assert [get_job_id(jobs=[arm]), get_job_id("de", jobs=[arm])] == ["entry", "arm"]


def test_withdrawal_in_a_finished_job_does_not_displace_its_successor():
    old = add_release(add_release(create_job("old", locales=("de",)), 1), 2)
    jobs = withdraw_release(old, 4), add_release(create_job("new", locales=("de",)), 3)
    assert route_release(create_job("entry"), jobs, "a", 0, DeviceProfile("de")).job_id == "new"


def test_cluster_that_lacks_a_routed_release_is_behind():
    entry, profile = create_job("entry"), DeviceProfile("de")
    before = add_release(create_job("de", locales=("de",)), 1)
    highest = route_release(entry, [add_release(before, 2)], "a", 10**12, profile).device_number
    assert route_release(entry, [before], "a", highest, profile).device_number == highest - 1
