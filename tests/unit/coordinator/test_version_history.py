"""A viewed job costs a bounded number of manifests, however long its history is."""

from unittest import mock

import msgspec
from msgspec import structs

from rookfl.coordinator.dashboard import history
from rookfl.core.config import JobConfig
from rookfl.storage.state.records import decode_job
from rookfl.storage.state.versions import PAGE_SIZE
from tests.unit.cluster.version_history import create_history


async def test_pages_show_a_bounded_sample_of_a_growing_history(monkeypatch):
    limits = {
        "_RECENT_VERSION_COUNT": 50,
        "_MAX_SAMPLED_VERSION_COUNT": 40,
        "_MAX_SUMMARY_COUNT": 120,
    }
    for name, value in limits.items():
        monkeypatch.setattr(history, name, value)
    backup, [blobs] = create_history(JobConfig(), version_count=1)
    job, [record] = decode_job(backup.job_record), backup.versions
    versions, store = mock.AsyncMock(), mock.Mock()
    versions.read_version.side_effect = lambda _, version: structs.replace(record, version=version)
    versions.read_page.side_effect = lambda _, index: [
        structs.replace(record, version=PAGE_SIZE * index + offset) for offset in range(PAGE_SIZE)
    ]
    store.read_blob.return_value = blobs[record.manifest_digest]
    reader = history.VersionHistory(mock.Mock(), versions, store)

    series_id, shown_versions = "", []
    for latest_version in (30, 89, 500, 530, 1000, *range(3_000_000, 3_000_400, 40)):
        job = structs.replace(
            job, recent_versions=[structs.replace(record, version=latest_version)]
        )
        store.read_blob.reset_mock()
        assert reader.get_series(job, series_id, len(shown_versions)).remaining_count > 0
        await reader._read_summaries(job, reader._jobs[job.job_id])
        page = reader.get_series(job, series_id, len(shown_versions))
        if page.series_id != series_id:
            series_id, shown_versions = page.series_id, []
        shown_versions += [msgspec.json.decode(item)["version"] for item in page.summaries]
        assert page.remaining_count == 0 and store.read_blob.call_count <= 50 + 40
        assert len(set(shown_versions)) == len(shown_versions) <= 120 + 50 + 40
        recent_versions = range(max(0, latest_version - 49), latest_version + 1)
        assert {0, *recent_versions} <= set(shown_versions)
    assert 1_234_567 not in shown_versions
    assert await reader.load_details(job, 1_234_567) is not None
