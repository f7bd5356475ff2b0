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

from rookfl.coordinator.dashboard.archive import ARCHIVE_FILE, AttemptArchive, AttemptRecord
from rookfl.coordinator.dashboard.archiver import AttemptArchiver
from rookfl.coordinator.dashboard.history import VersionHistory
from rookfl.coordinator.dashboard.monitor import ActivityMonitor
from rookfl.coordinator.dashboard.page import DashboardPage, PageQuery
from rookfl.coordinator.replication.forecast import DiskForecaster
from rookfl.core.config import JobConfig
from rookfl.core.records import manifest as manifests
from rookfl.core.records.evaluation import MetricMean, MetricSummary
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.rounds import transitions
from rookfl.core.rounds.nodes import Heartbeat, Node
from rookfl.node.monitoring.activity import Attempt, RequestCounts, StratumCounts
from rookfl.storage.blobs import BlobStore
from rookfl.storage.etcd.transactions import Entry, MetadataStore, Reply
from rookfl.storage.state import records
from rookfl.storage.state.versions import VersionIndex
from rookfl.storage.state.view import ClusterView
from rookfl.system.disk_space import DiskSpace
from rookfl.tensors import compute_digest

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


def create_attempt(round_id):
    counts = Attempt(
        strata={
            name: StratumCounts(1 + secrets.randbelow(400), secrets.randbelow(4096))
            for name in STRATA
        },
        stratum_update_counts={name: secrets.randbelow(200) for name in STRATA},
        requests={
            f"aggregator-{n}:{secrets.token_hex(8)}": RequestCounts(900 + n) for n in range(6)
        },
    )
    round_ = Round(round_id, Phase.PUBLISHED, 0, base_version=round_id - 1, invited_count=6000)
    return AttemptRecord("model", round_, counts, {})


def measure_archive(path, attempt_count):
    archive = AttemptArchive(path)
    archive.write_records(map(create_attempt, range(1, attempt_count + 1)))
    started_at = time.perf_counter()
    for index in range(100):
        archive.write_records([create_attempt(attempt_count + 1 + index)])
    written_at = time.perf_counter()
    for _ in range(100):
        assert len(archive.read_records("model", 21 + secrets.randbelow(attempt_count), 20)) == 20
    read_at = time.perf_counter()
    archive.close()
    print(
        f"archive of {attempt_count} attempts: {10 * (written_at - started_at):.2f} ms per write, "
        f"{10 * (read_at - written_at):.2f} ms per read of 20, "
        f"{path.stat().st_size / (attempt_count + 100):.0f} bytes per attempt"
    )


async def measure_page(directory, versions, job_count):
    job = transitions.create_job("model", "", JobConfig(), versions[0], 0)
    rounds = [create_attempt(record.version).round for record in versions[-16:]]
    values = {records.format_version_key("model", record.version): record for record in versions}
    for job_id in ["model", *(f"other-{index}" for index in range(1, job_count))]:
        values[records.JOB_PREFIX + job_id] = structs.replace(
            job, job_id=job_id, recent_versions=versions[-4:], ended_rounds=rounds
        )
    node = Node("coordinator-0", "coordinator-0:0", "coordinator", "", "", "")
    values[records.NODE_PREFIX + node.name] = node
    values[records.HEARTBEAT_PREFIX + node.name] = Heartbeat(
        node.instance, 0.0, True, [], available_disk_bytes=10**12
    )
    view = ClusterView(ReadOnlyStore(values), node, timeout_seconds=600)
    history = VersionHistory(view, VersionIndex(view.store, None), BlobStore(directory))
    monitor = ActivityMonitor(view, None, directory / "activity")
    archive = AttemptArchive(directory / ARCHIVE_FILE)
    archiver = AttemptArchiver(view, None, monitor.store, archive, DiskSpace(directory, 0))
    page = DashboardPage(
        view, monitor, history, archiver, DiskForecaster(view, BlobStore(directory))
    )
    job = (await view.commit({}, {})).jobs["model"]
    view.snapshot.live_nodes[node.instance] = node
    task = asyncio.create_task(history.run())
    initial_memory = psutil.Process().memory_info().rss

    async def time_request():
        started_at = time.perf_counter()
        content = await page.render_content(PageQuery("model"), "trainer")
        return 1000 * (time.perf_counter() - started_at), len(content)

    started_at, max_lag = time.perf_counter(), 0.0
    print(f"first request: {(await time_request())[0]:.0f} ms")
    series_id, offset = "", 0
    while offset < len(versions):
        series = history.get_series(job, series_id, offset)
        series_id, offset = series.series_id, offset + len(series.summaries)
        due_at = time.perf_counter() + 0.05
        await asyncio.sleep(0.05)
        max_lag = max(max_lag, time.perf_counter() - due_at)
    print(f"complete chart: {time.perf_counter() - started_at:.1f} s")
    print(f"worst event loop lag until then: {1000 * max_lag:.0f} ms")
    milliseconds, size = statistics.median_low([await time_request() for _ in range(20)])
    print(f"later requests: {milliseconds:.1f} ms, {size / 1000:.0f} kB")
    print(f"added memory: {(psutil.Process().memory_info().rss - initial_memory) / 1e6:.0f} MB")
    task.cancel()


def run_benchmark(
    version_count: Annotated[int, typer.Option(min=2)] = 3000,
    job_count: int = 1,
    attempt_count: int = 3000,
):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        versions = list(write_versions(directory, version_count))
        measure_archive(directory / ARCHIVE_FILE, attempt_count)
        asyncio.run(measure_page(directory, versions, job_count))
        content = next((directory / "model" / "1").iterdir()).read_bytes()
    started_at = time.perf_counter()
    for _ in range(100):
        manifests.decode_manifest(content)
    milliseconds = 10 * (time.perf_counter() - started_at)
    print(f"decode_manifest: {milliseconds:.1f} ms for {len(content) / 1000:.0f} kB")


if __name__ == "__main__":
    typer.run(run_benchmark)
