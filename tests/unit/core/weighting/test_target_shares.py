import pytest

from rookfl.protocol.job_config import convert_job_config
from rookfl.system.serialization.config_files import ConfigError
from tests.unit.core.round_sequence import RoundSequence


@pytest.mark.parametrize(
    "english_counts",
    [
        {"en-us/0": 900},
        {"en-us/0": 300, "en-ca/0": 300, "en/0": 300},
        {"en-us/0": 700} | {f"en-{index:03}/0": 10 for index in range(20)},
    ],
)
def test_regional_variants_do_not_change_the_share_of_a_language(english_counts):
    shares = RoundSequence(max_locale_boost=3).compute_shares(english_counts | {"sw-ke/0": 100})
    assert shares["sw-ke/0"] == pytest.approx(3 * 100 / (900 + 3 * 100), abs=0.002)


def test_undeclared_and_pooled_locales_are_not_boosted():
    shares = RoundSequence().compute_shares({"en/0": 800, "und/0": 100, "*/0": 100})
    assert shares == pytest.approx({"en/0": 0.8, "und/0": 0.1, "*/0": 0.1})


@pytest.mark.parametrize("earlier_counts", [{"en/0": 200}, {"en/0": 198, "hi/0": 2}])
def test_new_large_locale_gets_its_share_at_once(earlier_counts):
    job, invited_counts = RoundSequence(max_locale_boost=1), {"en/0": 100, "hi/0": 100}
    job.publish_rounds(earlier_counts, round_count=200)
    for _ in range(5):
        assert job.compute_shares(invited_counts)["hi/0"] == pytest.approx(0.5, abs=0.01)
        job.publish_rounds(invited_counts, round_count=20)


def test_known_shares_hold_for_every_attribute():
    known_shares = {"locale": {"en": 0.5, "hi_IN": 0.3}, "tier": {"low": 0.6}}
    job = RoundSequence(stratum_attributes=("tier",), population_shares=known_shares)
    shares = job.compute_shares(
        {
            "en-us/0/high": 500,
            "en-gb/0/low": 100,
            "hi-in/0/low": 100,
            "hi-in/0/": 50,
            "fr/0/high": 200,
            "fr/0/low": 50,
        }
    )
    for part, expected in {"en-": 0.5, "hi-in": 0.3, "fr": 0.2, "low": 0.6}.items():
        total = sum(share for name, share in shares.items() if part in name)
        assert total == pytest.approx(expected, abs=0.003)


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ({"stratum_attributes": ["tier", "tier"]}, "expected distinct names"),
        ({"stratum_attributes": ["locale"]}, "expected distinct names"),
        ({"stratum_attributes": ["a", "b", "c", "d"]}, "stratum_attributes"),
        ({"population_shares": {"tier": {"low": 0.5}}}, "add it to stratum_attributes"),
        ({"population_shares": {"link_class": {"4": 0.5}}}, "link_class has the key '4'"),
        ({"population_shares": {"locale": {"en": 60}}}, "locale.en is 60"),
        ({"population_shares": {"locale": {"en": float("nan")}}}, "locale.en is nan"),
        ({"population_shares": {"locale": {"en": 0.6, "fr": 0.6}}}, "total 1.2"),
        ({"population_shares": {"locale": {"he": 0.1, "iw": 0.1}}}, "two spellings of 'he'"),
        ({"population_shares": {"locale": {"en": 1}}, "correct_dropout": False}, "correct_dropout"),
    ],
)
def test_invalid_strata_settings_are_refused(table, message):
    with pytest.raises(ConfigError, match=message):
        convert_job_config(table)
