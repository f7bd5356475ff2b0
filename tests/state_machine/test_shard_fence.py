"""A change that stops a round's shards, and then fails, does not cost the round."""

import asyncio

from msgspec import structs

from rookfl.coordinator import shard_fence
from rookfl.coordinator.shard_fence import ShardFence
from tests.state_machine.environment import NODE_TIMEOUT_SECONDS
from tests.state_machine.round_steps import (
    JOB_ID,
    assert_round_publishes,
    open_round,
    upload_updates,
)
from tests.state_machine.scenarios import run_scenario


def test_round_publishes_after_a_change_has_fenced_its_shards_and_failed(monkeypatch):
    async def check_cluster(environment):
        devices = await open_round(environment)
        await upload_updates(environment, devices[:1])
        view = environment.get_hosts("coordinator")[0].view
        fence, snapshot = ShardFence(view), await view.read()
        ended = structs.replace(snapshot.jobs[JOB_ID], active_round=None)
        assert await fence.fence_shards(snapshot, ended) is None
        expected = await fence.fence_shards(view.snapshot, ended)

        async with asyncio.timeout(10 * NODE_TIMEOUT_SECONDS):
            await upload_updates(environment, devices[1:-1])
        # A change that was only late now fails, since its counts of the shards are outdated.
        assert {key: environment.values.get(key) for key in expected} != expected
        await upload_updates(environment, devices[-1:])
        await assert_round_publishes(environment)

    monkeypatch.setattr(shard_fence, "_MAX_COMPARISON_COUNT", 0)
    run_scenario(check_cluster)
