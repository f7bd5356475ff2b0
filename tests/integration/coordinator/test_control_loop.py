"""What shares a thread with a coordinator's heartbeats and commits."""

import re
from pathlib import Path

import numpy as np

from testkit.known_bugs import expect_bug, mark_known_bug

MODEL_SIZE = 16 * 2**20


def count_main_thread_bytes(cluster):
    """Return the bytes that the coordinators' event loops have read from sockets and files."""
    process_ids = [cluster.get_process_ids()[name] for name in cluster.coordinator_names]
    texts = (Path(f"/proc/{pid}/task/{pid}/io").read_text() for pid in process_ids)
    return sum(int(re.search(r"rchar: (\d+)", text)[1]) for text in texts)


@mark_known_bug("portfolio-collapses-under-overload")
async def test_blobs_bypass_the_loop_that_commits(cluster, create_job):
    model = {"w": np.random.default_rng(0).normal(size=MODEL_SIZE // 4)}
    initial_count = count_main_thread_bytes(cluster)
    await create_job(1, 1, model)
    byte_count = count_main_thread_bytes(cluster) - initial_count
    # One copy is the operator's request. The others are the replicas.
    with expect_bug():
        assert byte_count < 1.5 * MODEL_SIZE
