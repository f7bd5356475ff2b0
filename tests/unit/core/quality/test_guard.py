"""The regression guard's verdicts on fleets whose devices change from round to round."""

import functools
import math
from typing import NamedTuple

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.core.config import JobConfig, PrivacyConfig, RetentionConfig, SecureAggregationConfig
from rookfl.core.quality import paired_scores
from rookfl.core.quality.checks import list_needed_versions
from rookfl.core.quality.paired_scores import DeviceReport, compare_scores
from rookfl.core.records.quality import ALL_DEVICES
from rookfl.core.rounds import guard, transitions
from rookfl.core.rounds.dependencies import get_protected_versions
from rookfl.storage.state.records import decode_job, encode_record
from testkit.guarded_job import Device, GuardedJob

ONSET = 45
# A rise takes 3 rounds and its two checks up to 4. A periodic check can follow 20 rounds later.
RISE_DELAY, PERIODIC_DELAY = 7, 32
SECURE = {"secure_aggregation": SecureAggregationConfig()}
SEEDS = range(3)


class Cell(NamedTuple):
    """Devices whose value is `level`, times `harm` from version `ONSET` on."""

    stratum: str
    count: int
    level: float = 2
    harm: float = 1
    app_version: str = "1"
    can_evaluate: bool = True


def create_devices(job, cells, sigma=0.3, metric="loss", get_factor=lambda version: 1):
    """A device's level has the lognormal `sigma`, and each of its scores has one of 0.05."""
    draw, maximum = job.generator.lognormvariate, job.job.config.metrics[metric][1]

    def score(cell, level, version):
        harm = cell.harm if version >= ONSET else 1
        return {metric: min(level * harm * get_factor(version) * draw(0, 0.05), maximum)}

    return [
        Device(
            cell.stratum if "/" in cell.stratum else f"{cell.stratum}/0",
            functools.partial(score, cell, cell.level * draw(0, sigma)),
            cell.app_version,
            cell.can_evaluate,
        )
        for cell in cells
        for _ in range(cell.count)
    ]


def run_fleet(cells, seed=0, last_version=ONSET + PERIODIC_DELAY, settings=None, **options):
    """`cells` is a list, or a function from the version to one."""
    get_cells = cells if callable(cells) else lambda version: cells
    settings = {"retention": RetentionConfig(4, 0)} | (settings or {})
    job = GuardedJob(sum(cell.count for cell in get_cells(0)), seed, **settings)
    job.get_devices = lambda version: create_devices(job, get_cells(version), **options)
    job.run_until(last_version, job.get_devices)
    return job


def assert_healthy(job):
    assert (job.job.state, job.job.regression, job.job.flagged_ranges) == ("running", None, ())


def assert_paused(job, group, max_delay=PERIODIC_DELAY):
    regression = job.job.regression
    assert (job.job.state, regression.locale) == ("paused", group)
    assert regression.last_good_version < ONSET <= regression.version
    assert job.version <= ONSET + max_delay
    assert job.job.retained.has_model(regression.last_good_version)
    assert job.job.is_flagged(ONSET)


def list_small_locales(first_count, second_count, levels=(0.1, 0.7), harm=1):
    return [
        Cell("en", 40, 0.4),
        *(Cell(f"a{index}", first_count, levels[0], harm) for index in range(5)),
        *(Cell(f"b{index}", second_count, levels[1], harm) for index in range(5)),
    ]


@pytest.mark.parametrize("harm", [2, 100, math.nan])
def test_harm_to_all_devices_names_the_version_before_it(harm):
    job = run_fleet([Cell("en", 100, harm=harm)])
    assert_paused(job, None, RISE_DELAY)
    assert job.job.regression.last_good_version == ONSET - 1
    assert job.job.regression.last_good_value == pytest.approx(2, rel=0.15)


@pytest.mark.parametrize("onset", range(16, 25))
def test_harm_is_found_although_the_untrained_model_was_worse(onset):
    def get_factor(version):
        return (1 + 9 * 0.5**version) * (2 if version >= onset else 1)

    job = run_fleet([Cell("en", 1000)], last_version=onset + RISE_DELAY, get_factor=get_factor)
    assert job.job.regression.last_good_version == onset - 1


@pytest.mark.parametrize(("metric", "level", "harm"), [("loss", 4, 3), ("accuracy", 0.2, 0.1)])
def test_harm_to_a_tenth_of_the_devices_names_their_locale(metric, level, harm):
    job = run_fleet([Cell("en", 270, level), Cell("hi", 30, level, harm)], metric=metric)
    assert_paused(job, "hi", RISE_DELAY)


@pytest.mark.parametrize(
    ("harmed", "group"),
    [
        (Cell("en/3/high", 30, harm=3), "link_class=3"),
        (Cell("en/0/low", 30, harm=3), "attributes.tier=low"),
        (Cell("en/0/high", 30, harm=3, app_version="2"), "app_version=2"),
    ],
)
def test_harm_that_no_mean_shows_is_found_by_the_periodic_check(harmed, group):
    settings = {"stratum_attributes": ("tier",)}
    assert_paused(run_fleet([Cell("en/0/high", 570), harmed], settings=settings), group)


def test_harm_to_a_fifth_of_the_devices_is_found_without_a_declared_group():
    assert_paused(run_fleet([Cell("en", 480), Cell("en", 120, harm=10)]), None, RISE_DELAY)


def test_harm_to_locales_that_are_too_small_alone_is_found_in_their_pool():
    small = [Cell(f"l{index}", 4, harm=3) for index in range(10)]
    assert_paused(run_fleet([Cell("en", 560), *small]), "other")


@pytest.mark.parametrize("growth_factor", [1.01, 1.05])
@pytest.mark.parametrize("stratum", ["en", "de"])
def test_slow_decline_accumulates_against_the_reference(growth_factor, stratum):
    job = GuardedJob(200, retention=RetentionConfig(4, 0))

    def get_devices(version):
        def get_factor(version):
            return growth_factor ** max(0, version - ONSET)

        declining = create_devices(job, [Cell(stratum, 60)], get_factor=get_factor)
        return declining + create_devices(job, [Cell("en", 140)])

    regression = job.run_until(ONSET + 100, get_devices)
    assert regression.last_good_version <= ONSET + 2
    assert job.job.retained.has_model(regression.last_good_version)


@pytest.mark.parametrize(
    ("metric", "levels"), [("loss", (0.1, 0.7)), ("loss", (0.1, 9)), ("accuracy", (0.9, 0.01))]
)
def test_shift_between_small_locales_is_no_regression(metric, levels):
    day, night = list_small_locales(9, 1, levels), list_small_locales(1, 9, levels)
    job = run_fleet(lambda version: day if version % 14 < 6 else night, metric=metric)
    assert_healthy(job)
    assert job.state.alert is None


def test_replacement_of_small_locales_is_no_regression():
    assert_healthy(run_fleet(lambda v: list_small_locales(*((9, 0) if v < ONSET else (0, 9)))))


@pytest.mark.parametrize("shift_version", [ONSET - 20, ONSET - 4, ONSET])
def test_harm_after_a_shift_is_found(shift_version):
    def get_cells(version):
        return list_small_locales(*((9, 2) if version < shift_version else (2, 9)), harm=10)

    job = run_fleet(get_cells)
    assert shift_version - 1 <= job.job.regression.last_good_version < ONSET
    assert job.version <= ONSET + 2 * RISE_DELAY


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("sigma", [1, 2])
def test_harm_to_a_small_noisy_app_version_is_found(sigma, seed):
    cells = [Cell("en", 191), Cell("en", 9, harm=5, app_version="2")]
    assert_paused(run_fleet(cells, seed, sigma=sigma), "app_version=2")


def test_app_version_keeps_its_past_across_the_minimum_group_size():
    def get_cells(version):
        return [Cell("en", 76), Cell("en", 24 if version < ONSET else 8, harm=10, app_version="2")]

    assert_paused(run_fleet(get_cells), "app_version=2")


@pytest.mark.parametrize(("level", "harm"), [(2.4, 1), (20, 1), (2.4, 3)])
def test_new_unit_of_one_group_is_no_regression_and_hides_none(level, harm):
    def get_cells(version):
        updated = Cell("de", 24, level, harm, app_version="2")
        return [Cell("en", 240), Cell("de", 24, 0.8) if version < ONSET else updated]

    job = run_fleet(get_cells)
    if harm == 1:
        assert_healthy(job)
    else:
        assert_paused(job, "app_version=2")


@pytest.mark.parametrize("offline_count", [0, 2])
def test_harm_that_starts_during_an_absence_is_not_in_the_last_good_version(offline_count):
    def get_cells(version):
        count = offline_count if 35 <= version < 100 else 60
        return [Cell("en", 200 - count), Cell("de", count, harm=10)]

    job = run_fleet(get_cells, last_version=100 + PERIODIC_DELAY)
    assert_paused(job, "de", max_delay=100)
    assert job.job.regression.last_good_version < 35
    assert job.state.references[ALL_DEVICES].version > ONSET


def test_only_the_recovery_of_the_harmed_locale_ends_its_regression():
    job = run_fleet(
        [Cell("en", 70), Cell("de", 30, harm=10)], settings={"regression_guard": "alert"}
    )
    job.run_until(150, lambda _: create_devices(job, [Cell("en", 100)]))
    assert (job.job.state, job.job.regression.last_good_version) == ("running", ONSET - 1)

    job.run_until(200, lambda _: create_devices(job, [Cell("en", 70), Cell("de", 30)]))
    assert job.job.regression is None
    assert [job.job.is_flagged(v) for v in (ONSET - 1, ONSET, 130, 199)] == [0, 1, 1, 0]


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("device_count", [30, 300])
def test_noise_is_no_regression(device_count, seed):
    job = GuardedJob(device_count, seed)

    def score(version):
        # The two models' scores are independent, so a third of the devices are much worse.
        return {"loss": job.generator.lognormvariate(0, 0.7)}

    job.run_until(100, lambda _: [Device(f"l{i % 10}/0", score) for i in range(device_count)])
    assert_healthy(job)
    assert job.scorer_count > device_count


@pytest.mark.parametrize("false_loss", [100, math.nan])
def test_a_tenth_of_false_reports_is_no_regression(false_loss):
    job = run_fleet([Cell("en", 540), Cell("en", 60, harm=false_loss)], last_version=150)
    assert_healthy(job)


def test_false_reports_of_a_rare_locale_are_no_regression():
    assert_healthy(run_fleet([Cell("en", 990), Cell("xx", 10, harm=100)]))


def test_improvement_beyond_the_range_is_no_regression():
    settings = {"metrics": {"loss": (3, 12)}}
    cells = [Cell("en", 90, 5), Cell("de", 60, 3.4)]
    job = run_fleet(cells, settings=settings, sigma=0.03, get_factor=lambda version: 0.99**version)
    assert_healthy(job)


def create_two_metric_devices(job, get_loss, get_error, count=150, **fields):
    def score(level, version):
        return {"loss": level * get_loss(version), "error": level * get_error(version)}

    levels = (job.generator.lognormvariate(0, 0.05) for _ in range(count))
    return [Device("en/0", functools.partial(score, level), **fields) for level in levels]


TWO_METRICS = {
    "metrics": {"loss": (0, 100), "error": (0, 10)},
    "metric_goals": {"error": "min"},
    "retention": RetentionConfig(4, 0),
}


@pytest.mark.parametrize(("harmed_count", "group"), [(300, None), (20, "app_version=2")])
def test_slight_decline_of_another_metric_hides_no_harm(harmed_count, group):
    """The untrained model is worse than the harmed one. No mean shows harm to 20 devices."""
    job = GuardedJob(300, **TWO_METRICS)

    def get_devices(_):
        def create(count, harm, app_version):
            return create_two_metric_devices(
                job,
                lambda v: max(3, 6.9 - 0.39 * v) * (harm if v >= ONSET else 1),
                lambda v: 0.1 * (1 + 0.0005 * v),
                count,
                app_version=app_version,
            )

        return create(harmed_count, 2, "2") + create(300 - harmed_count, 1, "1")

    job.run_until(ONSET + PERIODIC_DELAY, get_devices)
    assert_paused(job, group)
    assert job.job.regression.last_good_version >= 19


def test_slow_decline_accumulates_while_another_metric_improves():
    job = GuardedJob(150, **TWO_METRICS)
    functions = (lambda v: 5 * 0.998**v), (lambda v: 0.1 * 1.006**v)
    regression = job.run_until(110, lambda _: create_two_metric_devices(job, *functions))
    assert (regression.metric, regression.last_good_version) == ("error", 0)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("factors", [(0.94, 0.6, 0.4), (0.99, 0.95, 0.83, 0.6, 0.4)])
def test_last_good_version_omits_the_first_harmful_round(factors, seed):
    """The harm grows with each round."""

    def get_factor(version):
        gain = 1 - 0.5 * 0.93**version
        return gain * (1 if version < ONSET else factors[min(version - ONSET, len(factors) - 1)])

    cells = [Cell("en", 1000, 0.5)]
    job = run_fleet(cells, seed, metric="accuracy", sigma=0.2, get_factor=get_factor)
    assert ONSET - 4 <= job.job.regression.last_good_version < ONSET
    assert job.job.retained.has_model(job.job.regression.last_good_version)


def test_growing_harm_after_a_fast_improvement_names_the_best_version():
    def get_factor(version):
        return 0.5 ** min(version, 6) * 1.4 ** max(0, version - 6)

    job = run_fleet([Cell("en", 1000, 20)], last_version=16, get_factor=get_factor)
    assert job.job.regression.last_good_version == 6


def test_goals_give_the_direction():
    settings = {"metrics": {"score": (0, 100)}, "metric_goals": {"score": "max"}}
    options = {"settings": settings, "metric": "score"}
    assert_healthy(run_fleet([Cell("en", 50, 10, 3)], **options))
    assert_paused(run_fleet([Cell("en", 50, 30, 0.3)], **options), None, RISE_DELAY)


@pytest.mark.parametrize("is_gradual", [False, True])
def test_shift_between_locales_only_alerts_a_secure_job(is_gradual):
    def get_cells(version):
        count = min(30, 2 + 2 * max(0, version - ONSET)) if is_gradual or version < ONSET else 30
        return [Cell("en", 60 - count, 1), Cell("hi", count, 10)]

    job = run_fleet(get_cells, settings=SECURE)
    assert_healthy(job)
    assert "cannot confirm a regression: a job with [secure" in str(job.state.alert)


def test_secure_job_alerts_on_a_slow_decline():
    job = run_fleet([Cell("en", 60)], settings=SECURE, get_factor=lambda version: 1.02**version)
    assert job.state.alert.version < 50


def test_alert_of_a_secure_job_outlasts_the_absence_of_the_harmed_locale():
    def get_cells(version):
        return [Cell("en", 47), Cell("hi", 13 * (version < ONSET + 3), harm=10)]

    job = run_fleet(get_cells, settings=SECURE)
    assert job.state.alert.previous_version == ONSET - 1
    assert job.job.retained.has_model(ONSET - 1)
    assert guard.dismiss_alert(job.job).guard.alert is None


def test_private_job_gets_checks_only_if_it_may_be_paused():
    cells, privacy = [Cell("en", 100, harm=3)], PrivacyConfig(5, 1e-8, round_count=100)
    job = run_fleet(cells, settings={"privacy": privacy})
    assert (job.job.state, job.scorer_count) == ("running", 0)
    assert "private job" in job.state.alert.cause
    assert_paused(
        run_fleet(cells, settings={"privacy": privacy, "regression_guard": "pause"}), None
    )


@pytest.mark.parametrize("can_others_evaluate", [False, True])
def test_rise_among_apps_that_cannot_evaluate_is_an_alert(can_others_evaluate):
    others = Cell("en", 270, can_evaluate=can_others_evaluate)
    job = run_fleet([others, Cell("hi", 30, harm=2, can_evaluate=False)])
    assert_healthy(job)
    assert (job.state.alert.group, job.state.alert.previous_version) == ("locale=hi", ONSET - 1)
    assert "can_evaluate" in job.state.alert.cause


@pytest.mark.parametrize(("min_size", "unharmed_count"), [(2, 0), (10, 1)])
def test_rise_whose_few_scores_suggest_harm_is_an_alert(min_size, unharmed_count):
    cells = [Cell("en", 96, harm=3, can_evaluate=False), Cell("en", 3, harm=3)]
    cells.append(Cell("en", unharmed_count))
    job = run_fleet(cells, last_version=ONSET + 15, settings={"min_metric_group_size": min_size})
    assert (job.job.state, job.state.alert.previous_version) == ("running", ONSET - 1)
    assert "too few" in job.state.alert.cause


def test_regression_that_is_found_during_a_pause_is_unseen():
    job = run_fleet([Cell("en", 50, harm=10)], last_version=ONSET + 4)
    assert job.job.regression is None
    job.job = msgspec.structs.replace(job.job, requested_state="paused")
    job.run_round(job.get_devices(job.version))
    assert job.job.regression.is_unseen


def test_disabled_guard_samples_no_device():
    job = run_fleet([Cell("en", 50, harm=10)], settings={"regression_guard": "off"})
    assert_healthy(job)
    assert (job.scorer_count, job.state.alert) == (0, None)


def test_healthy_large_job_samples_under_a_hundredth_of_its_devices():
    job = GuardedJob(6000)
    devices = [Device("en/0", lambda version: {"loss": 2.0})]
    for _ in range(20):
        job.run_round(devices * 10)
    job.run_until(24, lambda _: devices * 6000)
    assert job.state.check is None
    assert 0 < job.scorer_count < 0.01 * 20 * 6000


def test_reset_releases_the_models_that_the_guard_kept():
    job = run_fleet([Cell("en", 50, harm=10)]).job
    assert ONSET - 1 in job.kept_versions
    assert transitions.apply_requests(guard.reset_guard(job), 0).kept_versions == (0,)


def test_state_is_bounded_while_app_versions_retire():
    def get_cells(version):
        return [Cell("en", 50, app_version=f"{version // 20}.{index}") for index in range(2)]

    job = run_fleet(get_cells, last_version=500)
    assert len(list_needed_versions(job.state)) <= 16 + 2
    assert len(msgspec.msgpack.encode(job.state)) < 2048
    assert decode_job(encode_record(job.job)) == job.job


def test_devices_that_are_still_scoring_count_as_unchanged():
    config = JobConfig()
    harmed = DeviceReport((ALL_DEVICES,), compare_scores(config, [{"loss": 9}, {"loss": 1}]))

    def is_harmed(pending_count):
        reports = [harmed] * 30 + [DeviceReport((ALL_DEVICES,))] * pending_count
        measured = paired_scores.select_measured_groups(
            config, paired_scores.sum_reports(config, reports)
        )
        return bool(paired_scores.find_harmed_groups(config, measured))

    assert is_harmed(30)
    assert not is_harmed(470)


@pytest.mark.parametrize("has_regression", [False, True])
def test_migration_keeps_the_last_good_version_of_format_5(has_regression):
    job = run_fleet([Cell("en", 50, harm=10 if has_regression else 1)], last_version=60).job
    fields = msgspec.msgpack.decode(encode_record(job))
    del fields["guard"]
    trend = {"definition": [-1, 0, 100], "references": {}, "last_best": [40, 2.0]}
    fields["metric_trends"] = {"loss": trend | {"last_steady": [47, 2.0]}}
    stored = decode_job(msgspec.msgpack.encode(fields))
    expected_version = ONSET - 1 if has_regression else 47
    assert expected_version in get_protected_versions(stored)

    converted = guard.convert_metric_trends(stored)
    assert "metric_trends" not in msgspec.msgpack.decode(encode_record(converted))
    assert converted.guard.references[ALL_DEVICES].version == expected_version
    assert converted.regression == job.regression


@given(st.permutations(range(0, 400, 4)), st.integers(0, 5))
def test_no_version_loses_its_flag(first_versions, added_count):
    job = GuardedJob(10).job
    for version in first_versions:
        job = guard.flag_versions(job, version, version + added_count)
    assert all(job.is_flagged(version + added_count) for version in first_versions)
    assert len(job.flagged_ranges) <= 64
    assert job.is_flagged(395) == (added_count >= 3)


def test_false_reports_that_arrive_first_form_no_group():
    """They need no download, so the other devices of the sample are still scoring."""
    config = JobConfig()
    counts = compare_scores(config, [{"loss": 9}, {"loss": 1}])
    reports = [DeviceReport((ALL_DEVICES, "locale=xx"), counts)] * 10
    reports += [DeviceReport((ALL_DEVICES, "locale=en"))] * 490
    sums = paired_scores.sum_reports(config, reports)
    measured = paired_scores.select_measured_groups(config, sums)
    assert not paired_scores.find_harmed_groups(config, measured)


@pytest.mark.parametrize("earlier_count", [4, 40])
def test_harm_during_the_absence_of_pooled_locales_is_not_in_the_last_good_version(earlier_count):
    """With 40 devices each, the locales were groups of their own before their absence."""

    def get_cells(version):
        count = earlier_count if version < 35 else 0 if version < 100 else 4
        small = [Cell(f"l{index}", count, harm=3) for index in range(10)]
        return [Cell("en", 600 - 10 * count), *small]

    job = run_fleet(get_cells, last_version=100 + PERIODIC_DELAY)
    assert_paused(job, "other", max_delay=100)
