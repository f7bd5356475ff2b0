"""Runs a node that kills its process group at a named step: `crash_points.py FILE COMMAND...`.

The first node to reach the step that FILE names replaces FILE with `FILE.reached`, and dies.
"""

import functools
import inspect
import os
import runpy
import signal
import sys
from pathlib import Path

from rookfl.aggregator.shards.checkpoints import CheckpointStore
from rookfl.aggregator.shards.shard import Shard
from rookfl.coordinator.leader.derivation import VersionDeriver
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.rounds.jobs import Job, ShardHead
from rookfl.key_holder.attempt import AttemptState
from rookfl.node.key_holders.client import KeyHolderClient
from rookfl.storage.blobs import BlobStore
from rookfl.storage.state.job_records import RoundRecord
from rookfl.storage.state.view import ClusterView

METHOD_STEPS = {
    "add_update": (Shard, "add_update"),
    "replicate_checkpoint": (CheckpointStore, "replicate_checkpoint"),
    "put_checkpoint": (CheckpointStore, "put_checkpoint"),
    "close_shard": (Shard, "describe_last_checkpoint"),
    "derive_version": (VersionDeriver, "_run_derivation"),
    "write_blob": (BlobStore, "write_blob"),
    "store_publication": (BlobReplicator, "store_publication"),
}
SECURE_STEPS = {
    "create_attempt_keys": (KeyHolderClient, "create_attempt_keys"),
    "register_report": (KeyHolderClient, "register_report"),
    "add_masked_update": (Shard, "add_update"),
    "endorse_list": (KeyHolderClient, "endorse_list"),
    "fetch_mask_sums": (KeyHolderClient, "fetch_mask_sums"),
    "sign_list": (AttemptState, "endorse_list"),
    "release_sums": (AttemptState, "release_sums"),
}
COMMIT_STEPS = ["open", "shard", "draining", "drained_shard", "sealed", "published"]
STEPS = [*METHOD_STEPS, *(f"commit_{name}" for name in COMMIT_STEPS)]
CRASH_POINTS = [f"{side}_{step}" for step in STEPS for side in ("before", "after")]


def get_commit_step(view, expected, puts, *arguments):
    for record in puts.values():
        if isinstance(job := record.job if isinstance(record, RoundRecord) else record, Job):
            phase = job.active_round.phase if job.active_round else "published"
            return f"commit_{phase}"
        if isinstance(record, ShardHead):
            return "commit_drained_shard" if record.is_drained else "commit_shard"
    return "commit_other"


def reach_point(trigger_file, name):
    try:
        if trigger_file.read_text() != name:
            return
        trigger_file.rename(trigger_file.with_suffix(".reached"))
    except FileNotFoundError:
        return
    os.killpg(0, signal.SIGKILL)


def add_crash_points(trigger_file, owner, method_name, get_step):
    method = getattr(owner, method_name)

    def call(*arguments):
        reach_point(trigger_file, f"before_{get_step(*arguments)}")
        result = method(*arguments)
        reach_point(trigger_file, f"after_{get_step(*arguments)}")
        return result

    async def call_async(*arguments):
        reach_point(trigger_file, f"before_{get_step(*arguments)}")
        result = await method(*arguments)
        reach_point(trigger_file, f"after_{get_step(*arguments)}")
        return result

    wrapper = call_async if inspect.iscoroutinefunction(method) else call
    setattr(owner, method_name, functools.wraps(method)(wrapper))


if __name__ == "__main__":
    trigger_file = Path(sys.argv[1])
    for step, (owner, method_name) in (METHOD_STEPS | SECURE_STEPS).items():
        add_crash_points(trigger_file, owner, method_name, lambda *_, step=step: step)
    add_crash_points(trigger_file, ClusterView, "commit", get_commit_step)
    sys.argv = sys.argv[sys.argv.index("-m") + 1 :]
    runpy.run_module("rookfl", run_name="__main__")
