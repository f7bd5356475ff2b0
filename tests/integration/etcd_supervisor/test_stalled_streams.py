"""After a long partition, only an isolated member restarts its etcd."""

import errno

import pytest

from rookfl.etcd_supervisor import stalled_streams
from rookfl.etcd_supervisor.host_counter import HostCounter
from rookfl.etcd_supervisor.stalled_streams import StreamMonitor
from tests.integration.etcd_supervisor import member_group
from tests.integration.etcd_supervisor.member_group import wait_until

create_group = member_group.create_group


@pytest.mark.parametrize(
    ("peer_names", "silent_names", "restarted_names", "silent_seconds", "is_stalled"),
    [
        ("ab", "ab", "", 60, True),
        ("ab", "ab", "a", 60, True),
        ("ab", "ab", "ab", 60, False),
        ("ab", "ab", "", 8, False),
        ("ab", "a", "", 60, False),
        ("abcd", "abc", "", 60, True),
        ("abcd", "ab", "", 60, False),
    ],
)
def test_streams_are_stalled_after_an_isolation_from_a_running_etcd(
    peer_names, silent_names, restarted_names, silent_seconds, is_stalled
):
    monitor = StreamMonitor()
    for now in range(silent_seconds + 3):
        for name in peer_names:
            if not (name in silent_names and 0 < now < silent_seconds):
                run_id = "second" if now and name in restarted_names else "first"
                monitor.record_reply(name, run_id, now, {"own", *peer_names})
        assert monitor.has_stalled_stream == (is_stalled and now >= silent_seconds)
    monitor.reset_streams()
    assert not monitor.has_stalled_stream


async def backdate_replies(group, index, peer_indices):
    """Make the last replies of these peers to member `index` precede a long partition."""
    replies = group.members[index]._witness.streams._last_replies
    names = [group.configs[peer_index].name for peer_index in peer_indices]
    await wait_until(lambda: replies.keys() >= set(names))
    for name in names:
        reply_time, run_id = replies[name]
        replies[name] = reply_time - 2 * stalled_streams._MIN_ISOLATION_SECONDS, run_id


async def assert_etcd_keeps_running(group, index):
    process = group.find_etcd_process(index)
    for _ in range(3):
        await group.wait_for_reports(index)
        assert group.find_etcd_process(index) == process


async def create_group_with_listed_coordinator(create_group):
    """Member 0 lists a fourth coordinator that has never started."""
    group = await create_group(4, should_start=False)
    added_config = group.configs[3]
    group.remove_last_coordinator()
    await group.start_members(0, 1, 2)
    group.configs[0].coordinators.update(added_config.coordinators)
    await group.wait_for_reports(0)
    return group


async def test_listed_coordinator_that_is_no_voter_does_not_isolate_a_member(create_group):
    group = await create_group_with_listed_coordinator(create_group)
    await backdate_replies(group, 0, [2])
    await assert_etcd_keeps_running(group, 0)


async def test_isolated_member_keeps_its_etcd_if_no_listed_majority_answers(create_group):
    group = await create_group_with_listed_coordinator(create_group)
    await group.kill_members(2)
    await backdate_replies(group, 0, [1, 2])
    await assert_etcd_keeps_running(group, 0)
    await group.write_key(0)


def refuse_host_counter(*_):
    raise OSError(errno.EROFS, "Read-only file system")


async def test_isolated_member_keeps_its_etcd_if_a_start_would_lack_a_witness(
    create_group, monkeypatch
):
    monkeypatch.setattr(HostCounter, "write_value", refuse_host_counter)
    group = await create_group()
    await group.wait_for_reports(0)
    await group.kill_members(2)
    await backdate_replies(group, 0, [1, 2])
    await assert_etcd_keeps_running(group, 0)
    await group.write_key(0)


@pytest.mark.parametrize("has_host_counter", [True, False])
async def test_isolated_member_restarts_its_etcd_and_keeps_its_data(
    create_group, monkeypatch, has_host_counter
):
    if not has_host_counter:
        monkeypatch.setattr(HostCounter, "write_value", refuse_host_counter)
    group = await create_group()
    await group.wait_for_reports(2)
    member_id, process = await group.get_member_id(2), group.find_etcd_process(2)
    await backdate_replies(group, 2, [0, 1])

    await wait_until(lambda: group.find_etcd_process(2) not in (None, process))
    await group.wait_for_voters(2)
    assert await group.get_member_id(2) == member_id
    await group.assert_recovered(2)
