"""The events between two snapshots. No I/O and no clock."""

from collections.abc import Container, Iterator
from typing import NamedTuple

from rookfl.core.records.releases import describe_release, get_last_release
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.nodes import get_node_name
from rookfl.node.monitoring.activity import EventKind
from rookfl.storage.state.records import format_head_key
from rookfl.storage.state.snapshot import Snapshot


class Change(NamedTuple):
    """`key` depends only on stored state, so the records of several observers merge into one."""

    key: str
    kind: EventKind
    message: str
    job_id: str | None = None


def find_changes(before: Snapshot, after: Snapshot, known_keys: Container[str]) -> Iterator[Change]:
    yield from _find_node_changes(before, after, known_keys)
    leader = after.leader
    if leader != before.leader and leader.instance:
        message = f"{get_node_name(leader.instance)} became the leader in term {leader.term}"
        yield Change(f"leader/{leader.term}/{leader.instance}", "leader_elected", message)
    for job_id in after.changed_job_ids:
        if job_id in before.jobs and job_id in after.jobs:
            yield from _find_job_changes(before, after, job_id)


def _find_node_changes(
    before: Snapshot, after: Snapshot, known_keys: Container[str]
) -> Iterator[Change]:
    for name in before.heartbeats.keys() & before.nodes.keys() & after.nodes.keys():
        instance = after.nodes[name].instance
        was_live, is_live = instance in before.live_nodes, instance in after.live_nodes
        # The heartbeat of a silent node does not change, so its time identifies the outage.
        outage = f"{instance}/{before.heartbeats[name].cluster_time}"
        if instance != before.nodes[name].instance:
            yield Change(f"restart/{instance}", "node_restarted", f"{name} restarted")
        elif was_live and not is_live:
            yield Change(f"down/{outage}", "node_down", f"{name} stopped sending heartbeats")
        # Every node also becomes live in the first snapshots of an observer that has just started.
        elif is_live and not was_live and f"down/{outage}" in known_keys:
            yield Change(f"return/{outage}", "node_returned", f"{name} sends heartbeats again")


def _find_model_changes(previous: Job, job: Job) -> Iterator[tuple[str, str]]:
    """Yield the key's suffix and the message of a rollback and of a changed release."""
    latest = job.latest
    if latest.version > previous.latest.version and not (latest.sum_digest or latest.is_lost):
        message = f"job {job.job_id} was rolled back as version {latest.version}"
        yield f"rollback/{latest.version}", message
    old, new = get_last_release(previous.releases), get_last_release(job.releases)
    if (new.number, new.percentage) > (old.number, old.percentage):
        message = f"job {job.job_id} serves {describe_release(new)}"
        if any(item.number == old.number and item.is_withdrawn for item in job.releases):
            message += f"; release {old.number} was withdrawn"
        yield f"release/{new.number}/{new.percentage}", message


def _find_job_changes(before: Snapshot, after: Snapshot, job_id: str) -> Iterator[Change]:
    previous, job = before.jobs[job_id], after.jobs[job_id]
    leader = after.job_leaders.get(job_id)
    if leader and leader.instance and leader != before.job_leaders.get(job_id):
        message = f"{get_node_name(leader.instance)} became the leader of job {job_id}"
        yield Change(
            f"leader/{job_id}/{leader.term}/{leader.instance}", "leader_elected", message, job_id
        )
    if job.state != previous.state or job.state_change_count > previous.state_change_count:
        key = f"job/{job_id}/{job.state}/{job.salt_digest[:16]}/{job.state_change_count}"
        message = f"job {job_id} is {job.state} at version {job.latest.version}"
        if job.blocked_reason:
            message += f": {job.blocked_reason}"
        elif job.regression:
            message += f": {job.regression.summary}"
        if job.state == "paused" and job.active_round and not job.active_round.evaluation_id:
            version = job.latest.version + 1
            message += f"; round {job.active_round.round_id} may still publish version {version}"
        yield Change(key, "job_state_changed", message, job_id)
    for subject, message in _find_model_changes(previous, job):
        key = f"job/{job_id}/{job.salt_digest[:16]}/{subject}"
        yield Change(key, "job_state_changed", message, job_id)
    old_heads, new_heads = (state.shard_heads.get(job_id, []) for state in (before, after))
    for old, new in zip(old_heads, new_heads, strict=False):
        if old.round_id == new.round_id and old.epoch != new.epoch:
            message = (
                f"shard {new.index} of {job_id} round {new.round_id} moved from "
                f"{get_node_name(old.owner)} to {get_node_name(new.owner)}"
            )
            yield Change(
                f"{format_head_key(new)}/{new.round_id}/{new.epoch}", "shard_moved", message, job_id
            )
