"""Matching, disjointness and vocabulary extension."""

import itertools
from random import Random

import numpy as np
import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st

from rookfl.core.config import TargetingConfig
from rookfl.core.settings.targeting import compute_percentile, find_conflict, is_targeted
from rookfl.protocol.job_config import convert_job_config
from rookfl.system.serialization.config_files import ConfigError
from rookfl.tensors import InvalidModelError
from rookfl.tensors.vocabulary import extend_vocabulary

LOCALE_SUBTAGS = st.tuples(
    st.sampled_from(["zh", "sr"]),
    st.sampled_from(["Hans", "Hant", "Latn", "Cyrl"]),
    st.sampled_from(["CN", "TW", "RS", "ME"]),
)


def test_app_versions_compare_by_number():
    targeting = TargetingConfig(
        min_app_version="2.9.0", max_app_version="2.10", excluded_app_versions=("2.9.5",)
    )
    expected = ["2.9", "v2.9.1-beta", "2.10", "2.10.7 (481)"]
    versions = [*expected, "", "nightly", "2", "2.8.99", "2.9.5", "2.11", "10.0"]
    assert [v for v in versions if is_targeted(targeting, "device", "en", v, {})] == expected


def test_locales_match_in_any_spelling():
    targeting = TargetingConfig(locales=("EN", "pt_BR"))
    expected = ["en", "en_GB.UTF-8", "pt-rBR"]
    locales = [*expected, "pt", "pt-PT", "und"]
    assert [name for name in locales if is_targeted(targeting, "device", name, "", {})] == expected


@pytest.mark.parametrize(
    ("language_range", "expected", "others"),
    [
        ("zh-Hans", ["zh", "zh_CN_#Hans", "zh-SG", "zh-Hans-HK"], ["zh-TW", "zh-Hant", "yue-Hans"]),
        ("zh_Hant", ["zh-Hant", "zh-TW", "zh_HK_#Hant", "zh-Hant-CN"], ["zh", "zh-Hans-TW"]),
        ("zh-TW", ["zh-Hant-TW", "zh_TW"], ["zh-Hant", "zh-Hans-TW", "zh-HK"]),
        ("zh", ["zh-Hant-TW", "zh-Hans", "cmn"], ["zha", "ja"]),
        ("sr-Cyrl", ["sr", "sr-RS", "sr-Cyrl-ME"], ["sr_RS_#Latn", "sr_RS@latin", "sr-ME"]),
        ("b+sr+Latn", ["sr-Latn-RS", "sr_RS@latin", "sr-ME"], ["sr", "sr-Cyrl-ME", "hr"]),
        ("hi-Latn", ["hi-Latn_IN", "hi-Latn"], ["hi-IN"]),
    ],
)
def test_range_with_a_script_selects_the_devices_that_use_it(language_range, expected, others):
    targeting = TargetingConfig(locales=(language_range,))
    assert TargetingConfig(locales=targeting.locales) == targeting
    assert [x for x in expected + others if is_targeted(targeting, "", x, "", {})] == expected


@settings(derandomize=True)
@given(LOCALE_SUBTAGS, LOCALE_SUBTAGS, st.integers(1, 3), st.sampled_from("-_"))
def test_range_matches_the_complete_tags_that_it_prefixes(subtags, declared, length, separator):
    targeting = TargetingConfig(locales=("-".join(subtags[:length]),))
    is_selected = is_targeted(targeting, "device", separator.join(declared), "", {})
    assert is_selected == (declared[:length] == subtags[:length])


@settings(derandomize=True)
@given(
    st.sampled_from(["", "v", "App", "arm64-", "x86_64 v", "b45-", "4521 (", "android14.0/"]),
    st.tuples(*[st.integers(0, 12)] * 3),
    st.sampled_from(["", ")", "rc1", "+4521", " (45.21)", "-arm64"]),
)
def test_bounds_ignore_the_other_digits_of_an_app_version(prefix, parts, suffix):
    # Of two dotted numbers, one that no letter precedes is the version.
    assume((prefix, suffix) != ("App", " (45.21)"))
    targeting = TargetingConfig(min_app_version="2.10", max_app_version="9")
    app_version = prefix + ".".join(map(str, parts)) + suffix
    assert is_targeted(targeting, "device", "en", app_version, {}) == ((2, 10) <= parts < (10,))


@pytest.mark.parametrize("prefix", ["arm64", "x86_64", "x86-64", "X64", "aarch64", "x86", "armv7"])
def test_architecture_before_a_dot_is_no_part_of_the_version(prefix):
    targeting = TargetingConfig(min_app_version="2.10", max_app_version="2")
    versions = [f"app.{prefix}.{number}" for number in ("1.9.0", "2.10.1", "3.0")]
    assert [is_targeted(targeting, "d", "en", v, {}) for v in versions] == [False, True, False]


def test_number_without_a_dot_is_a_version_only_at_the_start():
    targeting, expected = TargetingConfig(min_app_version="3"), ["4", "v45", "45 (beta)"]
    versions = [*expected, "arm64", "nightly-45", "45abc0f", "2", "64-bit", "4_9_0", "4,10"]
    assert [v for v in versions if is_targeted(targeting, "device", "en", v, {})] == expected


def test_percentiles_are_uniform_and_independent_between_experiments():
    values = [[compute_percentile(name, f"device-{i}") for i in range(16_000)] for name in "ab"]
    counts, *_ = np.histogram2d(*values, bins=4, range=[(0, 100)] * 2)
    assert np.abs(counts - 1000).max() < 4 * 1000**0.5


def test_percentile_never_changes_between_releases():
    assert compute_percentile("rate", "device-0") == 83.81242372561246


def test_no_device_belongs_to_two_jobs_without_a_conflict():
    random = Random(0)
    choices = [
        [{"locales": value} for value in (("en",), ("en-US",), ("en-GB", "hi"))]
        + [{"locales": (value,)} for value in ("hi-Deva", "hi-Latn", "hi-IN")],
        [{"min_app_version": "2.3.1"}, {"max_app_version": "2.3"}, {"max_app_version": "1"}],
        [{"app_versions": ("1", "2.3.1")}, {"app_versions": ("0", "3")}],
        [{"attributes": {"tier": value}} for value in (("low",), ("high",), ("low", "high"))],
        [{"experiment": e, "arm": arm} for e in "ab" for arm in ((0, 50), (50, 100), (25, 75))],
    ]
    devices = list(
        itertools.product(
            map(str, range(30)),
            ["en-US", "en-GB", "hi-IN", "hi-Latn-IN"],
            ["0", "1", "2.3.1", "3"],
            [{"tier": "low"}, {"tier": "high"}],
        )
    )
    populations = []
    for _ in range(80):
        keys = {k: v for options in choices for k, v in random.choice([{}, {}, *options]).items()}
        targeting = TargetingConfig(entry_job="entry", **keys)
        indices = {i for i, device in enumerate(devices) if is_targeted(targeting, *device)}
        populations.append((targeting, indices))
    for (first, first_indices), (second, second_indices) in itertools.permutations(populations, 2):
        # Among routes with different locales the most specific wins, except in one experiment.
        is_ordered = first.locales and second.locales and not {*first.locales} & {*second.locales}
        is_exempt = is_ordered and not (first.experiment and first.experiment == second.experiment)
        has_conflict = bool(first_indices & second_indices) and not is_exempt
        assert bool(find_conflict(first, second)) == has_conflict


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ({"arm": [0, 50]}, "experiment and arm"),
        ({"experiment": "a", "arm": [50, 50]}, "start < end"),
        ({"experiment": "a", "arm": [0, float("nan")]}, "arm"),
        ({"locales": []}, "at least one value"),
        ({"locales": ["en,de"]}, "expected one tag"),
        ({"locales": ["ca-ES-valencia"]}, "has the variant 'valencia'"),
        ({"locale": ["en"]}, "locale"),
        ({"attributes": {"locale": ["en"]}}, "not an attribute"),
        ({"min_app_version": ">=2"}, "dotted numbers"),
        ({"min_app_version": "2.10", "max_app_version": "2.9"}, "exceeds max_app_version"),
    ],
)
def test_invalid_targeting_names_the_cause(table, message):
    with pytest.raises(ConfigError, match=message):
        convert_job_config({"targeting": table})


def test_new_tokens_get_the_mean_logit():
    random = np.random.default_rng(0)
    shapes = {"embedding": (5, 3), "out.weight": (3, 5), "out.bias": (5,), "hidden": (3, 3)}
    model = {name: random.standard_normal(shape, np.float32) for name, shape in shapes.items()}
    extended = extend_vocabulary(model | {"counts": np.full(5, 9)}, 5, 7, ["*"])
    old, new = (
        m["embedding"] @ m["hidden"] @ m["out.weight"] + m["out.bias"] for m in (model, extended)
    )
    expected = np.column_stack([old, old.mean(axis=1), old.mean(axis=1)])
    np.testing.assert_allclose(new[:5], expected, atol=1e-5)
    assert (new.shape, new.dtype) == ((7, 7), np.float32)
    assert extended["counts"].tolist() == [9] * 5 + [0, 0]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ((4, 7, ["*"]), r"longest axes are \[3, 5\]"),
        ((5, 7, ["embedding", "absent"]), "matches 'absent'"),
        ((5, 7, ["*"]), "'square'.*ambiguous"),
        ((5, 2**31, ["embedding"]), "the limit is"),
    ],
)
def test_invalid_extension_names_the_cause(arguments, message):
    model = {"embedding": np.ones((5, 3), np.float32), "square": np.ones((5, 5), np.float32)}
    with pytest.raises(InvalidModelError, match=message):
        extend_vocabulary(model, *arguments)
