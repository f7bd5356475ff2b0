"""What operators see of an impaired node, and the probes between nodes."""

import asyncio
import itertools
import subprocess
import sys
from types import SimpleNamespace

from rookfl.auth.key_rings import KeyRing
from rookfl.core.config import FORMAT_VERSION
from rookfl.core.records.health import LOSSY, NodeHealth
from rookfl.core.rounds.nodes import Heartbeat, Node
from rookfl.node.health.probes import LinkProber
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state import records
from testkit.clusters import create_operator
from testkit.jobs import WAIT_TIMEOUT_SECONDS, send_request
from testkit.operations import connect_store
from tests.integration.node.observation import scrape_samples, sum_samples


async def send_heartbeats(cluster, node, health):
    async with connect_store(cluster) as store:
        for index in itertools.count():
            heartbeat = Heartbeat(
                node.instance, index / 1000, True, [], format_version=FORMAT_VERSION, health=health
            )
            puts = {
                records.NODE_PREFIX + node.name: records.encode_record(node),
                records.HEARTBEAT_PREFIX + node.name: records.encode_record(heartbeat),
            }
            await store.transact(Transaction(records.LEADER_KEY, puts=puts))
            await asyncio.sleep(0.1)


async def test_set_aside_node_appears_in_the_cli_the_metrics_and_the_dashboard(
    create_cluster, transport
):
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    node = Node("impaired", "impaired:1", "aggregator", "other", *2 * cluster.device_urls[:1])
    operator, [url] = create_operator(cluster, transport), cluster.operator_urls
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS), asyncio.TaskGroup() as tasks:
        heartbeats = tasks.create_task(send_heartbeats(cluster, node, NodeHealth(LOSSY)))
        while not any(item.impairment for item in (await operator.get_cluster()).nodes):  # noqa: ASYNC110
            await asyncio.sleep(0.1)
        command = [sys.executable, "-m", "rookfl", "node", "list", "--cluster", cluster.directory]
        table = await asyncio.to_thread(subprocess.check_output, command, text=True)
        samples = await scrape_samples(cluster, transport, [url])
        page = await send_request(
            transport, "GET", url + "/dashboard/content", cluster.monitoring_token
        )
        heartbeats.cancel()

    rows = {row[0]: (row[2], row[-1]) for row in map(str.split, table.splitlines())}
    assert (rows["impaired"], rows["aggregator-0"]) == (("lossy", "0.00"), ("ready", "1.00"))
    assert sum_samples(samples, "rookfl_cluster_node_impaired", node="impaired", cause="lossy") == 1
    assert [s.value for s in samples if s.name == "rookfl_cluster_overloaded"] == [0]
    weights = {s.labels["node"]: s.value for s in samples if s.name == "rookfl_cluster_node_weight"}
    assert weights == {"aggregator-0": 1, "aggregator-1": 1, "impaired": 0}
    assert "impaired is lossy" in page.body.decode() and "is set aside" in page.body.decode()


async def test_loss_test_counts_segments_and_needs_the_peer_token(cluster):
    config = cluster.read_node_config("aggregator-0")
    peer = SimpleNamespace(peer_url=config.peer_listener.url)
    tokens = (config.secrets_directory / "peer.token").read_text().strip(), "wrong"
    probers = (LinkProber(None, KeyRing(token)) for token in tokens)
    loss, refused = await asyncio.gather(*(prober.measure_loss(peer) for prober in probers))
    assert loss < 0.03 and refused is None
