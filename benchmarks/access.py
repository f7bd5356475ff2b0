"""Times authentication, the audit log and the export of metrics on a local cluster."""

import asyncio
import statistics
import tempfile
import time
from pathlib import Path

from rookfl.client import HttpTransport, OperatorClient, TrainingResult
from rookfl.client.tensorboard import write_events
from rookfl.cluster.audit import save_audit_log
from testkit.clusters import start_cluster
from testkit.jobs import Job, create_config

ENTRY_COUNT = 2000
VERSION_COUNT = 110


async def print_median(name, operation, count=3):
    durations = []
    for _ in range(count):
        start = time.perf_counter()
        result = await operation()
        durations.append(time.perf_counter() - start)
    print(f"{name}: {1000 * statistics.median(durations):.1f} ms", flush=True)
    return result


async def run_benchmark(cluster, directory):
    async with HttpTransport() as transport:
        job = Job(cluster, transport)
        await job.create(create_config(1, 1, min_metric_group_size=1))
        shared, job_id = job.operator, job.job_id
        token = await shared.create_operator("trainer", "trainer")
        named = OperatorClient(cluster.operator_urls, token, transport)
        for name, client in {"shared": shared, "named": named}.items():
            await print_median(f"status, {name}", lambda c=client: c.get_job(job_id), 100)
            await print_median(
                f"resume, {name}", lambda c=client: c.resume_job(job_id), ENTRY_COUNT // 2
            )
        await print_median("list 20 entries", named.list_audit_entries)
        entries = await print_median("list all", lambda: named.list_audit_entries(count=None))
        assert len(entries) == ENTRY_COUNT + 2
        log = await print_median(
            "save all", lambda: save_audit_log(named.get_audit_page, directory), 1
        )
        await print_median("prune", lambda: shared.prune_audit_log(log.log_id, ENTRY_COUNT), 1)

        for version in range(1, VERSION_COUNT + 1):
            [device] = await job.open_round()
            await device.client.complete_assignment(
                device.assignment, lambda model, _: TrainingResult(model, 1, metrics={"loss": 2.0})
            )
            await shared.wait_for_version(job_id, version)
        rows = await print_median("list metrics", lambda: named.list_metrics(job_id))
        assert [row.version for row in rows[::2]] == list(range(VERSION_COUNT))
        for events in (rows, rows * 100):
            await print_median(
                f"write {len(events)} events",
                lambda e=events: asyncio.to_thread(write_events, e, directory),
            )


if __name__ == "__main__":
    with start_cluster(2) as local_cluster, tempfile.TemporaryDirectory() as output_directory:
        asyncio.run(run_benchmark(local_cluster, Path(output_directory)))
