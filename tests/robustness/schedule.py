"""Fault schedules: read from a TOML file, or drawn from a seed."""

import enum
import random
from collections.abc import Iterator
from typing import Annotated, Literal

from msgspec import Meta

from rookfl.core.config import Settings


class FaultKind(enum.StrEnum):
    KILL = "kill"
    # SIGTERM, on which an aggregator hands its shards over.
    STOP = "stop"
    PAUSE = "pause"
    PARTITION = "partition"
    # Packets that the targets send, or that are sent to them, are lost.
    DROP_OUTBOUND = "drop_outbound"
    DROP_INBOUND = "drop_inbound"
    # The targets cannot call other nodes but can be called, or the reverse.
    DROP_OUTBOUND_REQUESTS = "drop_outbound_requests"
    DROP_INBOUND_REQUESTS = "drop_inbound_requests"
    # Only the link between the target and `Action.peer` is cut.
    PARTITION_PAIR = "partition_pair"
    WIPE_DISK = "wipe_disk"
    OLD_DISK = "old_disk"
    CORRUPT_BLOB = "corrupt_blob"
    FULL_DISK = "full_disk"
    SKEW_CLOCK = "skew_clock"
    # Only scripts have these two, because a node is set aside after 5 s or more.
    SLOW_LINK = "slow_link"
    LOSSY_LINK = "lossy_link"
    # Only scripts have these too. They apply to coordinators, which the first three leave running.
    WIPE_RUNNING_DISK = "wipe_running_disk"
    REVERT_RUNNING_DISK = "revert_running_disk"
    CORRUPT_RECORD = "corrupt_record"
    # The target gets a copy of another coordinator's disk.
    COPIED_DISK = "copied_disk"
    ZEROED_LOG = "zeroed_log"
    # Only scripts have it. The targets reach every node, and no client.
    PARTITION_CLIENTS = "partition_clients"


class Action(Settings, frozen=True):
    """A target is a node name or a role.

    The roles are `leader`, `etcd_leader`, `follower`, `coordinator`, `aggregator`, `domain` (the
    aggregators of one failure domain), `key_holder` and `all`. A role does not choose a node twice.
    A fault of the role `job_leader` waits until some job has another leader than the cluster.
    """

    kind: FaultKind
    targets: Annotated[list[str], Meta(min_length=1)]
    peer: str = "aggregator"


class ScheduledFault(Settings, frozen=True):
    """Starts once the previous fault has been recovered from and every condition holds."""

    actions: Annotated[list[Action], Meta(min_length=1)]
    duration_seconds: Annotated[float, Meta(ge=0)]
    at_seconds: float = 0.0
    at_accepted_count: int = 0
    at_version: int = 0
    # Counted from the recovery, or from the publication of `at_version` if that is later.
    delay_seconds: float = 0.0
    after_publication: bool = False
    # Just before the publication, a period that is too short for a random fault to meet it.
    after_seal: bool = False
    # While the coordinators derive a version from checkpoints that are not committed yet.
    after_close: bool = False
    # The fault starts anyway if no round reaches the phase of these two in this time.
    phase_timeout_seconds: float = 8.0


class Script(Settings, frozen=True):
    faults: list[ScheduledFault]
    # With any, the phones know only their URLs.
    selector_count: int = 0
    # Of each checkpoint. On one host, updates are otherwise committed before a close counts them.
    replication_delay_seconds: float = 0.0
    # The load continues until this version is published.
    end_version: int = 0
    # If one of these has not occurred since the first fault, a further fault lasts until it does.
    end_features: frozenset[Literal["early_close", "difference_download"]] = frozenset()


_COORDINATOR_KIND_WEIGHTS = dict.fromkeys(FaultKind, 1) | {
    FaultKind.KILL: 3,
    FaultKind.PAUSE: 3,
    FaultKind.PARTITION: 2,
    FaultKind.WIPE_DISK: 2,
    FaultKind.SLOW_LINK: 0,
    FaultKind.LOSSY_LINK: 0,
    FaultKind.WIPE_RUNNING_DISK: 0,
    FaultKind.REVERT_RUNNING_DISK: 0,
    FaultKind.CORRUPT_RECORD: 0,
    FaultKind.COPIED_DISK: 0,
    FaultKind.ZEROED_LOG: 0,
    FaultKind.PARTITION_CLIENTS: 0,
}
# An aggregator stores nothing durable.
_AGGREGATOR_KIND_WEIGHTS = _COORDINATOR_KIND_WEIGHTS | {
    FaultKind.WIPE_DISK: 1,
    FaultKind.OLD_DISK: 0,
    FaultKind.CORRUPT_BLOB: 0,
}
_SCOPE_WEIGHTS = {"coordinators": 45, "domain": 28, "both": 19, "majority": 4, "all": 4}
_CLOSE_PROBABILITY = 0.5
# A key holder has no blob and sends no request, and an old disk is outside of its fault model.
_HOLDER_KIND_WEIGHTS = _AGGREGATOR_KIND_WEIGHTS | {FaultKind.DROP_OUTBOUND_REQUESTS: 0}
_HOLDER_PROBABILITY = 0.6


def generate_faults(
    seed: int, coordinator_count: int, seal_probability: float, has_key_holders: bool = False
) -> Iterator[ScheduledFault]:
    generator = random.Random(f"faults/{seed}")
    seal_generator = random.Random(f"seals/{seed}")
    close_generator = random.Random(f"closes/{seed}")
    holder_generator = random.Random(f"holders/{seed}")
    minority_count = (coordinator_count - 1) // 2

    def choose(weights: dict, source: random.Random = generator):
        return source.choices(list(weights), list(weights.values()))[0]

    def choose_coordinators(count: int) -> list[str]:
        first = choose({"leader": 5, "etcd_leader": 3, "coordinator": 2})
        others = [choose({"etcd_leader": 1, "coordinator": 2}) for _ in range(count - 1)]
        return [first, *others]

    def create_action(weights: dict[FaultKind, int], targets: list[str]) -> Action:
        return Action(choose(weights), targets, choose({"aggregator": 1, "coordinator": 1}))

    while True:
        scope, actions = choose(_SCOPE_WEIGHTS), []
        if scope in ("coordinators", "both"):
            targets = choose_coordinators(generator.randint(1, minority_count))
            actions.append(create_action(_COORDINATOR_KIND_WEIGHTS, targets))
        if scope in ("domain", "both"):
            actions.append(create_action(_AGGREGATOR_KIND_WEIGHTS, ["domain"]))
        if scope == "majority":
            kind = generator.choice([FaultKind.KILL, FaultKind.PAUSE, FaultKind.PARTITION])
            actions.append(Action(kind, choose_coordinators(minority_count + 1)))
        if scope == "all":
            actions.append(Action(FaultKind.KILL, ["all"]))
        elif has_key_holders and holder_generator.random() < _HOLDER_PROBABILITY:
            kind = choose(_HOLDER_KIND_WEIGHTS, holder_generator)
            peer = holder_generator.choice(["aggregator", "leader"])
            actions.append(Action(kind, ["key_holder"], peer))
        yield ScheduledFault(
            actions,
            # Most faults outlast the 2 s node timeout. The short ones end during the failover,
            # and the long ones outlast the deadline, so waiting for their end costs an attempt.
            duration_seconds=generator.uniform(*choose({(3, 9): 80, (0, 3): 15, (16, 25): 5})),
            delay_seconds=generator.uniform(0.5, 3),
            after_publication=generator.random() < 0.2,
            after_seal=seal_generator.random() < seal_probability,
            after_close=close_generator.random() < _CLOSE_PROBABILITY,
        )
