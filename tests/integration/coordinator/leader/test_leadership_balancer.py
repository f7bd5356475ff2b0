"""The leaderships follow the round trips between coordinators."""

import asyncio
import contextlib
import socket
import time
from types import SimpleNamespace

from rookfl.coordinator import leadership
from rookfl.core.config import FORMAT_VERSION
from rookfl.core.records.health import NodeHealth
from rookfl.core.rounds.nodes import Heartbeat, Node
from rookfl.storage.state.local_status import LocalStatus
from rookfl.storage.state.snapshot import Snapshot
from tests.integration.etcd_supervisor import member_group
from tests.integration.etcd_supervisor.member_group import wait_until

create_group = member_group.create_group


def create_view(peer_urls, live_count):
    """Return the view of the first coordinator. The first `live_count` ones send heartbeats."""
    nodes = [
        Node(f"c{index}", f"c{index}:1", "coordinator", f"c{index}", url, url)
        for index, url in enumerate(peer_urls)
    ]
    snapshot = Snapshot(
        nodes={node.name: node for node in nodes},
        heartbeats={
            node.name: Heartbeat(node.instance, 0, True, [], format_version=FORMAT_VERSION)
            for node in nodes
        },
        live_nodes={node.instance: node for node in nodes[:live_count]},
    )
    status = LocalStatus(health=NodeHealth())
    return SimpleNamespace(node=nodes[0], snapshot=snapshot, status=status, timeout_seconds=2.0)


@contextlib.asynccontextmanager
async def run_balancer(view, member, directory):
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(leadership.LeadershipBalancer(view, member, directory).run())
        yield
        task.cancel()


async def test_commit_time_excludes_event_loop_delay(tmp_path, monkeypatch):
    monkeypatch.setattr(leadership, "measure_fsync_seconds", lambda _: 0.0)
    block_seconds = 0.1
    # The peer never accepts a connection, like a process that waits for a core.
    with socket.create_server(("127.0.0.1", 0)) as listener:
        peer_url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        view = create_view(["http://own-host:1", peer_url, peer_url], live_count=3)
        async with run_balancer(view, None, tmp_path), asyncio.timeout(50):
            while view.status.health.commit_seconds is None:
                time.sleep(block_seconds)  # noqa: ASYNC251
                await asyncio.sleep(0)
    assert 0 < view.status.health.commit_seconds < block_seconds / 2


async def test_etcd_leader_with_a_slow_link_restarts_with_its_data(
    create_group, tmp_path, monkeypatch
):
    async def measure_round_trip_seconds(_):
        return 1.2

    monkeypatch.setattr(leadership, "measure_round_trip_seconds", measure_round_trip_seconds)
    group = await create_group()
    member_ids = [await group.get_member_id(index) for index in range(3)]
    # No other coordinator can write a heartbeat through the slow leader.
    view = create_view([f"http://host-{index}:1" for index in range(3)], live_count=1)
    processes = [group.find_etcd_process(index) for index in range(3)]
    # Only the member that leads reacts, and a busy machine can elect another one at any time.
    async with contextlib.AsyncExitStack() as stack:
        for member in group.members.values():
            await stack.enter_async_context(run_balancer(view, member, tmp_path))
        await wait_until(lambda: not all(process.is_running() for process in processes))
    assert any(process.is_running() for process in processes)

    await group.wait_for_voters(0, 1, 2)
    await group.write_key(0)
    for index, member_id in enumerate(member_ids):
        await group.assert_recovered(index)
        assert await group.get_member_id(index) == member_id
