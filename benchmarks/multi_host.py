"""Full-size rounds against a running cluster, from several load hosts, and their network roofline.

Run `serve-sockets` on every aggregator machine. Then run `measure-sockets`, and afterwards
`measure-rounds`, on every load host at the same time. The last line of the output is JSON.

On a lossy network with a very large MTU, set `net.ipv4.tcp_congestion_control` to `cubic` on every
host. BBR can hold a connection at 25 KB/s for two minutes there (journal/upload-stalls.md).
"""

import asyncio
import contextlib
import dataclasses
import hashlib
import json
import multiprocessing
import random
import socket
import socketserver
import ssl
import statistics
import time
from collections import Counter
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.command_line import FULL_PARAMETER_COUNT, report_summary
from benchmarks.floor import BatchedTlsChannel, SocketChannel
from rookfl.client.http.transport import HttpTransport
from rookfl.client.operator import OperatorClient
from rookfl.core.config import MAX_SHARD_COUNT
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.system.process.file_limit import raise_file_limit
from rookfl.system.serialization.config_files import read_secret
from testkit.clusters import CORES
from testkit.job_configs import ROUND_TIMEOUT_SECONDS, create_job_config
from testkit.load import instant_phones
from testkit.load.driver import LoadJob
from testkit.load.phones import (
    JOB_ID,
    Behavior,
    LoadSettings,
    Phone,
    create_client,
    create_initial_model,
    create_phones,
    create_transport,
    get_behavior_counts,
    get_deltas,
    split_phones,
)
from testkit.reference.aggregation import ReferenceModel

_MODEL_SIZE = 4 * FULL_PARAMETER_COUNT
_COHORT_SIZE = 6000
_BEHAVIOR_COUNTS = get_behavior_counts(_COHORT_SIZE)
# A cut upload sends half of its body on average.
_TRANSFER_COUNT = (
    _COHORT_SIZE + _BEHAVIOR_COUNTS[Behavior.UPLOAD] + _BEHAVIOR_COUNTS[Behavior.CUT_UPLOAD] / 2
)
# Transfers also run this long before and after the measurement, since hosts start unevenly.
_MARGIN_SECONDS = 3.0
_MEASURED_SECONDS = 8.0
_MIN_CONNECTION_COUNT = 8
_CONGESTION_CONTROL_FILE = Path("/proc/sys/net/ipv4/tcp_congestion_control")
_PLAIN, _TLS, _DOWNLOAD, _UPLOAD = b"p", b"t", b"d", b"u"

app = typer.Typer(add_completion=False, help=__doc__)


def _open_channel(connection: socket.socket, mode: bytes, context: ssl.SSLContext) -> SocketChannel:
    channel_type = BatchedTlsChannel if mode == _TLS else SocketChannel
    return channel_type(connection, _MODEL_SIZE, context)


@app.command()
def serve_sockets(host: str, port: int, certificate_file: Path, key_file: Path) -> None:
    """Send and receive model-sized payloads, with one process per connection and no processing."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_file, key_file)

    def serve_connection(connection: socket.socket, *_: object) -> None:
        mode, direction = connection.recv(1), connection.recv(1)
        channel = _open_channel(connection, mode, context)
        with contextlib.suppress(ConnectionError):
            while True:
                channel.send_payload() if direction == _DOWNLOAD else channel.receive_payload()

    socketserver.ForkingTCPServer.max_children = 4096
    socketserver.ForkingTCPServer.request_queue_size = 1024
    socketserver.ForkingTCPServer((host, port), serve_connection).serve_forever()


def _count_transfers(host: str, port: int, direction: bytes, ca_file: Path | None) -> int:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    if ca_file:
        context.load_verify_locations(ca_file)
    mode, count, start = _TLS if ca_file else _PLAIN, 0, time.monotonic() + _MARGIN_SECONDS
    with socket.create_connection((host, port)) as connection:
        connection.sendall(mode + direction)
        channel = _open_channel(connection, mode, context)
        while time.monotonic() < start + _MEASURED_SECONDS + _MARGIN_SECONDS:
            channel.receive_payload() if direction == _DOWNLOAD else channel.send_payload()
            count += start < time.monotonic() <= start + _MEASURED_SECONDS
    return count


@app.command()
def measure_sockets(hosts: list[str], port: int = 7200, ca_file: Path | None = None) -> None:
    """Print this load host's GB/s with each aggregator machine. --ca-file turns TLS on."""
    connection_hosts = hosts * -(-_MIN_CONNECTION_COUNT // len(hosts))
    weights = [_COHORT_SIZE, _TRANSFER_COUNT - _COHORT_SIZE]
    directions = random.choices([_DOWNLOAD, _UPLOAD], weights, k=len(connection_hosts))
    tasks = [(h, port, d, ca_file) for h, d in zip(connection_hosts, directions, strict=True)]
    with multiprocessing.get_context("fork").Pool(len(tasks)) as pool:
        counts = pool.starmap(_count_transfers, tasks, chunksize=1)
    rates: Counter[str] = Counter()
    for host, count in zip(connection_hosts, counts, strict=True):
        rates[host] += count * _MODEL_SIZE / _MEASURED_SECONDS / 1e9
    print(json.dumps(rates))


def _create_phones(version: int) -> list[Phone]:
    """Every host derives the same phones, update IDs included."""
    return [
        dataclasses.replace(phone, update_id=hashlib.md5(phone.device_id.encode()).hexdigest())
        for phone in create_phones(0, version, _BEHAVIOR_COUNTS)
    ]


def _run_load_process(settings: LoadSettings, batches: list[list[Phone]]) -> None:
    async def wait_for_job() -> None:
        async with create_transport(settings) as transport:
            client = create_client(settings, batches[0][0], transport)
            while True:
                try:
                    await client.get_latest_version()
                    return
                except RefusalError as error:
                    if error.code != ErrorCode.UNKNOWN_JOB:
                        raise
                await asyncio.sleep(0.3)

    get_deltas(settings.parameter_count, settings.seed)
    asyncio.run(wait_for_job())
    for batch in batches:
        instant_phones.run_phones(settings, batch)


async def _time_rounds(
    settings: LoadSettings, urls: list[str], token: str, phones: dict[int, list[Phone]]
) -> dict[str, object]:
    config = create_job_config(
        _COHORT_SIZE,
        goal_count=_BEHAVIOR_COUNTS[Behavior.UPLOAD],
        max_version=len(phones),
        max_shard_count=min(MAX_SHARD_COUNT, len(settings.device_urls)),
        selection_window_seconds=0.05,
    )
    model = create_initial_model(settings.parameter_count, settings.seed)
    async with HttpTransport(settings.ca_file) as transport:
        operator = OperatorClient(urls, token, transport)
        await operator.create_job(JOB_ID, config, model)
        round_seconds = []
        for version in phones:
            await operator.wait_for_version(JOB_ID, version, ROUND_TIMEOUT_SECONDS)
            round_ = (await operator.get_job(JOB_ID)).ended_rounds[-1]
            round_seconds.append(round(round_.phase_started_at - round_.opened_at, 1))
            print(f"version {version}: {round_seconds[-1]} s from opening", flush=True)
        reference = ReferenceModel(config, model, len(CORES))
        job = LoadJob(None, operator, None, settings, reference, None)
        rate = _TRANSFER_COUNT * _MODEL_SIZE / statistics.median_high(round_seconds) / 1e9
        return {
            "round_seconds": round_seconds,
            "gigabytes_per_second": round(rate, 2),
            "verified": await job.verify_versions(phones),
        }


@app.command()
def measure_rounds(
    device_urls: Annotated[list[str], typer.Option("--device-url")],
    operator_urls: Annotated[list[str], typer.Option("--operator-url")],
    device_key_file: Annotated[Path, typer.Option()],
    operator_token_file: Annotated[Path, typer.Option()],
    ca_file: Path | None = None,
    host_count: Annotated[int, typer.Option(min=1)] = 1,
    host_index: Annotated[int, typer.Option(min=0, help="Host 0 times and verifies.")] = 0,
    process_count: Annotated[int, typer.Option(min=1, help="Per host.")] = 3,
    round_count: Annotated[int, typer.Option("--rounds", min=1)] = 3,
) -> None:
    """Run this host's share of the phones of each round."""
    raise_file_limit()
    device_key = read_secret(device_key_file)
    settings = LoadSettings(
        device_urls, device_key, ca_file, FULL_PARAMETER_COUNT, 0, has_fixed_order=True
    )
    phones = {version: _create_phones(version) for version in range(1, round_count + 1)}
    splits = [split_phones(item, host_count * process_count) for item in phones.values()]
    for index in range(host_index * process_count, (host_index + 1) * process_count):
        arguments = settings, [batches[index] for batches in splits]
        multiprocessing.get_context("fork").Process(
            target=_run_load_process, args=arguments
        ).start()
    if host_index == 0:
        token = read_secret(operator_token_file)
        summary = asyncio.run(_time_rounds(settings, operator_urls, token, phones))
        summary["congestion_control"] = _CONGESTION_CONTROL_FILE.read_text().strip()
        report_summary(summary)


if __name__ == "__main__":
    app()
