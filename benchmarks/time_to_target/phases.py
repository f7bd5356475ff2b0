"""Where the time of a run went, as Markdown tables (journal/time-breakdown.md).

    python -m benchmarks.time_to_target.phases DIRECTORY --first-round 4 --last-round 20

DIRECTORY has, at any depth, the nodes' `*.log`, each machine's `samples.jsonl` from
`hosts sample-host`, and the simulator's `trace/*.jsonl`. Each figure is the median over the rounds.
"""

import itertools
import json
import re
from collections import defaultdict
from datetime import datetime
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import numpy as np
import typer

from rookfl.simulator.devices.trace import MemberRecord, RequestRecord

_EVENT_PATTERN = re.compile(
    r"job (\S+): round (\d+) (?:shard \d+: .*; )?(is \w+|[a-z ]+(?= seconds))"
)
_PHONE_STEPS = "invited", "prepared", "assigned", "downloaded", "trained", "uploaded", "accepted"
_PERCENTILES = 50, 90, 100


def print_table(title, header, rows):
    print(f"\n{title}\n\n| {' | '.join(header)} |\n{'|---' * len(header)}|")
    for row in rows:
        cells = (cell if isinstance(cell, str) else f"{cell:.2f}" for cell in row)
        print(f"| {' | '.join(cells)} |")


def read_events(directory, job_id):
    """Return the times of each round's events, and the durations that their messages have."""
    times, durations = defaultdict(lambda: defaultdict(list)), defaultdict(list)
    for path in directory.rglob("*.log"):
        for line in path.read_text().splitlines():
            record = json.loads(line) if line.startswith('{"time"') else {"message": ""}
            if (match := _EVENT_PATTERN.match(record["message"])) and match[1] == job_id:
                round_id, event = int(match[2]), match[3]
                times[round_id][event].append(datetime.fromisoformat(record["time"]).timestamp())
                for key, value in re.findall(r"(\w+)=([\d.]+)", record["message"]):
                    durations[event, key].append((round_id, float(value)))
    return times, durations


def read_trace(directory, job_id):
    members, requests = defaultdict(list), []
    decoder = msgspec.json.Decoder(MemberRecord | RequestRecord)
    for path in directory.rglob("trace/*.jsonl"):
        for record in decoder.decode_lines(path.read_bytes()):
            if isinstance(record, RequestRecord):
                requests.append(record)
            elif (
                record.job_id == job_id and "accepted" in record.marks and not record.is_evaluation
            ):
                members[record.round_id].append(record)
    return members, requests


def split_seconds(start, end):
    """Return the phone's own time, the simulator's lag, and the wait for network and servers."""
    own, lag = end.own_seconds - start.own_seconds, end.lag_seconds - start.lag_seconds
    return own, lag, end.unix_time - start.unix_time - own - lag


def compute_quantiles(samples_by_round):
    rows = [np.percentile(samples, _PERCENTILES) for samples in samples_by_round if len(samples)]
    return np.median(rows, axis=0)


def print_phone_steps(rounds, members):
    rows = []
    for previous, step in itertools.pairwise(_PHONE_STEPS):
        marks = {
            round_id: [
                item.marks for item in members[round_id] if {previous, step} <= {*item.marks}
            ]
            for round_id in rounds
        }
        ends = [
            [item[step].unix_time - events["is open"][0] for item in marks[round_id]]
            for round_id, events in rounds.items()
        ]
        parts = [split_seconds(m[previous], m[step]) for items in marks.values() for m in items]
        wait_seconds = np.percentile([part[2] for part in parts], 99)
        rows.append([step, *compute_quantiles(ends), *np.mean(parts, axis=0), wait_seconds])
    header = "Step", "50%", "90%", "Last", "Own, mean", "Lag, mean", "Wait, mean", "Wait, 99%"
    print_table("Counted phones: seconds from the opening, and in each step", header, rows)


def print_server_steps(rounds, times, durations):
    rows = []
    for event in {event for events in rounds.values() for event in events}:
        offsets = [np.subtract(item[event], item["is open"][0]) for item in rounds.values()]
        rows.append([event, *compute_quantiles(offsets), np.median([*map(len, offsets)])])
    periods = [
        times[index + 1]["is open"][0] - item["is open"][0] for index, item in rounds.items()
    ]
    rows.append(["next round is open", *[np.median(periods)] * 3, 1])
    header = "Event", "50%", "90%", "Last", "Nodes"
    print_table("Nodes: seconds from the opening", header, sorted(rows, key=lambda row: row[1]))
    rows = [
        [f"{event}: {key}", np.median(values), max(values)]
        for (event, key), items in sorted(durations.items())
        if (values := [value for round_id, value in items if round_id in rounds])
    ]
    print_table("Steps within the nodes", ("Step", "Median", "Maximum"), rows)


def print_last_phones(rounds, members):
    groups = defaultdict(list)
    for round_id, events in rounds.items():
        ordered = sorted(members[round_id], key=lambda item: item.marks["uploaded"].unix_time)
        for index, item in enumerate(ordered):
            assigned = item.marks["assigned"]
            row = (
                item.download_bytes_per_second / 125_000,
                item.upload_bytes_per_second / 125_000,
                assigned.unix_time - events["is open"][0],
                *split_seconds(assigned, item.marks["uploaded"]),
                100 * (index >= 0.9 * len(ordered)),
            )
            groups["the last 10%" if row[-1] else "the first 90%"].append(row)
            groups[item.aggregator].append(row)
    header = "Phones", "Down Mbit/s", "Up", "Assigned at", "Own", "Lag", "Wait", "% in the last 10%"
    rows = [[name, *np.mean(items, axis=0)] for name, items in sorted(groups.items())]
    print_table("The last phones, and each aggregator's: means until the last byte", header, rows)


def print_requests(requests, start_time, end_time):
    waits = defaultdict(list)
    for request in requests:
        if start_time <= request.start.unix_time < end_time:
            path = re.sub(
                r"(?<=/models/).*|(?<=/files/).*|(?<=/)\d+", "*", urlsplit(request.url).path
            )
            waits[request.method, path, str(request.status)].append(
                split_seconds(request.start, request.end)[2]
            )
    rows = [
        [" ".join(key), str(len(values)), *np.percentile(values, [50, 99])]
        for key, values in sorted(waits.items())
    ]
    header = "Request and status", "Samples", "Median", "99%"
    print_table("Requests: seconds to the response's head, less the phone's own", header, rows)


def compute_rate(samples, get_value, windows):
    """Return the growth per second of a counter within the windows."""
    times, values = zip(*((item["unix_time"], get_value(item)) for item in samples), strict=True)
    growth = np.diff(np.interp(windows, times, values)).sum()
    return growth / np.diff(windows).sum()


def print_utilization(directory, windows_by_name):
    process_rates, machine_rates = defaultdict(list), defaultdict(list)
    for path in directory.rglob("samples.jsonl"):
        samples = [json.loads(line) for line in path.read_text().splitlines()]
        processes = defaultdict(list)
        for sample in samples:
            for process_id, item in sample["processes"].items():
                processes[process_id, item["role"]].append(
                    item | {"unix_time": sample["unix_time"]}
                )
        roles = ", ".join(sorted({role for _, role in processes})) or "none"
        for name, windows in windows_by_name.items():
            cpu, steal, disk, network = (
                compute_rate(samples, lambda item, key=key: item[key], windows)
                for key in ("machine_cpu_seconds", "steal_seconds", "disk_seconds", "network_bytes")
            )
            core_count = samples[0]["core_count"]
            row = 100 * cpu / core_count, 100 * steal / core_count, 100 * disk, network / 1e6
            machine_rates[roles, name].append(row)
            for (_, role), items in processes.items():
                keys = "cpu_seconds", "system_seconds", "loop_seconds", "queued_seconds"
                rates = [compute_rate(items, lambda item, k=key: item[k], windows) for key in keys]
                process_rates[role, name].append(100 * np.array(rates))
    rows = [
        [*key, str(len(items)), *np.mean(items, axis=0), np.max(items, axis=0)[0]]
        for key, items in sorted(machine_rates.items())
    ]
    header = "Machines", "From", "Count", "CPU %", "Steal %", "Disk %", "MB/s", "Busiest CPU %"
    print_table("Machines: means", header, rows)
    rows = [
        [*key, str(len(items)), *np.mean(items, axis=0), np.max(items, axis=0)[2]]
        for key, items in sorted(process_rates.items())
    ]
    header = "Role", "From", "Count", "CPU", "Kernel", "Loop runs", "Loop is queued", "Busiest loop"
    print_table("Processes: means, in percent of a core", header, rows)


def report_phases(
    directory: Path, job_id: str = "model", first_round: int = 1, last_round: int = 1_000_000
) -> None:
    times, durations = read_events(directory, job_id)
    members, requests = read_trace(directory, job_id)
    rounds = {
        round_id: times[round_id]
        for round_id in sorted(members)
        if first_round <= round_id <= last_round
        and "is published" in times[round_id]
        and "is open" in times[round_id + 1]
    }
    windows = defaultdict(list)
    for round_id, events in rounds.items():
        upload_times = [item.marks["uploaded"].unix_time for item in members[round_id]]
        bounds = (
            events["is open"][0],
            np.percentile(upload_times, 90),
            events["is draining"][0],
            times[round_id + 1]["is open"][0],
        )
        names = "1. the opening", "2. 90% of the uploads", "3. the close"
        for name, window in zip(names, itertools.pairwise(bounds), strict=True):
            windows[name].append(window)
    print(f"{len(rounds)} rounds, from {min(rounds)} to {max(rounds)}")
    print_phone_steps(rounds, members)
    print_server_steps(rounds, times, durations)
    print_last_phones(rounds, members)
    print_requests(requests, np.min(windows[names[0]]), np.max(windows[names[2]]))
    print_utilization(directory, windows)


if __name__ == "__main__":
    typer.run(report_phases)
