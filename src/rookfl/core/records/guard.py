"""The state of the regression guard (docs/experiments.md)."""

import msgspec
from msgspec import Struct

from rookfl.core.records.quality import ALL_DEVICES


class Trend(Struct, frozen=True, array_like=True):
    """The mean of a metric over rounds. A level is from `compute_level`, so higher is worse."""

    recent_level: float
    best_level: float
    last_level: float
    # The last version that was worse than neither the recent level nor its predecessor.
    steady_version: int
    worse_round_count: int = 0
    # The last steady versions that are not clearly worse than `steady_version`, with their levels.
    steady_levels: tuple[tuple[int, float], ...] = ()
    # The rounds since `steady_version` that were clearly worse than their predecessors.
    increase_count: int = 0


class Rise(Struct, frozen=True):
    """A metric's mean was worse in consecutive rounds. Other devices may explain that."""

    metric: str
    # From `format_group`, or `ALL_DEVICES`.
    group: str
    # The last version before those rounds, and the version that the last of them measured.
    previous_version: int
    version: int


class UnconfirmedAlert(Rise, frozen=True):
    """A rise that no paired scores have tested. With an empty `metric`, a check has no verdict."""

    cause: str

    @property
    def summary(self) -> str:
        """Names no group, which only the operators of a private job may read."""
        if not self.metric:
            return (
                f"the guard cannot compare version {self.version} with version "
                f"{self.previous_version}: {self.cause}"
            )
        return f"{self.metric} was worse at version {self.version}, unconfirmed: {self.cause}"

    def __str__(self) -> str:
        if not self.metric:
            return self.summary + ("" if self.group == ALL_DEVICES else f" (group {self.group})")
        return (
            f"the mean {self.metric} of group {self.group} worsened between versions "
            f"{self.previous_version} and {self.version}, and the guard cannot confirm a "
            f"regression: {self.cause}"
        )


class Reference(Struct, frozen=True, array_like=True):
    """The last version that a group's own devices confirmed."""

    version: int
    # The `GuardState.round_count` of the last check that measured the group.
    measured_round: int
    # A check has found a later version worse, and none has confirmed one since.
    is_harmed: bool = False
    # Set if `version` advanced for one metric's improvement, although it was worse in another: the
    # last version that was worse in none. A slow decline accumulates against it.
    anchor_version: int | None = None


class Check(Struct, frozen=True):
    """A sample of the devices scores `candidate_version`, and each also its reference version."""

    # The job's latest version at the start.
    check_id: int
    candidate_version: int
    # The share of the next selection's candidates that is sampled in each round.
    fraction: float
    sampling_round_count: int
    elapsed_round_count: int = 0
    # In a secure job, which samples no device: the evaluation that runs the check, once queued.
    evaluation_id: int = 0
    # Groups compare the candidate with their `anchor_version`.
    uses_anchors: bool = False

    @property
    def is_sampling(self) -> bool:
        return self.elapsed_round_count < self.sampling_round_count


class GuardState(Struct, frozen=True, omit_defaults=True):
    # The rounds that have reported metrics. Version numbers have gaps, so they measure no age.
    round_count: int = 0
    # By group, the most recently measured first. An unlisted group has that of its pool, or else
    # that of `ALL_DEVICES`.
    references: dict[str, Reference] = msgspec.field(default_factory=dict)
    # By metric, then by group.
    trends: dict[str, dict[str, Trend]] = msgspec.field(default_factory=dict)
    check: Check | None = None
    # The versions that a rise has scheduled for the following checks.
    due_versions: tuple[int, ...] = ()
    # The rise that those checks test.
    rise: Rise | None = None
    alert: UnconfirmedAlert | None = None
    # The `round_count` at the start of the last check, and from which a rise is reported.
    last_check_round: int = 0
    next_rise_round: int = 0
