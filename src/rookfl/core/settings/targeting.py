"""The `[targeting]` table: which devices a job accepts (docs/targeting.md)."""

import functools
import hashlib
import math
import re
from collections.abc import Mapping, Sequence
from typing import Annotated

import msgspec
from msgspec import Meta, Struct, structs

from rookfl.core.devices.locales import (
    DECLARED_LOCALE_PATTERN,
    UNDETERMINED_LOCALE,
    get_specificity,
    list_language_ranges,
    normalize_language_range,
)
from rookfl.core.devices.selection import BUILT_IN_ATTRIBUTES, AttributeName, AttributeValue
from rookfl.core.settings.base import Settings

JOB_ID_PATTERN = r"[a-z0-9][a-z0-9_-]{0,62}"

Identifier = Annotated[str, Meta(pattern=rf"\A{JOB_ID_PATTERN}\Z")]
AppVersion = Annotated[str, Meta(min_length=1, max_length=64)]

_VERSION_PART_COUNT = 6
_VERSION_NUMBER = re.compile(rf"[0-9]+(\.[0-9]+){{0,{_VERSION_PART_COUNT - 1}}}")
# Before a dot, these would become a version's first part.
_ARCHITECTURE = re.compile(
    r"(?<![a-z0-9])(?:(?:arm|aarch|amd|win|x86[_-]|x)(?:32|64)|x86|i[36]86|armv[6-9])(?![0-9])"
    r"|(?<![0-9.])(?:32|64)[ -]?bit",
    re.IGNORECASE,
)
# In order of preference. The digits of `b45`, or a build number, are no version.
_DECLARED_VERSIONS = (
    re.compile(r"(?<![a-z0-9])(?<![0-9]\.)v?([0-9]+(?:\.[0-9]+)+)", re.IGNORECASE),
    re.compile(r"([0-9]+(?:\.[0-9]+)+)"),
    re.compile(r"\A\s*v?([0-9]+)(?![a-z0-9]|[_,][0-9])", re.IGNORECASE),
)


class TargetingConfig(Settings, frozen=True):
    """A device must meet every condition that is set."""

    # Matching devices that check in at this job are routed to the targeted one.
    entry_job: Identifier | None = None
    experiment: Identifier | None = None
    # The half-open range of percentiles in `experiment`.
    arm: tuple[float, float] | None = None
    locales: tuple[str, ...] | None = None
    app_versions: tuple[AppVersion, ...] | None = None
    excluded_app_versions: tuple[AppVersion, ...] = ()
    min_app_version: AppVersion | None = None
    max_app_version: AppVersion | None = None
    attributes: dict[AttributeName, tuple[AttributeValue, ...]] = msgspec.field(
        default_factory=dict
    )

    def __post_init__(self) -> None:
        if (self.experiment is None) != (self.arm is None):
            raise ValueError("experiment and arm must be set together, such as arm = [0, 50]")
        if self.arm and not 0 <= self.arm[0] < self.arm[1] <= 100:
            raise ValueError(f"arm is {list(self.arm)}; expected 0 <= start < end <= 100")
        for name in self.attributes.keys() & {*BUILT_IN_ATTRIBUTES, "app_version"}:
            raise ValueError(f"attributes has {name}, which is a check-in field, not an attribute")
        lists = [("locales", self.locales), ("app_versions", self.app_versions)]
        for name, values in (*lists, *self.attributes.items()):
            if values is not None and (not values or isinstance(values, str)):
                raise ValueError(f"{name} must be a list of at least one value, or be omitted")
        for name in ("min_app_version", "max_app_version"):
            if (bound := getattr(self, name)) and not _VERSION_NUMBER.fullmatch(bound):
                raise ValueError(f'{name} is {bound!r}; expected dotted numbers, such as "2.10"')
        if _exceeds_maximum(self.min_app_version, self.max_app_version):
            raise ValueError(
                f"min_app_version ({self.min_app_version}) exceeds max_app_version "
                f"({self.max_app_version})"
            )
        if self.locales:
            locales = tuple(sorted(set(map(_parse_locale, self.locales))))
            structs.force_setattr(self, "locales", locales)


class DeviceProfile(Struct, frozen=True):
    """What a device declares when it reads a release. A default value is undeclared."""

    locale: Annotated[str, Meta(pattern=DECLARED_LOCALE_PATTERN)] = UNDETERMINED_LOCALE
    app_version: Annotated[str, Meta(max_length=64)] = ""
    attributes: dict[AttributeName, str] = msgspec.field(default_factory=dict)


def compute_percentile(experiment: str, device_id: str) -> float:
    """Return a value in [0, 100). The hash has no key, so a rotation or a restore keeps it."""
    content = f"{experiment}/{device_id}".encode(errors="surrogatepass")
    digest = hashlib.blake2b(content, person=b"arm", digest_size=4).digest()
    return 100 * int.from_bytes(digest) / 2**32


def is_targeted(
    targeting: TargetingConfig,
    device_id: str,
    locale: str,
    app_version: str,
    attributes: Mapping[str, str | None],
) -> bool:
    if not _covers_locale(targeting, locale) or not _covers_app_version(targeting, app_version):
        return False
    for name, values in targeting.attributes.items():
        if attributes.get(name) not in values:
            return False
    if targeting.experiment is None or targeting.arm is None:
        return True
    start, end = targeting.arm
    return start <= compute_percentile(targeting.experiment, device_id) < end


def is_routed(targeting: TargetingConfig, device_id: str, profile: DeviceProfile) -> bool:
    """An app from before 0.6.0 declares nothing, and keeps the named job's releases."""
    fields = profile.locale, profile.app_version, profile.attributes
    return profile != DeviceProfile() and is_targeted(targeting, device_id, *fields)


def get_route_specificity(route: TargetingConfig, locale: str) -> int:
    """Return that of the route's most specific range for `locale`, or -1 if it has none."""
    ranges = list_language_ranges(locale).intersection(route.locales or ())
    return max(map(get_specificity, ranges), default=-1)


def is_more_specific(route: TargetingConfig, other: TargetingConfig, locale: str) -> bool:
    return get_route_specificity(route, locale) > get_route_specificity(other, locale)


def get_conditions(targeting: TargetingConfig | None) -> TargetingConfig | None:
    """Return the keys that describe devices, if any is set. An arm is a random sample of those."""
    conditions = targeting and structs.replace(targeting, entry_job=None, experiment=None, arm=None)
    return None if conditions == TargetingConfig() else conditions


def matches_profile(
    conditions: TargetingConfig, profile: DeviceProfile, *, allows_undeclared: bool
) -> bool:
    """With `allows_undeclared`, only the values that `profile` declares must match."""
    locale, app_version, attributes = profile.locale, profile.app_version, profile.attributes
    # Each condition's result, and whether its value is declared.
    results = [
        (_covers_locale(conditions, locale), locale not in ("", UNDETERMINED_LOCALE)),
        (_covers_app_version(conditions, app_version), bool(app_version)),
        *((attributes.get(k) in v, k in attributes) for k, v in conditions.attributes.items()),
    ]
    return all(is_met or (allows_undeclared and not is_declared) for is_met, is_declared in results)


def covers_targeting(conditions: TargetingConfig, targeting: TargetingConfig | None) -> bool:
    """Return whether every device that `targeting` accepts meets `conditions`."""
    inner = targeting or TargetingConfig()
    return (
        covers_locales(conditions, inner)
        and _covers_app_versions(conditions, inner)
        and all(
            name in inner.attributes and {*inner.attributes[name]} <= {*values}
            for name, values in conditions.attributes.items()
        )
    )


def covers_locales(conditions: TargetingConfig, targeting: TargetingConfig | None) -> bool:
    """The range `zh` includes every script, whereas the locale `zh` has only its likely one."""
    if conditions.locales is None:
        return True
    if targeting is None or targeting.locales is None:
        return False
    return all(
        _covers_locale(conditions, item) if get_specificity(item) else item in conditions.locales
        for item in targeting.locales
    )


def covers_route(route: TargetingConfig, inner: TargetingConfig) -> bool:
    """Like `covers_targeting`, but the entry jobs and the arms count too."""
    has_arm = route.arm is None or (
        inner.arm is not None
        and route.experiment == inner.experiment
        and route.arm[0] <= inner.arm[0] < inner.arm[1] <= route.arm[1]
    )
    return route.entry_job == inner.entry_job and has_arm and covers_targeting(route, inner)


def are_disjoint(first: TargetingConfig, second: TargetingConfig) -> bool:
    return _excludes_devices(first, second) or _excludes_devices(second, first)


def remove_separating_conditions(
    targeting: TargetingConfig, first: TargetingConfig, second: TargetingConfig
) -> TargetingConfig:
    """Return `targeting` for an app that declares no value which separates the other two."""
    empty = TargetingConfig()

    def is_separating(*names: str) -> bool:
        parts = ({name: getattr(item, name) for name in names} for item in (first, second))
        return are_disjoint(*(structs.replace(empty, **part) for part in parts))

    version_keys = "app_versions", "excluded_app_versions", "min_app_version", "max_app_version"
    changes = {
        name: getattr(empty, name)
        for names in (("locales",), version_keys)
        if is_separating(*names)
        for name in names
    }
    shared_names = first.attributes.keys() & second.attributes.keys()
    separating = {
        x for x in shared_names if {*first.attributes[x]}.isdisjoint(second.attributes[x])
    }
    attributes = {k: v for k, v in targeting.attributes.items() if k not in separating}
    return structs.replace(targeting, attributes=attributes, **changes)


def find_conflict(first: TargetingConfig, second: TargetingConfig) -> str | None:
    """Return the experiment or entry job in which one device could belong to both, if any.

    Among an entry job's routes, the most specific locale wins. That would bias an experiment.
    """
    if are_disjoint(first, second):
        return None
    if first.experiment and first.experiment == second.experiment:
        return f"experiment {first.experiment!r}"
    is_ordered = first.locales and second.locales and {*first.locales}.isdisjoint(second.locales)
    if first.entry_job and first.entry_job == second.entry_job and not is_ordered:
        return f"entry_job {first.entry_job!r}"
    return None


def describe_targeting(targeting: TargetingConfig) -> str:
    settings = structs.asdict(targeting)
    experiment, arm, attributes = map(settings.pop, ("experiment", "arm", "attributes"))
    parts = [f"arm {arm[0]:g}% to {arm[1]:g}% of experiment {experiment}"] if arm else []
    for name, value in (*settings.items(), *attributes.items()):
        if value:
            parts.append(f"{name} {value if isinstance(value, str) else ', '.join(value)}")
    return "; ".join(parts) or "all devices"


def _excludes_devices(first: TargetingConfig, second: TargetingConfig) -> bool:
    """Whether one condition separates the two. Ranges are compared in one direction only."""
    is_same_experiment = first.experiment == second.experiment
    if is_same_experiment and first.arm and second.arm and first.arm[1] <= second.arm[0]:
        return True
    for covers_value, values in (
        (_covers_locale, (*(first.locales or ()), *(second.locales or ()))),
        (_covers_app_version, first.app_versions),
    ):
        if values and not any(covers_value(first, v) and covers_value(second, v) for v in values):
            return True
    return _exceeds_maximum(first.min_app_version, second.max_app_version) or any(
        set(values).isdisjoint(second.attributes.get(name, values))
        for name, values in first.attributes.items()
    )


def _parse_locale(text: str) -> str:
    # Normalization would drop everything after a comma.
    if not text or "," in text or not re.match(DECLARED_LOCALE_PATTERN, text):
        raise ValueError(f'locales has {text[:80]!r}; expected one tag, such as "en" or "pt-BR"')
    try:
        return normalize_language_range(text)
    except ValueError as error:
        raise ValueError(f"locales: {error}") from error


def _covers_locale(targeting: TargetingConfig, declared_locale: str) -> bool:
    if targeting.locales is None:
        return True
    return not list_language_ranges(declared_locale).isdisjoint(targeting.locales)


def _covers_app_version(targeting: TargetingConfig, app_version: str) -> bool:
    if app_version in targeting.excluded_app_versions:
        return False
    if targeting.app_versions and app_version not in targeting.app_versions:
        return False
    minimum, maximum = targeting.min_app_version, targeting.max_app_version
    if not (minimum or maximum):
        return True
    parts = _parse_version(app_version)
    is_too_low = _pad_version(parts) < _parse_version(minimum or "0")
    return bool(parts) and not is_too_low and not _exceeds_maximum(app_version, maximum)


def _covers_app_versions(outer: TargetingConfig, inner: TargetingConfig) -> bool:
    named_versions = inner.app_versions or outer.excluded_app_versions
    if any(_covers_app_version(inner, v) > _covers_app_version(outer, v) for v in named_versions):
        return False
    if inner.app_versions or outer.app_versions:
        return bool(inner.app_versions)
    if not (inner.min_app_version or inner.max_app_version):
        return not (outer.min_app_version or outer.max_app_version)
    (outer_low, outer_high), (inner_low, inner_high) = map(_get_version_range, (outer, inner))
    return outer_low <= inner_low and inner_high <= outer_high


def _get_version_range(targeting: TargetingConfig) -> tuple[tuple[float, ...], tuple[float, ...]]:
    """Return the inclusive bounds. A maximum includes every version that it is a prefix of."""
    minimum = _pad_version(_parse_version(targeting.min_app_version or "0"))
    return minimum, (*_parse_version(targeting.max_app_version or ""), math.inf)


def _exceeds_maximum(app_version: str | None, maximum: str | None) -> bool:
    """A `maximum` of 2.3 includes 2.3.9."""
    if not (app_version and maximum):
        return False
    limit = _parse_version(maximum)
    return _pad_version(_parse_version(app_version))[: len(limit)] > limit


@functools.lru_cache(maxsize=4096)
def _parse_version(text: str) -> tuple[int, ...]:
    """Return the parts of the version in `text`, or () if it has none."""
    text = _ARCHITECTURE.sub("-", text)
    match = next(filter(None, (pattern.search(text) for pattern in _DECLARED_VERSIONS)), None)
    return tuple(map(int, match[1].split(".")[:_VERSION_PART_COUNT])) if match else ()


def _pad_version(parts: Sequence[int]) -> tuple[int, ...]:
    return (*parts, *[0] * (_VERSION_PART_COUNT - len(parts)))
