"""The devices that a gate omitted, because they had another job's release.

A gated release stores them and is never served to them (journal/release-routing.md).
"""

import hashlib
from collections.abc import Iterable

import msgspec
from msgspec import Struct, structs

from rookfl.core.settings.targeting import (
    DeviceProfile,
    TargetingConfig,
    are_disjoint,
    covers_route,
    is_more_specific,
    is_routed,
    matches_profile,
)


class Omission(Struct, frozen=True, omit_defaults=True):
    """The devices of the other job's release. Several that differ only in locales are merged."""

    route: TargetingConfig
    # These are set only if the release's targeting excludes devices of `route`.
    conditions: TargetingConfig | None = None
    has_other_shapes: bool = False
    # The job ID, seed and percentage of a staged release.
    rollout: tuple[str, int, float] | None = None
    # Those of the other job's release.
    omissions: tuple["Omission", ...] = ()

    def has_device(self, device_id: str, profile: DeviceProfile) -> bool:
        allows_undeclared = not self.has_other_shapes
        return (
            is_routed(self.route, device_id, profile)
            and (
                self.conditions is None
                or matches_profile(self.conditions, profile, allows_undeclared=allows_undeclared)
            )
            and (self.rollout is None or is_in_rollout(device_id, *self.rollout))
            and not is_omitted(self.omissions, self.route, device_id, profile)
        )

    def covers_omission(self, inner: "Omission") -> bool:
        return (
            covers_route(self.route, inner.route)
            and (
                self.conditions is None
                or (self.conditions, self.has_other_shapes)
                == (inner.conditions, inner.has_other_shapes)
            )
            and (
                self.rollout is None
                or (
                    inner.rollout is not None
                    and self.rollout[:2] == inner.rollout[:2]
                    and self.rollout[2] >= inner.rollout[2]
                )
            )
            and not list_uncovered_omissions(self.omissions, inner.omissions, inner.route)
        )


def is_in_rollout(device_id: str, job_id: str, seed: int, percentage: float) -> bool:
    """Each rollout orders the devices anew, so that no device is always among the first."""
    content = f"rollout/{job_id}/{seed}/{device_id}"
    digest = hashlib.sha256(content.encode(errors="surrogatepass")).digest()
    return 100 * int.from_bytes(digest[:4]) < percentage * 2**32


def is_omitted(
    omissions: Iterable[Omission], route: TargetingConfig, device_id: str, profile: DeviceProfile
) -> bool:
    """`route` is the one on which the device would get the release that has `omissions`."""
    return any(
        item.route.entry_job == route.entry_job
        and item.has_device(device_id, profile)
        and (route.locales is None or is_more_specific(item.route, route, profile.locale))
        for item in omissions
    )


def merge_omissions(omissions: Iterable[Omission]) -> tuple[Omission, ...]:
    """The routes of 255 languages must fit in one release's record."""
    merged: dict[tuple[bool, bytes], Omission] = {}
    for item in omissions:
        content = msgspec.json.encode(replace_locales(item, None), order="sorted")
        first = merged.setdefault(key := (item.route.locales is None, content), item)
        if first.route.locales and item.route.locales:
            merged[key] = replace_locales(item, {*first.route.locales, *item.route.locales})
    return tuple(merged[key] for key in sorted(merged))


def list_uncovered_omissions(
    omissions: Iterable[Omission], others: tuple[Omission, ...], scope: TargetingConfig | None
) -> list[Omission]:
    """Return the parts of `omissions` that may have a device of `scope` which `others` lack."""

    def is_uncovered(item: Omission) -> bool:
        is_outside = scope is not None and are_disjoint(item.route, scope)
        return not (is_outside or any(other.covers_omission(item) for other in others))

    uncovered: list[Omission] = []
    for item in omissions:
        if item not in others and is_uncovered(item):
            parts = [replace_locales(item, [locale]) for locale in item.route.locales or ()]
            uncovered += filter(is_uncovered, parts or [item])
    return uncovered


def replace_locales(omission: Omission, locales: Iterable[str] | None) -> Omission:
    route = structs.replace(omission.route, locales=tuple(sorted(locales or ())) or None)
    return structs.replace(omission, route=route)
