"""A round's transfers between regions over real TCP (journal/peer-transfers.md).

    python -m experiments.peer_transfers --mtu 60000 --no-separate-pools --no-large-window

Twelve aggregators exchange the slices of their sums for three coordinators, and then replicate
their checkpoints. The publication cancels some of those. One process per region has its nodes.
"""

import asyncio
import contextlib
import itertools
import json
import random
import statistics
import subprocess
import sys
import time

import typer
import uvloop
from aiohttp import web
from async_lru import alru_cache

from rookfl.auth.key_rings import KeyRing
from rookfl.node import sessions
from rookfl.node.config import ListenerConfig
from rookfl.node.http import create_token_middleware, serve_routes
from rookfl.node.peers.decoding import decode_request
from rookfl.node.peers.tasks import GetSlice, PutCheckpointPart, SumSlices
from rookfl.node.peers.transport import PEER_PATH, HttpPeerTransport
from testkit.network import Network, enter_private_namespaces

ROUND_TRIP_SECONDS = {("0", "1"): 0.06, ("0", "2"): 0.1, ("1", "2"): 0.15}
URLS = [f"http://10.0.0.{10 + index // 4}:{7000 + index}" for index in range(12)]
SLICE_COUNT, PART_COUNT, SUM_SIZE = 24, 8, 10_000_000
CANCELLED_SHARE = 0.2
PERIOD_SECONDS = 4.0
TOKEN = KeyRing("token")


async def create_caller(stack, separate_pools, large_window):
    sessions._RECEIVE_WINDOW_SIZE = sessions._RECEIVE_WINDOW_SIZE if large_window else 1
    first, second = [await stack.enter_async_context(sessions.create_session(None)) for _ in "ab"]
    return HttpPeerTransport(first, TOKEN, 10, second if separate_pools else None).call


def serve_aggregator(url, call):
    content = bytes(SUM_SIZE // SLICE_COUNT)

    @alru_cache(ttl=PERIOD_SECONDS)
    async def add_slices(*key):
        await asyncio.gather(*(call(peer, GetSlice("", *key)) for peer in URLS if peer != url))

    async def handle_request(http_request):
        request = decode_request(await http_request.read())
        if isinstance(request, SumSlices):
            await add_slices(request.start, request.stop)
        return web.Response(body=b"" if isinstance(request, PutCheckpointPart) else content)

    listener = ListenerConfig(int(url.rpartition(":")[2]), url, url[7:].partition(":")[0])
    routes = [web.post(PEER_PATH, handle_request)]
    return serve_routes(listener, None, routes, create_token_middleware(TOKEN, ""), SUM_SIZE)


async def replicate_checkpoint(index, call, is_cancelled):
    content, url = memoryview(bytes(SUM_SIZE // PART_COUNT)), URLS[(index + 4) % len(URLS)]
    part = PutCheckpointPart(("", 0, 0, 0, 0, ""), 0, PART_COUNT, content)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(0.05 if is_cancelled else PERIOD_SECONDS / 4):
            await asyncio.gather(*(call(url, part) for _ in range(PART_COUNT)))


async def run_region(region, start_time, round_count, *options):
    rng, seconds = random.Random(region), []
    async with contextlib.AsyncExitStack() as stack:
        indices = range(4 * region, 4 * region + 4)
        calls = {index: await create_caller(stack, *options) for index in indices}
        coordinator_call = await create_caller(stack, *options)
        for index, call in calls.items():
            await stack.enter_async_context(serve_aggregator(URLS[index], call))
        for round_id in range(round_count):
            started_at = start_time + round_id * PERIOD_SECONDS
            await asyncio.sleep(started_at - time.time())
            requests = zip(itertools.cycle(URLS), range(SLICE_COUNT))
            await asyncio.gather(
                *(coordinator_call(url, SumSlices({}, index, round_id)) for url, index in requests)
            )
            seconds.append(time.time() - started_at)
            await asyncio.gather(
                *(
                    replicate_checkpoint(index, call, rng.random() < CANCELLED_SHARE)
                    for index, call in calls.items()
                )
            )
        await asyncio.sleep(start_time + round_count * PERIOD_SECONDS - time.time())
    print(json.dumps(seconds))


def run_experiment(
    separate_pools: bool = True,
    large_window: bool = True,
    mtu: int = 1500,
    round_count: int = 12,
):
    enter_private_namespaces()
    network, processes = Network(list("012")), []
    links = {link: tuple(sorted(link)) for link in itertools.permutations("012", 2)}
    network.add_delays({link: ROUND_TRIP_SECONDS[pair] / 2 for link, pair in links.items()})
    network.set_mtu(mtu)
    settings = time.time() + 6, round_count, separate_pools, large_window
    for region in range(3):
        prefix = network.get_command_prefix(str(region))
        command = [sys.executable, "-m", __spec__.name, "--region", json.dumps([region, *settings])]
        processes.append(subprocess.Popen([*prefix, *command], stdout=subprocess.PIPE))
    seconds = list(map(max, *(json.loads(process.communicate()[0]) for process in processes)))
    print(f"sums: {' '.join(f'{x:.2f}' for x in seconds)}; median {statistics.median(seconds):.2f}")


if __name__ == "__main__":
    if sys.argv[1:2] == ["--region"]:
        uvloop.run(run_region(*json.loads(sys.argv[2])))
    else:
        typer.run(run_experiment)
