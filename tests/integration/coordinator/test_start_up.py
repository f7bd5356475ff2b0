"""A coordinator serves reads before it has loaded the compiler."""

import asyncio
import sys

from testkit.jobs import INITIAL_MODEL, Job, create_config, decode_values

# Usage: RELEASE_FILE python -m rookfl ARGUMENT...
RUN_WITH_BLOCKED_COMPILER = """
import os, runpy, sys, time

def block_import(event, arguments, release_file=sys.argv[1]):
    while event == "import" and arguments[0] == "numba" and not os.path.exists(release_file):
        time.sleep(0.05)

sys.addaudithook(block_import)
del sys.argv[: sys.argv.index("rookfl")]
runpy.run_module("rookfl", run_name="__main__")
"""


async def test_coordinator_serves_reads_but_is_not_ready_until_its_loops_are_compiled(
    create_cluster, transport, tmp_path
):
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    [name] = cluster.coordinator_names
    job = Job(cluster, transport)
    await job.create(create_config(cohort_size=1, quorum=1))

    release_file = tmp_path / "release"
    cluster.stop_node(name)
    prefix = [sys.executable, "-c", RUN_WITH_BLOCKED_COMPILER, str(release_file)]
    cluster.command_prefixes[name] = prefix
    cluster.start_node(name)
    assert decode_values(await job.operator.get_model(job.job_id, 0)) == INITIAL_MODEL
    await job.open_round()
    await job.report_updates(({"a": [1, 3], "b": [5]}, 1))
    assert not cluster.is_node_ready(name)

    release_file.touch()
    assert await job.wait_for_values(1) == {"a": [1 + 1, 2 + 3], "b": [10 + 5]}
    await asyncio.to_thread(cluster.wait_until_ready)
