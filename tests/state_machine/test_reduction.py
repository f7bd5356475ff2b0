"""The sliced reduction, which the other schedules' small model would not use."""

import pytest

from rookfl.node.peers import slices
from rookfl.node.peers.tasks import (
    GetCheckpoint,
    GetPartialSum,
    GetReports,
    GetSlice,
    PutCheckpoint,
    SumSlices,
)
from rookfl.protocol.errors import UnavailableError
from tests.state_machine.devices import JOB_ID
from tests.state_machine.reduction_faults import (
    flip_bit,
    keep_reply,
    publish_versions,
    refuse_request,
    withhold_reply,
)
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import run_schedule

SCHEDULE_COUNT = 200
BATCH_SIZE = 25


@pytest.fixture(autouse=True)
def use_short_slices(monkeypatch):
    monkeypatch.setattr(slices, "MAX_SLICE_LENGTH", 3)


async def truncate_reply(request, reply):
    return reply[:-1]


def test_leader_fetches_no_checkpoint_without_a_fault(monkeypatch):
    request_types = publish_versions(monkeypatch, keep_reply)
    assert SumSlices in request_types
    assert GetCheckpoint not in request_types


@pytest.mark.parametrize("fault", [flip_bit, truncate_reply, refuse_request, withhold_reply])
@pytest.mark.parametrize("request_type", [GetSlice, SumSlices, GetReports])
def test_leader_fetches_the_checkpoints_after_a_fault(monkeypatch, request_type, fault):
    async def change_reply(request, reply):
        if request_type is GetSlice and isinstance(request, GetPartialSum):
            await refuse_request(request, reply)
        return await fault(request, reply) if isinstance(request, request_type) else reply

    assert {request_type, GetCheckpoint} <= publish_versions(monkeypatch, change_reply)


def test_holder_refuses_the_reports_of_a_corrupt_checkpoint():
    async def check_cluster(environment):
        service = environment.get_hosts("aggregator")[0].service
        await service.handle_peer_request(PutCheckpoint(JOB_ID, 1, 0, 0, 1, "digest", b"x"))
        for request in (GetReports("digest"), GetSlice("unknown", 0, 1)):
            with pytest.raises(UnavailableError, match="copy"):
                await service.handle_peer_request(request)

    run_scenario(check_cluster)


@pytest.mark.parametrize("first_seed", range(0, SCHEDULE_COUNT, BATCH_SIZE))
def test_sliced_schedules_keep_every_invariant(first_seed):
    for seed in range(first_seed, first_seed + BATCH_SIZE):
        print(f"seed {seed}")
        assert len(run_schedule(seed).versions) > 1
