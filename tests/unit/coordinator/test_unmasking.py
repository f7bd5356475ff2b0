"""A coordinator asks for an endorsement only of the sealed list, and only if it can succeed."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec import structs

from rookfl.coordinator.leader.unmasking import RoundUnmasker
from rookfl.core.masking.policy import HolderPolicy, sum_weights
from rookfl.core.records.manifest import RoundPlan
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.records.secure import SecurePlan
from rookfl.core.rounds.jobs import PlannedRound, ShardHead
from rookfl.core.rounds.nodes import Leader
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.events import SnapshotEvents
from rookfl.storage.state.snapshot import Snapshot
from testkit.masking import HolderKeys

PLAN = RoundPlan(1.0, 1.0, {}, secure=SecurePlan(1, 16, 1.0, 0))
PLANNED = PlannedRound(None, PLAN, holder_policy=HolderPolicy(3, 3, 2))
HEAD = ShardHead(
    job_id="job",
    round_id=7,
    index=0,
    owner="a",
    holders=["a"],
    digest="early",
    update_count=3,
    slice_totals={0: sum_weights([1, 2, 3])},
)


class EndorsementRequestedError(Exception):
    pass


async def endorse_list(descriptor, reports, noise):
    raise EndorsementRequestedError


def create_snapshot(phase, head):
    job = SimpleNamespace(active_round=phase and Round(7, phase, 0.0))
    return Snapshot(leader=Leader(1, "self"), jobs={"job": job}, shard_heads={"job": [head]})


def start_unmasking(phase, head):
    node, snapshot = SimpleNamespace(instance="self"), create_snapshot(phase, head)
    view = SimpleNamespace(node=node, snapshot=snapshot, events=SnapshotEvents())
    unmasker = RoundUnmasker(view, SimpleNamespace(endorse_list=endorse_list))
    descriptor = HolderKeys().create_descriptor()
    return view, asyncio.create_task(unmasker.unmask_round(PLANNED, descriptor, [head], []))


@pytest.mark.parametrize(
    ("phase", "digest", "error_type"),
    [
        (Phase.SEALED, "early", EndorsementRequestedError),
        (Phase.SEALED, "after a failover", UnavailableError),
        (None, "early", UnavailableError),
    ],
)
async def test_early_list_is_endorsed_only_once_it_is_sealed(phase, digest, error_type):
    view, task = start_unmasking(Phase.DRAINING, HEAD)
    await asyncio.sleep(0.05)
    assert not task.done()
    view.snapshot = create_snapshot(phase, structs.replace(HEAD, digest=digest))
    view.events.changed.notify()
    with pytest.raises(error_type):
        await task


@pytest.mark.parametrize(
    ("weights", "message"), [([1, 1], "2 updates"), ([1, 1, 100], "effective size of 1.0")]
)
async def test_list_below_the_holders_policy_is_not_sent(weights, message):
    _, task = start_unmasking(
        Phase.SEALED, structs.replace(HEAD, slice_totals={0: sum_weights(weights)})
    )
    with pytest.raises(UnavailableError, match=message):
        await task


@pytest.mark.parametrize("is_deleted", [False, True])
async def test_keys_of_an_unreadable_job_are_not_erased(is_deleted):
    snapshot = Snapshot(unreadable_jobs={} if is_deleted else {"job": "its record is invalid"})
    view, key_holders = SimpleNamespace(snapshot=snapshot, events=SnapshotEvents()), AsyncMock()
    RoundUnmasker(view, key_holders)
    before = SimpleNamespace(active_round=Round(7, Phase.OPEN, 0.0), is_secure=True)
    [listener] = view.events.job_listeners

    listener("job", before, None)
    await asyncio.sleep(0)

    assert key_holders.erase_attempts.await_count == is_deleted
