import re

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.core.devices.locales import DECLARED_LOCALE_PATTERN, get_language, normalize_locale
from rookfl.protocol.device import CheckIn

SPELLINGS = {
    "en-us": [
        "en-US",
        "EN_us",
        "en-Latn-US",
        "en-840",
        "en-rUS",
        "en-US-u-mu-celsius",
        "en-US-u-ca-gregory-fw-mon-hc-h23-ms-metric-mu-celsius-x-private",
        "en_US_#u-fw-mon-mu-celsius",
        "en_US_POSIX",
        "en_US@calendar=japanese;rg=gbzzzz;timezone=America/New_York",
        "en_US.UTF-8",
    ],
    "de-de": ["de_DE.ISO-8859-15@euro", "de-DE-1996"],
    "zh-cn": ["zh_CN_#Hans", "zh-Hans_CN", "cmn-Hans-CN", "zh-cmn-Hans-CN"],
    "zh-tw": ["zh_TW_#Hant_x-java", "zh-Hant-TW"],
    "zh-hant-cn": ["zh_CN_#Hant"],
    "sr-latn-rs": ["sr_RS@latin", "sr_RS.UTF-8@latin", "sr_RS_#Latn", "b+sr+Latn+RS"],
    "sr-rs": ["sr-Cyrl-RS"],
    "sr-latn": ["sr__#Latn", "sh"],
    "he-il": ["iw_IL"],
    "id-id": ["in_ID"],
    "nb-no": ["no_NO"],
    "th-th": ["th_TH_TH_#u-nu-thai"],
    "es-419": ["es_419"],
    "tlh": ["i-klingon"],
    "und": ["", "C", "C.UTF-8", "POSIX", "root"],
    "und-gb": ["_GB"],
    "region-3": ["Region_3", "region-3-u-mu-celsius"],
    "x-private": ["X-Private"],
}


@pytest.mark.parametrize(
    ("declared", "expected"),
    [(declared, name) for name, spellings in SPELLINGS.items() for declared in [name, *spellings]],
)
def test_platform_spellings_are_accepted_and_get_one_name(declared, expected):
    assert normalize_locale(msgspec.convert({"locale": declared}, CheckIn).locale) == expected


FRAGMENTS = ["en", "zh", "US", "Hant", "419", "u", "x", "cmn", "sgn", "und", *"--__#@.+"]


@given(
    st.from_regex(DECLARED_LOCALE_PATTERN)
    | st.lists(st.sampled_from(FRAGMENTS), max_size=12).map("".join)
)
def test_every_accepted_string_gives_a_short_name_without_separators(declared):
    assert re.fullmatch(r"[a-z0-9-]{1,35}", normalize_locale(declared))


@pytest.mark.parametrize(
    ("locale", "expected"), [("en-us", "en"), ("fil", "fil"), ("region-3", "region-3")]
)
def test_language_is_the_first_subtag_of_a_language_tag(locale, expected):
    assert get_language(locale) == expected
