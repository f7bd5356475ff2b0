"""An etcd member votes only on a disk that is its own, current, complete and of its cluster."""

import asyncio
import math
import os
import re
import shutil
import signal
import struct
from base64 import b64decode
from pathlib import Path

import aiohttp
import pytest
from msgspec import structs

from rookfl.etcd_supervisor import divergence
from rookfl.etcd_supervisor.binary import resolve_etcd_binary
from rookfl.etcd_supervisor.exit_marker import is_marker_locked, lock_marker
from rookfl.etcd_supervisor.host_counter import HostCounter
from rookfl.etcd_supervisor.log_position import read_log_position
from rookfl.etcd_supervisor.member import EtcdMember
from rookfl.etcd_supervisor.member_state import MemberState, request_bootstrap
from rookfl.etcd_supervisor.process import EtcdOutput, create_etcd_arguments, run_etcd
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.etcd import gateway
from rookfl.storage.etcd.gateway import EtcdStore
from rookfl.storage.etcd.transactions import KeyRange, Transaction
from rookfl.storage.state.local_status import LocalStatus
from rookfl.storage.state.records import encode_record
from rookfl.storage.state.replica import StateReplica
from rookfl.storage.state.snapshot import Snapshot
from tests.integration.etcd_supervisor import member_group
from tests.integration.etcd_supervisor.disk_damage import PAGE_SIZE, zero_block
from tests.integration.etcd_supervisor.member_group import (
    TIMEOUT_SECONDS,
    MemberGroup,
    wait_until,
)

create_group, group = member_group.create_group, member_group.group


async def write_filler(group, index, count, size):
    """The key precedes those of `write_key`."""
    for _ in range(count):
        await group.call_gateway(index, "kv/put", {"key": "AQ==", "value": "QUFB" * (size // 3)})


async def test_disk_that_reverts_under_a_running_supervisor_rejoins(group):
    previous_id = await group.get_member_id(0)
    # With no write and no new term meanwhile, etcd itself sees nothing wrong with the copy.
    group.find_etcd_process(0).suspend()
    group.copy_disk(0)
    await group.wait_for_reports(0)
    directory = group.configs[0].data_directory
    directory.rename(directory.with_name("replaced"))
    directory.with_name("backup").rename(directory)
    group.find_etcd_process(0).kill()

    await group.wait_for_new_member_id(0, previous_id)
    await group.assert_recovered(0)


async def test_member_with_zeroed_log_block_forms_no_quorum_that_lacks_a_write(group, caplog):
    caplog.set_level("INFO")
    await group.kill_members(2)
    await write_filler(group, 0, 8, PAGE_SIZE)
    await group.write_key(0)  # Stored on members 0 and 1 only.
    await write_filler(group, 1, 2, 3)
    await group.wait_for_reports(1)
    await group.kill_members(0, 1)
    [path] = (group.configs[1].data_directory / "etcd").glob("data/member/wal/*.wal")
    zero_block(path, 3 * PAGE_SIZE)

    group.spawn_members(1, 2)
    await wait_until(lambda: "lost records, and the rejoin must wait" in caplog.text)
    assert group.find_etcd_process(1) is None

    await group.start_members(0)
    await group.wait_for_voters(1, 2)
    await group.assert_recovered(1)


def revert_disk_in_place(group, index):
    """Like `rsync -a`, leave alone each file that has the saved modification time."""

    def copy_changed_file(source, target):
        if Path(source).stat().st_mtime_ns != Path(target).stat().st_mtime_ns:
            shutil.copy2(source, target)

    directory = group.configs[index].data_directory
    source = directory.with_name("backup")
    shutil.copytree(source, directory, copy_function=copy_changed_file, dirs_exist_ok=True)


async def create_upgraded_group(create_group, member_count):
    """No founder has proposed its cluster ID, so it may have disks without an identity."""
    group = await create_group(member_count, should_start=False)
    group.spawn_members(*range(member_count))
    for member in group.members.values():
        member._witness.propose_cluster_id = lambda: "upgraded"
    await group.wait_for_voters(*range(member_count))
    await group.write_key(0)
    return group


def convert_to_release_0_5(directory, **changes):
    state = directory.read_state()
    fields = {"counter": state.counter, "witnessed": state.witnessed} | changes
    directory.write_state(MemberState(**fields))


@pytest.mark.parametrize("restore_disk", [MemberGroup.restore_disk, revert_disk_in_place])
async def test_old_disk_waits_for_its_only_witness(group, caplog, restore_disk):
    caplog.set_level("INFO")
    await group.kill_members(1, 2)
    group.copy_disk(1)
    await group.start_members(1)
    await group.write_key(0)  # Stored on members 0 and 1 only.
    await group.kill_members(0, 1)
    restore_disk(group, 1)

    group.spawn_members(1, 2)
    message = f"only {[group.configs[0].name]} can show that the disk is current"
    await wait_until(lambda: group.members[1].is_voting or message in caplog.text)
    assert group.find_etcd_process(1) is None

    await group.start_members(0)
    await group.wait_for_voters(1, 2)
    await group.assert_recovered(1)


async def test_copied_disks_start_once_the_lost_coordinator_is_replaced(create_group):
    group = await create_group()
    await group.kill_members(0, 1, 2)
    group.wipe_disk(0)
    for index in (1, 2):
        group.copy_disk(index)
        group.restore_disk(index)
    await group.start_members(0, 1, 2)
    await group.assert_recovered(0)


async def test_disks_without_an_identity_start_after_a_full_stop(create_group):
    """The fifth starts after the others have recorded a cluster ID."""
    group = await create_upgraded_group(create_group, 5)
    member_ids = [await group.get_member_id(index) for index in range(5)]
    await group.kill_members(*range(5))
    for index in range(5):
        convert_to_release_0_5(group.get_directory(index))

    await group.start_members(0, 1, 2, 3)
    await group.start_members(4)
    assert await group.get_member_id(4) != member_ids[4]
    await group.assert_recovered(4)


async def test_torn_write_of_a_power_loss_is_no_damage(create_group, tmp_path):
    group = await create_group(1)
    await write_filler(group, 0, 1, PAGE_SIZE)
    await group.kill_members(0)
    [path] = group.get_directory(0).log_directory.glob("*.wal")
    content, offset = path.read_bytes(), 0
    while size := int.from_bytes(content[offset : offset + 7], "little"):
        offset += 8 + size + -size % 8
    # Of three frames, only the headers have reached the disk.
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(3 * (PAGE_SIZE.to_bytes(8, "little") + bytes(PAGE_SIZE)))
    # etcd takes this long to read the segments before the last.
    binary = tmp_path / "slow-etcd"
    binary.write_text(f'#!/bin/sh\nsleep 2\nexec {resolve_etcd_binary()} "$@"\n')
    binary.chmod(0o755)
    group.change_member_config(0, binary=binary)

    await group.start_members(0)
    await group.wait_for_reports(0)
    await group.assert_complete_data(0)


async def test_copy_of_another_members_disk_rejoins(group, caplog):
    member_ids = [await group.get_member_id(index) for index in range(3)]
    await group.kill_members(2)
    # The copy must not look old.
    counter = group.get_directory(2).read_state().counter
    await wait_until(lambda: group.get_directory(1).read_state().counter > counter)
    await group.kill_members(1)
    group.wipe_disk(2)
    shutil.copytree(group.configs[1].data_directory, group.configs[2].data_directory)
    caplog.clear()
    await group.start_members(2, 1)
    assert "because the disk is empty or old" in caplog.text
    assert await group.get_member_id(2) not in member_ids
    await group.assert_recovered(2)


@pytest.mark.parametrize("is_of_release_0_5", [False, True])
async def test_disk_of_an_earlier_cluster_is_refused_and_kept(create_group, is_of_release_0_5):
    group = await create_group()
    await group.kill_members(0, 1, 2)
    directory = group.get_directory(2)
    counters = {config.name: 10**6 for config in group.configs}
    old_state = structs.replace(directory.read_state(), counter=10**6, witnessed=counters)
    directory.write_state(old_state)
    if is_of_release_0_5:
        # The new cluster has passed the counters that this disk knows of the others.
        convert_to_release_0_5(directory, witnessed={})
    group.copy_disk(2)
    group.written_keys.clear()
    for index, config in enumerate(group.configs):
        group.wipe_disk(index)
        request_bootstrap(config)
    await group.start_members(0, 1, 2)
    member_ids = [await group.get_member_id(index) for index in range(2)]
    await group.kill_members(2)
    group.restore_disk(2)

    group.spawn_members(2)
    await wait_until(lambda: "another cluster" in (group.members[2].find_exclusion() or ""))
    await group.wait_for_reports(0)
    await group.write_key(0)
    assert [await group.get_member_id(index) for index in range(2)] == member_ids
    assert group.find_etcd_process(2) is None
    assert directory.has_etcd_data()

    await group.kill_members(2)
    group.wipe_disk(2)
    await group.start_members(2)
    await group.assert_recovered(2)


def find_root_page(path):
    """Return the offset of the root bucket's page, from the later of bbolt's two meta pages."""
    content = path.read_bytes()
    metas = [struct.unpack_from("<Q24xQ", content, offset + 32) for offset in (0, PAGE_SIZE)]
    return PAGE_SIZE * max(metas, key=lambda meta: meta[1])[0]


@pytest.mark.parametrize("damage", ["database page", "first log block", "record type", "empty log"])
async def test_member_with_damaged_file_rejoins(group, damage):
    previous_id = await group.get_member_id(0)
    await write_filler(group, 0, 8, PAGE_SIZE)
    await group.kill_members(0)
    directory = group.get_directory(0)
    # As in an earlier segment of the log, only etcd's exit shows the damage.
    directory.write_state(structs.replace(directory.read_state(), log_checkpoint=None))
    [log] = directory.log_directory.glob("*.wal")
    database = directory.etcd_data_directory / "member/snap/db"
    if damage == "database page":
        zero_block(database, find_root_page(database))
    elif damage == "first log block":
        zero_block(log, 0)
    elif damage == "record type":
        # etcd's checksum does not cover it. The first record is a checksum, and the second follows.
        content = bytearray(log.read_bytes())
        content[25] ^= 8
        log.write_bytes(content)
    else:
        log.write_bytes(b"")
    await group.start_members(0)
    assert await group.get_member_id(0) != previous_id
    await group.assert_recovered(0)


async def test_moved_member_that_needs_a_snapshot_keeps_its_data(group, monkeypatch):
    def create_arguments(*arguments, **options):
        return [*create_etcd_arguments(*arguments, **options), "--snapshot-count=100"]

    monkeypatch.setattr("rookfl.etcd_supervisor.member.create_etcd_arguments", create_arguments)
    previous_id = await group.get_member_id(2)
    await group.kill_members(0, 1, 2)
    await group.start_members(0, 1)
    # etcd keeps 5,000 entries before its last snapshot.
    await asyncio.gather(*(write_filler(group, index % 2, 66, 3) for index in range(80)))
    await group.write_key(0)
    group.move_peer_listener(2)

    await group.start_members(2)
    assert await group.get_member_id(2) == previous_id
    await group.assert_recovered(2)


async def test_member_without_a_leader_does_not_keep_the_space_alarm(create_group):
    quota_bytes = 2**23
    isolated = await create_group(name="isolated")
    await write_filler(isolated, 0, 9, quota_bytes // 8)
    await isolated.kill_members(1, 2)
    group = await create_group(1, should_start=False)
    group.change_member_config(0, quota_bytes=quota_bytes)
    group.spawn_members(0)

    async def find_peer_urls():
        return [isolated.configs[0].etcd_member.client_listener.url]

    group.members[0]._find_peer_urls = find_peer_urls
    await group.wait_for_voters(0)
    url = group.configs[0].etcd_member.client_listener.url + "/v3/kv/put"
    request = {"key": "AQ==", "value": "QUFB" * 2**17}
    async with asyncio.timeout(TIMEOUT_SECONDS):
        reply = ""
        while "database space exceeded" not in reply:
            options = {"raise_for_status": False, "timeout": None}
            async with group.session.post(url, json=request, **options) as response:
                reply = await response.text()
    await group.write_key(0)
    await group.assert_complete_data(0)


def change_stored_value(group, index, value, mask=2):
    path = group.get_directory(index).etcd_data_directory / "member/snap/db"
    with path.open("r+b") as file:
        for match in re.finditer(value, file.read()):
            file.seek(match.start())
            file.write(bytes([value[0] ^ mask]))


async def test_equal_members_under_writes_do_not_diverge(group, monkeypatch):
    monkeypatch.setattr(divergence, "_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(divergence, "_MAX_KEY_COUNT", 4)
    member, urls = group.configs[0].etcd_member, group.configs[0].etcd_endpoints[1:]
    comparison_count = 0

    async def find_peer_urls():
        nonlocal comparison_count
        comparison_count += 1
        return urls

    task = asyncio.create_task(
        divergence.wait_for_divergence(group.session, member, find_peer_urls)
    )
    try:
        while comparison_count < 100:
            await group.write_key(1)
            assert not task.done()
    finally:
        task.cancel()


async def test_member_with_a_changed_value_rejoins(group):
    member_ids = [await group.get_member_id(index) for index in range(3)]
    value, database = b"A" * 48, group.get_directory(0).etcd_data_directory / "member/snap/db"
    await write_filler(group, 0, 1, len(value))
    await wait_until(lambda: value in database.read_bytes())
    change_stored_value(group, 0, value)

    await group.wait_for_new_member_id(0, member_ids[0])
    [item] = (await group.call_gateway(0, "kv/range", {"key": "AQ=="}))["kvs"]
    assert b64decode(item["value"]) == value
    assert [await group.get_member_id(index) for index in (1, 2)] == member_ids[1:]


def restore_volume(group, index):
    """The files of a reverted volume keep their identity."""
    group.restore_disk(index)
    directory = group.get_directory(index)
    identity = directory.read_disk_identities()[0]
    directory.write_state(structs.replace(directory.read_state(), disk_identity=identity))


async def revert_volume(group, *, is_witness_down):
    """Lose a write of member 1, as a reversal below the file system does."""
    await group.kill_members(1, 2)
    group.copy_disk(1)
    await group.start_members(1)
    await group.write_key(0)  # Stored on members 0 and 1 only.
    await group.kill_members(*([0, 1] if is_witness_down else [1]))
    restore_volume(group, 1)


async def test_disk_without_an_identity_waits_for_its_only_witness(create_group):
    group = await create_upgraded_group(create_group, 3)
    await revert_volume(group, is_witness_down=True)
    for index in range(3):
        convert_to_release_0_5(group.get_directory(index))
    for path in group.get_directory(1).log_directory.glob("*.wal"):
        path.touch()

    group.spawn_members(1, 2)
    member = group.members[1]
    await wait_until(lambda: member.is_voting or "can show that" in member.wait_reason)
    assert group.find_etcd_process(1) is None

    await group.start_members(0)
    await group.wait_for_voters(1, 2)
    await group.assert_recovered(1)


async def test_reverted_volume_rejoins_beside_its_witness(create_group):
    group = await create_group()
    await revert_volume(group, is_witness_down=False)
    await group.start_members(1, 2)
    await group.assert_complete_data(1)


async def is_member_waiting(group):
    """Start members 1 and 2. Return whether member 1 waits for member 0, instead of voting."""
    group.spawn_members(1, 2)
    member = group.members[1]
    await wait_until(lambda: member.is_voting or "can show that" in member.wait_reason)
    return not member.is_voting


@pytest.mark.parametrize("is_new_container", [False, True])
async def test_reverted_volume_waits_for_its_only_witness(create_group, is_new_container):
    group = await create_group()
    await revert_volume(group, is_witness_down=True)
    if is_new_container:
        HostCounter(group.configs[1].name, group.configs[1].data_directory).path.unlink()
    assert await is_member_waiting(group)

    await group.start_members(0)
    await group.wait_for_voters(1, 2)
    await group.assert_recovered(1)


async def test_disk_of_release_0_6_starts_while_another_coordinator_is_down(create_group):
    group = await create_group()
    await group.kill_members(0, 1, 2)
    directory = group.get_directory(1)
    directory.write_state(structs.replace(directory.read_state(), has_host_counter=False))
    HostCounter(group.configs[1].name, group.configs[1].data_directory).path.unlink()
    assert not await is_member_waiting(group)
    await group.assert_complete_data(1)


async def revert_last_write(group):
    """Members 0 and 1 acknowledge a write. Member 1 loses it, and keeps its last counter.

    Return the exit marker that a power loss would have left on member 0.
    """
    await group.kill_members(2)
    # The snapshot, the write and the crash all precede the next counter.
    await group.members[1]._witness._write_lock.acquire()
    group.find_etcd_process(1).suspend()
    group.copy_disk(1)
    group.find_etcd_process(1).resume()
    await group.write_key(0)
    locked_marker = group.get_directory(0).exit_marker_file.read_bytes()
    await group.kill_members(0, 1)
    restore_volume(group, 1)
    return locked_marker


def delay_etcd_start(group, index, path):
    """Return the file without which the member's etcd does not start, although its node answers."""
    flag = path.with_suffix(".start")
    loop = f'[ "$1" = --version ] || until [ -e {flag} ]; do sleep 0.1; done'
    path.write_text(f'#!/bin/sh\n{loop}\nexec {resolve_etcd_binary()} "$@"\n')
    path.chmod(0o755)
    group.change_member_config(index, binary=path)
    return flag


@pytest.mark.parametrize("has_witness_lost_power", [False, True])
async def test_volume_that_is_reverted_within_one_counter_interval_waits(
    create_group, tmp_path, has_witness_lost_power
):
    group = await create_group()
    locked_marker = await revert_last_write(group)
    assert await is_member_waiting(group)

    # Member 0 has no higher counter of member 1, and only its log shows the loss.
    if has_witness_lost_power:
        group.get_directory(0).exit_marker_file.write_bytes(locked_marker)
    start_flag = delay_etcd_start(group, 0, tmp_path / "slow-etcd")
    group.spawn_members(0)
    member = group.members[1]
    await wait_until(lambda: member.is_voting or "must elect a leader first" in member.wait_reason)
    assert not member.is_voting
    start_flag.touch()
    await group.wait_for_voters(0, 1, 2)
    await group.assert_recovered(1)


def fail_etcd_starts(group, index, path, command="exit 2"):
    """Return the file whose presence makes each start of the member's etcd run `command`."""
    flag = path.with_suffix(".fail")
    flag.touch()
    failure = f'[ "$1" = --version ] || [ ! -e {flag} ] || {command}'
    path.write_text(f'#!/bin/sh\n{failure}\nexec {resolve_etcd_binary()} "$@"\n')
    path.chmod(0o755)
    group.change_member_config(index, binary=path)
    return flag


async def assert_majority_waits(group, reason="must elect a leader first"):
    """Members 1 and 2 lack the last write, so they must not both run etcd."""
    members = group.members[1], group.members[2]

    def is_waiting(member):
        return reason in member.wait_reason and not member._witness.is_etcd_running

    for _ in range(2):
        for member in members:
            member.wait_reason = ""
        await wait_until(lambda: any(m.is_voting or is_waiting(m) for m in members))
        assert not any(member.is_voting for member in members)


@pytest.mark.parametrize("lagging_member", ["restarted", "upgraded", "of release 0.6.0"])
async def test_reverted_member_waits_for_a_running_member(create_group, tmp_path, lagging_member):
    group = await create_group()
    await revert_last_write(group)
    start_flag = delay_etcd_start(group, 0, tmp_path / "slow-etcd")
    failure_flag = fail_etcd_starts(group, 2, tmp_path / "failing-etcd")
    if lagging_member != "restarted":
        failure_flag.unlink()
        directory = group.get_directory(2)
        state = directory.read_state()
        names = "name", "cluster_id", "log_checkpoint", "disk_identity"
        convert_to_release_0_5(directory, **{name: getattr(state, name) for name in names})
        directory.exit_marker_file.unlink()
    group.spawn_members(0, 2)
    witness = group.members[2]._witness
    if lagging_member == "restarted":
        await wait_until(lambda: witness.has_etcd_failed)
        failure_flag.unlink()
    elif lagging_member == "of release 0.6.0":
        encode = witness._encode_message
        witness._encode_message = lambda *x: encode(*x).replace(b"start_status", b"unknown")
    await wait_until(lambda: group.find_etcd_process(2))

    group.spawn_members(1)
    await assert_majority_waits(group)
    start_flag.touch()
    await group.wait_for_voters(0, 1, 2)
    await group.assert_recovered(1)


async def test_repaired_member_waits_for_the_reverted_member_that_started(create_group, tmp_path):
    group = await create_group()
    await revert_last_write(group)
    start_flag = delay_etcd_start(group, 0, tmp_path / "slow-etcd")
    failure_flag = fail_etcd_starts(group, 2, tmp_path / "failing-etcd")
    group.spawn_members(0, 1, 2)
    await wait_until(lambda: group.find_etcd_process(1))
    failure_flag.unlink()
    await assert_majority_waits(group)

    # Both nodes start at once, and the exit marker of member 1 is no longer locked.
    await group.kill_members(1, 2)
    group.spawn_members(1, 2)
    await assert_majority_waits(group)

    await group.kill_members(0, 2)
    group.spawn_members(2)
    await assert_majority_waits(group, "can show that")

    start_flag.touch()
    await group.start_members(0)
    await group.wait_for_voters(1, 2)
    await group.assert_recovered(1)


async def start_reverted_member(group, tmp_path):
    """Member 1 runs etcd, member 2 waits, and only the returned file starts the etcd of 0."""
    await revert_last_write(group)
    start_flag = delay_etcd_start(group, 0, tmp_path / "slow-etcd")
    failure_flag = fail_etcd_starts(group, 2, tmp_path / "failing-etcd")
    group.spawn_members(0, 2)
    await wait_until(lambda: group.members[2]._witness.has_etcd_failed)
    group.spawn_members(1)
    await wait_until(lambda: group.find_etcd_process(1))
    await assert_majority_waits(group)
    failure_flag.unlink()
    return start_flag


async def test_lagging_member_waits_for_a_reverted_member_whose_node_is_silent(
    create_group, tmp_path
):
    group = await create_group()
    start_flag = await start_reverted_member(group, tmp_path)
    await group.runners[1].cleanup()
    await assert_majority_waits(group, "can show that")

    # Only the disk of member 0 then has the suspicion.
    await group.kill_members(0, 2)
    directory = group.get_directory(2)
    directory.write_state(structs.replace(directory.read_state(), has_suspect_peer=False))
    group.spawn_members(0, 2)
    await assert_majority_waits(group, "can show that")

    await group.kill_members(1)
    group.spawn_members(1)
    start_flag.touch()
    await group.wait_for_voters(0, 1, 2)
    await group.assert_recovered(1)


async def test_reverted_member_waits_for_a_failed_holder_while_a_node_is_silent(
    create_group, tmp_path
):
    group = await create_group(5)
    await group.kill_members(4)
    await revert_last_write(group)
    await group.kill_members(3)
    # Members 0 and 3 have the write. Members 2 and 4 run etcd, and lack one vote for a quorum.
    start_flag = delay_etcd_start(group, 0, tmp_path / "slow-etcd")
    failure_flag = fail_etcd_starts(group, 3, tmp_path / "failing-etcd")
    group.spawn_members(0, 2, 3, 4)
    witnesses = [group.members[index]._witness for index in (0, 3)]
    await wait_until(lambda: witnesses[1].has_etcd_failed)
    await wait_until(lambda: group.find_etcd_process(2) and group.find_etcd_process(4))
    await group.runners[4].cleanup()
    group.spawn_members(1)
    await wait_until(lambda: all(w.log_position for w in witnesses) or group.members[1].is_voting)
    await assert_majority_waits(group)

    start_flag.touch()
    failure_flag.unlink()
    await group.wait_for_voters(0, 1, 2, 3, 4)
    await group.assert_recovered(1)


async def test_suspect_member_that_stays_down_blocks_no_restart_after_a_commit(
    create_group, tmp_path
):
    group = await create_group()
    start_flag = await start_reverted_member(group, tmp_path)
    await group.runners[1].cleanup()
    start_flag.touch()
    await group.wait_for_voters(0, 1, 2)
    await group.kill_members(0, 1, 2)
    await group.start_members(0, 2)
    await group.assert_complete_data(2)


async def test_power_loss_beside_a_quorum_leaves_no_suspicion_on_the_others(create_group):
    group = await create_group()
    path = group.get_directory(1).exit_marker_file
    locked_marker = path.read_bytes()
    await group.kill_members(1)
    path.write_bytes(locked_marker)
    await group.start_members(1)
    assert [group.members[index]._witness.suspicion_count for index in (0, 2)] == [0, 0]


async def test_members_wait_for_the_only_log_with_a_write_while_its_etcd_fails(
    create_group, tmp_path
):
    group = await create_group()
    await revert_last_write(group)
    failure_flag = fail_etcd_starts(group, 0, tmp_path / "failing-etcd")
    group.spawn_members(0, 1, 2)
    await assert_majority_waits(group, f"if the etcd of {group.configs[0].name} keeps failing")
    failure_flag.unlink()
    await group.wait_for_voters(0, 1, 2)
    await group.assert_recovered(1)


async def test_listed_coordinator_that_has_not_joined_is_no_witness(create_group, tmp_path):
    group = await create_group(4, should_start=False)
    added_config = group.configs[3]
    group.remove_last_coordinator()
    await group.start_members(0, 1, 2)
    await group.write_key(0)
    await revert_last_write(group)
    for config in group.configs:
        config.coordinators.update(added_config.coordinators)
        config.etcd_member.members.update(added_config.etcd_member.members)
    group.configs.append(added_config)
    group.spawn_members(3)
    assert await is_member_waiting(group)

    await group.kill_members(3)
    start_flag = delay_etcd_start(group, 0, tmp_path / "slow-etcd")
    group.spawn_members(0)
    await assert_majority_waits(group)
    start_flag.touch()
    await group.wait_for_voters(0, 1, 2)
    await group.assert_complete_data(1)


async def test_cluster_starts_after_power_loss_with_an_unlisted_voter(create_group):
    group = await create_group(4)
    paths = [group.get_directory(index).exit_marker_file for index in range(3)]
    locked_markers = [path.read_bytes() for path in paths]
    await group.kill_members(0, 1, 2, 3)
    group.remove_last_coordinator()
    for path, content in zip(paths, locked_markers, strict=True):
        path.write_bytes(content)
    await group.start_members(0, 1, 2)
    await group.assert_complete_data(0)


async def test_member_with_an_empty_exit_marker_restarts_while_another_is_down(create_group):
    group = await create_group()
    await group.kill_members(0, 1, 2)
    group.get_directory(1).exit_marker_file.write_bytes(b"")
    assert not await is_member_waiting(group)


@pytest.mark.parametrize("defect", [None, "exit", "signal", "learner", "empty log directory"])
async def test_cluster_starts_after_power_loss_without_its_best_log(create_group, tmp_path, defect):
    group = await create_group()
    paths = [group.get_directory(index).exit_marker_file for index in range(3)]
    locked_markers = [path.read_bytes() for path in paths]
    if defect == "learner":
        await group.kill_members(2)
        group.wipe_disk(2)
        group.spawn_members(2)
        group.members[2]._promote_member = lambda _: asyncio.sleep(0)
        await wait_until(group.get_directory(2).has_etcd_data)
    # As the last survivor, member 2 could append an entry for which the others would wait.
    await group.kill_members(2, 0, 1)
    # Of equal logs, that of member 2 comes first.
    for path, content in zip(paths[:2], locked_markers, strict=False):
        path.write_bytes(content)
    if defect in ("exit", "signal"):
        command = "exit 0" if defect == "exit" else "kill -KILL $$"
        fail_etcd_starts(group, 2, tmp_path / "failing-etcd", command)
    elif defect == "empty log directory":
        shutil.rmtree(group.get_directory(2).log_directory)

    group.spawn_members(0, 1, 2)
    await group.wait_for_voters(0, 1)
    await group.assert_complete_data(0)


async def test_log_position_is_the_one_that_etcd_loads(group, monkeypatch):
    lines, positions, parse_line = [], [], EtcdOutput.parse_line
    monkeypatch.setattr(EtcdOutput, "parse_line", lambda *x: (lines.append(x[1]), parse_line(*x)))
    await write_filler(group, 0, 1, PAGE_SIZE)
    await group.kill_members(0, 1, 2)
    directory, config = group.get_directory(0), group.configs[0]
    member = config.etcd_member
    options = {"is_bootstrap": False, "etcd_version": None}
    arguments = create_etcd_arguments(
        config, member, directory.etcd_data_directory, member.members, **options
    )
    for is_torn in False, True:
        if is_torn:
            [path] = directory.log_directory.glob("*.wal")
            with path.open("r+b") as file:
                file.seek((file.read().index(b"A" * 1024) // 512 + 1) * 512)
                file.write(bytes(512))
        positions.append(read_log_position(directory.log_directory, None))
        lines.clear()
        binary = resolve_etcd_binary(member.binary)
        process = asyncio.create_task(run_etcd(binary, arguments, EtcdOutput()))
        try:
            await wait_until(lambda: any("lastindex" in line for line in lines))
        finally:
            process.cancel()
            await asyncio.wait([process])
        term, index = positions[-1]
        assert f"lastindex: {index}, lastterm: {term}]" in "".join(lines)
    assert positions[1] < positions[0]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
async def test_exit_marker_is_locked_until_its_holder_exits(tmp_path, signal_number):
    path = tmp_path / "marker"
    async with lock_marker(path) as lock:
        assert is_marker_locked(path)
        os.kill(lock.holder.pid, signal_number)
        await asyncio.wait([exit_task := asyncio.create_task(lock.holder.wait())], timeout=0.2)
        if signal_number == signal.SIGKILL:
            await exit_task
        assert is_marker_locked(path) == (signal_number == signal.SIGTERM)
    assert not is_marker_locked(path)


def create_store(group, index):
    """The store prefers the member at `index`."""
    urls = [config.etcd_member.client_listener.url for config in group.configs]
    return EtcdStore(group.store_session, urls[index:] + urls[:index], "test/", 30)


@pytest.fixture
async def stored_value(group):
    """The value of the key `original`, once it is in the database file of member 0."""
    value, database = b"A" * 48, group.get_directory(0).etcd_data_directory / "member/snap/db"
    async with aiohttp.ClientSession() as group.store_session:
        # etcd reads from its write buffer until the next commit begins.
        for key in ("original", "sentinel"):
            await create_store(group, 0).transact(Transaction(key, puts={key: value}))
            await wait_until(lambda key=key: key.encode() in database.read_bytes())
        yield value


async def test_write_that_a_damaged_member_skips_is_read_from_another(
    group, stored_value, monkeypatch
):
    monkeypatch.setattr(gateway, "_MAX_UNCONFIRMED_SECONDS", TIMEOUT_SECONDS)
    reader, member_id = create_store(group, 0), await group.get_member_id(0)
    revision = (await reader.run_transaction(Transaction([KeyRange("new", "nex", 0, 1)]))).revision
    change_stored_value(group, 0, stored_value)
    write = Transaction("new", {"original": stored_value}, {"new": b"1"})
    assert (await create_store(group, 1).run_transaction(write)).is_applied

    # As a node follows the state.
    changes = KeyRange("new", "nex", 1024, min_revision=revision + 1)
    assert await reader.transact(Transaction([changes])) == {"new": b"1"}
    await group.wait_for_new_member_id(0, member_id)


@pytest.mark.parametrize("is_key_damaged", [False, True])
async def test_damaged_record_is_read_from_another_member(
    group, stored_value, is_key_damaged, monkeypatch
):
    monkeypatch.setattr(divergence, "_INTERVAL_SECONDS", TIMEOUT_SECONDS)
    change_stored_value(group, 0, b"original" if is_key_damaged else stored_value)
    assert await create_store(group, 0).read_value("original") == stored_value
    # As a node catches up after a pause.
    changes = Transaction([KeyRange("original", "p", 1024, min_revision=1)])
    assert await create_store(group, 0).transact(changes) == {"original": stored_value}

    await group.kill_members(2)
    with pytest.raises(UnavailableError, match="members have different data"):
        await create_store(group, 0).read_value("original")
    assert await create_store(group, 0).read_value("other") is None


async def store_durably(group, puts):
    """etcd reads from its write buffer until the next commit begins."""
    for values in puts, {"first-sentinel": b""}, {"second-sentinel": b""}:
        await create_store(group, 0).transact(Transaction((), puts=values))
        for index in range(len(group.configs)):
            path = group.get_directory(index).etcd_data_directory / "member/snap/db"
            await wait_until(lambda p=path, v=values: min(v).encode() in p.read_bytes())


async def test_two_equally_damaged_of_five_members_are_outvoted(create_group, monkeypatch):
    """A damaged leader's snapshot gives a second member the same damage."""
    monkeypatch.setattr(EtcdMember, "_compare_data", lambda _: asyncio.sleep(0))
    group, value = await create_group(5), b"A" * 48
    async with aiohttp.ClientSession() as group.store_session:
        await store_durably(group, {"original": value})
        for index in range(2):
            change_stored_value(group, index, value)
        assert await create_store(group, 0).read_value("original") == value

    async def find_peer_urls():
        return group.configs[0].etcd_endpoints[1:]

    monkeypatch.setattr(divergence, "_INTERVAL_SECONDS", 0.01)
    async with asyncio.timeout(TIMEOUT_SECONDS):
        member = group.configs[0].etcd_member
        await divergence.wait_for_divergence(group.session, member, find_peer_urls)


async def test_damaged_member_of_an_external_etcd_is_reported(create_group, monkeypatch, caplog):
    monkeypatch.setattr(EtcdMember, "_compare_data", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(divergence, "_INTERVAL_SECONDS", 0.01)
    group, value = await create_group(), b"A" * 48
    config = structs.replace(group.configs[0], etcd_member=None, etcd_prefix="test/")
    async with aiohttp.ClientSession() as group.store_session:
        await store_durably(group, {"original": value})
    change_stored_value(group, 1, value)

    task = asyncio.create_task(divergence.monitor_external_members(config))
    try:
        await wait_until(lambda: "has a damaged database" in caplog.text)
    finally:
        task.cancel()
        await asyncio.wait([task])
    reports = {(r.levelname, r.args) for r in caplog.records if "has a damaged database" in r.msg}
    assert reports == {("ERROR", (config.etcd_endpoints[1],))}


@pytest.mark.parametrize(
    ("member_count", "running_count", "damaged_count"), [(2, 2, 1), (4, 4, 2), (4, 3, 1), (5, 3, 2)]
)
async def test_read_fails_unless_a_majority_agrees(
    create_group, monkeypatch, member_count, running_count, damaged_count
):
    monkeypatch.setattr(EtcdMember, "_compare_data", lambda _: asyncio.sleep(0))
    group = await create_group(max(member_count, 3))
    heartbeat = LocalStatus().create_heartbeat("A" * 48, 0.0, True)
    async with aiohttp.ClientSession() as group.store_session:
        await store_durably(group, {"state/heartbeats/a": encode_record(heartbeat)})
        # A node of a cluster that is on the way to three has two endpoints.
        urls = group.configs[0].etcd_endpoints[:member_count]
        if running_count < member_count:
            await group.kill_members(*range(running_count, member_count))
        for index in range(damaged_count):
            change_stored_value(group, index, b"A" * 48)
        for index in range(running_count):
            store = EtcdStore(group.store_session, urls[index:] + urls[:index], "test/", 30)
            # The second read gets no confirmation, as after a timeout of the other members.
            for store._confirmer._suspended_until in (-math.inf, math.inf):
                with pytest.raises(UnavailableError, match="no majority agrees"):
                    await StateReplica(store).run_transaction(Transaction(()), Snapshot())


async def test_read_does_not_continue_from_a_damaged_key(create_group):
    group = await create_group(1)
    async with aiohttp.ClientSession() as group.store_session:
        await store_durably(group, {"page/first": b"", "page/second": b""})
        change_stored_value(group, 0, b"test/page/first")
        single_key_pages = KeyRange("page/", "page0", max_value_size=2**22)
        with pytest.raises(UnavailableError, match="damaged key"):
            await create_store(group, 0).transact(Transaction([single_key_pages]))
