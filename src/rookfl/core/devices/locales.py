"""One name for all the spellings of a locale."""

import functools
import re
from typing import NamedTuple

# The characters of BCP 47 tags and of Android, Java, ICU and POSIX locale identifiers.
DECLARED_LOCALE_PATTERN = r"\A[A-Za-z0-9_.,;:@=#+/-]{0,255}\Z"
UNDETERMINED_LOCALE = "und"

_MAX_NAME_LENGTH = 35
_UNDETERMINED_NAMES = frozenset({"", "c", "posix"})
_POSIX_SCRIPTS = {"latin": "latn", "cyrillic": "cyrl", "devanagari": "deva"}
# The CLDR data of langcodes keeps these apart, but platforms use both codes for Bokmål.
_LANGUAGE_ALIASES = {"no": "nb"}

# A POSIX codeset follows ".", a POSIX modifier or ICU keywords "@", and Java's script "#".
_PLATFORM_SUFFIX = re.compile(r"[.,;:@=#/].*")
_JAVA_SCRIPT = re.compile(r"#([a-z]{4})(?![a-z])")
_JAVA_VARIANT = re.compile(r"\A([a-z]{2,3}-[a-z]{2})-[a-z]{2}\Z")
_ANDROID_REGION = re.compile(r"\A([a-z]{2,3})-r([a-z]{2})\Z")
# RFC 5646, section 2.1: a singleton starts an extension or the private use part.
_EXTENSIONS = re.compile(r"-[a-z]-.*")
_LANGUAGE = re.compile(r"[a-z]{2,3}(?=-)")


class _Subtags(NamedTuple):
    """In lower case. A name that is no language tag has only `language`."""

    language: str
    script: str = ""
    region: str = ""
    likely_script: str = ""
    variants: tuple[str, ...] = ()


@functools.lru_cache(maxsize=4096)
def normalize_locale(declared: str) -> str:
    """Return `language[-script][-region]` in lower case, without the language's likely script.

    A name that is no language tag, such as `region-3`, only loses its case and its suffixes.
    """
    subtags = _parse_subtags(declared)
    script = "" if subtags.script == subtags.likely_script else subtags.script
    return "-".join(filter(None, (subtags.language, script, subtags.region)))


def normalize_language_range(text: str) -> str:
    """Like `normalize_locale`, but `zh-Hans` keeps the script that sets it apart from `zh`.

    Raises `ValueError` for a variant, without which the range would select more devices.
    """
    subtags = _parse_subtags(text)
    if subtags.variants:
        raise ValueError(
            f"{text!r} has the variant {subtags.variants[0]!r}; expected only a language, a script "
            "and a region"
        )
    if subtags.script and not subtags.region:
        return f"{subtags.language}-{subtags.script}"
    return normalize_locale(text)


@functools.lru_cache(maxsize=4096)
def list_language_ranges(declared: str) -> frozenset[str]:
    """Return the normalized ranges that match a locale.

    This is the basic filtering of RFC 4647, section 3.3.1, after an omitted script has been
    replaced by the likely one.
    """
    subtags, locale = _parse_subtags(declared), normalize_locale(declared)
    script = subtags.script or subtags.likely_script
    return frozenset({get_language(locale), locale, f"{subtags.language}-{script}"})


def get_specificity(language_range: str) -> int:
    """Return 0 for a normalized language, 1 with a script, and 2 with a region.

    The results of `list_language_ranges` for one locale all differ in it.
    """
    if not (suffix := language_range.partition("-")[2]):
        return 0
    return 1 if len(suffix) == 4 else 2


def _parse_subtags(declared: str) -> _Subtags:
    # Devices import this module for its pattern, and do not need the locale data.
    from langcodes import Language
    from langcodes.tag_parser import LanguageTagError

    text = declared.lower()
    tag = re.sub("[_+]", "-", _PLATFORM_SUFFIX.sub("", text).removeprefix("b+"))
    if tag.startswith("-"):
        tag = UNDETERMINED_LOCALE + tag
    tag = _EXTENSIONS.sub("", tag)[:_MAX_NAME_LENGTH].rstrip("-")
    if tag in _UNDETERMINED_NAMES:
        return _Subtags(UNDETERMINED_LOCALE)
    tag = _JAVA_VARIANT.sub(r"\1", _ANDROID_REGION.sub(r"\1-\2", tag))
    try:
        parsed = Language.get(tag).prefer_macrolanguage()
    except LanguageTagError:
        return _Subtags(tag)
    language = parsed.language or UNDETERMINED_LOCALE
    if not (language.isalpha() and len(language) <= 3):
        return _Subtags(tag)
    language = _LANGUAGE_ALIASES.get(language, language)
    script = _find_platform_script(text) or (parsed.script or "").lower()
    likely_script = Language.make(language, territory=parsed.territory).maximize().script or ""
    region, variants = parsed.territory or "", tuple(parsed.variants or ())
    return _Subtags(language, script, region.lower(), likely_script.lower(), variants)


def get_language(locale: str) -> str:
    """Return the language subtag of a normalized `locale`, or `locale` if it has none.

    Plans depend on it, so it uses no locale data that another release could change.
    """
    match = _LANGUAGE.match(locale)
    return match[0] if match else locale


def _find_platform_script(text: str) -> str | None:
    match = _JAVA_SCRIPT.search(text)
    return match[1] if match else _POSIX_SCRIPTS.get(text.partition("@")[2])
