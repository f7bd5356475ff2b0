import itertools
import random

import pytest
from msgspec import structs

from rookfl.core.devices.slots import (
    SLOT_LIFETIME_SECONDS,
    Pacing,
    PeriodChange,
    SlotSet,
    derive_slot_key,
    find_steered_slots,
)
from rookfl.core.quality.fleet_sample import SAMPLE_SIZE
from rookfl.core.rounds.steering import PeriodController, estimate_device_count, estimate_idle_count
from testkit.known_bugs import expect_bug, mark_known_bug
from testkit.pacing_model import PacingModel, compute_shares

JOB_KEY = b"job key"
COHORT_SIZE = 60
DEVICE_COUNT = 8000


def list_slots(device_id, pacing, start_time, end_time):
    """Return the time of each slot, by its tag."""
    times, time = {}, start_time
    while (
        time := find_steered_slots(derive_slot_key(JOB_KEY, device_id), pacing, time).next_time
    ) < end_time:
        time += 1e-6
        slots = find_steered_slots(derive_slot_key(JOB_KEY, device_id), pacing, time)
        assert slots.last_time == pytest.approx(time, abs=1e-5)
        times[slots.tag] = round(time, 3)
    return times


def count_slots(pacing, start_time, end_time, device_count=1000):
    return sum(len(list_slots(str(i), pacing, start_time, end_time)) for i in range(device_count))


@pytest.mark.parametrize("period_seconds", [0.3, 7, 1300, 40_000])
def test_devices_have_one_slot_per_period(period_seconds):
    count = count_slots(Pacing(period_seconds), 5000, 5000 + 4 * period_seconds)
    assert count == pytest.approx(4 * 1000, rel=0.03)


def test_longer_period_only_cancels_slots():
    rng = random.Random(0)
    for device_id in map(str, range(50)):
        periods = sorted(rng.uniform(10, 500) for _ in range(2))
        shorter, longer = (list_slots(device_id, Pacing(period), 0, 2000) for period in periods)
        assert longer.items() <= shorter.items()
        assert max(b - a for a, b in itertools.pairwise(shorter.values())) <= 2 * periods[0]


def test_decrease_applies_only_after_the_slot_that_a_device_was_told():
    pacing, early_count = Pacing(10, (PeriodChange(0, 1000),)), 0
    for device_id in map(str, range(500)):
        wake_time = find_steered_slots(
            derive_slot_key(JOB_KEY, device_id), Pacing(1000), 0
        ).next_time
        early_count += len(list_slots(device_id, pacing, 0, wake_time - 0.001))
        window = wake_time + 0.001, wake_time + 50
        assert list_slots(device_id, pacing, *window) == list_slots(device_id, Pacing(10), *window)
    assert early_count == 0


def test_slot_set_keeps_a_tag_for_the_lifetime_of_its_slot_and_then_drops_it():
    slots = SlotSet()
    for now in range(1, 1000):
        assert slots.add_tags([now, now, max(1, now - int(SLOT_LIFETIME_SECONDS)), 0], now) == {now}
    assert slots.intersect_tags([0, 600, 700, 1000]) == {700}


def test_rounds_get_their_devices_and_polling_gains_nothing():
    model = PacingModel(COHORT_SIZE)
    model.add_devices("polite", DEVICE_COUNT, 300, session_seconds=3600)
    model.add_devices("polling", DEVICE_COUNT // 20, 300, poll_seconds=20)
    # The first round opens after its prefetch of 20 s, and the others follow every 7 s.
    assert model.run(1420)["rounds"] >= 198
    counts = model.run(1400)
    assert counts["rounds"] == 200
    assert compute_shares(counts)["polling"] < 1.1


def test_end_of_an_arrival_needs_no_decrease_that_polling_could_exploit():
    model = PacingModel(2 * COHORT_SIZE, round_seconds=5.5)
    model.add_devices("polite", 2 * DEVICE_COUNT * 9 // 10, 300)
    model.add_devices("polling", 2 * DEVICE_COUNT // 10, 300, poll_seconds=40)
    model.run(300)
    period_seconds = model.job.pacing.period_seconds
    assert compute_shares(model.run(300))["polling"] < 1.1
    assert model.job.pacing.period_seconds > period_seconds / 2


def test_rounds_keep_their_pace_while_the_fleet_shrinks_to_a_quarter():
    model = PacingModel(COHORT_SIZE)
    model.add_devices("polite", DEVICE_COUNT // 4, 60)
    model.run(600)
    for _ in range(30):
        model.remove_devices(len(model.devices) // 22)
        assert model.run(140)["rounds"] == 20


CDN_CASES = [pytest.param(False, marks=mark_known_bug("sleeping-devices-delay-rounds")), True]


@pytest.mark.parametrize("has_cdn", CDN_CASES)
def test_rounds_keep_half_their_pace_after_most_of_the_fleet_leaves_at_once(has_cdn):
    model = PacingModel(COHORT_SIZE, has_cdn=has_cdn)
    model.add_devices("polite", 9000, 60)
    model.run(900)
    assert model.run(70)["rounds"] == 10
    model.remove_devices(8000)
    model.run(35)
    with expect_bug():
        assert model.run(70)["rounds"] >= 5


@pytest.mark.parametrize("has_cdn", CDN_CASES)
def test_rounds_regain_half_their_pace_once_an_overload_ends(has_cdn):
    model = PacingModel(COHORT_SIZE, round_seconds=70, has_cdn=has_cdn)
    model.add_devices("polite", 3000, 60)
    model.run(1200)
    model._round_seconds = 7
    model.run(35)
    with expect_bug():
        assert model.run(70)["rounds"] >= 5


def test_storm_adds_few_candidates_and_its_departure_costs_no_sleeping_device_its_slot():
    model = PacingModel(5 * COHORT_SIZE)
    model.add_devices("polite", 40_000, 60)
    model.run(300)
    period_seconds = model.job.pacing.period_seconds
    model.add_devices("storm", 120_000, 30)
    counts = model.run(35)
    assert model.job.pacing.period_seconds > 2.5 * period_seconds
    # With the whole lifetime of their slots, a quarter of the storm would be candidates.
    assert counts["candidates"] < 0.08 * 120_000
    model.remove_devices(120_000, "storm")
    assert model.run(70)["rounds"] >= 9


def test_arriving_fleet_has_few_spare_candidates_and_delays_no_round():
    model = PacingModel(1500, round_seconds=5.5, prefetch_seconds=8, round_sigma=0.12)
    model.add_devices("polite", 60_000, 90, leaves_after_round=True, is_replaced_late=True)
    model.run(12)
    assert model.job.pacing.period_seconds > 10
    counts = model.run(78)
    assert counts["rounds"] >= 13
    assert counts["candidates"] < 1.45 * 1500 * counts["rounds"]


def test_period_follows_the_idle_devices_although_overloaded_nodes_show_no_excess():
    job, generator, ranks = PacingModel(6000).job, random.Random(0), {}
    controller = PeriodController(job, 0.0)
    for now in range(1, 21):
        # 2,700 new devices a second, of whose slots the nodes see only the demand.
        ranks |= {generator.random(): True for _ in range(2700)}
        controller.idle_count = estimate_idle_count(job, [ranks], now)
        slots = [(0.1, job.pacing.period_seconds)] * 1250
        job = structs.replace(job, pacing=controller.update_pacing(job, slots, 1.0, now))
    assert job.pacing.period_seconds == pytest.approx((54_000 - 6000) / 1250, rel=0.2)
    assert estimate_idle_count(job, [dict.fromkeys(ranks, False)], now) == 0


@pytest.mark.parametrize("is_undercounted", [False, True])
def test_period_falls_only_for_a_shortage_that_no_overload_explains(is_undercounted):
    job = structs.replace(PacingModel(6000).job, pacing=Pacing(1000))
    controller, slots = PeriodController(job, 0.0), [(0.1, 1000)] * 2000
    pacing = controller.update_pacing(job, slots, 1.0, 4.0, is_undercounted=is_undercounted)
    assert (pacing.period_seconds == 1000) == is_undercounted


def test_paused_job_has_few_check_ins_and_resumes_within_a_minute():
    model = PacingModel(COHORT_SIZE)
    model.add_devices("polite", DEVICE_COUNT // 4, 60)
    model.run(600)
    running_count = model.run(700)["connections"]
    assert running_count < 2 * 100 * COHORT_SIZE
    model.set_state("paused")
    model.run(3000)
    assert model.run(700)["connections"] < running_count / 4
    model.set_state("running")
    assert model.run(60)["rounds"] >= 1
    model.run(300)
    assert model.run(140)["rounds"] == 20


def test_job_with_a_short_deadline_gathers_a_cohort_within_it_after_a_pause():
    model = PacingModel(COHORT_SIZE, prefetch_seconds=1)
    config = structs.replace(model.job.config, deadline_seconds=15)
    model.job = structs.replace(model.job, config=config)
    model.add_devices("polite", 10 * COHORT_SIZE, 5)
    model.run(200)
    model.set_state("paused")
    model.run(600)
    model.set_state("running")
    assert model.run(config.deadline_seconds + 1)["rounds"] >= 1


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("device_count", [130, 300])
def test_short_pause_does_not_slow_a_small_fleet(device_count, has_failover):
    model = PacingModel(COHORT_SIZE, prefetch_seconds=1)
    model.add_devices("polite", device_count, 5)
    model.run(200)
    model.set_state("paused")
    if has_failover:
        model.replace_leader()
    model.run(5)
    model.set_state("running")
    # Without a pause, 10 rounds open in this time.
    assert model.run(70)["rounds"] >= 9


def test_period_settles_although_arrivals_follow_earlier_retry_windows():
    model = PacingModel(300, round_seconds=11, prefetch_seconds=15)
    model.add_devices("polite", 5000, 30, leaves_after_round=True, is_replaced_late=True)
    model.run(240)
    counts = [model.run(33)["connections"] for _ in range(20)]
    # Three rounds need 900 devices.
    assert 900 < min(counts) <= max(counts) < 3 * 900


@pytest.mark.parametrize("device_count", [1, 1023, 1024, 5000, 200_000])
def test_device_count_is_estimated_from_overlapping_samples(device_count):
    generator = random.Random(device_count)
    ranks = [generator.random() for _ in range(device_count)]
    parts = ranks[::2], ranks[1::2], ranks[::3]
    samples = [rank for part in parts for rank in sorted(part)[:SAMPLE_SIZE]]
    tolerance = 0 if device_count < SAMPLE_SIZE else 0.1
    assert estimate_device_count(samples) == pytest.approx(device_count, rel=tolerance)
