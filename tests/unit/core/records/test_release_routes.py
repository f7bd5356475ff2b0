"""The release and the number that a device gets through an entry job."""

import itertools
import random

import pytest
from msgspec import UNSET, structs

from rookfl.core.config import JobConfig
from rookfl.core.records import releases
from rookfl.core.records.provenance import Provenance
from rookfl.core.records.releases import Release, ReleasedModel
from rookfl.core.rounds.guard import flag_versions
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.release_recipients import collect_omissions
from rookfl.core.rounds.release_routes import assign_route, list_replaced_releases, route_release
from rookfl.core.rounds.release_withdrawals import find_withdrawal_conflict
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
    if provenance:
        release = assign_route({}, job, release, unix_time)
    return structs.replace(job, releases=releases.add_release(job.releases, release))


def withdraw_release(job, unix_time):
    history = releases.withdraw_release(job.releases, job.releases[-1].number, unix_time)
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


@pytest.mark.parametrize("seed", range(20))
def test_gate_baselines_are_the_releases_that_devices_lose(seed):
    generator, jobs = random.Random(seed), {"entry": create_job("entry")}
    conditions = [{"locales": (item,)} for item in ("en", "en-GB", "zh", "zh-Hans", "zh-TW")]
    conditions += [{"locales": ("en", "zh-Hant")}, {"min_app_version": "3"}]
    for index, keys in enumerate(generator.choices(conditions, k=6)):
        jobs[str(index)] = create_job(str(index), **keys)
    locales = "en_US", "en_GB", "zh_CN", "zh_TW", "zh_HK", "zh_Latn", "fr"
    devices = list(itertools.product("abcdefgh", locales, "23"))

    def list_models():
        entry = jobs["entry"]
        return [
            route_release(entry, jobs.values(), device_id, 0, DeviceProfile(*profile)).release.model
            for device_id, *profile in devices
        ]

    for unix_time in range(1, 15):
        job, before = generator.choice(list(jobs.values())), list_models()
        baselines = {item.model for item in list_replaced_releases(jobs, job)}
        jobs[job.job_id] = add_release(job, unix_time)
        changed = (old for old, new in zip(before, list_models(), strict=True) if old != new)
        assert baselines == {model for model in changed if model and model.job_id != job.job_id}


@pytest.mark.parametrize("seed", range(20))
def test_gated_release_reaches_only_the_devices_that_it_reached_at_first(seed):
    generator, jobs = random.Random(seed), {"entry": create_job("entry")}
    conditions = [{"locales": (item,)} for item in ("en", "en-GB", "zh", "zh-Hant", "zh-TW")]
    conditions += [{"locales": ("en-GB", "fr")}, {"locales": ("zh", "zh-TW")}]
    conditions += [{"min_app_version": "3"}, {"experiment": "rate", "arm": (0, 50)}]
    for index, keys in enumerate(generator.choices(conditions, k=5)):
        jobs[str(index)] = create_job(str(index), **keys)
    locales = "en_US", "en_GB", "zh_CN", "zh_TW", "zh_HK", "fr", "de"
    devices, recipients = list(itertools.product("abcd", locales, "23")), {}

    def read_releases(jobs):
        entry = jobs["entry"]
        return [
            route_release(entry, jobs.values(), device_id, 0, DeviceProfile(*profile))
            for device_id, *profile in devices
        ]

    for unix_time in range(1, 25):
        job = generator.choice(list(jobs.values()))
        last = releases.get_last_release(job.releases)
        if last.model and generator.random() < 0.5:
            jobs[job.job_id] = withdraw_release(job, unix_time)
        else:
            job = add_release(job, unix_time)
            *earlier, release = job.releases
            expected = [item.release.model for item in read_releases(jobs | {job.job_id: job})]
            recipients[release.model] = [model == release.model for model in expected]
            release = structs.replace(release, omissions=collect_omissions(jobs, job, release))
            jobs[job.job_id] = structs.replace(job, releases=(*earlier, release))
            assert [item.release.model for item in read_releases(jobs)] == expected
        for index, (job_id, release, _) in enumerate(read_releases(jobs)):
            if release.model:
                assert recipients[release.model][index]
                assert release in releases.list_reachable_releases(jobs[job_id].releases)


def test_omissions_of_many_languages_and_a_staged_release_are_exact():
    locales = [f"{a}-{b}" for a in ("de", "en") for b in ("DE", "CH", "GB", "FR")]
    jobs = {item: add_release(create_job(item, locales=(item,)), 1) for item in locales}
    jobs["fr"] = add_release(create_job("fr", locales=("fr",)), 1, percentage=50)
    entry = add_release(create_job("entry"), 2)
    omissions = collect_omissions(jobs, entry, entry.releases[0])
    assert len(omissions) == 2
    release = structs.replace(entry.releases[0], omissions=omissions)
    gated = structs.replace(entry, releases=(release,))
    for device_id, locale in itertools.product("abcdefgh", ["fr", "zh", *locales]):
        profile = DeviceProfile(locale)
        is_omitted = route_release(entry, jobs.values(), device_id, 0, profile).job_id != "entry"
        assert (route_release(gated, (), device_id, 0, profile).release.model is None) == is_omitted


def test_withdrawal_returns_omitted_devices_to_no_flagged_release():
    german = add_release(create_job("de", locales=("de",)), 1)
    entry = add_release(add_release(create_job("entry"), 2), 3)
    first, last = entry.releases
    last = structs.replace(last, omissions=collect_omissions({"de": german}, entry, last))
    entry = structs.replace(entry, releases=(first, last))
    arguments = german, german.releases[0], withdraw_release(german, 4).releases
    assert find_withdrawal_conflict({"entry": entry, "de": german}, *arguments) is None
    jobs = {"entry": flag_versions(entry, 2, 2), "de": german}
    assert "release 1 of job 'entry', which the guard" in find_withdrawal_conflict(jobs, *arguments)


def test_gate_baselines_include_staged_releases_and_partial_routes():
    entry = add_release(add_release(create_job("entry"), 1), 2, percentage=50)
    arms = [create_job(str(a), experiment="rate", arm=(a, a + 50)) for a in (0, 50)]
    jobs = {job.job_id: job for job in (entry, add_release(arms[0], 3), arms[1])}

    def list_versions(job):
        return [item.model.version for item in list_replaced_releases(jobs, job)]

    assert list_versions(create_job("de", locales=("de",))) == [3, 1, 2]
    assert [list_versions(arm) for arm in arms] == [[], [1, 2]]


def test_stopped_arm_is_a_gate_baseline_until_none_of_the_devices_gets_it():
    arm = add_release(create_job("arm", experiment="rate", arm=(0, 50)), 1)
    jobs = {"arm": structs.replace(arm, requested_state="stopped")}
    entry = create_job("entry")
    for unix_time, targeting in enumerate([TargetingConfig(min_app_version="3"), UNSET], 2):
        assert list_replaced_releases(jobs, entry) == [*arm.releases]
        model = ReleasedModel("entry", unix_time, str(unix_time), 1)
        draft = Release(0, model, provenance=Provenance(), targeting=targeting)
        history = releases.add_release(entry.releases, assign_route(jobs, entry, draft, unix_time))
        entry = structs.replace(entry, releases=history)
    assert list_replaced_releases(jobs, entry) == []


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


@pytest.mark.parametrize("release_count", [1, 2])
def test_new_job_with_the_id_of_a_deleted_route_has_higher_numbers(release_count):
    entry, profile = create_job("entry"), DeviceProfile("de")
    deleted = create_job("de", locales=("de",))
    job = add_release(structs.replace(deleted, salt="new"), 9)
    for unix_time in range(release_count):
        deleted = add_release(deleted, unix_time)
    highest = route_release(entry, [deleted], "a", 0, profile).device_number
    assert route_release(entry, [job], "a", highest, profile).device_number > highest
