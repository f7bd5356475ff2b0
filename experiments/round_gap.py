"""The time between two rounds of the 8 MB model, from the nodes' logs (journal/round-gap.md).

    python -m experiments.round_gap --round-trip-seconds 0.06

The nodes run on this machine, in three emulated sites. Each request to a peer or to etcd waits
for its round trips, for TCP's slow start and window, and for the caller's share of a link.
"""

import asyncio
import json
import os
import re
import runpy
import select
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from datetime import datetime
from pathlib import Path

import typer
from msgspec import structs

from rookfl.client.http.transport import HttpTransport
from rookfl.cluster.local import LOG_FILE, LocalCluster
from rookfl.core.config import JobConfig
from rookfl.http_server.scheduler import Scheduler
from rookfl.node.peers import transport
from rookfl.simulator.devices.participation import Target
from rookfl.simulator.model import PRESET_SIZES, create_model
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.simulation import Simulation
from rookfl.storage.etcd.gateway import EtcdStore
from rookfl.tensors import encode_tensors
from testkit.clusters import create_operator

JOB_ID = "model"
SITE_COUNT = 3
HANDSHAKE_SECONDS = 0.001
RAFT_LEADER_SITE = 1
# Ten segments of the test network, and Linux's default send buffer.
INITIAL_WINDOW_SIZE, MAX_WINDOW_SIZE = 600_000, 4 * 2**20
# Two aggregators share a machine.
LINK_BYTES_PER_SECOND = {"coordinator": 300e6, "aggregator": 150e6}


def get_site(name):
    return int(name.rpartition("-")[2]) % SITE_COUNT


def install_load(socket_count):
    """Keep sockets ready whose turns block an aggregator's event loop as a handshake does."""
    create_scheduler = Scheduler.__init__

    def create_busy_scheduler(scheduler, *arguments):
        create_scheduler(scheduler, *arguments)
        for _ in range(socket_count):
            scheduler.requests.add_socket(
                os.eventfd(1), select.EPOLLIN, lambda _: time.sleep(HANDSHAKE_SECONDS)
            )

    Scheduler.__init__ = create_busy_scheduler


def install_delays(name, round_trip_seconds, names_by_url, busy_socket_count):
    install_load(busy_socket_count)
    send_request, post_request = transport.send_peer_request, EtcdStore._post_request
    link_free_at = defaultdict(float)

    async def transfer_bytes(size, delay_seconds, direction):
        now, window_size, window_count = time.monotonic(), INITIAL_WINDOW_SIZE, 0
        link_seconds = size / LINK_BYTES_PER_SECOND[name.partition("-")[0]]
        if size > INITIAL_WINDOW_SIZE / 10:
            link_free_at[direction] = max(link_free_at[direction], now) + link_seconds
            link_seconds = link_free_at[direction] - now
        while (size := size - window_size) > 0:
            window_size, window_count = min(2 * window_size, MAX_WINDOW_SIZE), window_count + 1
        await asyncio.sleep(delay_seconds / 2 + max(link_seconds, window_count * delay_seconds))

    async def send_delayed_request(session, token, url, parts, *arguments, **options):
        target = names_by_url["/".join(url.split("/")[:3])]
        delay_seconds = round_trip_seconds * (get_site(target) != get_site(name))
        await transfer_bytes(sum(map(len, parts)), delay_seconds, "out")
        reply = await send_request(session, token, url, parts, *arguments, **options)
        await transfer_bytes(len(reply), delay_seconds, "in")
        return reply

    async def post_delayed_request(store, index, *arguments):
        hop_count = 1 + (index != get_site(name)) + (index != RAFT_LEADER_SITE)
        await asyncio.sleep(hop_count * round_trip_seconds / 2)
        reply = await post_request(store, index, *arguments)
        await asyncio.sleep(hop_count * round_trip_seconds / 2)
        return reply

    transport.send_peer_request, EtcdStore._post_request = (
        send_delayed_request,
        post_delayed_request,
    )


async def run_job(cluster, cohort_size, version_count, hidden_size):
    config = JobConfig(
        cohort_size=cohort_size,
        quorum=cohort_size // 3,
        check_in_period_seconds=0,
        selection_window_seconds=1,
    )
    scenario = Scenario(available_count=8 * cohort_size, ramp_up_seconds=1, time_scale=4)
    if hidden_size != PRESET_SIZES["large"][1]:
        scenario = structs.replace(scenario, deltas="synthetic")
    PRESET_SIZES["large"] = PRESET_SIZES["large"][0], hidden_size
    model = create_model("large", 1)
    target = Target(cluster.device_urls, JOB_ID, cluster.device_key, cluster.ca_file)
    async with HttpTransport(cluster.ca_file) as transport, asyncio.TaskGroup() as tasks:
        operator = create_operator(cluster, transport)
        await operator.create_job(JOB_ID, config, encode_tensors(model))
        phones = tasks.create_task(Simulation(scenario, target, 2).run())
        while (await operator.get_job(JOB_ID)).latest.version < version_count:  # noqa: ASYNC110
            await asyncio.sleep(1)
        await asyncio.sleep(3)
        phones.cancel()
        assert (await operator.verify_version(JOB_ID, version_count)).is_rederived


def summarize_logs(paths):
    """Print the median and the maximum of each step. The first two rounds warm the nodes up."""
    values, times = defaultdict(list), defaultdict(list)
    for line in (line for path in paths for line in path.read_text().splitlines()):
        record = json.loads(line) if line.startswith("{") else {"message": "", "level": ""}
        if record["level"] in ("warning", "error") and record["logger"].startswith("rookfl."):
            values["warning: " + record["message"][:60]].append(1)
        match = re.search(r"round (\d+) (is \w+|[a-z ]+?(?= seconds| \d))", record["message"])
        if match and int(match[1]) > 2:
            times[int(match[1]), match[2]].append(datetime.fromisoformat(record["time"]))
            for key, value in re.findall(r"(\w+)=([\d.]+)", record["message"]):
                values[f"{match[2]}: {key}"].append(float(value))
    for (round_id, event), [closed_at, *_] in list(times.items()):
        if event == "is draining":
            for offset, later in [(0, "is sealed"), (0, "is published"), (1, "is open")]:
                for item in times[round_id + offset, later]:
                    values[f"close to: {later}"].append((item - closed_at).total_seconds())
            for item in times[round_id + 1, "first assignment"]:
                values["close to: first assignment"].append((item - closed_at).total_seconds())
    for key, items in sorted(values.items()):
        print(f"{key:45} {statistics.median(items):14.3f} {max(items):14.3f} {len(items):5}")


def run_experiment(
    round_trip_seconds: float = 0.06,
    aggregator_count: int = 6,
    cohort_size: int = 90,
    version_count: int = 6,
    busy_socket_count: int = 0,
    hidden_size: int = PRESET_SIZES["large"][1],
    log_directory: Path | None = None,
):
    """A `hidden_size` of 14,400 gives 32 MiB. `log_directory` only summarizes its logs."""
    if log_directory:
        return summarize_logs(list(log_directory.rglob("*.log")))
    with tempfile.TemporaryDirectory(prefix="rookfl-gap-") as directory:
        cluster = LocalCluster.create(
            Path(directory), aggregator_count=aggregator_count, use_tls=True
        )
        names = {cluster.read_node_config(n).peer_listener.url: n for n in cluster.node_names}
        for name in cluster.node_names if round_trip_seconds else ():
            settings = json.dumps([name, round_trip_seconds, names, busy_socket_count])
            python = "env", f"PYTHONPATH={Path(__file__).parents[1]}", sys.executable, "-P"
            cluster.command_prefixes[name] = [*python, __file__, "--node", settings]
        with cluster:
            asyncio.run(run_job(cluster, cohort_size, version_count, hidden_size))
            return summarize_logs(list(Path(directory).glob(f"*/{LOG_FILE}")))


if __name__ == "__main__":
    if sys.argv[1:2] == ["--node"]:
        install_delays(*json.loads(sys.argv[2]))
        del sys.argv[: sys.argv.index("rookfl")]
        runpy.run_module("rookfl", run_name="__main__")
    else:
        typer.run(run_experiment)
