"""The sample of a job's fleet, and its comparison with a cohort."""

import random
import tracemalloc
from types import SimpleNamespace

import pytest
from msgspec import structs

from rookfl.aggregator.checkin.fleet_sampler import FleetSampler
from rookfl.core.config import JobConfig
from rookfl.core.devices.selection import Candidate
from rookfl.core.quality.fleet_sample import (
    SAMPLE_SIZE,
    WINDOW_SECONDS,
    SampledDevice,
    list_underrepresented_groups,
)
from rookfl.core.quality.gate import list_gate_failures
from rookfl.core.records.quality import FleetEvaluation, FleetGroup
from rookfl.core.records.releases import Gate
from rookfl.node.routing import JobRouter
from rookfl.protocol.device import CheckIn
from rookfl.storage.state.fleet_summaries import (
    FleetSummary,
    add_check_ins,
    advance_summary,
    encode_summary,
)
from rookfl.storage.state.records import encode_record, get_max_value_size
from tests.unit.core.quality.gate_scores import LOWER, create_group, create_scores

JOB = SimpleNamespace(
    job_id="job",
    salt_digest="salt",
    config=JobConfig(stratum_attributes=("os",)),
    targeting=None,
    state="running",
    is_finished=False,
    max_period_seconds=0,
)


EMPTY_SUMMARY = FleetSummary("salt", 0.0, ())


def create_sampler(get_time=lambda: 0):
    view = SimpleNamespace(
        events=SimpleNamespace(job_listeners=[], listeners=[]),
        snapshot=SimpleNamespace(jobs={JOB.job_id: JOB}),
        clock=SimpleNamespace(get_time=get_time),
    )
    return FleetSampler(view, SimpleNamespace(get_job_key=lambda job: b"key"), JobRouter())


def report_check_ins(sampler):
    return sampler.report_check_ins("job", "salt", ["os"])


def test_device_counts_once_however_often_and_wherever_it_checks_in():
    samplers, rng = [create_sampler() for _ in range(3)], random.Random(0)
    for index in range(10_000):
        locale, check_in_count = ("en", 1) if index % 5 else ("es", 10)
        for sampler in rng.choices(samplers, k=check_in_count):
            sampler.record_check_in("job", str(index), CheckIn(locale))
    summary = add_check_ins(EMPTY_SUMMARY, list(map(report_check_ins, samplers)), 0)
    assert len(summary.check_ins) == SAMPLE_SIZE
    # The standard deviation is 0.012.
    share = sum(item.request.locale == "es" for item in summary.check_ins.values()) / SAMPLE_SIZE
    assert share == pytest.approx(0.2, abs=0.04)


def test_device_counts_for_one_to_two_windows():
    now = 0
    sampler = create_sampler(lambda: now)
    for window_count, expected in [(0, "a"), (0.9, "ab"), (1.8, "abc"), (2.1, "cd"), (4.2, "e")]:
        now = window_count * WINDOW_SECONDS
        sampler.record_check_in("job", expected[-1], CheckIn(app_version=expected[-1]))
        sample = report_check_ins(sampler).values()
        assert {item.request.app_version for item in sample} == set(expected)


def test_summary_keeps_the_last_check_in_until_it_expires():
    summary = EMPTY_SUMMARY
    for now, locale in [(5, "es"), (1, "en")]:
        sampler = create_sampler(lambda: now)  # noqa: B023
        sampler.record_check_in("job", "a", CheckIn(locale))
        summary = add_check_ins(summary, [report_check_ins(sampler)], 0)
    assert [item.request.locale for item in summary.check_ins.values()] == ["es"]
    assert add_check_ins(summary, [], 6).check_ins == {}


def test_sample_has_no_device_id_progress_or_unnamed_attribute():
    sampler = create_sampler()
    request = CheckIn("de", highest_version=7, attributes={"os": "ios", "battery": "9"})
    sampler.record_check_in("job", "secret-id", request)
    sample = report_check_ins(sampler)
    assert [item.request for item in sample.values()] == [CheckIn("de", attributes={"os": "ios"})]
    assert b"secret-id" not in encode_record(sample)
    assert sampler.report_check_ins("job", "salt of a deleted job", []) == {}


def test_summary_of_long_attribute_values_fits_its_key():
    sampler, rng = create_sampler(), random.Random(0)
    for index in range(SAMPLE_SIZE):
        request = CheckIn(attributes={"os": rng.randbytes(2000).hex()})
        sampler.record_check_in("job", str(index), request)
    summary = add_check_ins(EMPTY_SUMMARY, [report_check_ins(sampler)], 0)
    [(key, content)] = encode_summary("job", summary).items()
    assert get_max_value_size(key) / 4 < len(encode_record(content)) <= get_max_value_size(key)


@pytest.mark.parametrize("seed", range(20))
def test_summary_is_complete_if_it_covers_its_job_or_one_of_the_last_two_windows(seed):
    rng, is_new_job = random.Random(seed), seed % 2 == 0
    summary, minutes = structs.replace(EMPTY_SUMMARY, is_gapless=is_new_job), []
    loss_rate = rng.choice([0.02, 0.3, 0.6])
    for minute in range(1, 100):
        minutes.append(rng.random() > loss_rate)
        summary = advance_summary(summary, 60.0 * minute, ["a"], minutes[-1])
        wait_minutes = next(n for n in range(21) if sum([*minutes, *[True] * n][-40:]) >= 20)
        expected = 0 if is_new_job and all(minutes) else wait_minutes
        assert summary.compute_missing_seconds(60.0 * minute) == 60 * expected


def test_entry_takes_less_memory_than_the_largest_request_body():
    sampler, device_count = create_sampler(), 100
    tracemalloc.start()
    try:
        for index in range(device_count):
            request = CheckIn(attributes={f"a{number}": "vv" for number in range(260)})
            sampler.record_check_in("job", str(index), request)
        allocated_size = tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert allocated_size < 4096 * device_count


def test_small_group_of_the_fleet_has_no_name():
    members = [Candidate("en-US/0")] * 80
    others = [Candidate("en-GB/0")] * 18 + [Candidate("en-NZ/0")] * 2
    sample = [SampledDevice(profile) for profile in members + others]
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
