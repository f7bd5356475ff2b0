"""Tells a busy coordinator from a dead one (journal/late-replies.md).

A heartbeat waits for an etcd transaction and about ten iterations of its writer's event loop. The
reply to a poll waits for two.
"""

import asyncio
import contextlib

from rookfl.core.config import FORMAT_VERSION
from rookfl.core.rounds.nodes import Node
from rookfl.node.peers.control import ConfirmLiveness
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.view import ClusterView


async def poll_late_coordinators(view: ClusterView, transport: PeerTransport) -> None:
    """Pass the replies of the coordinators with a late heartbeat to the failure detector."""

    async def poll_node(node: Node) -> None:
        with contextlib.suppress(UnavailableError):
            reply = await transport.call(node.peer_url, ConfirmLiveness())
            view.detector.observe_reply(node.name, is_alive=reply.decode() == node.instance)

    polls: dict[str, asyncio.Task[None]] = {}
    async with asyncio.TaskGroup() as tasks:
        while True:
            await view.events.changed.wait()
            snapshot = view.snapshot
            for name in view.detector.list_late_names():
                node = snapshot.nodes.get(name)
                if node is None or node.role != "coordinator" or node == view.node:
                    continue
                is_upgraded = snapshot.heartbeats[name].format_version >= FORMAT_VERSION
                if is_upgraded and (name not in polls or polls[name].done()):
                    polls[name] = tasks.create_task(poll_node(node))
