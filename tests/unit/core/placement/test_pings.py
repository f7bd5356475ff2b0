"""What continuous pings show, which peers a node pings, and which nodes share a finding."""

import random

import pytest

from rookfl.core.config import FORMAT_VERSION
from rookfl.core.placement import pings
from rookfl.core.placement.pings import Ping, PingHistory, SegmentCounts
from rookfl.core.records.health import FLAPPING, LOSSY, NodeHealth
from rookfl.core.rounds.nodes import Heartbeat, Node
from rookfl.storage.state.snapshot import Snapshot


def find_first_loss(generator, losses, end_index):
    """Return the time at which the loss exceeds 2%. `losses` has one probability per peer."""
    history = PingHistory()
    for peer in losses:
        history.add_peer(peer, 0)
    for step in range(1, 100):
        now = step * pings.PING_INTERVAL_SECONDS
        for peer, loss in losses.items():
            counts, is_lost = [SegmentCounts(1, 0)] * 2, generator.random() < loss
            counts[end_index] = SegmentCounts(1 + is_lost, is_lost)
            history.add_reply(peer, now, Ping(0.06, counts))
        if history.compute_loss(now) > 0.02:
            assert history.compute_loss(now + 5.1) == 0
            return now
    return None


@pytest.mark.parametrize("end_index", [0, 1], ids=["sent", "received"])
def test_own_loss_shows_within_seconds_and_a_lossy_peer_never(end_index):
    generator, losses = random.Random(1), dict.fromkeys("abcd", 0.1)
    times = sorted(find_first_loss(generator, losses, end_index) for _ in range(200))
    assert times[100] < 2.5 and times[180] < 5
    assert find_first_loss(generator, {"a": 0.5, "b": 0, "c": 0, "d": 0}, end_index) is None
    assert find_first_loss(generator, {"a": 0.5}, end_index) is None


@pytest.mark.parametrize(
    ("peers", "answering", "expected"),
    [("abcd", "a", True), ("abcd", "ab", False), ("ab", "", True), ("a", "", False)],
)
def test_only_a_majority_of_several_peers_is_overdue(peers, answering, expected):
    history = PingHistory()
    for peer in peers:
        history.add_peer(peer, 0)
    assert not history.is_majority_overdue(1)
    for peer in answering:
        history.add_reply(peer, 2, Ping(0.06, [SegmentCounts(1, 0)] * 2))
    assert history.is_majority_overdue(2.5) == expected


def create_node(name, role="aggregator"):
    """The first letter of `name` is the failure domain, and the first two are the host."""
    return Node(name, name + ":1", role, name[0], "", f"http://{name[:2]}:1")


def test_ping_peers_are_other_hosts_across_the_failure_domains():
    nodes = [create_node(name) for name in ("a0x", "a0y", "a1x", "b0x", "b0y", "b1x", "b2x", "c0x")]
    coordinators = [create_node(name, "coordinator") for name in ("b0c", "d0c")]
    peers = pings.choose_ping_peers(nodes[0], coordinators + nodes)
    assert [peer.name for peer in peers] == ["b0x", "c0x", "a1x", "b1x"]
    peers = pings.choose_ping_peers(nodes[0], [*coordinators, nodes[3]])
    assert [peer.name for peer in peers] == ["b0x", "d0c"]


@pytest.mark.parametrize(("finding", "expected"), [(LOSSY, {"a0x", "a0y"}), (FLAPPING, {"a0x"})])
def test_impaired_link_sets_aside_every_aggregator_of_its_host(finding, expected):
    nodes = [create_node(name) for name in ("a0x", "a0y", "a1x", "b0x", "b1x")]
    heartbeats = {
        node.name: Heartbeat(
            node.instance,
            0,
            True,
            [],
            format_version=FORMAT_VERSION,
            health=NodeHealth(finding if node is nodes[0] else None),
        )
        for node in nodes
    }
    snapshot = Snapshot(
        nodes={node.name: node for node in nodes},
        heartbeats=heartbeats,
        live_nodes={node.instance: node for node in nodes},
    )
    assert snapshot.set_aside_instances == {name + ":1" for name in expected}
    assert {node.name for node in nodes if snapshot.get_impairment(node)} == expected
