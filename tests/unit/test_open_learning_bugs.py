"""Open bugs of budgets, weights and outlier tests. Each mark names its journal file."""

import pytest

from rookfl.core.config import JobConfig, SourceConfig
from rookfl.core.devices.selection import format_stratum
from rookfl.core.weighting.target_shares import apply_known_shares
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.unit.test_measured_weights import Fleet, Group
from tests.unit.test_outliers import HONEST_DELTAS, NOISE, Job
from tests.unit.test_time_budget import choose_seconds, create_members


@mark_known_bug("late-slow-minority-learns-slowly")
def test_short_round_covers_a_slow_group():
    seconds = choose_seconds(create_members("en/0", 3000, 1e6) + create_members("en/0", 120, 1e5))
    with expect_bug():
        assert seconds > 20


@mark_known_bug("overlapping-speeds-hide-dropout")
def test_groups_with_overlapping_speeds_regain_their_shares():
    shares = Fleet(Group(), Group(completion_rate=0.35, training=55)).run_rounds()
    with expect_bug():
        assert shares[1] == pytest.approx(0.5, abs=0.035)


@mark_known_bug("script-shares-are-ignored")
def test_share_of_a_script_covers_only_its_locales():
    config = JobConfig(population_shares={"locale": {"zh-Hans": 0.2, "zh-Hant": 0.8}})
    counts = {format_stratum(locale, 0): 50 for locale in ("zh-Hans-CN", "zh-Hant-TW")}
    targets = list(apply_known_shares(config, counts).values())
    with expect_bug():
        assert targets == pytest.approx([20, 80])


@mark_known_bug("non-ascii-values-share-stratum")
def test_non_ascii_attribute_values_have_their_own_strata():
    strata = {format_stratum("zh", 0, [region]) for region in ("北京", "上海")}
    with expect_bug():
        assert len(strata) == 2


@mark_known_bug("source-job-rejects-honest-updates")
def test_job_from_a_young_source_accepts_honest_updates():
    job = Job(NOISE.astype("float32"), quorum=3, source=SourceConfig("trial", 1))
    rejections = [job.run_attempt(3 * [NOISE]) for _ in range(3)]
    with expect_bug():
        assert not rejections[-1]


@mark_known_bug("flipped-updates-are-accepted")
def test_flipped_update_is_rejected():
    job = Job()
    job.run_attempt(HONEST_DELTAS)
    rejections = job.run_attempt([*HONEST_DELTAS, -HONEST_DELTAS[0]])
    with expect_bug():
        assert rejections.total() == 1
