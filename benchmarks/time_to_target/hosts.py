"""Time to target on separate machines, for this release or an earlier one.

Each release deploys its nodes, creates the job and simulates the phones with its own `rookfl`
command, and these commands only observe.

1. Write an inventory with `write-inventory`, deploy it (docs/operations.md), and create the job
   `model` from the large preset of `rookfl model`.
2. Run `sample-host` on every machine.
3. At one time, start `rookfl simulate` with a `--process-range` on each phone machine, and
   `measure`. Set `round_trip_ms = { median = 0.001 }` in the scenario's group, because the network
   has the delay. For 0.3.0, apply `connection_per_phone_0.3.0.patch` instead.
4. `sum-samples` gives the bytes, connections and CPU time, and `sum-phones` the dropout.
   With the scenario's `trace_directory`, `phases.py` shows where the time went.

For a storm, start a second `rookfl simulate` with another `seed` and `ramp_up_seconds = 60`. For
several jobs, repeat its `--job-id`, and run one `measure --job-id` for each.
"""

import asyncio
import json
from collections import Counter
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import numpy as np
import tomli_w
import typer

from benchmarks.command_line import report_summary
from benchmarks.time_to_target import measurement
from benchmarks.time_to_target.host_samples import iterate_samples
from rookfl.client.http.transport import HttpTransport
from rookfl.cluster.directory import ClusterDirectory
from rookfl.simulator.counters import Counters, sum_counters
from testkit.clusters import create_operator

app = typer.Typer(add_completion=False, help=__doc__)


@app.command()
def write_inventory(
    coordinator_hosts: Annotated[list[str], typer.Option("--coordinator")],
    aggregator_hosts: Annotated[list[str], typer.Option("--aggregator", help="HOST=SITE")],
    data_directory: Annotated[str, typer.Option()],
    etcd_binary: Annotated[str, typer.Option()],
    process_count: Annotated[int, typer.Option(help="Aggregators per host.")] = 2,
    selector_count: Annotated[int, typer.Option(help="Selectors per aggregator host.")] = 0,
    key_holders: Annotated[
        list[str] | None, typer.Option("--key-holder", help="HOST=PUBLIC_KEY, four times.")
    ] = None,
    enrollment_keys: Annotated[list[str] | None, typer.Option("--enrollment-key")] = None,
) -> None:
    """Print an inventory. Each node's name starts with its host, and each site is a domain."""
    settings = {"etcd_member": {"binary": etcd_binary}}
    coordinators = {f"{host}-c": {"host": host, "settings": settings} for host in coordinator_hosts}

    def list_nodes(letter, first_port, count):
        return {
            f"{host}-{letter}{i}": {
                "host": host,
                "port": first_port + 10 * i,
                "failure_domain": site,
            }
            for host, site in (text.split("=") for text in aggregator_hosts)
            for i in range(count)
        }

    inventory = {"coordinators": coordinators, "aggregators": list_nodes("a", 8000, process_count)}
    if selector_count:
        inventory["selectors"] = list_nodes("s", 8100, selector_count)
    if key_holders:
        inventory["enrollment_keys"] = enrollment_keys or []
        inventory["key_holders"] = {
            f"{host}-k": {"host": host, "holder_index": index, "public_keys": [key]}
            for index, (host, key) in enumerate(text.split("=") for text in key_holders)
        }
    print(tomli_w.dumps({"data_directory": data_directory, **inventory}))


@app.command()
def sample_host(interface: str, duration_seconds: float) -> None:
    """Print this machine's cumulative counters four times a second, as lines of JSON."""
    for sample in iterate_samples(interface, duration_seconds):
        print(json.dumps(sample), flush=True)


@app.command()
def measure(
    cluster_directory: Path,
    start_unix_time: Annotated[float, typer.Argument(help="When the phones start.")],
    preset: Literal[*measurement.BASELINE_ACCURACIES] = "large",
    min_version: int = 0,
    max_version: int = 60,
    job_id: str = measurement.JOB_ID,
) -> None:
    """Follow a job until it keeps the target, stop it, and verify its versions."""
    cluster = ClusterDirectory(cluster_directory)

    async def follow_and_verify():
        async with HttpTransport(cluster.ca_file) as transport:
            operator = create_operator(cluster, transport)
            rows = await measurement.follow_job(
                operator, preset, start_unix_time, max_version, min_version, job_id
            )
            await operator.stop_job(job_id)
            return rows, await measurement.verify_versions(operator, rows, job_id)

    rows, is_verified = asyncio.run(follow_and_verify())
    summary = measurement.summarize_rows(rows, preset)
    report_summary(summary | {"start_unix_time": start_unix_time, "verified": is_verified})


@app.command()
def sum_samples(start_unix_time: float, end_unix_time: float, sample_files: list[Path]) -> None:
    """Print the growth of the counters between two times, summed over the machines."""
    totals = {}
    for path in sample_files:
        samples = [json.loads(line) for line in path.read_text().splitlines()]
        names = samples[0].keys() - {"processes", "core_count"}
        columns = {name: np.array([sample[name] for sample in samples]) for name in names}
        times, memory = columns.pop("unix_time"), columns.pop("server_memory_bytes")
        values = {
            name: np.diff(np.interp([start_unix_time, end_unix_time], times, column))[0]
            for name, column in columns.items()
        }
        for name, value in (values | {"peak_server_memory_bytes": memory.max()}).items():
            totals[name] = totals.get(name, 0) + round(value)
    print(json.dumps(totals))


@app.command()
def sum_phones(counter_files: list[Path]) -> None:
    """Print the sum of the counters that each `rookfl simulate` printed last."""
    lines = [path.read_text().splitlines()[-1] for path in counter_files]
    counters = sum_counters(
        msgspec.json.decode(line, type=Counters, dec_hook=lambda _, value: Counter(value))
        for line in lines
    )
    dropout_percent = measurement.compute_dropout_percent(counters)
    print(json.dumps(msgspec.to_builtins(counters) | {"dropout_percent": dropout_percent}))


if __name__ == "__main__":
    app()
