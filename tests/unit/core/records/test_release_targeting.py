"""The rules that keep a model from devices that its job does not target, or protects less."""

import contextlib
import functools
import itertools

import pytest
from hypothesis import given, strategies
from msgspec import UNSET, structs

from rookfl.core.config import JobConfig, SecureAggregationConfig
from rookfl.core.records import releases
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.provenance import Provenance, extend_provenance, find_weaker_privacy
from rookfl.core.records.releases import Release, ReleasedModel, ReleaseError
from rookfl.core.rounds.release_routes import route_release
from rookfl.core.settings.targeting import (
    DeviceProfile,
    TargetingConfig,
    covers_targeting,
    get_conditions,
    is_targeted,
    matches_profile,
)
from tests.unit.core.records.test_release_routes import create_job

CONDITIONS = [
    [{}, *({"locales": item} for item in [("en",), ("en-US",), ("de", "en"), ("zh-Hant",)])],
    [
        {},
        {"app_versions": ("2.3", "3.0")},
        {"app_versions": ("3.0",)},
        {"excluded_app_versions": ("2.3",)},
        {"min_app_version": "2"},
        {"min_app_version": "3"},
        {"max_app_version": "2"},
        {"max_app_version": "2.3"},
        {"min_app_version": "2.3", "max_app_version": "2.3.5"},
    ],
    [{}, {"attributes": {"tier": ("mid",)}}, {"attributes": {"tier": ("mid", "high")}}],
]
TARGETINGS = [TargetingConfig(**a, **b, **c) for a, b, c in itertools.product(*CONDITIONS)]
PROFILES = [
    DeviceProfile(*values)
    for values in itertools.product(
        ["und", "en-US", "en-GB", "de", "zh-TW", "zh-CN"],
        ["", "1.0", "2.0", "2.3", "2.3.1", "2.3.9", "2.10", "3.0", "4.0"],
        [{}, {"tier": "low"}, {"tier": "mid"}, {"tier": "high"}],
    )
]


def test_targeting_is_covered_exactly_if_all_of_its_devices_are():
    devices = [
        {i for i, x in enumerate(PROFILES) if is_targeted(targeting, "", *structs.astuple(x))}
        for targeting in TARGETINGS
    ]
    for targeting, indices in zip(TARGETINGS, devices, strict=True):
        matches = [matches_profile(targeting, x, allows_undeclared=False) for x in PROFILES]
        assert {index for index, is_match in enumerate(matches) if is_match} == indices
        for inner, inner_indices in zip(TARGETINGS, devices, strict=True):
            assert covers_targeting(targeting, inner) == (inner_indices <= indices)


def test_language_is_not_covered_by_its_likely_script():
    locales = "zh-CN", "zh-TW", "zh-SG", "zh-HK", "zh-Latn", "sr-RS", "sr-BA", "sr-Latn", "en"
    ranges = "zh", "zh-Hans", "zh-Hant", "zh-CN", "zh-TW", "sr", "sr-Cyrl", "sr-Latn", "und"
    targetings = [TargetingConfig(), *(TargetingConfig(locales=(item,)) for item in ranges)]
    devices = [{x for x in (*locales, "und") if is_targeted(t, "", x, "", {})} for t in targetings]
    pairs = itertools.product(zip(targetings, devices, strict=True), repeat=2)
    for (outer, outer_locales), (inner, inner_locales) in pairs:
        assert covers_targeting(outer, inner) == (inner_locales <= outer_locales)


def test_arm_is_no_condition():
    assert get_conditions(TargetingConfig("entry", "rate", (0, 50))) is None


@given(
    strategies.lists(
        strategies.tuples(
            strategies.sampled_from(["add", "add", "extend", "withdraw"]),
            strategies.sampled_from([None, "2", "3"]),
            strategies.sampled_from([50, 100]),
        ),
        min_size=20,
        max_size=40,
    )
)
def test_device_gets_no_untargeted_or_withdrawn_model_and_no_lower_number(commands):
    history, minimums, withdrawn_models = (), {}, set()
    current = dict.fromkeys(itertools.product("abcd", "123"), Release(0))
    for version, (name, minimum, percentage) in enumerate(commands):
        last = releases.get_last_release(history)
        with contextlib.suppress(ReleaseError):
            if name == "add":
                model = ReleasedModel("job", version, str(version), 1)
                targeting = TargetingConfig(min_app_version=minimum) if minimum else UNSET
                release = Release(0, model, None, percentage, provenance=Provenance())
                release = structs.replace(release, targeting=targeting)
                history, minimums[model] = releases.add_release(history, release), minimum
            elif name == "extend":
                history = releases.extend_rollout(history, last.number, 100, "operator")
            else:
                history = releases.withdraw_release(history, last.number, 0)
                withdrawn_models.add(last.model)
        for (device_id, app_version), old in current.items():
            profile = DeviceProfile(app_version=app_version)
            job = structs.replace(create_job("job"), releases=history)
            _, new, number = route_release(job, [], device_id, old.number, profile)
            new = structs.replace(new, number=number)
            assert new.number > old.number or (new.number, new.model) == (old.number, old.model)
            assert app_version >= (minimums.get(new.model) or "")
            assert new.model not in withdrawn_models
            current[device_id, app_version] = new
            listed = (r for r in history if releases.get_served_percentage(history, r))
            assert new.model in [None, *(item.model for item in listed)]


def test_untargeted_device_keeps_its_release_after_many_targeted_ones():
    history, profile = (), DeviceProfile(app_version="1")
    for version in range(2 * releases.MAX_RELEASE_COUNT):
        targeting = TargetingConfig(min_app_version="2") if version else UNSET
        model = ReleasedModel("job", version, str(version), 1)
        release = Release(0, model, provenance=Provenance(), targeting=targeting)
        history = releases.add_release(history, release)
        assert releases.select_release(history, "job", "a", 1, profile) == history[0]
    assert (history[0].number, len(history)) == (1, releases.MAX_RELEASE_COUNT)


def test_release_that_would_displace_a_remaining_one_is_refused():
    def add_release(history, version):
        model = ReleasedModel("job", version, str(version), 1)
        targeting = TargetingConfig(min_app_version=str(version))
        release = Release(0, model, provenance=Provenance(), targeting=targeting)
        return releases.add_release(history, release)

    history = functools.reduce(add_release, range(1, releases.MAX_RELEASE_COUNT + 1), ())
    with pytest.raises(ReleaseError, match=r"withdraw a remaining one first, such as release 1 "):
        add_release(history, 17)
    history = add_release(releases.withdraw_release(history, 1, 0), 17)
    assert [item.number for item in history] == list(range(2, 18))


@pytest.mark.parametrize("is_trained_securely", [False, True])
def test_secure_job_serves_only_securely_trained_models_and_its_source(is_trained_securely):
    secure = JobConfig(secure_aggregation=SecureAggregationConfig())
    config = secure if is_trained_securely else JobConfig()
    record = VersionRecord(1, 1, "manifest", "model", 1, None, None)
    provenance = extend_provenance(Provenance(), "source", config, record)
    descendant = extend_provenance(provenance, "descendant", secure, record)
    for item in (provenance, descendant):
        assert (find_weaker_privacy(item, secure, Provenance()) is None) == is_trained_securely
        assert find_weaker_privacy(item, secure, provenance) is None
        assert find_weaker_privacy(item, JobConfig(), Provenance()) is None
