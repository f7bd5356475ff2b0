"""The files of a deployment, the steps of a rotation, and the log file."""

import json
import shutil
import socket
import stat
import subprocess
import sys
from unittest import mock

import msgspec
import pytest
from cryptography import x509
from hypothesis import given, settings
from hypothesis import strategies as st

from rookfl.auth import key_rings
from rookfl.auth.certificates import read_hosts
from rookfl.auth.key_rings import FileKeyRing, derive_key
from rookfl.auth.secret_files import Secret, load_key_ring
from rookfl.cluster.rotation import SecretRotation
from rookfl.core.config import merge_tables
from rookfl.core.masking.policy import HolderPolicy
from rookfl.etcd_supervisor.admin import MemberStatus
from rookfl.etcd_supervisor.binary import read_etcd_version, resolve_member_binary
from rookfl.etcd_supervisor.defragmentation import EtcdSpace
from rookfl.etcd_supervisor.process import create_etcd_arguments
from rookfl.node.config import ListenerConfig
from rookfl.node.listener import open_listener
from rookfl.node.monitoring.log_file import MAX_LOG_BYTES
from rookfl.system.errors import ClusterError
from rookfl.system.serialization.config_files import ConfigError
from tests.unit.cluster.generated_files import edit_node_file, generate_files, read_files

OLD_KEY, NEW_KEY = "o" * 32, "n" * 32


def test_each_node_gets_only_its_own_secrets(tmp_path):
    cluster = generate_files(tmp_path)
    shared = {"peer.token", "monitoring.token", "ca.pem", "node.pem", "node.key"}
    for name, expected in [
        ("c1", {"operator.token", "release.key"}),
        ("a1", {"cluster.key", "device.key", "ticket.key"}),
    ]:
        names = {path.name for path in read_files(cluster.directory / name)}
        assert names == {"node.toml"} | shared | expected
    private_files = [*cluster.directory.rglob("secrets/*"), cluster.directory / "authority/ca.key"]
    assert {stat.S_IMODE(path.stat().st_mode) for path in private_files} == {0o600}
    assert {stat.S_IMODE(path.parent.stat().st_mode) for path in private_files} == {0o700}


def test_generation_is_repeatable_after_a_failure(tmp_path):
    cluster, changes = generate_files(tmp_path), {"coordinators": {"c4": {"host": "192.0.2.4"}}}
    key_file = (cluster.directory / "authority/ca.key").rename(tmp_path / "ca.key")
    files = read_files(cluster.directory)
    with pytest.raises(ClusterError, match="put the CA's key back"):
        generate_files(tmp_path, changes)
    assert read_files(cluster.directory) == files

    key_file.rename(cluster.directory / "authority/ca.key")
    generate_files(tmp_path, changes)
    # This file is written last, so an interrupted run leaves the earlier one.
    (cluster.directory / "cluster.toml").write_bytes(files[cluster.directory / "cluster.toml"])
    assert generate_files(tmp_path, changes).coordinator_names == ["c1", "c2", "c3", "c4"]


def test_every_listener_uses_tls(tmp_path):
    cluster = generate_files(tmp_path)
    for name in cluster.node_names:
        config = cluster.read_node_config(name)
        config.check_tls_files()
        assert config.tls and config.peer_tls
        assert str(config.data_directory) == f"/var/lib/rookfl/{name}"
        assert "http://" not in (cluster.directory / name / "node.toml").read_text()
    assert cluster.device_urls == ["https://[2001:db8::1]:8000", "https://a.example"]
    assert read_hosts(cluster.directory / "a2/secrets/node.pem") == {"192.0.2.12", "a.example"}


def test_upload_listener_is_in_the_certificate_and_needs_a_free_port(tmp_path):
    def add_upload_listener(port):
        listener = {"host": "0.0.0.0", "port": port, "url": f"https://uploads.example:{port}"}
        changes = {"aggregators": {"a2": {"settings": {"upload_listener": listener}}}}
        return generate_files(tmp_path, changes)

    generate_files(tmp_path)
    hosts = read_hosts(add_upload_listener(8002).directory / "a2/secrets/node.pem")
    assert hosts == {"192.0.2.12", "a.example", "uploads.example"}
    with pytest.raises(ClusterError, match="both use port 8001"):
        add_upload_listener(8001)


def test_server_certificate_has_a_lifetime_that_ios_accepts(tmp_path):
    content = (generate_files(tmp_path).directory / "a2/secrets/node.pem").read_bytes()
    certificate = x509.load_pem_x509_certificate(content)
    assert 730 < (certificate.not_valid_after_utc - certificate.not_valid_before_utc).days < 825


def test_named_hosts_can_all_bind_every_interface(tmp_path):
    hosts = {name: {"host": f"{name}.Example.org", "bind_address": "::"} for name in ("a1", "a3")}
    cluster = generate_files(tmp_path, {"aggregators": hosts})
    expected = ListenerConfig(8000, "https://a3.example.org:8000", "::")
    assert cluster.read_node_config("a3").listener == expected
    assert read_hosts(cluster.directory / "a3/secrets/node.pem") == {"a3.example.org"}


def test_ipv6_wildcard_accepts_both_families():
    server_socket, _ = open_listener(ListenerConfig(0, "http://localhost", "::"), None)
    with server_socket:
        for host in ("127.0.0.1", "::1"):
            with socket.create_connection((host, server_socket.getsockname()[1])) as connection:
                assert connection.getpeername()[0] == host


def test_production_member_installs_no_outdated_etcd(tmp_path, monkeypatch, caplog):
    member = generate_files(tmp_path).read_node_config("c1").etcd_member
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    with pytest.raises(ClusterError, match=r"put etcd 3\.5 on PATH"):
        resolve_member_binary(member)
    for version, is_outdated in [("3.5.30", False), ("3.4.23", True)]:
        (tmp_path / "etcd").write_text(f"#!/bin/sh\necho etcd Version: {version}")
        (tmp_path / "etcd").chmod(0o755)
        assert resolve_member_binary(member) == tmp_path / "etcd"
        assert ("outdated" in caplog.text) == is_outdated


def test_adding_a_node_changes_no_other_node(tmp_path):
    cluster = generate_files(tmp_path)
    before = read_files(cluster.directory)
    del before[cluster.directory / "cluster.toml"]
    generate_files(tmp_path, {"aggregators": {"a3": {"host": "192.0.2.13"}}})
    assert before.items() <= read_files(cluster.directory).items()
    shutil.rmtree(cluster.directory / "authority")
    with pytest.raises(ClusterError, match="put the CA's key back"):
        generate_files(tmp_path, {"aggregators": {"a4": {"host": "192.0.2.14"}}})


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        (
            {"coordinators": {"c1": {"host": "192.0.2.5"}, "c4": {"host": "192.0.2.4"}}},
            r"\['c1', 'c4'\]; change one at a time",
        ),
        ({"data_directory": "/srv"}, "data_directory of c1 cannot change"),
        ({"settings": {"etcd_prefix": "other/"}}, "etcd_prefix of c1 cannot change"),
        ({"settings": {"etcd_endpoints": ["https://e:1"]}}, "etcd of c1 cannot change"),
        ({"aggregators": {"c1": {"host": "192.0.2.9"}}}, "names must be unique"),
        ({"aggregators": {"secrets": {"host": "192.0.2.9"}}}, "names must be unique"),
        ({"aggregators": {"../a": {"host": "192.0.2.9"}}}, "aggregators"),
        ({"aggregators": {"a1": {"host": "192.0.2.1", "port": 7003}}}, "both use port 7003"),
        ({"aggregators": {"a1": {"host": "a.example:80"}}}, "IPv4 or IPv6 address"),
        ({"aggregators": {"a1": {"host": "192.0.2.256"}}}, "IPv4 or IPv6 address"),
        ({"aggregators": {"a1": {"bind_address": "a.example"}}}, "IPv4 or IPv6 address"),
        ({"aggregators": {"a1": {"proxy_url": "http://a.example"}}}, "proxy_url"),
        ({"aggregators": {"a1": {"host": "0.0.0.0"}}}, "address of one interface"),
        ({"settings": {"node_timeout": 3}}, "node 'c1'.*unknown field `node_timeout`"),
        ({"settings": {"data_directory": 3}}, "data_directory"),
    ],
)
def test_invalid_inventory_changes_no_file(tmp_path, changes, expected_message):
    cluster = generate_files(tmp_path)
    before = read_files(cluster.directory)
    with pytest.raises((ClusterError, ConfigError), match=expected_message):
        generate_files(tmp_path, changes)
    assert read_files(cluster.directory) == before


def test_two_coordinators_exist_only_on_the_way_to_three(tmp_path):
    one, two = {"coordinators": {"c2": None, "c3": None}}, {"coordinators": {"c3": None}}

    def check_refusal(changes, message="add a third"):
        with pytest.raises(ClusterError, match=message):
            generate_files(tmp_path, changes)

    check_refusal(two)
    generate_files(tmp_path, one)
    assert generate_files(tmp_path, two).coordinator_names == ["c1", "c2"]
    check_refusal(two)
    check_refusal(one, "one of two coordinators")
    generate_files(tmp_path, {"coordinators": {"c2": {"host": "192.0.2.99"}, "c3": None}})
    generate_files(tmp_path, two)
    generate_files(tmp_path)
    check_refusal(two)
    check_refusal(one, "change one at a time")


@settings(max_examples=20)
@given(st.lists(st.sampled_from(["add_key", "activate_key", "retire_key"]), max_size=6))
def test_nodes_one_step_apart_accept_each_other(tmp_path_factory, steps):
    cluster = generate_files(tmp_path_factory.mktemp("rotation"))
    directory = cluster.directory / "a1" / "secrets"
    for step in steps:
        before = load_key_ring(directory, Secret.PEER_TOKEN)
        before = key_rings.KeyRing(before.get_active_key(), map(bytes.decode, before.get_keys()))
        try:
            getattr(SecretRotation(cluster, Secret.PEER_TOKEN), step)()
        except ClusterError:
            continue
        after = load_key_ring(directory, Secret.PEER_TOKEN)
        assert before.accepts_token(after.get_active_key())
        assert after.accepts_token(before.get_active_key())
        assert len(after.get_keys()) == 1 or step != "retire_key"


def test_rotation_accepts_no_key_of_an_unfinished_one(tmp_path):
    cluster = generate_files(tmp_path)
    directory = cluster.directory / "a1" / "secrets"
    SecretRotation(cluster, Secret.PEER_TOKEN).add_key()
    leaked_keys = load_key_ring(directory, Secret.PEER_TOKEN).get_keys()
    for step in ("add_key", "activate_key", "retire_key"):
        getattr(SecretRotation(cluster, Secret.PEER_TOKEN), step)()
    [key] = load_key_ring(directory, Secret.PEER_TOKEN).get_keys()
    assert len(leaked_keys) == 2 and key not in leaked_keys


def test_secrets_of_the_released_layout_keep_their_values(tmp_path):
    (tmp_path / "cluster.key").write_text(OLD_KEY)
    peer_token = derive_key(OLD_KEY.encode(), "peer token").hex()
    assert load_key_ring(tmp_path, Secret.PEER_TOKEN).get_active_key() == peer_token
    assert load_key_ring(tmp_path, Secret.TICKET_KEY).get_active_key() == OLD_KEY
    with pytest.raises(ConfigError, match=r"device\.key"):
        load_key_ring(tmp_path, Secret.DEVICE_KEY)


def test_key_ring_survives_bad_files(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(key_rings, "_RELOAD_SECONDS", 0)
    path, accepted_path = tmp_path / "peer.token", tmp_path / "peer.token.accepted"
    ring = FileKeyRing(path, default_key=OLD_KEY)
    path.write_text(NEW_KEY)
    assert ring.get_keys() == (NEW_KEY.encode(),)
    for content in ("", OLD_KEY, json.dumps([""]), json.dumps({OLD_KEY: 1})):
        accepted_path.write_text(content)
        assert ring.get_keys() == (NEW_KEY.encode(),)
    accepted_path.unlink()
    path.unlink()
    assert ring.get_keys() == (NEW_KEY.encode(),)
    assert "keeping the loaded keys" in caplog.text
    assert OLD_KEY not in caplog.text


def test_log_file_is_rotated(tmp_path):
    script = f"""
import pathlib, sys, time
from rookfl.node.monitoring.log_file import redirect_stderr
path = pathlib.Path(sys.argv[1])
redirect_stderr(path)
print("x" * {MAX_LOG_BYTES}, file=sys.stderr)
while pathlib.Path("/proc/self/fd/2").stat().st_size:
    time.sleep(0.05)
raise RuntimeError("after the rotation")
"""
    subprocess.run([sys.executable, "-c", script, tmp_path / "node.log"], timeout=120)
    assert (tmp_path / "node.log.1").stat().st_size == MAX_LOG_BYTES + 1
    assert "RuntimeError: after the rotation" in (tmp_path / "node.log").read_text()


@pytest.mark.parametrize(
    ("version", "prefix"), [("3.4.16", "experimental-"), ("3.5.30", "experimental-"), ("3.7.0", "")]
)
def test_etcd_gets_the_flag_names_of_its_release(tmp_path, version, prefix):
    config, binary = generate_files(tmp_path).read_node_config("c1"), tmp_path / "etcd"
    binary.write_text(f"#!/bin/sh\necho etcd Version: {version}")
    binary.chmod(0o755)
    arguments = create_etcd_arguments(
        config,
        config.etcd_member,
        tmp_path,
        {},
        is_bootstrap=True,
        etcd_version=read_etcd_version(binary),
    )
    assert f"--{prefix}peer-skip-client-san-verification=true" in arguments
    assert sum("experimental" in argument for argument in arguments) == bool(prefix)


async def test_etcd_is_defragmented_only_if_its_copy_fits(tmp_path, caplog):
    member = generate_files(tmp_path).read_node_config("c1").etcd_member
    free_bytes = shutil.disk_usage(tmp_path).free
    for used_bytes, expected_count in [(2 * free_bytes, 0), (1000, 1)]:
        statuses = [
            msgspec.convert(
                {
                    "header": {"member_id": name},
                    "dbSize": used_bytes + 2**30,
                    "dbSizeInUse": used_bytes,
                },
                MemberStatus,
            )
            for name in sorted(member.members)
        ]
        admin = mock.AsyncMock()
        await EtcdSpace(member, tmp_path)._reclaim_space(admin, statuses[0], statuses)
        assert admin.defragment_database.await_count == expected_count
    assert caplog.text.count("etcd is not defragmented") == 1


def test_generation_never_writes_into_a_file_that_a_node_may_be_reading(tmp_path):
    directory = generate_files(tmp_path).directory
    paths = [directory / "cluster.toml", directory / "c1" / "node.toml"]
    statuses = [path.stat() for path in paths]
    with paths[0].open(), paths[1].open():
        generate_files(tmp_path)
        for path, status in zip(paths, statuses, strict=True):
            assert path.stat().st_ino != status.st_ino


def create_holder_inventory():
    holders = {
        f"k{index}": {
            "holder_index": index,
            "host": f"k{index}.example",
            "public_keys": [f"{index}" * 64],
        }
        for index in range(4)
    }
    return {"key_holders": holders, "enrollment_keys": ["e" * 64]}


def test_key_holder_shares_only_its_access_token_with_the_other_nodes(tmp_path):
    cluster = generate_files(tmp_path, create_holder_inventory())
    files = read_files(cluster.directory / "k2")
    names = {"node.toml", "access.token", "monitoring.token", "node.pem", "node.key"}
    assert {path.name for path in files} == names
    other_files = read_files(cluster.directory).items() - files.items()
    shared_names = {path.name for path, content in other_files if content in files.values()}
    assert shared_names == {"k2.access.token"}
    assert cluster.read_holder_config("k2").policy == HolderPolicy()


def test_generation_does_not_remove_job_budgets(tmp_path):
    inventory, budgets = create_holder_inventory(), {"keyboard": {"epsilon": 5, "delta": 1e-10}}
    cluster = generate_files(tmp_path, inventory)
    edit_node_file(cluster, "k2", "job_budgets", budgets)
    files = read_files(cluster.directory)
    with pytest.raises(ClusterError, match=r"add the table to \[key_holders\.k2\.settings]"):
        generate_files(tmp_path, inventory)
    assert read_files(cluster.directory) == files
    inventory["key_holders"]["k2"]["settings"] = {"job_budgets": budgets}
    assert generate_files(tmp_path, inventory).read_holder_config("k2").job_budgets


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"key_holders": {"k1": {"holder_index": 0}}}, "expected 0, 1, 2, 3"),
        ({"key_holders": {"k2": {"host": "K0.example"}}}, "same host"),
        ({"key_holders": {"k2": {"public_keys": ["0" * 64]}}}, "occurs twice"),
        ({"key_holders": {"k2": {"public_keys": ["0" * 63]}}}, "public_keys"),
        ({"enrollment_keys": []}, "needs enrollment_keys"),
    ],
)
def test_unsafe_key_holders_are_refused(tmp_path, changes, message):
    with pytest.raises(ConfigError, match=message):
        generate_files(tmp_path, merge_tables(create_holder_inventory(), changes))
    assert not (tmp_path / "production").exists()


@pytest.mark.parametrize(
    "changes",
    [
        {"data_directory": "s3://bucket/data"},
        {"settings": {"data_directory": "gs://bucket"}},
        {"aggregators": {"a1": {"settings": {"secrets_directory": "file:///secrets"}}}},
    ],
)
def test_url_is_refused_as_a_directory(tmp_path, changes):
    with pytest.raises(ConfigError, match="is a URL; expected a local path"):
        generate_files(tmp_path, changes)
    assert not (tmp_path / "production").exists()
