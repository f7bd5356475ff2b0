"""The sample of a job's fleet, and its comparison with a cohort."""

import random
import tracemalloc
from types import SimpleNamespace

import pytest
from msgspec import structs

from rookfl.aggregator.checkin.census import MIN_EPOCH_SECONDS, FleetCensus
from rookfl.aggregator.checkin.census_backlog import CensusBacklog
from rookfl.core.config import JobConfig
from rookfl.core.devices.selection import Candidate
from rookfl.core.quality.census import (
    CENSUS_SAMPLE_SIZE,
    SampledDevice,
    list_underrepresented_groups,
    merge_samples,
)
from rookfl.core.quality.gate import list_gate_failures
from rookfl.core.records.quality import FleetEvaluation, FleetGroup
from rookfl.core.records.releases import Gate
from rookfl.protocol.device import CheckIn
from tests.unit.test_gate import LOWER, create_group, create_scores

JOB = SimpleNamespace(
    job_id="job",
    generation=0,
    config=JobConfig(stratum_attributes=("os",)),
    targeting=None,
    state="running",
    is_finished=False,
    max_period_seconds=0,
)


def create_census(get_time=lambda: 0):
    view = SimpleNamespace(
        events=SimpleNamespace(job_listeners=[], listeners=[]),
        snapshot=SimpleNamespace(jobs={JOB.job_id: JOB}),
        clock=SimpleNamespace(get_time=get_time),
    )
    return FleetCensus(view, SimpleNamespace(get_job_key=lambda job: b"key"), CensusBacklog(view))


def test_device_counts_once_however_often_and_wherever_it_checks_in():
    censuses, rng = [create_census() for _ in range(3)], random.Random(0)
    for index in range(10_000):
        locale, check_in_count = ("en", 1) if index % 5 else ("es", 10)
        for census in rng.choices(censuses, k=check_in_count):
            census.record_check_in("job", "job", str(index), CheckIn(locale))
    sample = merge_samples(
        {rank: SampledDevice(0, entry.request) for rank, entry in census.get_entries(JOB).items()}
        for census in censuses
    )
    assert len(sample) == CENSUS_SAMPLE_SIZE
    # The standard deviation is 0.012.
    share = sum(device.profile.locale == "es" for device in sample) / len(sample)
    assert share == pytest.approx(0.2, abs=0.04)


def test_device_counts_for_one_to_two_epochs():
    now = 0
    census = create_census(lambda: now)
    for epoch_count, expected_ids in [(0, "a"), (0.9, "ab"), (1.8, "abc"), (2.1, "cd"), (4.2, "e")]:
        now = epoch_count * MIN_EPOCH_SECONDS
        census.record_check_in("job", "job", expected_ids[-1], CheckIn())
        assert {entry.device_id for entry in census.get_entries(JOB).values()} == set(expected_ids)


def test_copies_between_aggregators_do_not_prolong_an_entry():
    now = 0
    census = create_census(lambda: now)
    for locale, change_count in [("en", 1), ("en", 0), ("es", 1)]:
        census.record_check_in("job", "job", "a", CheckIn(locale))
        assert len(census.take_changes()) == change_count
    for epoch_count, expected_locales in [(0.5, ["es"]), (0.9, ["es"]), (1.3, [])]:
        now, successor = epoch_count * MIN_EPOCH_SECONDS, create_census(lambda: now)  # noqa: B023
        for row in census.iterate_rows():
            successor.merge_row(row)
        census = successor
        assert [
            item.request.locale for item in census.get_entries(JOB).values()
        ] == expected_locales


def test_only_a_change_of_a_named_attribute_is_replicated():
    census = create_census()
    for system, battery, change_count in [("ios", "9", 1), ("ios", "8", 0), ("android", "8", 1)]:
        request = CheckIn(attributes={"os": system, "battery": battery})
        census.record_check_in("job", "job", "a", request)
        assert len(census.take_changes()) == change_count
        assert [item.request for item in census.get_entries(JOB).values()] == [request]


def test_entry_takes_less_memory_than_the_largest_request_body():
    census, device_count = create_census(), 100
    tracemalloc.start()
    try:
        for index in range(device_count):
            request = CheckIn(attributes={f"a{number}": "vv" for number in range(260)})
            census.record_check_in("job", "job", str(index), request)
        allocated_size = tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert allocated_size < 4096 * device_count


def test_small_group_of_the_fleet_has_no_name():
    members = [Candidate("en-US/0")] * 80
    others = [Candidate("en-GB/0")] * 18 + [Candidate("en-NZ/0")] * 2
    sample = [SampledDevice(0, profile) for profile in members + others]
    config = JobConfig(min_metric_group_size=3)
    assert list_underrepresented_groups(config, "job", members, sample) == [
        FleetGroup("locale=en-GB", 0.18, 0),
        FleetGroup("locale=other", 0.02, 0),
    ]


@pytest.mark.parametrize(
    ("fleet_share", "invited_count", "expected"),
    [(0.04, 10, ""), (0.05, 24, "app=2 has 5.0% of the fleet"), (0.05, 25, "app=2 is worse")],
)
def test_large_group_of_the_fleet_is_tested_or_refuses(fleet_share, invited_count, expected):
    scores = create_scores(LOWER, create_group(1, 2), (invited_count, invited_count, 0, 0))
    evaluation = FleetEvaluation(1, None, device_count=1000, metrics={"loss": scores})
    assert list_gate_failures(Gate(), evaluation, JobConfig()) == []
    groups = [FleetGroup("app=2", fleet_share, invited_count)]
    evaluation = structs.replace(evaluation, underrepresented_groups=groups)
    failures = "; ".join(list_gate_failures(Gate(), evaluation, JobConfig()))
    assert expected in failures
    assert bool(failures) == bool(expected)
