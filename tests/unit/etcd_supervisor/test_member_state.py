"""The witness counters, the bootstrap marker and etcd's environment."""

import asyncio
import json
import shutil
import tempfile
from pathlib import Path
from unittest.mock import AsyncMock

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rookfl.cluster.local import LocalCluster
from rookfl.etcd_supervisor.binary import resolve_etcd_binary
from rookfl.etcd_supervisor.log_checkpoint import LogCheckpoint
from rookfl.etcd_supervisor.member_state import MemberDirectory, MemberState, request_bootstrap
from rookfl.etcd_supervisor.process import EtcdOutput, create_environment
from rookfl.etcd_supervisor.rollback_detection import Witness, WitnessMessage
from rookfl.etcd_supervisor.start_order import StartStatus
from rookfl.system.errors import ClusterError

NAME = "coordinator-0"


def create_config(directory):
    cluster = LocalCluster.create(Path(directory), coordinator_count=1, aggregator_count=0)
    return cluster.read_node_config(NAME)


@settings(max_examples=25)
@given(st.integers(0, 5), st.integers(0, 5), st.integers(1, 7))
def test_only_replacement_clears_the_evidence_of_an_old_disk(counter, witnessed, advance_count):
    async def check_witness(config):
        directory = MemberDirectory(config)
        directory.write_state(MemberState(counter=counter, witnessed={NAME: witnessed}))
        for _ in range(advance_count):
            witness = Witness(config, directory, "", "token")
            await witness.advance_counter()
            assert witness.is_disk_behind == (witnessed > counter)
        await witness.mark_disk_replaced()
        assert not Witness(config, directory, "", "token").is_disk_behind
        assert directory.read_state().counter > max(counter, witnessed)

    with tempfile.TemporaryDirectory() as cluster_directory:
        asyncio.run(check_witness(create_config(cluster_directory)))


async def send_start_status(witness, is_durable=True, cluster_id="own", **fields):
    status = StartStatus(is_running=True, **fields)
    message = WitnessMessage({}, "", is_durable, {}, "coordinator-1", cluster_id, status)
    await witness.handle_exchange(AsyncMock(**{"read.return_value": msgspec.json.encode(message)}))


async def test_peer_suspicion_lasts_from_a_suspect_start_until_a_later_commit(tmp_path):
    config = create_config(tmp_path)
    directory = MemberDirectory(config)
    directory.write_state(MemberState(counter=1, cluster_id="own"))
    witness = Witness(config, directory, "", "token")
    await send_start_status(witness, has_suspect_peer=True)
    await send_start_status(witness, is_log_suspect=True, can_vote=False)
    await send_start_status(witness, is_log_suspect=True, is_durable=False)
    await send_start_status(witness, is_log_suspect=True, cluster_id="other")
    assert not witness.get_start_status().has_suspect_peer

    await send_start_status(witness, is_log_suspect=True)
    earlier_count = witness.suspicion_count
    await send_start_status(witness, is_log_suspect=True)
    await witness.clear_peer_suspicion(earlier_count)
    assert Witness(config, directory, "", "token").get_start_status().has_suspect_peer
    await witness.clear_peer_suspicion(witness.suspicion_count)
    assert not Witness(config, directory, "", "token").get_start_status().has_suspect_peer


def test_bootstrap_request_is_ignored_after_a_start(tmp_path):
    config = create_config(tmp_path)
    directory = MemberDirectory(config)
    directory.write_state(MemberState(counter=4))
    request_bootstrap(config)
    assert directory.read_state() == MemberState(counter=4)
    shutil.rmtree(config.data_directory)
    request_bootstrap(config)
    assert directory.read_state().is_bootstrap_requested


def test_state_of_a_later_format_is_refused(tmp_path):
    config = create_config(tmp_path)
    (config.data_directory / "etcd" / "state.json").write_text('{"format_version": 2}')
    with pytest.raises(ClusterError, match="unsupported format"):
        MemberDirectory(config).read_state()


def test_etcd_inherits_only_its_own_variables(monkeypatch):
    variables = {"PATH": "/bin", "ETCD_CIPHER_SUITES": "a", "ETCD_DATA_DIR": "/var/lib/etcd"}
    monkeypatch.setattr("os.environ", variables | {"https_proxy": "b", "HTTP_PROXY": "b"})
    monkeypatch.setattr("platform.machine", lambda: "x86_64")
    expected = {"PATH": "/bin", "ETCD_CIPHER_SUITES": "a", "GOMAXPROCS": "2"}
    assert create_environment(["--data-dir=data"]) == expected


def test_last_raft_configuration_names_the_voters():
    output = EtcdOutput()
    output.parse_line('{"msg":"a switched to configuration voters=(1 2 3)"}')
    output.parse_line('{"msg":"a switched to configuration voters=(1 2) learners=(4)"}')
    assert output == EtcdOutput(voter_ids=["1", "2"])


def test_configured_etcd_binary_precedes_path(tmp_path, monkeypatch):
    for name in ("etcd", "configured"):
        (tmp_path / name).touch(mode=0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    assert resolve_etcd_binary(tmp_path / "configured") == tmp_path / "configured"
    assert resolve_etcd_binary() == tmp_path / "etcd"
    with pytest.raises(ClusterError, match="is not an executable file"):
        resolve_etcd_binary(tmp_path / "absent")


async def test_added_coordinator_does_not_report_itself_as_a_founder(tmp_path):
    config = LocalCluster.create(tmp_path, aggregator_count=0).read_node_config(NAME)
    request_bootstrap(config)
    witness = Witness(config, MemberDirectory(config), "", "token")
    # It stores the counters of coordinators that do not list it yet.
    witness._merge_counters({"coordinator-1": 7})
    await witness._store_state()

    assert json.loads(witness._encode_message())["witnessed"] == {"coordinator-1": 7}


STATE = MemberState(
    counter=21,
    witnessed={NAME: 20, "coordinator-1": 23},
    name=NAME,
    cluster_id="new-0123",
    log_checkpoint=LogCheckpoint("0-0.wal", 64, 1234, 32),
    disk_identity="boot/1/2",
)


def write_state_file(directory):
    config = create_config(directory)
    (member_directory := MemberDirectory(config)).write_state(STATE)
    return member_directory, config.data_directory / "etcd" / "state.json"


def flip_bits(content, *indices):
    return (int.from_bytes(content) ^ sum(1 << index for index in indices)).to_bytes(len(content))


def test_one_flipped_bit_is_corrected(tmp_path):
    directory, path = write_state_file(tmp_path)
    content = path.read_bytes()
    for index in range(0, 8 * len(content), 7):
        path.write_bytes(flip_bits(content, index))
        assert directory.read_state() == STATE


def test_no_value_of_a_damaged_state_is_used(tmp_path):
    directory, path = write_state_file(tmp_path)
    content = path.read_bytes()
    # The second bit changes the witnessed counter 23 to 63.
    counter_index = 8 * (len(content) - 1 - content.index(b"23}")) + 2
    for index in range(0, 8 * len(content), 8):
        path.write_bytes(flip_bits(content, index, counter_index))
        assert directory.read_state() == MemberState()


def test_state_of_release_0_5_0_is_read_and_written(tmp_path):
    directory, path = write_state_file(tmp_path)
    fields = {"format_version": 1, "counter": 21, "witnessed": STATE.witnessed}
    fields["is_bootstrap_requested"] = False
    assert json.loads(path.read_bytes()).items() >= fields.items()
    path.write_text(json.dumps(fields))
    assert directory.read_state() == MemberState(**fields)


def test_later_format_with_a_valid_checksum_is_refused(tmp_path):
    directory, _ = write_state_file(tmp_path)
    directory.write_state(MemberState(format_version=2))
    with pytest.raises(ClusterError, match="unsupported format"):
        directory.read_state()


@pytest.mark.parametrize("key", ["format_version", "is_bootstrap_requested"])
def test_damaged_key_of_release_0_5_0_keeps_the_counters(tmp_path, key):
    directory, path = write_state_file(tmp_path)
    fields = {"format_version": 1, "counter": 21, "witnessed": STATE.witnessed}
    fields["is_bootstrap_requested"] = False
    path.write_text(json.dumps(fields).replace(key, key.capitalize()))
    assert directory.read_state() == MemberState(**fields)


@pytest.mark.parametrize("key", ["format_version", "is_bootstrap_requested", "coordinator-1"])
def test_non_utf8_key_of_release_0_5_0_keeps_the_counters(tmp_path, key):
    directory, path = write_state_file(tmp_path)
    fields = {"format_version": 1, "counter": 21, "witnessed": STATE.witnessed}
    fields["is_bootstrap_requested"] = False
    content = bytearray(json.dumps(fields).encode())
    content[content.index(key.encode())] ^= 0x80
    path.write_bytes(content)
    if key in STATE.witnessed:
        fields["witnessed"] = {NAME: 20, "\ufffd" + key[1:]: 23}
    assert directory.read_state() == MemberState(**fields)


def test_no_value_of_a_non_utf8_state_with_a_checksum_is_used(tmp_path):
    directory, path = write_state_file(tmp_path)
    path.write_bytes(path.read_bytes().replace(b"checksum", b"\xe3hecksum").replace(b"23}", b"63}"))
    assert directory.read_state() == MemberState()
