"""After a site's loss, the devices of every job ask a selector for their receipts at once."""

import asyncio
from types import SimpleNamespace
from unittest import mock

from rookfl.aggregator import caches
from rookfl.auth.key_rings import KeyRing
from rookfl.core.records.manifest import VersionRecord

JOB_COUNT = 24


async def test_manifests_of_foreign_jobs_are_fetched_once_and_two_at_a_time(monkeypatch):
    running_ids, running_counts = set(), []

    async def fetch_file(blob_id):
        running_ids.add(blob_id)
        running_counts.append(len(running_ids))
        await asyncio.sleep(0)
        running_ids.discard(blob_id)

    monkeypatch.setattr(caches, "decode_manifest_updates", lambda _: [])
    artifacts = SimpleNamespace(fetch_file=fetch_file, fetch_shared_file=fetch_file)
    job_caches = caches.JobCaches(mock.Mock(), artifacts, bytes(32), KeyRing("key"))
    record = VersionRecord(1, 1, "manifest", "model", 1, None, None)
    job_ids = [f"job-{index}" for index in range(JOB_COUNT)] * 10
    await asyncio.gather(*(job_caches.load_entries(job_id, record) for job_id in job_ids))
    assert (len(running_counts), max(running_counts)) == (JOB_COUNT, 2)
