"""A job's releases, and which of them a device is served (docs/releases.md).

A history is ordered by number. Its last release is served to `percentage` of the devices. The
others get the one before it, whose `percentage` is always 100. No function here changes the files
of a number. `core.rounds.release_routes` derives the number that a device sees.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Annotated

from msgspec import UNSET, Meta, Struct, UnsetType, structs

from rookfl.core.records.provenance import Provenance
from rookfl.core.records.release_omissions import (
    Omission,
    is_in_rollout,
    is_omitted,
    list_uncovered_omissions,
)
from rookfl.core.settings.base import Fraction, Settings
from rookfl.core.settings.targeting import (
    DeviceProfile,
    TargetingConfig,
    covers_route,
    covers_targeting,
    describe_targeting,
    matches_profile,
)

# The job record lists this many releases, and their models are pinned.
MAX_RELEASE_COUNT = 16

MAX_ARTIFACT_COUNT = 8
ARTIFACT_NAME_PATTERN = r"[a-z0-9][a-z0-9_.-]{0,31}"
# The artifact that the cluster derives: the model in the `int8` encoding.
QUANTIZED_ARTIFACT_NAME = "int8"
# Artifacts are blobs of this version of the releasing job, which every job has.
ARTIFACT_VERSION = 0

_MAX_ROLLOUT_OPERATOR_COUNT = 4


class ReleaseError(ValueError):
    """A command does not apply to the job's current releases."""


class ModelFile(Struct, frozen=True):
    digest: str
    size: int


class ReleasedModel(Struct, frozen=True, omit_defaults=True):
    """A version of the releasing job, or of another one."""

    job_id: str
    version: int
    digest: str
    size: int
    # The model without its control variates, if it has any.
    plain_file: ModelFile | None = None

    @property
    def served_file(self) -> ModelFile:
        return self.plain_file or ModelFile(self.digest, self.size)

    def has_same_weights(self, other: "ReleasedModel | None") -> bool:
        """A rollback or another job can have them too, with or without control variates."""
        return other is not None and (
            self.digest == other.digest or self.served_file.digest == other.served_file.digest
        )


class Gate(Settings, frozen=True):
    """docs/releases.md outlines the rule, and `core.quality.gate` applies it."""

    # The default is every metric that devices report and whose goal is not "none".
    metrics: Annotated[tuple[str, ...], Meta(max_length=16)] = ()
    # Relative to the baseline's mean.
    tolerance: Fraction = 0.02
    # Of the invitations. It applies to every kind of group.
    min_locale_share: Fraction = 0.05


class Release(Struct, frozen=True):
    number: int
    # None tells the app to use its bundled model.
    model: ReleasedModel | None = None
    unix_time: float | None = None
    percentage: float = 100.0
    # Selects the devices of a staged rollout. Unlike `number`, it survives a restore.
    rollout_seed: int = 0
    is_withdrawn: bool = False
    # The comparison with which the release, or the one that it reinstates, passed its gate.
    evaluation_id: int | None = None
    # The name of the operator whose release or withdrawal created it.
    operator: str | None = None
    # A release from before format 6 has none of the fields below.
    # The last other operators who have raised `percentage`, oldest first.
    rollout_operators: tuple[str, ...] | UnsetType = UNSET
    # The settings with which `evaluation_id` passed.
    gate: Gate | UnsetType = UNSET
    is_gate_skipped: bool | UnsetType = UNSET
    provenance: Provenance | UnsetType = UNSET
    # The conditions of the model's job at the time of the release.
    targeting: TargetingConfig | UnsetType = UNSET
    # The model's shapes differ from the releasing job's, so an app may be unable to load it.
    has_other_shapes: bool | UnsetType = UNSET
    artifacts: dict[str, ModelFile] | UnsetType = UNSET
    # Of `format_manifest`, in hexadecimal. Unset if the coordinator had no `release.key`.
    signature: str | UnsetType = UNSET
    # A release from before format 7 gets the fields below from `core.legacy.stored_releases`.
    # The releasing job's targeting at the time of the release, if that had an `entry_job`.
    route: TargetingConfig | UnsetType = UNSET
    # Exceeds that of every earlier release of any job. A copy under a new number keeps it.
    rank: int | UnsetType = UNSET
    # By job ID, the routed releases that no device of this release of their entry job gets.
    replaced_ranks: dict[str, tuple[int, ...]] | UnsetType = UNSET
    # The devices that the gate omitted. They get an earlier release once they have no other job's.
    omissions: tuple[Omission, ...] | UnsetType = UNSET
    # Release 0.6.0 may have served other files under `number`.
    has_reused_number: bool | UnsetType = UNSET

    @property
    def quantized_file(self) -> ModelFile | None:
        return (self.artifacts or {}).get(QUANTIZED_ARTIFACT_NAME)

    def has_same_files(self, other: "Release") -> bool:
        """A release that only replaces a word list can be withdrawn without its model."""
        has_same_model = self.model is not None and self.model.has_same_weights(other.model)
        return has_same_model and self.artifacts == other.artifacts

    def list_files(self, job_id: str) -> list[ReleasedModel]:
        """Return the blobs of the model and the artifacts. `job_id` is the releasing job."""
        files = (self.artifacts or {}).values()
        blobs = [ReleasedModel(job_id, ARTIFACT_VERSION, file.digest, file.size) for file in files]
        return [self.model, *blobs] if self.model else []

    def is_for_device(self, profile: DeviceProfile) -> bool:
        """An app that names a job can load that job's shapes, whatever it does not declare."""
        return not self.targeting or matches_profile(
            self.targeting, profile, allows_undeclared=not self.has_other_shapes
        )

    def omits_device(self, route: TargetingConfig, device_id: str, profile: DeviceProfile) -> bool:
        return is_omitted(self.omissions or (), route, device_id, profile)

    def omits_devices_of(self, earlier: "Release", scope: TargetingConfig | None) -> bool:
        """Return whether it may omit a device of `scope` that `earlier` does not."""
        return bool(list_uncovered_omissions(self.omissions or (), earlier.omissions or (), scope))

    def covers_devices(self, targeting: TargetingConfig | None) -> bool:
        return not self.targeting or covers_targeting(self.targeting, targeting)

    def replaces_release(self, earlier: "Release") -> bool:
        """Return whether every device that `earlier` is for can get this release."""
        omits_undeclared = self.targeting and self.has_other_shapes and not earlier.has_other_shapes
        is_covered = self.covers_devices(earlier.targeting or None) and not omits_undeclared
        if not is_covered or self.omits_devices_of(earlier, earlier.targeting or None):
            return False
        return self.covers_routed_devices(earlier.route or None)

    def covers_routed_devices(self, route: TargetingConfig | None) -> bool:
        """Return whether it is routed to all devices of `route`. "No model" has no route."""
        if not (self.model and route and route.entry_job):
            return True
        return bool(self.route and covers_route(self.route, route))


History = tuple[Release, ...]


def get_last_release(history: History) -> Release:
    return history[-1] if history else Release(0)


def list_served_releases(history: History) -> History:
    """Return the complete release, and then the staged one if there is any."""
    last = get_last_release(history)
    return (last,) if last.percentage == 100 else (get_last_release(history[:-1]), last)


def list_remaining_releases(history: History) -> History:
    """Return those that devices outside the complete release's targeting get, newest first."""
    reachable = [list_served_releases(history)[0]]
    for item in _list_checked_releases(history):
        if not any(later.replaces_release(item) for later in reachable):
            reachable.append(item)
    return tuple(reachable[1:])


def list_reachable_releases(history: History) -> History:
    """Return all that some device gets, in the order in which a device tries them."""
    return (*reversed(list_served_releases(history)), *list_remaining_releases(history))


def list_gate_baselines(history: History, targeting: TargetingConfig | None) -> History:
    """Return the releases that a job's devices are served. The complete one is the first."""
    complete, *staged = list_served_releases(history)
    baselines = [complete]
    for item in list_remaining_releases(history):
        if item.model and not any(
            later.covers_devices(targeting)
            and not later.omits_devices_of(item, targeting)
            and (not item.route or later.covers_routed_devices(targeting))
            for later in baselines
        ):
            baselines.append(item)
    return (*baselines, *staged)


def get_gate_baseline(job_id: str, release: Release) -> tuple[int, str]:
    """Return the version and job of the release's model, or else of the job's initial model."""
    return (release.model.version, release.model.job_id) if release.model else (0, job_id)


def list_pinned_models(history: Iterable[Release]) -> list[ReleasedModel]:
    return [release.model for release in history if release.model and not release.is_withdrawn]


def list_pinned_files(job_id: str, history: Iterable[Release]) -> list[ReleasedModel]:
    return [file for item in history if not item.is_withdrawn for file in item.list_files(job_id)]


def format_manifest(
    job_id: str, version: int, model: ModelFile, artifacts: Mapping[str, ModelFile]
) -> bytes:
    """Return the signed text of a release of `job_id` (docs/protocol.md, "Released version")."""
    lines = ["rookfl.release", job_id, version, f"{model.digest} {model.size}", len(artifacts)]
    lines += (f"{name} {file.digest} {file.size}" for name, file in sorted(artifacts.items()))
    return "".join(f"{line}\n" for line in lines).encode()


def list_fallbacks(history: History, withdrawn: Release) -> list[Release]:
    """Return the releases that may be served after the withdrawal of `withdrawn`, newest first."""
    return [
        release
        for release in _list_complete_releases(history)
        if release.model and not release.has_same_files(withdrawn)
    ]


def list_device_releases(
    history: History, job_id: str, device_id: str, highest_release: int, profile: DeviceProfile
) -> Iterator[Release]:
    """Yield the releases that target a device, newest first, whatever their routes.

    A device keeps a staged release that it has received under another ID.
    """
    served = list_served_releases(history)
    is_included = is_in_rollout(device_id, job_id, served[-1].rollout_seed, served[-1].percentage)
    newest = served if is_included or highest_release > served[0].number else served[:1]
    candidates = *reversed(newest), *_list_checked_releases(history), Release(0)
    return (item for item in candidates if item.is_for_device(profile))


def select_release(
    history: History,
    job_id: str,
    device_id: str,
    highest_release: int = 0,
    profile: DeviceProfile = DeviceProfile(),  # noqa: B008
) -> Release:
    """Return the newest release that targets a device that names the job, omissions aside."""
    return next(list_device_releases(history, job_id, device_id, highest_release, profile))


def add_release(history: History, release: Release, *, replaces_others: bool = False) -> History:
    """Append `release` under the next number. `replaces_others` refers to other jobs' releases."""
    last = get_last_release(history)
    names = "model", "targeting", "route", "replaced_ranks", "omissions", "artifacts", "signature"
    is_repeated = all(getattr(last, name) == getattr(release, name) for name in names)
    if is_repeated and not replaces_others:
        raise ReleaseError(f"this version is already {describe_release(last)}")
    if last.percentage < 100 and release.percentage < 100:
        raise ReleaseError(
            f"release {last.number} is staged at {last.percentage:g}%; "
            "complete or withdraw it before another staged rollout"
        )
    release = structs.replace(release, number=last.number + 1, rollout_seed=last.number + 1)
    trimmed = _trim_history(extended := (*history, release))
    for item in list_remaining_releases(extended):
        if item.model and item not in trimmed:
            raise ReleaseError(
                f"a job keeps {MAX_RELEASE_COUNT} releases, and devices still get each; withdraw a "
                f"remaining one first, such as {describe_release(item)}"
            )
    return trimmed


def extend_rollout(history: History, number: int, percentage: float, operator: str) -> History:
    last = _get_changeable_release(history, number)
    if percentage < last.percentage:
        raise ReleaseError(
            f"percentage is {percentage:g}; expected at least {last.percentage:g}, because no "
            "device may return to a lower release number; withdraw the release instead"
        )
    names = last.rollout_operators or ()
    if percentage > last.percentage and operator not in (last.operator, *names):
        names = (*names, operator)[-_MAX_ROLLOUT_OPERATOR_COUNT:]
    extended = structs.replace(last, percentage=percentage, rollout_operators=names or UNSET)
    return (*history[:-1], extended)


def get_withdrawable_release(history: History, number: int) -> Release:
    """Return the last release or a remaining one."""
    for release in list_remaining_releases(history):
        if release.number == number and release.model:
            for served in filter(release.has_same_files, list_served_releases(history)):
                raise ReleaseError(
                    f"release {number} has the files of release {served.number}; "
                    "withdraw or replace that release first"
                )
            return release
    complete, *staged = list_served_releases(history)
    if staged and complete.model and complete.number == number:
        last = staged[0]
        next_step = f", and then release {last.number + 1}, which will repeat release {number}"
        raise ReleaseError(
            f"release {number} is the fallback of {describe_release(last)}; withdraw release "
            f"{last.number} first{'' if last.has_same_files(complete) else next_step}"
        )
    return _get_changeable_release(history, number)


def withdraw_release(
    history: History, number: int, unix_time: float, skipped: Collection[Release] = ()
) -> History:
    """Withdraw a release and all with its files. Devices get the earlier ones but `skipped`.

    Those are withdrawn too, so that they keep no model and no job. If the release is the last, the
    previous one is repeated under a new number.
    """
    withdrawn = get_withdrawable_release(history, number)
    marked = tuple(
        structs.replace(item, is_withdrawn=True)
        if item in skipped or withdrawn.has_same_files(item)
        else item
        for item in history
    )
    if withdrawn != history[-1]:
        return marked
    fallback = next((item for item in _list_complete_releases(marked) if item.model), None)
    return _trim_history(_add_replacement(marked, fallback, unix_time))


def skip_release_numbers(history: History, last_number: int) -> History:
    """Serve the same models to devices that may have seen any number up to `last_number`."""
    served = list_served_releases(history)
    # A staged rollout may have reached further devices, so it is renumbered in any case.
    if served[0].number >= (last_number := max(last_number, served[-1].number)):
        return history
    renumbered = (structs.replace(r, number=n) for n, r in enumerate(served, last_number + 1))
    return _trim_history((*history, *renumbered), keeps_files=True)


def restore_releases(
    history: History,
    last_number: int,
    served_number: int | None,
    unix_time: float,
    withdrawn_numbers: Collection[int] | None = None,
) -> History:
    """Return the history of a restored job, which serves the saved release `served_number`.

    Only the operator can know what the lost cluster has withdrawn: the releases after that one,
    and the earlier ones in `withdrawn_numbers`.
    """
    history = _withdraw_saved_releases(history, withdrawn_numbers or ())
    history = _serve_saved_release(history, last_number, served_number, unix_time)
    remaining = [describe_release(item) for item in list_remaining_releases(history) if item.model]
    if remaining and withdrawn_numbers is None:
        raise ReleaseError(
            f"some devices would get the remaining {' and '.join(remaining)}, which the lost "
            "cluster may have withdrawn; pass --withdraw-release with each release that it has "
            "withdrawn, or with 0 for none"
        )
    return history


def _serve_saved_release(
    history: History, last_number: int, served_number: int | None, unix_time: float
) -> History:
    renumbered, last = skip_release_numbers(history, last_number), get_last_release(history)
    if served_number is None and list_pinned_models(history):
        raise ReleaseError(
            f"the backup ends with {describe_release(last)}, and the lost cluster may "
            f"have withdrawn it or earlier ones; pass --serve-release {last.number} if it did not, "
            "or else the last release that was not withdrawn, or 0 for no model"
        )
    if served_number in (None, last.number):
        return renumbered
    complete = {release.number: release for release in _list_complete_releases(history)[::-1]}
    if served_number and served_number not in complete:
        raise ReleaseError(
            f"served_release is {served_number}; expected one of {[0, *complete]}, which had "
            f"reached all devices, or {last.number}"
        )
    fallback = complete.get(served_number or 0, Release(0))
    later = [r for r in history if r.number > (served_number or 0) and not r.is_withdrawn]
    withdrawn = [item for item in later if not item.has_same_files(fallback)]
    marked = _mark_withdrawn(renumbered, withdrawn)
    return _trim_history(_add_replacement(marked, fallback, unix_time), keeps_files=True)


def get_release_state(history: History, release: Release) -> str:
    if release in list_served_releases(history):
        return "served" if release.percentage == 100 else "staged"
    if release in list_remaining_releases(history):
        return "remaining"
    return "withdrawn" if release.is_withdrawn else "superseded"


def get_served_percentage(history: History, release: Release) -> float:
    """Return the percentage that get `release` now, of the devices for which it is the last."""
    if release not in list_served_releases(history):
        return 100.0 * (release in list_remaining_releases(history))
    last = get_last_release(history)
    return last.percentage if release == last else 100 - last.percentage


def describe_release(release: Release) -> str:
    model = release.model
    content = f"version {model.version} of job {model.job_id}" if model else "no model"
    content += f", with {', '.join(release.artifacts)}" if release.artifacts else ""
    share = f", staged at {release.percentage:g}%" if release.percentage < 100 else ""
    scope = f", for {describe_targeting(release.targeting)}" if release.targeting else ""
    return f"release {release.number} ({content}{scope}{share})"


def describe_operators(release: Release) -> str:
    names = ", ".join(release.rollout_operators or ())
    return (release.operator or "unknown") + (names and f"; extended by {names}")


def _list_complete_releases(history: History) -> list[Release]:
    """Return those that have reached 100% and are not withdrawn, newest first."""
    return [item for item in reversed(history) if item.percentage == 100 and not item.is_withdrawn]


def _list_checked_releases(history: History) -> list[Release]:
    """Omit those from before format 6 whose privacy and targeting no command has recorded."""
    return [item for item in _list_complete_releases(history) if item.provenance or not item.model]


def _trim_history(history: History, *, keeps_files: bool = False) -> History:
    """Drop the oldest releases, but last those that devices still get.

    With `keeps_files`, first drop those that are withdrawn or repeated.
    """

    def has_own_files(item: Release) -> bool:
        later = (other for other in history if other.number > item.number)
        copies = (x for x in later if x.rank == item.rank and x.has_same_files(item))
        return bool(item.model) and not (item.is_withdrawn or any(copies))

    reachable = list_reachable_releases(history)
    ordered = sorted(history, key=lambda x: (x in reachable, keeps_files and has_own_files(x)))
    dropped = ordered[: max(0, len(history) - MAX_RELEASE_COUNT)]
    return tuple(item for item in history if item not in dropped)


def _add_replacement(history: History, fallback: Release | None, unix_time: float) -> History:
    """The new release has the gate and the targeting of `fallback`, which may leave the history."""
    number = get_last_release(history).number + 1
    replacement = structs.replace(
        fallback or Release(0),
        number=number,
        unix_time=unix_time,
        rollout_seed=0,
        operator=None,
        rollout_operators=UNSET,
        has_reused_number=UNSET,
    )
    return (*history, replacement)


def _mark_withdrawn(history: History, withdrawn: list[Release]) -> History:
    return tuple(
        structs.replace(item, is_withdrawn=True)
        if any(release.has_same_files(item) for release in withdrawn)
        else item
        for item in history
    )


def _withdraw_saved_releases(history: History, numbers: Collection[int]) -> History:
    served = list_served_releases(history)
    earlier = {
        item.number: item
        for item in history
        if item.model and not any(map(item.has_same_files, served))
    }
    for number in sorted({*numbers} - earlier.keys()):
        raise ReleaseError(
            f"withdrawn_releases has {number}; expected one of {[*earlier]}, which the backup has "
            "with other files than its served releases; --serve-release withdraws those"
        )
    return _mark_withdrawn(history, [earlier[number] for number in numbers])


def _get_changeable_release(history: History, number: int) -> Release:
    last = get_last_release(history)
    if last.model is None:
        raise ReleaseError("no model is released")
    if number != last.number:
        raise ReleaseError(f"release is {number}; only the last, {last.number}, can be changed")
    return last
