"""The gateway of etcd 3.4.16 refuses a reply of more than 4 MiB."""

from unittest import mock

import aiohttp

from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.nodes import Heartbeat
from rookfl.core.rounds.transitions import create_job
from rookfl.storage.etcd.gateway import EtcdStore
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state import records
from rookfl.storage.state.versions import VersionIndex
from tests.integration.storage.state_reader import Reader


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


async def test_heartbeats_of_100_nodes_need_one_page_in_a_scan_and_none_in_a_read(cluster):
    """Each page is a round trip, and the node's next heartbeat waits for all of them."""
    config = cluster.read_node_config(cluster.coordinator_names[0])

    async def count_pages(cluster_time):
        heartbeat = records.encode_record(Heartbeat("instance", cluster_time, True, []))
        puts = {f"{records.HEARTBEAT_PREFIX}node-{index}": heartbeat for index in range(100)}
        await store.transact(Transaction(records.LEADER_KEY, puts=puts))
        with mock.patch.object(store, "_read_page", wraps=store._read_page) as read_page:
            await reader.commit()
        await reader.check_values()
        return read_page.call_count

    async with aiohttp.ClientSession() as session:
        # With one endpoint, no page confirms a reply.
        store = EtcdStore(session, config.etcd_endpoints[:1], "heartbeat-test/", 60)
        reader = Reader(store)
        await count_pages(0.0)
        # Without a watch, every transaction is a scan.
        assert await count_pages(1.0) == 1
        async with reader.follow_changes():
            assert await count_pages(2.0) == 0
