"""The most specific locale decides between the routes of one entry job."""

import itertools

import pytest

from rookfl.coordinator.leader.fleet_groups import describe_fleet
from rookfl.core.config import JobConfig, TargetingConfig
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.quality import OTHER_ROUTE_CAUSE
from rookfl.core.rounds.transitions import create_job
from rookfl.node.routing import JobRouter
from rookfl.protocol.device import CheckIn
from rookfl.storage.state.fleet_summaries import SampledCheckIn


def create_route(job_id, *locales, **keys):
    config = JobConfig(targeting=TargetingConfig("entry", locales=locales, **keys))
    return create_job(job_id, "", config, VersionRecord(0, 0, "", "", 0, None, None), 0)


def create_request(locale, **fields):
    return CheckIn(locale=locale, routed_round_ids={}, can_evaluate=True, **fields)


@pytest.mark.parametrize("job_ids", list(itertools.permutations("abc")))
def test_region_precedes_script_and_script_precedes_language(job_ids):
    language, script, region = job_ids
    router = JobRouter()
    for job in (
        create_route(language, "zh", "en-GB"),
        create_route(script, "zh-Hant", "en"),
        create_route(region, "zh-TW", min_app_version="2"),
    ):
        router.update_routes(job.job_id, None, job)
    expected = {"zh-CN": language, "zh-HK": script, "zh_TW": region, "de": "entry"}
    expected |= {"en-GB": language, "en-US": script}
    for locale, job_id in expected.items():
        request = create_request(locale, app_version="2")
        assert router.route_check_in("entry", "device", request)[0] == job_id
    old_app = create_request("zh-TW", app_version="1")
    assert router.route_check_in("entry", "device", old_app)[0] == script
    assert sorted(router.list_routed_job_ids("entry")) == ["a", "b", "c"]


def test_group_of_countries_matches_only_itself():
    router = JobRouter()
    for job in (create_route("419", "es-419"), create_route("es", "es")):
        router.update_routes(job.job_id, None, job)
    for locale, job_id in {"es_419": "419", "es-AR": "es"}.items():
        assert router.route_check_in("entry", "device", create_request(locale))[0] == job_id


def test_fleet_of_a_language_omits_the_devices_of_a_region():
    jobs = {"en": create_route("en", "en"), "en-gb": create_route("en-gb", "en-GB")}
    check_ins = {
        rank: SampledCheckIn(0, False, create_request(locale))
        for rank, locale in enumerate(["en-US", "en-GB", "en-US", "en-GB", "en-AU"])
    }
    # Until "en-gb" has a release, its devices would get that of "en", which cannot invite them.
    for job_id, expected, expected_omitted in [
        ("en", ["en-au", "en-us", "en-us"], ["en-gb"] * 2),
        ("en-gb", ["en-gb"] * 2, []),
    ]:
        locales = {None: [], OTHER_ROUTE_CAUSE: []}
        for device in describe_fleet(jobs, jobs[job_id], check_ins):
            locales[device.omission_cause].append(device.profile.stratum[:5])
        assert (sorted(locales[None]), locales[OTHER_ROUTE_CAUSE]) == (expected, expected_omitted)
