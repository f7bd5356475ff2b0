"""Recovery of real etcd members. The supervisors run in this process, so a test can crash them."""

import asyncio
import contextvars
import errno
import os
import socket

import aiohttp
import pytest
from aiohttp import web
from msgspec import structs

from rookfl.etcd_supervisor import member_state
from rookfl.etcd_supervisor.admin import EtcdAdmin, MembershipError
from rookfl.etcd_supervisor.binary import resolve_etcd_binary
from rookfl.etcd_supervisor.member_state import MemberDirectory, request_bootstrap
from rookfl.etcd_supervisor.rollback_detection import WITNESS_PATH, Witness
from tests.integration.etcd_supervisor import member_group
from tests.integration.etcd_supervisor.member_group import (
    TIMEOUT_SECONDS,
    wait_until,
)

create_group = member_group.create_group
group = member_group.group


@pytest.mark.parametrize("use_tls", [False, True])
async def test_wiping_each_member_in_turn_loses_nothing(create_group, use_tls):
    group = await create_group(use_tls=use_tls)
    for index in range(3):
        previous_id = await group.get_member_id(index)
        await group.kill_members(index)
        group.wipe_disk(index)
        await group.write_key((index + 1) % 3)
        await group.start_members(index)
        assert await group.get_member_id(index) != previous_id
        await group.assert_recovered(index)


async def test_two_of_five_wiped_members_rejoin(create_group):
    group = await create_group(5)
    await group.kill_members(0, 1)
    group.wipe_disk(0)
    group.wipe_disk(1)
    await group.start_members(0, 1)
    await group.write_key(2)
    await group.assert_recovered(0)
    await group.assert_recovered(1)


async def test_member_that_takes_its_removed_id_from_a_lagging_peer_rejoins(group):
    listeners = [config.etcd_member.peer_listener for config in group.configs]
    # etcd asks its peers for the member list in the order of their URLs.
    lagging, emptied, _ = sorted(range(3), key=lambda index: listeners[index].url)
    previous_id = await group.get_member_id(emptied)
    async with group.session.get(listeners[lagging].url + "/members") as response:
        content, cluster_id = await response.read(), response.headers["X-Etcd-Cluster-ID"]

    async def get_old_members(request):
        return web.Response(body=content, headers={"X-Etcd-Cluster-ID": cluster_id})

    async def add_learner(admin, peer_url, add=EtcdAdmin.add_learner):
        members = await add(admin, peer_url)
        await group.kill_members(lagging)
        await web.TCPSite(runner, listeners[lagging].host, listeners[lagging].port).start()
        return members

    application = web.Application()
    application.router.add_get("/members", get_old_members)
    runner = web.AppRunner(application, shutdown_timeout=0.1, access_log=None)
    await runner.setup()
    await group.kill_members(emptied)
    group.wipe_disk(emptied)
    try:
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(EtcdAdmin, "add_learner", add_learner)
            group.spawn_members(emptied)
            await wait_until(group.get_directory(emptied).has_etcd_data)
    finally:
        await runner.cleanup()

    await group.start_members(lagging)
    await group.wait_for_voters(emptied)
    assert await group.get_member_id(emptied) != previous_id
    await group.assert_recovered(emptied)


async def test_learner_of_dead_coordinator_does_not_block_rejoin(create_group):
    group = await create_group(5)
    member_id = await group.get_member_id(4)
    await group.kill_members(3, 4)
    await group.write_key(0)
    await group.call_gateway(0, "cluster/member/remove", {"ID": member_id})
    await group.create_admin(0).add_learner(group.configs[4].etcd_member.peer_listener.url)
    group.wipe_disk(3)
    await group.start_members(3)
    await group.start_members(4)
    await group.assert_recovered(4)


async def test_member_with_old_disk_cannot_form_quorum_that_lacks_a_write(create_group):
    group = await create_group()
    await group.kill_members(0)
    group.copy_disk(0)
    await group.start_members(0)
    previous_id = await group.get_member_id(0)
    await group.kill_members(1)
    await group.write_key(0)  # Stored on members 0 and 2 only.
    await group.kill_members(0, 2)
    group.restore_disk(0)

    group.spawn_members(0, 1)
    name = group.configs[0].name
    read_state = group.get_directory(0).read_state
    await wait_until(lambda: (state := read_state()).witnessed.get(name, 0) > state.counter)
    assert group.find_etcd_process(0) is None
    assert group.get_directory(0).has_etcd_data()

    await group.start_members(2)
    await group.wait_for_voters(0, 1)
    assert await group.get_member_id(0) != previous_id
    await group.assert_recovered(0)


async def test_lost_log_entries_under_current_counter_cause_rejoin(create_group):
    group = await create_group()
    status = await group.call_gateway(0, "maintenance/status", {})
    member_ids = [await group.get_member_id(index) for index in range(3)]
    index = (member_ids.index(status["leader"]) + 1) % 3
    await group.kill_members(index)
    group.copy_disk(index)
    await group.start_members(index)
    await group.write_key(index)
    await group.kill_members(index)
    state = group.get_directory(index).read_state()
    group.restore_disk(index)
    group.get_directory(index).write_state(state)
    await group.start_members(index)
    assert await group.get_member_id(index) != member_ids[index]
    await group.assert_recovered(index)


@pytest.mark.parametrize(
    ("pattern", "offset"),
    [("data/member/wal/*.wal", 100), ("data/member/snap/db", 0), ("state.json", 0)],
)
async def test_member_with_corrupt_file_rejoins(create_group, pattern, offset):
    group = await create_group()
    previous_id = await group.get_member_id(0)
    await group.kill_members(0)
    [path] = (group.configs[0].data_directory / "etcd").glob(pattern)
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(b"\x01" * 8192)
    await group.start_members(0)
    assert await group.get_member_id(0) != previous_id
    await group.assert_recovered(0)


async def test_damaged_counter_does_not_stop_a_healthy_member(create_group):
    member_count, damaged_indices = 3, [0, 1]
    group = await create_group(member_count, should_start=False)
    for index in range(member_count):
        directory = group.get_directory(index)
        directory.write_state(structs.replace(directory.read_state(), counter=1000))
    await group.start_members(*range(member_count))
    await group.write_key(0)
    await group.wait_for_reports(0)
    healthy_id = await group.get_member_id(1)
    await group.kill_members(0)
    path = group.configs[0].data_directory / "etcd" / "state.json"
    for index in damaged_indices:
        key, content = f'"{group.configs[index].name}":', path.read_text()
        assert f"{key}1" in content
        # The two digits differ in one bit.
        path.write_text(content.replace(f"{key}1", f"{key}9"))
    await group.start_members(0)
    await group.write_key(0)
    assert await group.get_member_id(1) == healthy_id
    await group.assert_recovered(0)


@pytest.mark.parametrize("cause", ["executable", "older release", "port", "signal"])
async def test_exits_that_the_data_does_not_cause_keep_it(create_group, tmp_path, caplog, cause):
    group = await create_group()
    previous_id, config = await group.get_member_id(0), group.configs[0]
    await group.kill_members(0)
    # The last two fail only on the member's own data, as damage does.
    commands = {
        "executable": "*--data-dir*) echo 'panic: walpb: crc mismatch'; exit 2",
        "port": "",
        "older release": "--version) echo 'etcd Version: 3.3.0'; exit;; */etcd/data\\ *) exit 2",
        "signal": "*/etcd/data\\ *) kill -9 $$",
    }
    binary = tmp_path / "failing-etcd"
    binary.write_text(
        f'#!/bin/sh\ncase "$*" in {commands[cause]}\nesac\nexec {resolve_etcd_binary()} "$@"\n'
    )
    binary.chmod(0o755)
    group.change_member_config(0, binary=binary)
    listener = config.etcd_member.peer_listener
    with socket.create_server((listener.host, listener.port * (cause == "port"))):
        group.spawn_members(0)
        exit_count = 7 if cause == "executable" else 4
        await wait_until(lambda: caplog.text.count("exited with code") >= exit_count)
        await group.kill_members(0)
    assert "rejoins" not in caplog.text

    group.configs[0] = config
    await group.start_members(0)
    assert await group.get_member_id(0) == previous_id
    await group.assert_recovered(0)


@pytest.mark.parametrize(
    ("limit_option", "expected_error"),
    [("--fsize=70000000", "file too large"), ("--data=204800000", "out of memory")],
)
async def test_resource_limit_that_only_intact_data_exceeds_keeps_it(
    create_group, tmp_path, caplog, limit_option, expected_error
):
    group = await create_group()
    previous_id, config = await group.get_member_id(0), group.configs[0]
    binary = tmp_path / "limited-etcd"
    binary.write_text(f'#!/bin/sh\nexec prlimit {limit_option} {resolve_etcd_binary()} "$@"\n')
    binary.chmod(0o755)
    # 100 MiB, so that each limit suffices for a control run and not for the member.
    for _ in range(100):
        await group.call_gateway(1, "kv/put", {"key": "AQ==", "value": "AAAA" * (2**20 // 3)})
    await group.kill_members(0)
    group.change_member_config(0, binary=binary)
    group.spawn_members(0)
    await group.call_gateway(1, "kv/put", {"key": "AQ==", "value": "AAAA" * (2**20 // 3)})
    await wait_until(lambda: caplog.text.count("exited with code") >= 4)
    assert "rejoins" not in caplog.text
    await wait_until(lambda: expected_error in group.members[0].wait_reason)

    await group.kill_members(0)
    group.configs[0] = config
    await group.start_members(0)
    assert await group.get_member_id(0) == previous_id
    await group.assert_recovered(0)


async def test_damaged_member_keeps_its_data_while_the_others_are_no_quorum(create_group, caplog):
    caplog.set_level("INFO")
    group = await create_group()
    await group.kill_members(2)
    await group.write_key(0)
    await group.kill_members(0)
    database = group.get_directory(0).etcd_data_directory / "member/snap/db"
    database.write_bytes(b"\x01" * 2**15)
    group.spawn_members(0)
    await wait_until(lambda: "keeps exiting on its data, and the rejoin must wait" in caplog.text)
    assert group.get_directory(0).has_etcd_data()

    await group.start_members(2)
    await group.wait_for_voters(0)
    await group.assert_recovered(0)


async def add_unpromoted_learner(group, monkeypatch):
    """Replace member 2 by a learner with data, stop it, and return its ID."""

    async def refuse_promotion(admin, member_id):
        member_ids.append(member_id)
        raise MembershipError("the learner is not in sync")

    member_ids = []
    await group.kill_members(2)
    group.wipe_disk(2)
    with monkeypatch.context() as patch:
        patch.setattr(EtcdAdmin, "promote_learner", refuse_promotion)
        group.spawn_members(2)
        await wait_until(lambda: member_ids)
        await group.kill_members(2)
    return member_ids[0]


@pytest.mark.parametrize("is_listed_as_voter", [False, True])
async def test_moved_learner_votes(group, monkeypatch, is_listed_as_voter):
    learner_id = await add_unpromoted_learner(group, monkeypatch)
    group.move_peer_listener(2)
    if is_listed_as_voter:
        # As earlier releases did.
        url = group.configs[2].etcd_member.peer_listener.url
        await group.create_admin(0).set_peer_url(learner_id, url)
        assert not any(item.is_learner for item in await group.create_admin(0).list_members())
    await group.start_members(2)

    await group.kill_members(1)
    await group.write_key(2)
    await group.assert_recovered(2)


async def test_two_coordinators_found_no_cluster(create_group):
    group = await create_group(should_start=False)
    group.remove_last_coordinator()
    group.spawn_members(0, 1)
    await wait_until(lambda: all("add a third" in m.wait_reason for m in group.members.values()))
    assert not group.get_directory(0).has_etcd_data()


async def test_database_shrinks_after_keys_are_deleted(create_group):
    group = await create_group(should_start=False)
    for index in range(3):
        group.change_member_config(index, quota_bytes=2**25)
    await group.start_members(0, 1, 2)
    await group.write_key(0)
    for _ in range(8):
        await group.call_gateway(0, "kv/put", {"key": "AQ==", "value": "AAAA" * 2**18})
    reply = await group.call_gateway(0, "kv/deleterange", {"key": "AQ=="})
    await group.create_admin(0).compact_history(reply["header"]["revision"])

    async with asyncio.timeout(TIMEOUT_SECONDS):
        for index in range(3):
            while (
                int((await group.call_gateway(index, "maintenance/status", {}))["dbSize"]) > 2**20
            ):
                # etcd counts freed pages at its next commit.
                await group.write_key(index)
                await asyncio.sleep(0.2)
            await group.assert_complete_data(index)


async def test_removed_member_rejoins(create_group):
    group = await create_group()
    previous_id = await group.get_member_id(0)
    await group.kill_members(0)
    await group.write_key(1)
    await group.create_admin(1).remove_member(previous_id)
    await group.start_members(0)
    await group.assert_recovered(0)


@pytest.mark.parametrize(
    ("owner", "step"),
    [
        (EtcdAdmin, "remove_member"),
        (EtcdAdmin, "add_learner"),
        (MemberDirectory, "delete_etcd_data"),
        (Witness, "mark_disk_replaced"),
        (EtcdAdmin, "get_status"),
        (EtcdAdmin, "promote_learner"),
    ],
)
async def test_rejoin_resumes_after_crash(create_group, monkeypatch, owner, step):
    group = await create_group()
    await group.kill_members(0)
    group.copy_disk(0)
    await group.start_members(0)
    await group.write_key(0)
    await group.kill_members(0)
    group.restore_disk(0)
    run_step = getattr(owner, step)
    # All members run in this process, and the others call `get_status` too.
    is_crashing_member = contextvars.ContextVar("is_crashing_member", default=False)

    def inject_crash(result):
        if is_crashing_member.get():
            raise RuntimeError("injected crash")
        return result

    def crash_after_blocking_step(*arguments):
        return inject_crash(run_step(*arguments))

    async def crash_after_step(*arguments):
        return inject_crash(await run_step(*arguments))

    with monkeypatch.context() as patch:
        is_blocking = owner is MemberDirectory
        patch.setattr(owner, step, crash_after_blocking_step if is_blocking else crash_after_step)
        is_crashing_member.set(True)
        group.spawn_members(0)
        with pytest.RaisesGroup(RuntimeError, flatten_subgroups=True):
            await asyncio.wait_for(group.tasks[0], TIMEOUT_SECONDS)
    await group.start_members(0)
    await group.assert_recovered(0)


async def test_majority_restarts_after_all_members_crash(create_group):
    group = await create_group()
    member_ids = [await group.get_member_id(index) for index in range(3)]
    await group.kill_members(0, 1, 2)
    await group.start_members(1, 2)
    await group.write_key(1)
    await group.start_members(0)
    assert [await group.get_member_id(index) for index in range(3)] == member_ids
    await group.assert_recovered(0)


async def test_killed_etcd_restarts_on_its_data(create_group):
    group = await create_group()
    previous_id = await group.get_member_id(0)
    group.find_etcd_process(0).kill()
    await group.write_key(0)
    assert await group.get_member_id(0) == previous_id
    await group.assert_recovered(0)


async def test_member_votes_only_while_its_counter_advances(create_group, monkeypatch):
    group = await create_group()
    previous_id, error_numbers = await group.get_member_id(0), [errno.ENOSPC]
    directory, process = group.configs[0].data_directory, group.find_etcd_process(0)

    def replace_file(path, *arguments, replace=member_state.replace_file):
        if path.is_relative_to(directory):
            raise OSError(error_numbers[-1], os.strerror(error_numbers[-1]))
        replace(path, *arguments)

    with monkeypatch.context() as patch:
        patch.setattr(member_state, "replace_file", replace_file)
        await group.wait_for_reports(0)
        assert process.is_running()
        error_numbers.append(errno.EIO)
        await wait_until(lambda: group.find_etcd_process(0) is None)
        await wait_until(lambda: os.strerror(errno.EIO) in group.members[0].wait_reason)
    await group.wait_for_voters(0)
    assert await group.get_member_id(0) == previous_id


async def test_failing_state_writes_keep_the_data(create_group, monkeypatch):
    group = await create_group()
    previous_id = await group.get_member_id(0)
    failed_writes = []

    def fail_allocation(*arguments):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def fail_write(directory, state, write_state=MemberDirectory.write_state):
        """Every disk is full, and that of member 0 refuses a write in place too."""
        if state.name == group.configs[0].name:
            failed_writes.append(state)
            fail_allocation()
        write_state(directory, state)

    with monkeypatch.context() as patch:
        patch.setattr(member_state, "replace_file", fail_allocation)
        patch.setattr(MemberDirectory, "write_state", fail_write)
        group.find_etcd_process(0).kill()
        await wait_until(lambda: len(failed_writes) >= 15)
        await group.write_key(1)
    await group.wait_for_voters(0)
    assert await group.get_member_id(0) == previous_id
    await group.assert_recovered(0)


async def test_bootstrap_flag_on_wiped_member_rejoins(create_group):
    group = await create_group()
    previous_id = await group.get_member_id(0)
    await group.kill_members(0)
    group.wipe_disk(0)
    request_bootstrap(group.configs[0])
    await group.start_members(0)
    assert await group.get_member_id(0) != previous_id
    assert not group.get_directory(0).read_state().is_bootstrap_requested
    await group.assert_recovered(0)


@pytest.mark.parametrize(
    ("has_marker", "expected_message"),
    [(True, "bootstrap needs an answer from"), (False, "a new cluster needs --bootstrap")],
)
async def test_empty_majority_does_not_bootstrap(
    create_group, caplog, has_marker, expected_message
):
    caplog.set_level("INFO")
    group = await create_group(should_start=False)
    if not has_marker:
        group.wipe_disk(0)
        group.wipe_disk(1)
    group.spawn_members(0, 1)
    await wait_until(lambda: caplog.text.count(expected_message) >= 2)
    assert group.find_etcd_process(0) is None
    with pytest.raises(MembershipError):
        await group.create_admin(1).get_status()


async def test_witness_refuses_malformed_body(create_group):
    group = await create_group(1)
    with pytest.raises(aiohttp.ClientResponseError) as error:
        await group.session.post(group.configs[0].peer_listener.url + WITNESS_PATH, data=b"{")
    assert error.value.status == 400
