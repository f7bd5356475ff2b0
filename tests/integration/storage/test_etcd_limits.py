"""The gateway of etcd 3.4.16 refuses a reply of more than 4 MiB."""

import aiohttp

from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.transitions import create_job
from rookfl.storage.etcd.gateway import EtcdStore
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state import records
from rookfl.storage.state.versions import VersionIndex


async def test_history_of_more_than_4_mib_is_read_completely(cluster):
    config, digest = cluster.read_node_config(cluster.coordinator_names[0]), "0" * 64
    versions = [VersionRecord(n, n, digest, digest, 1, digest, digest) for n in range(12_000)]
    async with aiohttp.ClientSession() as session:
        store = EtcdStore(session, config.etcd_endpoints, "history-test/", 60)
        for start in range(0, len(versions), 100):
            puts = {
                records.format_version_key("job", record.version): records.encode_record(record)
                for record in versions[start : start + 100]
            }
            await store.transact(Transaction(records.LEADER_KEY, puts=puts))

        for latest_version in (0, 999, 1000, 11_998):
            expected = versions[: latest_version + 1]
            job = create_job("job", "", JobConfig(), versions[latest_version], 0.0)
            assert await VersionIndex(store, None).read_all_versions(job) == expected
