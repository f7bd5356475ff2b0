"""The URLs that devices should use for an update, and those that they should avoid."""

from rookfl.auth.tickets import Ticket
from rookfl.core.rounds.nodes import get_node_name
from rookfl.protocol import device
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView


def get_outages(view: ClusterView) -> device.Outages:
    # A node that has just started or is disconnected would report live nodes as dead.
    view.check_readiness()
    snapshot = view.snapshot
    dead_urls, live_urls = set[str](), set[str]()
    for node in snapshot.nodes.values():
        if node.role == "aggregator":
            urls = live_urls if node.instance in snapshot.live_nodes else dead_urls
            urls |= {node.url, _get_upload_url(snapshot, node.name)}
    return device.Outages(sorted(dead_urls - live_urls))


def format_update_url(snapshot: Snapshot, ticket: Ticket) -> str:
    """Return the URL at the owner of the ticket's shard. The ticket's round must be active."""
    owner = snapshot.shard_heads[ticket.job_id][ticket.shard_index].owner
    return format_node_update_url(snapshot, get_node_name(owner), ticket)


def format_node_update_url(snapshot: Snapshot, node_name: str, ticket: Ticket) -> str:
    path = device.UPDATE_PATH.format(job_id=ticket.job_id, round_id=ticket.round_id)
    return _get_upload_url(snapshot, node_name) + path


def _get_upload_url(snapshot: Snapshot, node_name: str) -> str:
    heartbeat = snapshot.heartbeats.get(node_name)
    return (heartbeat and heartbeat.upload_url) or snapshot.nodes[node_name].url
