"""The dashboard's cost for a long job: real manifests on disk, and etcd replaced by a dictionary.

python -m benchmarks.dashboard
"""

import asyncio
import secrets
import statistics
import tempfile
import time
from pathlib import Path
from typing import Annotated

import psutil
import typer
from msgspec import structs

from rookfl.coordinator import transitions
from rookfl.coordinator.dashboard.history import VersionHistory
from rookfl.coordinator.dashboard.monitor import ActivityMonitor
from rookfl.coordinator.dashboard.page import DashboardPage
from rookfl.core import manifest as manifests
from rookfl.core.config import JobConfig
from rookfl.core.evaluation import MetricMean, MetricSummary
from rookfl.core.rounds import Phase, Round
from rookfl.core.tensors import compute_digest
from rookfl.storage import records
from rookfl.storage.blobs import BlobStore
from rookfl.storage.transactions import Entry, MetadataStore, Reply
from rookfl.storage.versions import VersionIndex
from rookfl.storage.view import ClusterView

UPDATE_COUNT = 3600
STRATA = [f"region-{index // 4}/{index % 4}" for index in range(32)]


class ReadOnlyStore(MetadataStore):
    def __init__(self, values):
        self._values = {key: records.encode_record(value) for key, value in values.items()}

    async def run_transaction(self, transaction):
        entries = [
            Entry(key, value, revision=1)
            for key_range in transaction.read_ranges
            for key, value in self._values.items()
            if key_range.start <= key < key_range.end
        ]
        return Reply(entries, revision=1, is_applied=True)


def write_versions(directory, version_count):
    updates = [
        manifests.UpdateEntry(
            secrets.token_hex(16),
            secrets.token_hex(16),
            STRATA[n % 32],
            32,
            900,
            n / 7,
            n / 3,
            2**52,
        )
        for n in range(UPDATE_COUNT)
    ]
    plan = manifests.RoundPlan(1.0, 1.0, dict.fromkeys(STRATA, manifests.StratumPlan(187, 50)))
    for version in range(version_count):
        mean = version / version_count
        summary = MetricSummary(mean, UPDATE_COUNT, dict.fromkeys(STRATA, MetricMean(mean, 112)))
        manifest = manifests.Manifest(
            job_id="model",
            version=version,
            round_id=version,
            parent_manifest_digest=None,
            model_digest="",
            sum_digest=None,
            optimizer_digest=None,
            config=JobConfig(),
            plan=plan,
            learning_state=manifests.LearningState(1.0),
            evaluation={"accuracy": summary, "loss": summary} if version else {},
            updates=updates,
        )
        content = manifests.encode_manifest(manifest)
        path = directory / "model" / str(version) / compute_digest(content)
        path.parent.mkdir(parents=True)
        path.write_bytes(content)
        yield manifests.VersionRecord(version, version, path.name, "", 0, None, None)


async def measure_page(directory, versions):
    job = transitions.create_job("model", "", JobConfig(), versions[0], 0)
    rounds = [
        Round(
            record.version, Phase.PUBLISHED, 0, base_version=record.version - 1, invited_count=6000
        )
        for record in versions[-16:]
    ]
    values = {records.format_version_key("model", record.version): record for record in versions}
    values[records.JOB_PREFIX + "model"] = structs.replace(
        job, recent_versions=versions[-4:], ended_rounds=rounds
    )
    node = records.Node("coordinator-0", "coordinator-0:0", "coordinator", "", "", "")
    view = ClusterView(ReadOnlyStore(values), node, timeout_seconds=600)
    history = VersionHistory(view, VersionIndex(view.store, None), BlobStore(directory))
    page = DashboardPage(view, ActivityMonitor(view, None, directory / "activity"), history)
    job = (await view.commit({}, {})).jobs["model"]
    task = asyncio.create_task(history.run())
    initial_memory = psutil.Process().memory_info().rss

    async def time_request():
        started_at = time.perf_counter()
        content = await page.render_content(None, None, is_operator=True)
        return 1000 * (time.perf_counter() - started_at), len(content)

    started_at, max_lag = time.perf_counter(), 0.0
    print(f"first request: {(await time_request())[0]:.0f} ms")
    while len(history.get_summaries(job)) < len(versions):
        due_at = time.perf_counter() + 0.05
        await asyncio.sleep(0.05)
        max_lag = max(max_lag, time.perf_counter() - due_at)
    print(f"complete chart: {time.perf_counter() - started_at:.1f} s")
    print(f"worst event loop lag until then: {1000 * max_lag:.0f} ms")
    milliseconds, size = statistics.median_low([await time_request() for _ in range(20)])
    print(f"later requests: {milliseconds:.1f} ms, {size / 1000:.0f} kB")
    print(f"added memory: {(psutil.Process().memory_info().rss - initial_memory) / 1e6:.0f} MB")
    task.cancel()


def run_benchmark(version_count: Annotated[int, typer.Option(min=2)] = 3000):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        versions = list(write_versions(directory, version_count))
        asyncio.run(measure_page(directory, versions))
        content = next((directory / "model" / "1").iterdir()).read_bytes()
    started_at = time.perf_counter()
    for _ in range(100):
        manifests.decode_manifest(content)
    milliseconds = 10 * (time.perf_counter() - started_at)
    print(f"decode_manifest: {milliseconds:.1f} ms for {len(content) / 1000:.0f} kB")


if __name__ == "__main__":
    typer.run(run_benchmark)
