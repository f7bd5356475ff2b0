"""Temporary local clusters, and their CPU affinity."""

import contextlib
import math
import os
import socket
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import tomli_w

from rookfl.client.http.transport import Transport
from rookfl.client.operator import OperatorClient
from rookfl.cluster.directory import NODE_FILE, ClusterDirectory
from rookfl.cluster.local import LocalCluster
from testkit.cdn import run_cdn

CORES = sorted(os.sched_getaffinity(0))
_CORES_PER_CDN_WORKER = 4


def split_cores(server_core_count: int) -> tuple[list[int], list[int]]:
    """Return the cores of the servers and those of the load. They overlap if none are left."""
    return CORES[:server_core_count], CORES[server_core_count:] or CORES


@contextlib.contextmanager
def restrict_cores(cores: Sequence[int]) -> Iterator[None]:
    """Processes that start within the context keep running on `cores`."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


@contextlib.contextmanager
def start_cluster(
    aggregator_count: int,
    use_tls: bool = False,
    cores: Sequence[int] = CORES,
    *,
    use_cdn: bool = False,
    **options: Any,
) -> Iterator[LocalCluster]:
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="rookfl-benchmark-"))
        options.setdefault("use_peer_tls", False)
        cluster = LocalCluster.create(
            Path(directory), aggregator_count=aggregator_count, use_tls=use_tls, **options
        )
        with restrict_cores(cores):
            if use_cdn:
                stack.enter_context(run_cdn(cluster, math.ceil(len(cores) / _CORES_PER_CDN_WORKER)))
            stack.enter_context(cluster)
        yield cluster


def create_operator(cluster: ClusterDirectory, transport: Transport) -> OperatorClient:
    return OperatorClient(cluster.operator_urls, cluster.operator_token, transport)


async def verify_history(operator: OperatorClient, job_id: str, latest_version: int) -> bool:
    """Return whether every version up to `latest_version` can be derived again."""
    blob_cache: dict[str, bytes] = {}
    results = [
        await operator.verify_version(job_id, version, blob_cache)
        for version in range(1, latest_version + 1)
    ]
    return all(result.is_rederived for result in results)


def add_upload_listeners(cluster: LocalCluster) -> None:
    """Restart each aggregator with an `upload_listener`."""
    for name in cluster.aggregator_names:
        listener = cluster.read_node_config(name).listener
        with socket.create_server((listener.host, 0)) as probe:
            port = probe.getsockname()[1]
        url = f"{listener.url.rpartition(':')[0]}:{port}"
        with (cluster.directory / name / NODE_FILE).open("a") as file:
            table = {"host": listener.host, "port": port, "url": url}
            file.write("\n" + tomli_w.dumps({"upload_listener": table}))
        cluster.stop_node(name)
        cluster.start_node(name)
        cluster.wait_until_ready()
