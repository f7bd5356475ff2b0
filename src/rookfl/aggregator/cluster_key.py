"""Admits an aggregator only with the `cluster.key` from which the cluster derives pseudonyms."""

import contextlib
import logging

from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state import records
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

logger = logging.getLogger(__name__)


class ClusterKeyGuard:
    """With another key, a device has a second pseudonym, and a private job a second device tag."""

    def __init__(self, view: ClusterView) -> None:
        self._view = view
        self._key_id = view.status.cluster_key_id
        self._value = records.encode_record(self._key_id)
        self._reason = f"{view.node.name} has not compared its cluster.key with the cluster's yet"

    def find_exclusion(self) -> str | None:
        is_recorded = self._view.snapshot.values.get(records.CLUSTER_KEY_ID_KEY) == self._value
        return None if is_recorded else self._reason

    async def run(self) -> None:
        """Record this node's key as the cluster's, unless something depends on another one."""
        view, key = self._view, records.CLUSTER_KEY_ID_KEY
        while True:
            await view.events.changed.wait()
            if not (view.is_connected and self.find_exclusion()):
                continue
            snapshot = view.snapshot
            if key in snapshot.values:
                if not view.has_classified_nodes:
                    continue
                if dependent := self._find_dependent(snapshot):
                    # A node that kept trying would lock the others out at their next restart.
                    self._report_conflict(dependent)
                    return
            with contextlib.suppress(UnavailableError):
                await view.commit(snapshot.get_expected(key), {key: self._key_id})

    def _find_dependent(self, snapshot: Snapshot) -> str | None:
        for job_id in (*snapshot.jobs, *snapshot.unreadable_jobs):
            return f"job {job_id!r}"
        for node in snapshot.live_nodes.values():
            key_id = snapshot.heartbeats[node.name].cluster_key_id
            if node.name != self._view.node.name and key_id not in (None, self._key_id):
                return node.name
        return None

    def _report_conflict(self, dependent: str) -> None:
        name = self._view.node.name
        self._reason = (
            f"{name} has another cluster.key than the one that {dependent} uses; "
            f"copy that secrets/cluster.key to {name}, and restart it"
        )
        logger.error("%s", self._reason)
