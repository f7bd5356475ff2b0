"""Sends the devices of an unassigned, set-aside or overloaded aggregator to another one."""

import asyncio
import itertools
from collections.abc import Callable

from rookfl.core.placement.shares import compute_device_rank
from rookfl.core.records.health import SLOW
from rookfl.protocol.device import CHECK_IN_PATH
from rookfl.protocol.errors import ErrorCode, RetryableError
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

_POLL_SECONDS = 0.1


def choose_aggregator_url(snapshot: Snapshot, job_id: str, device_id: str) -> str | None:
    """Return the URL of an aggregator that keeps the device. Devices spread by the weights."""
    rank = compute_device_rank(device_id)
    instances = [key for key, limit in snapshot.get_device_limits(job_id).items() if rank < limit]
    if not instances:
        return None
    # The limits compare the rank's leading bits, and the trailing ones are independent of those.
    return snapshot.live_nodes[instances[int(rank * 2**32) % len(instances)]].url


class DeviceRedirector:
    """Each `check_` method raises `wrong_node` unless this aggregator should serve the request."""

    def __init__(self, view: ClusterView) -> None:
        self._view = view
        self._counter = itertools.count()

    @property
    def _is_set_aside(self) -> bool:
        return self._view.node.instance in self._view.snapshot.set_aside_instances

    def check_placement(self, entry_id: str, job_id: str, device_id: str) -> None:
        """`job_id` is the job to which the check-in at `entry_id` is routed."""
        snapshot, node = self._view.snapshot, self._view.node
        is_excluded = self._is_set_aside or not snapshot.is_assigned(job_id, node)
        limit = 0.0 if is_excluded else snapshot.get_device_limits(job_id).get(node.instance, 1.0)
        if limit < 1.0 and (rank := compute_device_rank(device_id)) >= limit:
            self._redirect_request(job_id, rank, CHECK_IN_PATH.format(job_id=entry_id))

    def check_health(self, entry_id: str, job_id: str, device_id: str) -> None:
        """A set-aside node may be slow to load what the decision about a check-in needs."""
        if self._is_set_aside:
            self.check_placement(entry_id, job_id, device_id)

    def check_download(self, job_id: str, device_id: str, path: str) -> None:
        if self._is_set_aside:
            self._redirect_request(job_id, compute_device_rank(device_id), path)

    async def evict_devices(self, reset_connections: Callable[[], None]) -> None:
        """End every transfer when this node is set aside. Devices resume them elsewhere.

        A slow node also ends them when it finds that it is, or its full link would hold back the
        heartbeat that says so.
        """
        view, previous = self._view, (False, False)
        while True:
            # Only a cluster on several hosts measures its health.
            await (
                asyncio.sleep(_POLL_SECONDS) if view.status.health else view.events.changed.wait()
            )
            health = view.status.health
            current = bool(health and health.impairment == SLOW), self._is_set_aside
            if any(now and not before for now, before in zip(current, previous, strict=True)):
                reset_connections()
            previous = current

    def _redirect_request(self, job_id: str, rank: float, path: str) -> None:
        snapshot = self._view.snapshot
        limits, aggregators = (
            snapshot.get_device_limits(job_id),
            snapshot.get_job_aggregators(job_id),
        )
        if targets := [node for key, node in aggregators.items() if rank < limits.get(key, 0.0)]:
            url = targets[next(self._counter) % len(targets)].url + path
            message = (
                f"{self._view.node.name} has less capacity for this job than the node at `url`"
            )
            raise RetryableError(ErrorCode.WRONG_NODE, message, url)
