"""The retention policy and the disk forecast, as pure functions."""

import math

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rookfl.core.config import JobConfig
from rookfl.core.settings.retention import (
    RetainedBlobs,
    RetentionConfig,
    apply_policy,
    list_thinned_versions,
    prune_models,
)
from rookfl.core.versions.forecast import JobUsage, VersionSizes, estimate_seconds_until_full

POLICIES = st.builds(RetentionConfig, st.integers(4, 40), st.integers(0, 8))


def list_models(retained, latest_version):
    return {version for version in range(latest_version + 1) if retained.has_model(version)}


def create_usage(config, remaining_version_count=math.inf):
    sizes = VersionSizes(manifest_bytes=1, model_bytes=100, state_bytes=400)
    return JobUsage(config, RetainedBlobs(), 0, 0, sizes, 10.0, remaining_version_count)


def test_stride_doubles_with_the_age():
    retained = apply_policy(RetainedBlobs(), RetentionConfig(4, 2), [37], latest_version=100)
    assert retained.first_model_version == 97
    assert retained.kept_versions == (0, 32, 37, 48, 64, 72, 80, 88, 92, 94, 96)


@given(POLICIES, st.integers(0, 2**40))
def test_no_version_returns_to_the_series_and_its_size_is_logarithmic(policy, latest_version):
    series = list_thinned_versions(policy, latest_version)
    assert list_thinned_versions(policy, latest_version + 1) - series <= {latest_version + 1}
    assert len(series) <= 1 + policy.versions_per_doubling * (1 + latest_version.bit_length())


@settings(max_examples=50)
@given(st.lists(st.tuples(POLICIES | st.none(), st.integers(0, 60), st.sets(st.integers(0, 200)))))
def test_any_sequence_of_changes_only_deletes_and_reports_each_deletion(steps):
    retained, latest_version = RetainedBlobs(), 0
    for policy, added_count, pinned in steps:
        earlier, latest_version = retained, latest_version + added_count
        if policy:
            retained = apply_policy(earlier, policy, pinned, latest_version)
        else:
            retained = prune_models(earlier, latest_version // 2 - 4, pinned)
        before, after = list_models(earlier, latest_version), list_models(retained, latest_version)
        recent = range(
            latest_version, latest_version - getattr(policy, "recent_version_count", 4), -1
        )
        assert before & {*pinned, *recent} <= after <= before
        assert before - after <= set().union(*retained.list_changed_ranges(earlier, latest_version))


def test_version_0_is_kept_without_a_thinned_series():
    assert apply_policy(RetainedBlobs(), RetentionConfig(4, 0), [], 100).kept_versions == (0,)


@pytest.mark.parametrize("policy", [None, RetentionConfig(), RetentionConfig(20, 0)])
@pytest.mark.parametrize("version_count", [10, 150, 3000, 500_000])
def test_forecast_matches_what_the_policy_retains(policy, version_count):
    retained = (
        apply_policy(RetainedBlobs(), policy, (), version_count) if policy else RetainedBlobs()
    )
    recent_count = version_count + 1 - retained.first_model_version
    expected_bytes = (
        version_count
        + 100 * (recent_count + len(retained.kept_versions) - 1)
        + 400 * min(recent_count, version_count, 101)
    )
    usage = create_usage(JobConfig(retention=policy))
    assert usage.estimate_growth_bytes(10 * version_count) == pytest.approx(expected_bytes, 0.01)


def test_jobs_share_the_disk_and_stop_growing_at_their_last_version():
    unlimited, limited = create_usage(JobConfig()), create_usage(JobConfig(), 10)
    available_bytes = 2 * (101 * 1000 + 400 * 101) + 501 * 10
    seconds = estimate_seconds_until_full([unlimited, unlimited, limited], available_bytes)
    assert seconds == pytest.approx(10 * 1000, rel=0.001)
    assert estimate_seconds_until_full([limited], available_bytes) is None
    assert estimate_seconds_until_full([], 0) == 0
