"""Where a coordinator's transfers and optimizer steps run (journal/worker-process.md).

    python -m experiments.bulk_placement --transfers loop|thread|process --steps thread|process

One process has a coordinator's load, with the product's transport and optimizer: a stream of polls,
versions that it sums, derives and stores, and versions that it fetches. Another one is its peers,
over TLS. A commit is four requests in sequence. Times are the median and the 90th percentile.
"""

import asyncio
import contextlib
import importlib
import json
import multiprocessing
import os
import random
import sys
import tempfile
import threading
import time
from collections import defaultdict
from functools import cache, partial
from pathlib import Path

import numpy as np
import psutil
import typer
import uvloop
from aiohttp import web

from rookfl.auth.key_rings import KeyRing
from rookfl.cluster.local import LocalCluster
from rookfl.coordinator.leader.steps import StepRunner
from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.aggregation.planning import derive_plan
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import decode_manifest
from rookfl.core.versions.publication import create_initial_version, derive_version
from rookfl.node.http import create_token_middleware, serve_routes
from rookfl.node.peers.control import ConfirmLiveness
from rookfl.node.peers.decoding import decode_request
from rookfl.node.peers.downloads import GetBlob
from rookfl.node.peers.tasks import SumSlices
from rookfl.node.peers.transport import PEER_PATH, HttpPeerTransport, create_reply
from rookfl.node.sessions import create_session
from rookfl.protocol.job_config import convert_job_config
from rookfl.simulator.model import create_model
from rookfl.storage.blobs import BlobStore
from rookfl.system.process.memory import collect_garbage, retain_freed_memory
from rookfl.system.process.worker import WorkerProcess
from rookfl.tensors import compute_digest

TOKEN = KeyRing("token")
SLICE_COUNT, SUM_SIZE, BLOB_SIZES = 24, 10_000_000, (8_400_000, 16_700_000, 18_900_000)
POLLS_PER_SECOND = 200
# The Python code around one poll, which brings the loop to about 35% of a core without versions.
POLL_SECONDS = 0.0012
# A thread's Python code for the reports of a cohort of 6,000.
SUMMARY_SECONDS = 0.1


def serve_peers(config):
    content = memoryview(bytes(max(BLOB_SIZES)))

    async def handle_request(http_request):
        request = decode_request(await http_request.read())
        if isinstance(request, GetBlob):
            return create_reply(content[: request.blob_id.version])
        size = SUM_SIZE // SLICE_COUNT if isinstance(request, SumSlices) else 100
        return create_reply(content[:size])

    async def run_server():
        routes, middleware = (
            [web.post(PEER_PATH, handle_request)],
            create_token_middleware(TOKEN, ""),
        )
        async with serve_routes(config.peer_listener, config.peer_tls, routes, middleware, 2**20):
            await asyncio.Future()

    uvloop.run(run_server())


def create_step():
    """Return the derivation of a third version, whose parent has every optimizer state."""
    model, config = create_model("large", 1), convert_job_config({"cohort_size": 4})
    latest, generator = create_initial_version("job", config, model), np.random.default_rng(1)
    value_count = sum(tensor.size for tensor in model.values())
    for round_id in (1, 2, 3):
        state = decode_manifest(latest.blobs[latest.record.manifest_digest]).learning_state
        plan, total = derive_plan(config, state, {("en/0", 0): 4}, "none"), Accumulator(value_count)
        for key in (f"{index:032x}" for index in range(4)):
            delta = generator.normal(0, 1e-4, value_count).astype(np.float32)
            fields = {"pseudonym": key, "update_id": key, "stratum": "en/0", "example_count": 1}
            total.add_update(delta, config, plan, **fields)
        blobs = {k: v for k, v in latest.blobs.items() if k != latest.record.sum_digest}
        inputs = {"total": total.total, "entries": list(total.entries.values())}
        inputs |= {"round_id": round_id, "config": config, "plan": plan}
        latest = (step := partial(derive_version, latest.record, blobs, **inputs))()
    return step


def run_python_code(seconds):
    end_time = time.thread_time() + seconds
    while time.thread_time() < end_time:
        for _ in range(500):
            pass


@cache
def get_transport(tls, loop):
    return HttpPeerTransport(create_session(tls), TOKEN, 10, create_session(tls))


async def send_request(tls, url, request):
    return await get_transport(tls, asyncio.get_running_loop()).call(url, request)


async def measure_load(config, step, transfers, steps, derivation_rate, fetch_rate, seconds):
    url, tls, loop = config.peer_listener.url, config.peer_tls, asyncio.get_running_loop()
    local, runner, durations = get_transport(tls, loop), StepRunner(), defaultdict(list)
    store, transfer_worker = (
        BlobStore(config.data_directory),
        WorkerProcess(partial(asyncio.sleep, 0)),
    )
    second_loop = uvloop.new_event_loop()
    threading.Thread(target=second_loop.run_forever, daemon=True).start()

    def call(url, request):
        function = partial(send_request, tls, url, request)
        if transfers == "thread":
            return asyncio.wrap_future(asyncio.run_coroutine_threadsafe(function(), second_loop))
        return transfer_worker.call_function(function)

    @contextlib.contextmanager
    def record_seconds(name):
        start_time = time.perf_counter()
        yield
        durations[name].append(time.perf_counter() - start_time)

    async def poll():
        await local.call(url, ConfirmLiveness())
        run_python_code(POLL_SECONDS)

    async def commit():
        with record_seconds("commit"):
            for _ in range(4):
                await local.call(url, ConfirmLiveness())

    async def write_blob(content):
        await asyncio.to_thread(store.write_blob, BlobId("job", 1, content[0]), content[1])

    async def derive():
        with record_seconds("close_to_opening"):
            await commit()
            summary = asyncio.create_task(asyncio.to_thread(run_python_code, SUMMARY_SECONDS))
            with record_seconds("sum"):
                await asyncio.gather(*(call(url, SumSlices({}, 0, 0)) for _ in range(SLICE_COUNT)))
            await summary
            with record_seconds("optimizer"):
                publication = await runner.run_step(partial(asyncio.sleep, 0, step))
            with record_seconds("store"):
                await asyncio.gather(*map(write_blob, publication.blobs.items()))
            await commit()
            await commit()

    async def fetch():
        with record_seconds("catch_up"):
            for size in BLOB_SIZES:
                content = await call(url, GetBlob(BlobId("job", size, "")))
                await write_blob((await asyncio.to_thread(compute_digest, content), content))

    async def measure_lag():
        with record_seconds("timer_of_10_ms"):
            await asyncio.sleep(0.01)

    async def repeat(function, rate, duration):
        generator, start_time = random.Random(function.__name__), loop.time()
        offsets = sorted(generator.uniform(0, duration) for _ in range(round(rate * duration)))
        async with asyncio.TaskGroup() as tasks:
            for offset in offsets:
                await asyncio.sleep(start_time + offset - loop.time())
                tasks.create_task(function())

    transfer_worker.request_start()
    workers = [transfer_worker] * (transfers == "process") + [runner.worker] * (steps == "process")
    background = asyncio.gather(collect_garbage(), *(worker.run() for worker in workers))
    for _ in range(4):
        await asyncio.gather(derive(), derive(), fetch(), asyncio.sleep(1.5))
    durations.clear()
    processes = [psutil.Process(), *psutil.Process().children()]
    processes = [p for p in processes if "multiprocessing" not in " ".join(p.cmdline())]

    def read_cpu_seconds():
        return np.array([time.thread_time(), sum(sum(p.cpu_times()[:2]) for p in processes)])

    start_seconds = read_cpu_seconds()
    rates = {poll: POLLS_PER_SECOND, derive: derivation_rate, fetch: fetch_rate, measure_lag: 20}
    await asyncio.gather(*(repeat(function, rate, seconds) for function, rate in rates.items()))
    summary = {
        k: np.percentile(v, [50, 90]).round(3).tolist() for k, v in sorted(durations.items())
    }
    summary["loop_and_all_cores"] = (
        ((read_cpu_seconds() - start_seconds) / seconds).round(2).tolist()
    )
    summary["megabytes"] = [p.memory_full_info().pss // 10**6 for p in processes]
    print(json.dumps({"transfers": transfers, "steps": steps} | summary), flush=True)
    background.cancel()


def run_experiment(
    transfers: str = "loop",
    steps: str = "process",
    derivation_rate: float = 1.3,
    fetch_rate: float = 0.5,
    seconds: float = 20,
    switch_seconds: float = 0.0005,
) -> None:
    os.environ["PYTHONPATH"] = str(Path(__file__).parents[1])
    retain_freed_memory()
    sys.setswitchinterval(switch_seconds)
    with tempfile.TemporaryDirectory() as directory:
        config = LocalCluster.create(Path(directory)).read_node_config("coordinator-0")
        context = multiprocessing.get_context("spawn")
        context.Process(target=serve_peers, args=(config,), daemon=True).start()
        rates = derivation_rate, fetch_rate
        uvloop.run(measure_load(config, create_step(), transfers, steps, *rates, seconds))


if __name__ == "__main__":
    # A worker cannot unpickle a function of `__main__`.
    typer.run(importlib.import_module(__spec__.name).run_experiment)
