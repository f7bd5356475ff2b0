"""Which nodes hold an aggregator's replicas, and which give it a model."""

from collections import Counter
from types import SimpleNamespace

import pytest

from rookfl.aggregator.shards.checkpoints import CheckpointStore
from rookfl.core.rounds.jobs import ShardHead
from rookfl.core.rounds.nodes import Heartbeat, Node
from rookfl.storage.state.events import SnapshotEvents
from rookfl.storage.state.snapshot import Snapshot


def create_snapshot(domains, dead_names=()):
    """`domains` has one character per aggregator. An instance equals the name of its node."""
    fields = [(f"coordinator-{index}", "coordinator", "") for index in range(3)]
    fields += [(f"aggregator-{index:02}", "aggregator", d) for index, d in enumerate(domains)]
    nodes = {name: Node(name, name, role, domain, "", "") for name, role, domain in fields}
    return Snapshot(
        nodes=nodes,
        heartbeats={name: Heartbeat(name, 0, True, []) for name in nodes},
        live_nodes={name: node for name, node in nodes.items() if name not in dead_names},
    )


@pytest.mark.parametrize(
    ("domains", "max_count"), [("aaaabbbbcccc", 1), ("abcabcab", 1), ("aaaabb", 2), ("abc", 1)]
)
def test_replicas_are_spread_evenly(domains, max_count):
    snapshot, replica_counts = create_snapshot(domains), Counter()
    for node in snapshot.get_ready_nodes("aggregator").values():
        view = SimpleNamespace(node=node, snapshot=snapshot, events=SnapshotEvents())
        store = CheckpointStore(view, None, None, None)
        head = ShardHead(job_id="job", round_id=1, index=0, owner=node.instance, holders=[])
        targets = store.get_replica_targets(head)
        assert sorted(n.failure_domain for n in [node, *targets]) == sorted(set(domains))
        replica_counts[targets[0]] += 1
    assert max(replica_counts.values()) == max_count


def test_each_domain_fetches_a_model_once_from_a_coordinator_that_derives_it():
    snapshot = create_snapshot("aaabbbccc")
    source_counts = Counter()
    for node in snapshot.get_ready_nodes("aggregator").values():
        sources = snapshot.get_model_sources("job", node)
        assert set(snapshot.get_coordinators()) <= set(sources)
        assert sources[0].role == "coordinator" or sources[0].failure_domain == node.failure_domain
        source_counts[sources[0]] += 1
    # Only a majority derives a version.
    assert [source_counts[node] for node in snapshot.rank_coordinators("job")] == [1, 2, 0]


def test_dead_node_is_not_the_first_source_of_a_model():
    dead_names = {"aggregator-00", "coordinator-0"}
    snapshot = create_snapshot("aaabbbccc", dead_names)
    for node in snapshot.get_ready_nodes("aggregator").values():
        assert snapshot.get_model_sources("job", node)[0].name not in {*dead_names, node.name}
