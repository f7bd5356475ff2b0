"""A site goes silent between a round's close and its publication, on the virtual clock."""

import asyncio

import pytest

from rookfl.coordinator.leader import derivation
from rookfl.coordinator.leader.derivation import VersionDeriver
from rookfl.coordinator.replication import replicator
from rookfl.node.peers import slices
from rookfl.node.peers.tasks import CloseShard, StoreVersion, SumSlices
from rookfl.protocol.errors import UnavailableError
from tests.state_machine.environment import NODE_TIMEOUT_SECONDS, Connection
from tests.state_machine.portfolio import run_portfolio
from tests.state_machine.round_steps import wait_until

JOB_ID = "job-00"


@pytest.fixture(autouse=True)
def treat_model_as_large(monkeypatch):
    monkeypatch.setattr(derivation, "_MIN_PARALLEL_MODEL_SIZE", 0)
    monkeypatch.setattr(slices, "MAX_SLICE_LENGTH", 3)


def test_leader_replaces_both_followers_as_soon_as_their_heartbeats_stop(monkeypatch):
    call, lost_names = Connection.call, []

    async def check_cluster(portfolio):
        async def pause_follower(connection, peer_url, request):
            if isinstance(request, StoreVersion) and len(lost_names) < 2:
                lost_names.append(peer_url)
                portfolio.hosts[peer_url].process.pause()
            return await call(connection, peer_url, request)

        monkeypatch.setattr(Connection, "call", pause_follower)
        await wait_until(lambda: lost_names)
        async with asyncio.timeout(2 * NODE_TIMEOUT_SECONDS):
            await wait_until(lambda: len(portfolio.publication_times[JOB_ID]) > 1)

    # As for a leader whose own derivation took that long.
    monkeypatch.setattr(replicator, "get_hedge_seconds", lambda _: 4.0)
    run_portfolio(1, check_cluster)


def test_followers_repeat_their_sums_as_soon_as_a_reducer_sends_no_heartbeats(monkeypatch):
    call, derive, lost_names, derivers = Connection.call, VersionDeriver._run_derivation, [], set()

    async def record_derivation(deriver, *arguments):
        result = await derive(deriver, *arguments)
        derivers.add(deriver)
        return result

    async def check_cluster(portfolio):
        async def pause_reducer(connection, peer_url, request):
            if isinstance(request, CloseShard):
                raise UnavailableError("the sum follows the seal, so each checkpoint has replicas")
            if isinstance(request, SumSlices) and not lost_names:
                lost_names.append(peer_url)
                portfolio.hosts[peer_url].process.pause()
            return await call(connection, peer_url, request)

        monkeypatch.setattr(Connection, "call", pause_reducer)
        await wait_until(lambda: lost_names)
        async with asyncio.timeout(2 * NODE_TIMEOUT_SECONDS):
            await wait_until(lambda: len(derivers) == 3)

    monkeypatch.setattr(replicator, "get_hedge_seconds", lambda _: 10.0)
    monkeypatch.setattr(VersionDeriver, "_run_derivation", record_derivation)
    run_portfolio(1, check_cluster)
