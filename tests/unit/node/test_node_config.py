"""Node files: generation, validation and the errors of the node commands."""

import stat
import subprocess
import sys

import pytest

from rookfl.cli.common.options import (
    CommandError,
    resolve_device_connection,
    resolve_operator_connection,
)
from rookfl.cluster.local import LocalCluster
from rookfl.cluster.node_files import NodeAddress, write_cluster_files
from rookfl.node.config import AggregatorConfig, CoordinatorConfig
from rookfl.system.errors import ClusterError
from rookfl.system.serialization.config_files import ConfigError, read_config
from tests.unit.cluster.generated_files import edit_node_file


@pytest.mark.parametrize(
    ("dotted_key", "value", "expected_message"),
    [
        ("listener.host", "0.0.0.0", r"listener.host .* set \[tls\]"),
        ("peer_listener.host", "192.0.2.1", r"peer_listener.host .* set \[peer_tls\]"),
        ("etcd_member.client_listener.host", "::", "etcd_member.client_listener.host"),
        ("etcd_member.peer_listener.host", "0.0.0.0", "etcd_member.peer_listener.host"),
        ("etcd_member.peer_listener.url", "http://127.0.0.1:1", "must equal"),
        ("etcd_member.members.extra", "http://127.0.0.1:1", "the same names"),
        ("name", "absent", "no entry for name"),
        ("name", "../escape", r"\$.name"),
        ("listener.port", 70_000, r"\$.listener.port"),
        ("etcd_endpoints", [], r"\$.etcd_endpoints"),
        ("node_timeout_seconds", 0, r"\$.node_timeout_seconds"),
        ("data_directory", 3, r"\$.data_directory"),
        ("data_dir", "data", "unknown field `data_dir`"),
    ],
)
def test_invalid_node_file_is_refused(tmp_path, dotted_key, value, expected_message):
    path = edit_node_file(
        LocalCluster.create(tmp_path, use_peer_tls=False), "coordinator-0", dotted_key, value
    )
    with pytest.raises(ConfigError, match=expected_message):
        read_config(path, CoordinatorConfig)


def test_download_url_without_tls_is_refused_beside_a_listener_with_tls(tmp_path):
    cluster = LocalCluster.create(tmp_path)
    edit_node_file(cluster, "aggregator-0", "listener.url", "https://127.0.0.1:1")
    path = edit_node_file(cluster, "aggregator-0", "download_url", "http://127.0.0.1:2")
    with pytest.raises(ConfigError, match=r"download_url .* must use https"):
        read_config(path, AggregatorConfig)


def test_plain_listener_is_allowed_behind_tls_proxy(tmp_path):
    cluster = LocalCluster.create(tmp_path)
    edit_node_file(cluster, "aggregator-0", "listener.host", "0.0.0.0")
    path = edit_node_file(cluster, "aggregator-0", "listener.behind_tls_proxy", True)
    assert read_config(path, AggregatorConfig).listener.host == "0.0.0.0"


@pytest.mark.parametrize(
    ("dotted_key", "value", "expected_message"),
    [("tls.key_file", "absent.key", "absent.key"), ("failure_domain", 1, "failure_domain")],
)
def test_node_command_prints_one_line_for_config_error(
    tmp_path, dotted_key, value, expected_message
):
    cluster = LocalCluster.create(tmp_path, use_tls=True)
    path = edit_node_file(cluster, "aggregator-0", dotted_key, value)
    command = [sys.executable, "-m", "rookfl", "aggregator", path]
    result = subprocess.run(command, capture_output=True, text=True)
    [line] = result.stderr.splitlines()
    assert result.returncode == 1
    assert line.startswith("error: ")
    assert expected_message in line


def test_node_directory_is_relocatable(tmp_path):
    coordinators = [NodeAddress(f"c{index}", f"2001:db8::{index}", 7000) for index in (1, 2, 3)]
    aggregators = [NodeAddress("a", "192.0.2.9", 8000)]
    write_cluster_files(tmp_path / "cluster", coordinators, aggregators, use_tls=True)
    directory = (tmp_path / "cluster" / "a").rename(tmp_path / "moved")
    config = read_config(directory / "node.toml", AggregatorConfig)
    config.check_tls_files()
    assert config.data_directory == directory / "data"
    assert config.failure_domain == "192.0.2.9"
    assert config.etcd_endpoints == [f"https://[2001:db8::{index}]:7002" for index in (1, 2, 3)]


def test_secrets_are_private_and_differ_between_clusters(tmp_path):
    first, second = (LocalCluster.create(tmp_path / name, use_tls=True) for name in "ab")
    modes = {stat.S_IMODE(path.stat().st_mode) for path in tmp_path.glob("**/secrets/*")}
    assert modes == {0o600}
    assert not list(tmp_path.glob("*/aggregator-*/secrets/operator.token"))
    assert len({first.device_key, first.operator_token, second.device_key}) == 3
    assert set(first.device_urls).isdisjoint(second.device_urls)


def test_creation_leaves_non_empty_directory_unchanged(tmp_path):
    (tmp_path / "notes.txt").write_text("keep")
    with pytest.raises(ClusterError, match="is not empty"):
        LocalCluster.create(tmp_path)
    assert [path.name for path in tmp_path.iterdir()] == ["notes.txt"]


def test_explicit_url_never_receives_the_local_secret(tmp_path):
    cluster = LocalCluster.create(tmp_path)
    with pytest.raises(CommandError, match="--url requires --operator-token-file"):
        resolve_operator_connection(tmp_path, ["http://127.0.0.1:1"], None, None)
    connection = resolve_device_connection(tmp_path, None, None, None)
    assert (connection.urls, connection.secret) == (cluster.device_urls, cluster.device_key)
