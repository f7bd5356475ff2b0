"""Which blobs of a job's versions the cluster keeps (journal/retention.md)."""

from collections.abc import Collection
from typing import Annotated

from msgspec import Meta, Struct, structs

from rookfl.core.numbering import VersionNumbering
from rookfl.core.settings.base import Settings

# Devices may still download this many of the latest versions.
SERVED_VERSION_COUNT = 4
# The pinned versions are listed in the job record.
MAX_PINNED_VERSION_COUNT = 256


class RetentionConfig(Settings, frozen=True):
    """The `[retention]` table. docs/storage.md describes each key."""

    recent_version_count: Annotated[int, Meta(ge=SERVED_VERSION_COUNT, le=2**31)] = 200
    versions_per_doubling: Annotated[int, Meta(ge=0, le=32)] = 8


class RetainedBlobs(Struct, frozen=True):
    """What has not been deleted. Only a restore of a release adds to it, whatever the policy is."""

    # Earlier versions have no model, except for `kept_versions`.
    first_model_version: int = 0
    kept_versions: tuple[int, ...] = ()
    # Earlier versions have no sum, optimizer state or privacy state.
    first_sum_version: int = 0
    # The manifests of earlier versions are in the operator's archive.
    first_manifest_version: int = 0
    # A private job has no sum up to this version, and no privacy state before it.
    last_erased_version: int = 0
    # A private job that can never continue has no privacy state at all.
    is_privacy_state_erased: bool = False

    def has_model(self, version: int) -> bool:
        return version >= self.first_model_version or version in self.kept_versions

    def list_changed_ranges(self, earlier: "RetainedBlobs", latest_version: int) -> list[range]:
        """Return ranges that cover the versions that have lost or gained a blob since `earlier`."""
        ranges = [
            range(earlier.first_model_version, self.first_model_version),
            range(earlier.first_sum_version, self.first_sum_version),
            range(earlier.first_manifest_version, self.first_manifest_version),
            *(range(n, n + 1) for n in {*earlier.kept_versions} ^ {*self.kept_versions}),
        ]
        if (
            self.last_erased_version != earlier.last_erased_version
            or self.is_privacy_state_erased != earlier.is_privacy_state_erased
        ):
            ranges.append(range(earlier.first_sum_version, latest_version + 1))
        return ranges


def list_thinned_versions(config: RetentionConfig, latest_version: int) -> set[int]:
    """Return version 0 and `versions_per_doubling` versions for each doubling of the age.

    The stride grows with the age, so a version that has left the series never returns to it.
    """
    count, stride = config.versions_per_doubling, 1
    versions = {0}
    while 0 < count * stride <= latest_version:
        newest = (latest_version - count * stride) // stride * stride
        versions.update(range(newest, max(0, newest - count * stride), -stride))
        stride *= 2
    return versions | set(range(max(0, latest_version - count + 1), latest_version + 1))


def apply_policy(
    retained: RetainedBlobs,
    config: RetentionConfig,
    pinned_versions: Collection[int],
    latest_version: int,
    numbering: VersionNumbering = VersionNumbering(),  # noqa: B008
) -> RetainedBlobs:
    before_version = numbering.offset_version(latest_version, 1 - config.recent_version_count)
    thinned_indices = list_thinned_versions(config, numbering.get_index(latest_version))
    exempt_versions = {*pinned_versions, *map(numbering.get_version, thinned_indices)}
    return prune_models(retained, before_version, exempt_versions)


def prune_models(
    retained: RetainedBlobs, before_version: int, exempt_versions: Collection[int]
) -> RetainedBlobs:
    """Delete the models below `before_version`, other than those of `exempt_versions`."""
    kept_versions = {
        *(n for n in exempt_versions if n < before_version and retained.has_model(n)),
        *(n for n in retained.kept_versions if n >= before_version),
    }
    return structs.replace(
        retained,
        first_model_version=max(retained.first_model_version, before_version),
        kept_versions=tuple(sorted(kept_versions)),
    )
