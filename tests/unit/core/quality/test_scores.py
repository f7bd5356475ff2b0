"""The estimates and weights of an evaluation round."""

import math

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import structs

from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.aggregation.evaluation_rounds import EvaluationReceipts, summarize_round
from rookfl.core.config import MAX_COHORT_SIZE, JobConfig
from rookfl.core.devices.selection import Candidate, select_cohort
from rookfl.core.quality.fleet_sample import SampledDevice, list_underrepresented_groups
from rookfl.core.quality.groups import create_dimensions, encode_dimensions
from rookfl.core.quality.scores import compute_t_quantile
from rookfl.core.records.manifest import UpdateEntry
from rookfl.storage.state.evaluations import format_evaluation_key, format_receipts_key
from rookfl.storage.state.records import MAX_TRANSACTION_SIZE, encode_record, get_max_value_size

CONFIG = JobConfig(metrics={"loss": (0.0, 100.0)})


def create_cohort(config, members):
    strata = {index.to_bytes(16): member.stratum for index, member in enumerate(members)}
    dimensions = encode_dimensions(create_dimensions(config, "job", members))
    return structs.replace(select_cohort(strata, len(members)), dimensions=dimensions)


def summarize_reports(reports, config=CONFIG, arrival_seconds=None, shard_count=1):
    """Each report is a locale or a `Candidate`, and one value per model unless it is missing."""
    members = [Candidate(f"{key}/0") if isinstance(key, str) else key for key, *_ in reports]
    total = Accumulator(0)
    for shard_index in range(shard_count):
        shard = Accumulator(0)
        for index in range(shard_index, len(reports), shard_count):
            if values := reports[index][1:]:
                seconds = arrival_seconds[index] if arrival_seconds else 0.0
                entry = UpdateEntry(index.to_bytes(16).hex(), "", "", 1, 1, 0.0, 0.0, 0, seconds)
                shard.add_scores(config, entry, [dict.fromkeys(config.metrics, x) for x in values])
        total.add_checkpoint(shard.encode_checkpoint())
    return summarize_round(config, create_cohort(config, members), [0] * len(members), total, 1.0)


def summarize_loss(reports, **options):
    return summarize_reports(reports, **options)["loss"]


@pytest.mark.parametrize(("degrees", "expected"), [(3, 3.182), (9, 2.262), (1000, 1.962)])
def test_t_quantile_matches_the_table(degrees, expected):
    assert compute_t_quantile(degrees) == pytest.approx(expected, abs=0.005)


def test_equal_weights_give_the_paired_t_interval():
    differences = np.arange(10) * 1e-6
    reports = [("en", 9.0 * i + d, 9.0 * i) for i, d in enumerate(differences.tolist())]
    estimate = summarize_loss(reports).overall.difference
    margin = 2.262 * differences.std(ddof=1) / 10**0.5
    assert (estimate.low, estimate.high) == pytest.approx((4.5e-6 - margin, 4.5e-6 + margin), 1e-3)


def test_reports_represent_the_invitations_of_their_app_version():
    old, new = Candidate("en/0", app_version="1"), Candidate("en/0", app_version="2")
    scores = summarize_loss([(old, 1.0)] * 300 + [(new, 5.0)] * 20 + [(new,)] * 80)
    assert scores.overall.candidate.mean == pytest.approx((300 * 1 + 100 * 5) / 400)
    assert scores.counts["app_version=2"].invited_count == 100
    assert scores.groups["app_version=2"].candidate.mean == 5


@pytest.mark.parametrize(
    ("min_delay", "mean_delay", "max_bias", "max_width"),
    # The mean of the reports has a bias of 0, 0.24 and 0.23.
    [(0.1, 0.05, 0.02, 0.15), (0.1, 1, 0.115, 0.75), (0.52, 0.5, 0.06, 1.4)],
)
def test_last_arrivals_represent_only_the_devices_that_the_close_cut_off(
    min_delay, mean_delay, max_bias, max_width
):
    """40% of the devices are slow and have a lower value. A tenth of all vanish at random."""
    generator, estimates, truth = np.random.default_rng(0), [], 0.4 * 1 + 0.6 * 3
    for _ in range(40):
        is_slow = generator.random(1000) < 0.4
        seconds = min_delay + is_slow * generator.exponential(mean_delay, 1000)
        has_report = (seconds < 1) & (generator.random(1000) > 0.1)
        reports = [("en", 1.0 if slow else 3.0) for slow in is_slow]
        reports = [item if ok else item[:1] for item, ok in zip(reports, has_report, strict=True)]
        scores = summarize_loss(reports, arrival_seconds=seconds.tolist())
        estimates.append(scores.overall.candidate)
    assert sum(estimate.low <= truth <= estimate.high for estimate in estimates) >= 36
    assert max(estimate.high - estimate.low for estimate in estimates) < max_width
    assert np.mean([estimate.mean for estimate in estimates]) == pytest.approx(truth, abs=max_bias)


def test_overall_mean_includes_small_groups_without_revealing_them():
    reports = [("en", 2.0, 1.0)] * 20 + [("fr", 4.0, 1.0)] * 10 + [("hi", 50.0, 1.0)] * 9
    scores = summarize_loss([*reports, ("en", 101.0, 9.0), ("en", None, math.nan)])
    assert scores.overall.candidate.mean == pytest.approx((20 * 2 + 10 * 4 + 9 * 50) / 39)
    assert {key: group.device_count for key, group in scores.locales.items()} == {
        "en": 20,
        "other": 19,
    }
    assert (scores.candidate_invalid_count, scores.baseline_invalid_count) == (2, 1)
    assert scores.counts["locale=en"].candidate_failure_count == 1
    assert summarize_loss([*reports, ("sw", 1.0, 1.0)]).locales["other"].device_count == 10


def test_group_that_nearly_equals_another_has_no_mean():
    members = [Candidate("en/0", app_version="1")] * 20 + [Candidate("hi/0", app_version="2")] * 20
    reports = [(member, 1.0) for member in [*members, Candidate("en/0", app_version="2")]]
    assert summarize_loss(reports).groups == {}


VALUES = st.floats(0, 100) | st.floats() | st.none()
REPORTS = st.lists(st.tuples(st.sampled_from(["en", "hi"]), VALUES, VALUES), min_size=1)


@given(REPORTS, st.integers(2, 4))
def test_result_does_not_depend_on_order_or_checkpoints(reports, shard_count):
    config = structs.replace(CONFIG, min_metric_group_size=1)
    expected = summarize_reports(reports, config)
    assert summarize_reports(reports, config, shard_count=shard_count) == expected


def draw_members(count):
    """Return devices that declare the longest values, each at random."""
    return [
        Candidate(f"a{x % 200:034}/{x % 4}/{a:024}/{b:024}/{c:024}", True, f"{d:064}", f"{e:063}")
        for x, (a, b, c, d, e) in enumerate(np.random.default_rng(0).integers(40, size=(count, 5)))
    ]


@pytest.mark.parametrize("metric_count", [1, 16])
def test_largest_result_fits_in_one_transaction(metric_count):
    config = JobConfig(
        metrics={f"m{index:031}": (0, 9) for index in range(metric_count)},
        min_metric_group_size=1,
        stratum_attributes=("a" * 32, "b" * 32, "c" * 32),
    )
    metrics = summarize_reports([(member, 1.0, 2.0) for member in draw_members(2000)], config)
    weights = {2**63 + index: 1 for index in range(MAX_COHORT_SIZE)}
    sample = [SampledDevice(member) for member in draw_members(2000)]
    groups = list_underrepresented_groups(config, "job", draw_members(1), sample)
    puts = {
        format_evaluation_key("job", 1): encode_record([metrics, groups]),
        format_receipts_key("job", 1): encode_record(EvaluationReceipts(1, weights)),
    }
    assert all(len(value) + 1024 < get_max_value_size(key) for key, value in puts.items())
    assert sum(map(len, puts.values())) + 2 * get_max_value_size("") < MAX_TRANSACTION_SIZE


def test_largest_cohort_fits_in_one_transaction():
    config = JobConfig(stratum_attributes=("a", "b", "c"))
    content = encode_record(create_cohort(config, draw_members(MAX_COHORT_SIZE)))
    assert len(content) + 32 * 1024 < MAX_TRANSACTION_SIZE
