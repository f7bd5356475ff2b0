"""Distinct locales and attribute values have their own strata and known shares."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.core.config import JobConfig
from rookfl.core.devices.selection import format_stratum, split_stratum
from rookfl.core.weighting.target_shares import apply_known_shares
from rookfl.protocol.job_config import change_job_config, convert_job_config
from rookfl.system.serialization.config_files import ConfigError


def compute_targets(config, strata):
    targets = apply_known_shares(config, dict.fromkeys(strata, 100 / len(strata)))
    return [targets[name] for name in strata]


def create_region_config(shares):
    return JobConfig(stratum_attributes=("region",), population_shares={"region": shares})


@given(st.sets(st.text("a_/~&北京上海\u202e😀", max_size=24) | st.text(max_size=24)))
def test_distinct_attribute_values_have_distinct_short_names(values):
    names = {format_stratum("zh", 0, [value]) for value in values}
    assert len(names) == len(values)
    for name in names:
        _, _, value = split_stratum(name)
        assert len(value.encode()) <= 33
        assert "\u202e" not in value


@pytest.mark.parametrize("value", ["北京", "São Paulo", "दिल्ली", "Lagos (NG)"])
def test_short_value_is_its_own_name(value):
    assert format_stratum("zh", 0, [value]) == f"zh/0/{value}"


def test_shares_cover_values_outside_ascii():
    shares = {"北京": 0.1, "上海": 0.2, "a/b": 0.25, "a:b": 0.4, "Санкт-Петербург": 0.05}
    strata = [format_stratum("zh", 0, [value]) for value in shares]
    assert compute_targets(create_region_config(shares), strata) == pytest.approx(
        [10, 20, 25, 40, 5]
    )


def test_share_key_of_format_4_still_covers_its_value():
    config = create_region_config({"S_o Paulo": 0.7, "a_b": 0.2})
    strata = [format_stratum("pt", 0, [value]) for value in ("São Paulo", "a/b", "Rio")]
    assert compute_targets(config, strata) == pytest.approx([70, 20, 10])


@pytest.mark.parametrize(
    ("shares", "locales"),
    [
        ({"en": 0.2, "zh-Hans": 0.1, "zh-Hant": 0.7}, ["en-US", "zh-Hans-CN", "zh-Hant-TW"]),
        ({"zh-HK": 0.2, "zh-Hant": 0.1, "zh": 0.7}, ["zh_HK", "zh_TW", "zh_CN"]),
        ({"zh": 0.2, "zh-Hans": 0.1}, ["zh-TW", "zh", "fr"]),
        ({"sr-Latn": 0.2, "sr-Cyrl": 0.1}, ["sr-Latn-RS", "sr-RS", "region-3"]),
    ],
)
def test_most_specific_share_covers_a_locale(shares, locales):
    changes = {"population_shares": {"locale": shares}}
    strata = [format_stratum(locale, 0) for locale in locales]
    for config in (convert_job_config(changes), change_job_config(JobConfig(), changes)):
        assert compute_targets(config, strata) == pytest.approx([20, 10, 70])


def test_share_of_a_variant_is_refused():
    changes = {"population_shares": {"locale": {"ca-ES-valencia": 0.2}}}
    with pytest.raises(ConfigError, match="variant 'valencia'"):
        convert_job_config(changes)
    with pytest.raises(ConfigError, match="variant 'valencia'"):
        change_job_config(JobConfig(), changes)
