"""Runs queries, signed releases and held check-ins under faults, behind a faulty CDN and store.

Usage: python -m tests.robustness.features OUTPUT_DIRECTORY --seed N --duration SECONDS
One job of `tests.robustness.load` trains meanwhile, and has its usual checks.
"""

import asyncio
import json
import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

import pytest
import typer

from rookfl.client import HttpTransport, OperatorClient
from rookfl.system.serialization.config_files import read_config
from testkit.cdn import set_download_url
from testkit.network import CLIENT_ADDRESS, enter_private_namespaces
from testkit.object_store import S3Proxy, run_s3_server
from tests.programs import extend_search_path
from tests.robustness.checker import check_directories
from tests.robustness.faults import FaultInjector, start_load
from tests.robustness.features.artifacts import ArtifactLoad
from tests.robustness.features.cdn import CDN_URL, serve_faulty_cdn
from tests.robustness.features.context import LoadContext
from tests.robustness.features.held_responses import check_held_responses, run_waiting_phones
from tests.robustness.features.queries import check_budgets, run_queries
from tests.robustness.history import HistoryWriter
from tests.robustness.nodes import IsolatedCluster
from tests.robustness.recording import Recorder
from tests.robustness.schedule import Script, generate_faults

_COORDINATOR_COUNT, _AGGREGATOR_COUNT = 3, 4
_COMMAND_TIMEOUT_SECONDS = 300.0
_STORE_FAULT_WEIGHTS = {None: 88, "unavailable": 4, "wrong_bytes": 4, "lost_response": 4}


class QueryCluster(IsolatedCluster):
    def wait_for_round_log(self, job_id: str, message: str, timeout_seconds: float) -> None:
        """The faults at a close or a seal meet a query's round."""
        super().wait_for_round_log(r"(histogram|heavy-hitters)-\d+", message, timeout_seconds)


async def run_loads(
    cluster: IsolatedCluster, directory: Path, bucket_url: str, seed: int, end: threading.Event
) -> LoadContext:
    generator = random.Random(f"features/{seed}")
    async with HttpTransport(cluster.ca_file) as transport:
        writer = HistoryWriter(directory, "exchanges")
        operator = OperatorClient(
            cluster.operator_urls,
            cluster.operator_token,
            transport,
            retry_timeout_seconds=_COMMAND_TIMEOUT_SECONDS,
        )
        recorder = Recorder(transport, writer, {}, generator, is_secure=True)
        context = LoadContext(cluster, operator, recorder, directory, end, [], Counter())
        async with serve_faulty_cdn(context, bucket_url):
            *name_lists, _, _ = await asyncio.gather(
                run_queries(context, "histogram"),
                run_queries(context, "heavy-hitters"),
                ArtifactLoad(context, bucket_url).run(),
                run_waiting_phones(context),
            )
        await check_budgets(context, [name for names in name_lists for name in names])
    check_held_responses(context)
    return context


def check_features(
    output_directory: Path,
    seed: int = 0,
    duration_seconds: Annotated[float, typer.Option("--duration")] = 120.0,
    script_file: Annotated[
        Path | None, typer.Option("--script", help="All of these faults instead of random ones.")
    ] = None,
) -> None:
    enter_private_namespaces()
    extend_search_path()
    history_directory, feature_directory, store_directory = directories = [
        output_directory / name for name in ("history", "features", "store")
    ]
    for directory in directories:
        directory.mkdir(parents=True)
    cluster = QueryCluster(
        output_directory / "cluster", _COORDINATOR_COUNT, _AGGREGATOR_COUNT, has_key_holders=True
    )
    # The CDN has no certificate.
    cluster.disable_device_tls()
    store_generator, end = random.Random(f"store/{seed}"), threading.Event()
    with ExitStack() as stack:
        server = stack.enter_context(run_s3_server(store_directory))
        proxy = stack.enter_context(S3Proxy(server.address, CLIENT_ADDRESS))
        proxy.select_fault = lambda *_: store_generator.choices(
            list(_STORE_FAULT_WEIGHTS), list(_STORE_FAULT_WEIGHTS.values())
        )[0]
        monkeypatch = stack.enter_context(pytest.MonkeyPatch.context())
        server._replace(address=proxy.address).set_environment(monkeypatch)
        set_download_url(cluster, CDN_URL, artifact_store={"url": f"s3://{server.bucket}/files"})
        stack.enter_context(cluster)
        bucket_url = f"http://{server.address}/{server.bucket}/files"
        loads = run_loads(cluster, feature_directory, bucket_url, seed, end)
        future = stack.enter_context(ThreadPoolExecutor(1)).submit(asyncio.run, loads)
        stack.callback(end.set)
        load = start_load(cluster, history_directory, [f"--seed={seed}", "--cohort-size=40"])
        injector = FaultInjector(cluster, history_directory, seed, load)
        if script_file:
            injector.run_schedule(read_config(script_file, Script).faults, float("inf"))
        else:
            faults = generate_faults(seed, _COORDINATOR_COUNT, 0.5, has_key_holders=True)
            injector.run_schedule(faults, duration_seconds)
        end.set()
        load.terminate()
        exit_code, context = load.wait(), future.result()
    cluster.delete_saved_disks()
    for promise, message in context.violations:
        print(f"VIOLATION {promise}: {message}")
    print(json.dumps(dict(sorted(context.counts.items()))))
    check_directories([history_directory])
    raise typer.Exit(exit_code or bool(context.violations))


if __name__ == "__main__":
    typer.run(check_features)
