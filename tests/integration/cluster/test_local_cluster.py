"""The `rookfl cluster` commands and the lifetime of node processes."""

import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPSConnection
from urllib.parse import urlsplit

import msgspec
import psutil
import pytest

from rookfl.auth.signing_keys import create_signing_key, format_public_key, read_signing_key
from rookfl.cluster.local import LocalCluster
from rookfl.etcd_supervisor.rollback_detection import WITNESS_PATH
from rookfl.system.process.identity import identify_process

TIMEOUT_SECONDS = 60


def run_cluster_command(directory, *arguments, expected_code=0):
    command = [sys.executable, "-m", "rookfl", "cluster", *arguments, "--cluster", directory]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == expected_code, result.stderr
    return result


def get_node_states(directory):
    status = json.loads(run_cluster_command(directory, "status", "--json").stdout)
    return [node["state"] for node in status["nodes"]]


def list_processes(cluster):
    """Return the nodes and their children."""
    nodes = [psutil.Process(process_id) for process_id in cluster.get_process_ids().values()]
    children = [child for node in nodes for child in node.children(recursive=True)]
    return [identify_process(process.pid) for process in nodes + children]


def wait_for_exit(processes):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while any(process.is_running for process in processes):
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_start_adds_a_missing_release_key_and_replaces_no_copy(tmp_path):
    cluster = LocalCluster.create(tmp_path, aggregator_count=1)
    original, *copies = paths = [
        tmp_path / name / "secrets/release.key" for name in ("", *cluster.coordinator_names)
    ]

    def start_without(deleted_paths):
        for path in deleted_paths:
            path.unlink()
        try:
            cluster.start_node(cluster.coordinator_names[0])
        finally:
            cluster.stop()
        assert sorted(tmp_path.rglob("release.key")) == sorted(paths)
        return [format_public_key(read_signing_key(path)) for path in paths]

    # Like the directory of release 0.5.0.
    keys = start_without(paths)
    assert len(set(keys)) == 1
    assert start_without([original, copies[0]]) == keys
    original.write_text(create_signing_key())
    assert start_without([])[1:] == keys[1:]


def test_cluster_commands_restart_a_cluster(tmp_path):
    run_cluster_command(tmp_path, "init", "--aggregators", "1")
    assert "is not empty" in run_cluster_command(tmp_path, "init", expected_code=1).stderr
    cluster = LocalCluster(tmp_path)
    try:
        for _ in range(2):
            run_cluster_command(tmp_path, "up")
            assert get_node_states(tmp_path) == ["ready"] * 6
            process_ids = cluster.get_process_ids()
            run_cluster_command(tmp_path, "up")
            assert cluster.get_process_ids() == process_ids

            processes = list_processes(cluster)
            assert len(processes) >= 4 + 3
            run_cluster_command(tmp_path, "down")
            assert not any(process.is_running for process in processes)
            assert get_node_states(tmp_path) == ["stopped"] * 6
    finally:
        cluster.stop()
    for name in cluster.node_names:
        log = (tmp_path / name / "node.log").read_text()
        assert log.count(f"{name} has stopped") == 2
        assert "rejoins" not in log


@pytest.mark.parametrize("command", ["up", "down", "status"])
def test_missing_cluster_is_reported(tmp_path, command):
    assert "rookfl cluster init" in run_cluster_command(tmp_path, command, expected_code=1).stderr


def test_cluster_with_invalid_files_is_inspected_and_stopped(tmp_path):
    with LocalCluster.create(tmp_path, aggregator_count=1, use_tls=True) as cluster:
        processes = list_processes(cluster)
        (tmp_path / "coordinator-0/node.toml").write_text("name =")
        (tmp_path / "aggregator-0/node.toml").unlink()
        assert get_node_states(tmp_path) == ["unknown", "ready", "ready", "unknown"]
        assert "coordinator-0/node.toml" in run_cluster_command(tmp_path, "status").stderr
        command = [sys.executable, "-m", "rookfl", "node", "list", "--cluster", tmp_path]
        assert b"aggregator-0" in subprocess.check_output(command)
        for file_name in ("ca.pem", "cluster.toml"):
            (tmp_path / file_name).write_bytes(b"\xff")
            assert get_node_states(tmp_path) == ["unknown"] * 4
        assert "Stopped 4 nodes" in run_cluster_command(tmp_path, "down").stdout
        assert not any(process.is_running for process in processes)


def test_node_with_a_damaged_process_file_is_found(tmp_path):
    other = LocalCluster.create(tmp_path / "other", coordinator_count=1, aggregator_count=2)
    directory = tmp_path / "link"
    with LocalCluster.create(tmp_path / "cluster", coordinator_count=1) as cluster:
        directory.symlink_to(cluster.directory)
        processes, process_ids = list_processes(cluster), cluster.get_process_ids()
        (directory / "coordinator-0/process.json").write_bytes(b"\xff")
        (directory / "aggregator-0/process.json").unlink()
        path = directory / "aggregator-1/process.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"start_ticks": 1}))
        assert get_node_states(directory) == ["ready"] * 4
        run_cluster_command(directory, "up")
        assert cluster.get_process_ids() == process_ids
        assert "Stopped 0 nodes" in run_cluster_command(other.directory, "down").stdout
        assert "Stopped 4 nodes" in run_cluster_command(directory, "down").stdout
        assert not any(process.is_running for process in processes)


def test_failed_start_shows_the_log_and_stops_the_other_nodes(tmp_path):
    cluster = LocalCluster.create(tmp_path, coordinator_count=1, aggregator_count=1)
    listener = cluster.read_node_config("aggregator-0").listener
    with socket.create_server((listener.host, listener.port)):
        message = run_cluster_command(tmp_path, "up", expected_code=1).stderr
    assert "aggregator-0 exited before it was ready" in message
    assert "address already in use" in message.lower()
    assert cluster.get_process_ids() == {}


@pytest.mark.parametrize("changed_field", [{"start_ticks": 1}, {"boot_id": "previous"}])
def test_down_does_not_signal_a_reused_process_id(tmp_path, changed_field):
    LocalCluster.create(tmp_path)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, start_new_session=True) as unrelated:
        identity = msgspec.structs.replace(identify_process(unrelated.pid), **changed_field)
        (tmp_path / "aggregator-0" / "process.json").write_bytes(msgspec.json.encode(identity))
        assert "Stopped 0 nodes" in run_cluster_command(tmp_path, "down").stdout
    assert unrelated.returncode == 0


def test_no_process_survives_sigkill_of_the_parent(tmp_path):
    cluster = LocalCluster.create(tmp_path, coordinator_count=1, aggregator_count=1)
    script = (
        "import pathlib, sys; from rookfl.cluster.local import LocalCluster\n"
        "with LocalCluster(pathlib.Path(sys.argv[1])): print('ready', flush=True); input()"
    )
    with subprocess.Popen(
        [sys.executable, "-c", script, tmp_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as parent:
        assert parent.stdout.readline() == b"ready\n"
        processes = list_processes(cluster)
        assert len(processes) >= 2 + 1
        parent.kill()
    wait_for_exit(processes)


def test_node_outlives_the_thread_that_started_it_and_stops_when_paused(create_cluster):
    cluster = create_cluster(coordinator_count=1, aggregator_count=1)
    cluster.stop_node("aggregator-0", signal.SIGKILL)
    with ThreadPoolExecutor(1) as executor:
        executor.submit(cluster.start_node, "aggregator-0").result()
    cluster.wait_until_ready()
    os.killpg(cluster.get_process_ids()["aggregator-0"], signal.SIGSTOP)
    cluster.stop_node("aggregator-0")
    assert "has stopped" in (cluster.directory / "aggregator-0" / "node.log").read_text()


def test_wiped_coordinators_become_ready_again(create_cluster):
    cluster = create_cluster(aggregator_count=1)
    for name in cluster.coordinator_names:
        cluster.stop_node(name, signal.SIGKILL)
        shutil.rmtree(cluster.directory / name / "data")
        cluster.start()
        log = (cluster.directory / name / "node.log").read_text()
        assert "etcd member is a voter" in log.partition("rejoins as a learner")[2]


def test_peer_and_etcd_listeners_require_a_client_certificate(create_cluster):
    cluster = create_cluster(coordinator_count=1, aggregator_count=1, use_tls=True)
    config = cluster.read_node_config("coordinator-0")
    anonymous_context = ssl.create_default_context(cafile=cluster.ca_file)

    def get_status(url, path, context, method="GET"):
        connection = HTTPSConnection(urlsplit(url).netloc, context=context, timeout=TIMEOUT_SECONDS)
        with closing(connection):
            connection.request(method, path)
            return connection.getresponse().status

    assert get_status(config.listener.url, "/health/ready", anonymous_context) == 200
    node_context = config.peer_tls.create_client_context()
    for url, path, method, expected_status in [
        (config.peer_listener.url, WITNESS_PATH, "POST", 401),
        (config.etcd_member.client_listener.url, "/version", "GET", 200),
        (config.etcd_member.peer_listener.url, "/version", "GET", 200),
    ]:
        assert get_status(url, path, node_context, method) == expected_status
        with pytest.raises((ssl.SSLError, ConnectionError)):
            get_status(url, path, anonymous_context, method)


def test_etcd_requests_with_tls_are_not_logged(create_cluster):
    cluster = create_cluster(coordinator_count=1, aggregator_count=1, use_tls=True)
    assert "gRPC-gateway" not in (cluster.directory / "coordinator-0" / "node.log").read_text()
