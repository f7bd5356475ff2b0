"""Small runs of the benchmarks. `benchmarks.peers` is left out, because it installs Flower."""

import asyncio
import json
import shlex
import subprocess
import sys
import time
import tomllib

import msgspec
import numpy as np
import pytest
from typer.testing import CliRunner

from benchmarks.fairness import compute_p_value
from benchmarks.time_to_target import hosts, measurement
from rookfl.cluster.inventory import Inventory
from rookfl.simulator.model import create_model
from rookfl.tensors import encode_tensors
from testkit.jobs import Job, create_config


@pytest.fixture
def run_benchmark(pytestconfig):
    def run(name, arguments):
        result = subprocess.run(
            [sys.executable, "-m", f"benchmarks.{name}", *shlex.split(arguments)],
            cwd=pytestconfig.rootpath,
            capture_output=True,
            text=True,
        )
        assert result.returncode == 0, result.stdout + result.stderr
        *lines, summary = result.stdout.splitlines()
        assert json.loads(summary)["verified"] is True
        return lines, json.loads(summary)

    return run


def test_many_jobs_verifies_every_active_job(run_benchmark):
    sizes = "--stored-count 6 --active-count 2 --round-count 2"
    _, summary = run_benchmark("many_jobs", f"{sizes} --training-seconds 0 --settling-seconds 0.5")
    assert summary["mean_round_seconds"] > 0


def test_scaling_round_is_verified_on_limited_links(run_benchmark):
    arguments = "--machine-count 3 --process-count 2 --load-process-count 1 --cohort-size 50"
    _, summary = run_benchmark("scaling", f"{arguments} --parameter-count 300000 --rounds 2")

    assert 0 < summary["roofline_share"] < 1
    assert summary["peer_traffic_share"] > 0


def test_slow_aggregator_is_set_aside_and_taken_back(run_benchmark):
    arguments = "--megabits-per-second 20 --machine-count 3 --cohort-size 60 --rounds 2"
    _, summary = run_benchmark("placement", f"{arguments} --parameter-count 1000000")

    assert summary["impairments"] == ["machine-0-7000 slow"]
    assert summary["recovery_seconds"] is not None


@pytest.mark.parametrize("option", ["", "--secure-aggregation"])
def test_time_to_target_reports_no_time_for_a_missed_target(run_benchmark, option):
    scenario = "available_count=200\nramp_up_seconds=1\nemulated_model_size=100000"
    settings = f"--job 'cohort_size=20\nquorum=5' --scenario '{scenario}'"
    sizes = "--max-version 2 --aggregator-count 2 --process-count 1"
    lines, summary = run_benchmark("time_to_target", f"{settings} {sizes} {option}")

    assert [json.loads(line)["version"] for line in lines[:-1]] == [1, 2]
    assert summary["seconds_to_target"] is summary["phone_bytes_to_target"] is None
    assert summary["round_seconds"] > 0


def test_time_to_target_ends_at_the_first_version_that_keeps_the_target():
    accuracies = [40, 58, 40, *[58] * measurement.KEPT_VERSION_COUNT]
    rows = [
        measurement.VersionRow(version, version, 10 * version, 10, 6, 0, 7, 8, accuracy)
        for version, accuracy in enumerate(accuracies, 1)
    ]

    summary = measurement.summarize_rows(rows, "small")
    assert (summary["seconds_to_target"], summary["rounds_to_target"]) == (40, 4)
    assert measurement.summarize_rows(rows[:-1], "small")["seconds_to_target"] is None


def run_hosts_command(arguments):
    result = CliRunner().invoke(hosts.app, arguments.split(), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout


def test_hosts_inventory_is_valid():
    nodes = "--coordinator first --aggregator second=east --aggregator third=west"
    text = run_hosts_command(f"write-inventory {nodes} --data-directory /data --etcd-binary /etcd")

    inventory = msgspec.convert(tomllib.loads(text), Inventory)
    domains = [node.failure_domain for node in inventory.aggregators.values()]
    assert (list(inventory.coordinators), domains) == (["first-c"], 2 * ["east"] + 2 * ["west"])


def test_hosts_samples_are_interpolated_and_summed(tmp_path):
    sample = json.loads(run_hosts_command("sample-host lo 1").splitlines()[0])
    path = tmp_path / "samples"
    path.write_text("\n".join(json.dumps(dict.fromkeys(sample, value)) for value in (0, 10)))

    totals = json.loads(run_hosts_command(f"sum-samples 2 5 {path} {path}"))
    assert totals.pop("peak_server_memory_bytes") == 2 * 10
    assert set(totals.values()) == {2 * 3}


def test_hosts_dropout_excludes_the_phones_that_a_close_cut_off(tmp_path):
    counters = {"invitation_count": 10, "accepted_count": 5, "dropouts": {"upload_silent": 4}}
    path = tmp_path / "counters"
    path.write_text(json.dumps(counters))

    totals = json.loads(run_hosts_command(f"sum-phones {path} {path}"))
    assert (totals["invitation_count"], totals["dropout_percent"]) == (20, 40)


async def test_hosts_measurement_verifies_a_job_of_another_process(
    run_benchmark, create_cluster, transport
):
    cluster, model = create_cluster(coordinator_count=1), create_model("small", 1)
    job, start_unix_time = Job(cluster, transport, measurement.JOB_ID), time.time()
    await job.create(create_config(4, 2), encode_tensors(model))
    await job.open_round()
    delta = {name: np.full_like(tensor, 1e-3) for name, tensor in model.items()}
    await job.report_updates(*[(delta, 1)] * 3)

    arguments = f"measure {cluster.directory} {start_unix_time} --preset small --max-version 1"
    _, summary = await asyncio.to_thread(run_benchmark, "time_to_target.hosts", arguments)
    assert (summary["uncounted_percent"], summary["abandoned_count"]) == (25, 0)


def test_production_rounds_are_verified_and_exceed_their_floor(run_benchmark):
    scenario = "available_count=60\nramp_up_seconds=1\ntime_scale=10"
    settings = f"--job 'cohort_size=12\nquorum=2' --scenario '{scenario}'"
    sizes = "--rounds 2 --preset small --aggregator-count 2 --process-count 1"
    _, summary = run_benchmark("production", f"{settings} {sizes} --no-slow-node --stored-state")

    assert 0 < summary["floor_cpu_seconds"] < summary["server_cpu_seconds"]
    assert summary["connections_per_invitation"] > 0
    role_seconds = [
        summary[f"{role}_cpu_seconds"] for role in ("aggregator", "coordinator", "etcd")
    ]
    assert min(role_seconds) > 0
    assert 10**7 < summary["aggregator_memory_bytes"] < summary["peak_memory_bytes"]


def test_storm_arrives_and_leaves_between_timed_rounds(run_benchmark):
    scenario = "available_count=60\nramp_up_seconds=1\ntime_scale=10"
    settings = f"--job 'cohort_size=12\nquorum=2\ndeadline_seconds=10' --scenario '{scenario}'"
    sizes = "--rounds 1 --preset small --aggregator-count 2 --process-count 1"
    storm = "--arrival-seconds 1 --stay-seconds 2"
    lines, summary = run_benchmark("storm", f"{settings} {sizes} {storm}")

    assert {json.loads(line)["phase"] for line in lines} >= {"before", "storm", "departure"}
    assert summary["storm_connection_count"] > 0
    assert min(summary["max_round_ratio"], summary["departure_seconds"]) > 0
    assert not summary["has_stalled"]


def test_first_contacts_are_answered_by_the_selectors(run_benchmark):
    _, summary = run_benchmark("first_contacts", "--rate 20 --seconds 2 --selector-count 1")

    assert summary["answered_per_second"] > 0
    assert summary["selector_cpu_ms_per_answer"] > 0


def test_endurance_abandons_every_tenth_round(run_benchmark):
    lines, summary = run_benchmark("endurance", "--rounds 10")

    assert len(lines) == 10
    assert summary["version_count"] == 9
    assert summary["growth"]["blob_bytes"] > 0


def test_p_value_matches_the_chi_squared_table():
    assert compute_p_value([100, 100, 100]) == 1
    # The statistic is (10^2 + 10^2 + 20^2) / 100 = 6, and the 5% critical value is 5.99.
    assert compute_p_value([90, 90, 120]) == pytest.approx(0.05, abs=0.001)


def test_release_wave_checks_every_read(run_benchmark):
    sizes = "--reads-per-second 100 --wave-seconds 2 --rounds 1 --preset small --selector-count 0"
    counts = "--aggregator-count 2 --process-count 1 --reader-count 1"
    job = "--job 'cohort_size = 20\nquorum = 5\ncheck_in_period_seconds = 0'"
    scenario = "--scenario 'available_count = 60\nramp_up_seconds = 1\ntime_scale = 10'"
    _, summary = run_benchmark("release_wave", f"{sizes} {counts} {job} {scenario}")

    assert (summary["read_count"], summary["failed_read_count"]) == (200, 0)
    assert summary["downloaded_bytes"] > 0 < summary["round_ratio"]
