"""A coordinator's part in a rolling upgrade (journal/stored-formats.md).

This release opens no round of an earlier format, and upgrades no job before every node can read it.
Training goes on meanwhile only under a leader of the earlier release.
"""

from rookfl.core.config import FORMAT_VERSION
from rookfl.core.rounds.nodes import Node
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.snapshot import Snapshot

_MAX_LISTED_NODE_COUNT = 4


def find_upgrade_wait(snapshot: Snapshot) -> str | None:
    """Return why no job may get the current format yet. A dead node counts, since it may return."""
    names = [name for name in snapshot.heartbeats if not _is_upgraded(snapshot, name)]
    if not names:
        return None
    listed = ", ".join(names[:_MAX_LISTED_NODE_COUNT])
    if (omitted_count := len(names) - _MAX_LISTED_NODE_COUNT) > 0:
        listed += f" and {omitted_count} more"
    return f"waiting for the upgrade of {listed}; `rookfl node remove` removes a retired node"


def check_upgraded(snapshot: Snapshot) -> None:
    """Call before a job is added. The client then tries another coordinator, and repeats."""
    if reason := find_upgrade_wait(snapshot):
        raise UnavailableError(reason)


def find_unupgraded_coordinator(snapshot: Snapshot) -> Node | None:
    """Return one that can lead. None can once a job has the current format."""
    for node in snapshot.get_ready_nodes("coordinator").values():
        if not (_is_upgraded(snapshot, node.name) or snapshot.is_unfit_to_lead(node)):
            return node
    return None


def _is_upgraded(snapshot: Snapshot, name: str) -> bool:
    return snapshot.heartbeats[name].format_version >= FORMAT_VERSION
