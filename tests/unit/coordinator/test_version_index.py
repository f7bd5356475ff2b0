"""A version record with a damaged key is never replaced by the record of another version."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest
from msgspec import structs

from rookfl.coordinator.leader.maintenance import JobMaintenance
from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.transitions import create_job
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.etcd.transactions import Entry, MetadataStore, Reply
from rookfl.storage.state.records import encode_record, format_version_key
from rookfl.storage.state.versions import PAGE_SIZE, VersionIndex, encode_page, format_page_key

RECORDS = [VersionRecord(n, n, "0" * 64, "1" * 64, 1, None, None) for n in range(150)]
JOB = create_job("job", "", JobConfig(), RECORDS[-1], 0.0)


class RecordStore(MetadataStore):
    """Has the record of version 5 under `damaged_key`."""

    def __init__(self, damaged_key):
        self.values = {format_version_key("job", r.version): encode_record(r) for r in RECORDS}
        self.values[damaged_key] = self.values.pop(format_version_key("job", 5))
        self.values[format_page_key("job", 0)] = encode_record("2" * 64)

    async def run_transaction(self, transaction):
        keys = sorted(key for key in self.values if key.startswith(transaction.read_keys))
        return Reply([Entry(key, self.values[key], 1) for key in keys], 1, True)


@pytest.mark.parametrize("damaged_key", ["other", format_version_key("job", 4)])
async def test_page_with_a_gap_is_neither_listed_nor_stored(damaged_key):
    index = VersionIndex(RecordStore(damaged_key), None)
    replicator = SimpleNamespace(versions=index, are_all_ready=lambda: True)
    replicator.store_on_all = AsyncMock()
    maintenance = JobMaintenance(MagicMock(get_job=AsyncMock()), replicator)

    with pytest.raises(UnavailableError, match="page 0"):
        await maintenance._page_versions(JOB)
    replicator.store_on_all.assert_not_called()
    with pytest.raises(UnavailableError, match="page 0"):
        await index.read_all_versions(JOB)
    assert await index.read_page(JOB, 1) == RECORDS[PAGE_SIZE:]


async def test_record_under_the_key_of_another_version_is_refused():
    index = VersionIndex(RecordStore(format_version_key("job", 4)), None)
    with pytest.raises(UnavailableError, match="version 4"):
        await index.read_version(JOB, 4)


async def test_stored_page_with_a_gap_keeps_its_other_records():
    """Releases up to 0.5.0 could store such a page."""
    page, job = RECORDS[:5] + RECORDS[6:PAGE_SIZE], structs.replace(JOB, version_page_count=1)
    index = VersionIndex(RecordStore("other"), AsyncMock(return_value=encode_page(page)))

    assert [await index.read_version(job, record.version) for record in page] == page
    assert await index.read_page(job, 0) == page
    with pytest.raises(UnavailableError, match="version 5"):
        await index.read_version(job, 5)
