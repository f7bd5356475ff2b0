"""etcd runs on a database that has lost only free pages, but cannot send it as a snapshot."""

import os
import struct

from tests.integration.etcd_supervisor import member_group
from tests.integration.etcd_supervisor.member_group import wait_until

create_group = member_group.create_group


def remove_free_pages(path):
    """Make both bbolt meta pages declare 1,024 free pages beyond the end of the file.

    As many free pages remain inside it, so no write extends the file.
    """
    content = bytearray(path.read_bytes())
    (page_size,) = struct.unpack_from("<I", content, 24)
    offsets = 16, page_size + 16
    page_count = 1024 + max(struct.unpack_from("<Q", content, item + 40)[0] for item in offsets)
    for offset in offsets:
        struct.pack_into("<Q", content, offset + 40, page_count + 1024)
        checksum = 0xCBF29CE484222325  # FNV-1a
        for byte in content[offset : offset + 56]:
            checksum = (checksum ^ byte) * 0x100000001B3 % 2**64
        struct.pack_into("<Q", content, offset + 56, checksum)
    path.write_bytes(content)
    os.truncate(path, page_count * page_size)


async def test_member_with_truncated_database_can_send_a_snapshot(create_group):
    group = await create_group()
    member_id = await group.get_member_id(0)
    # A third member stays down, like one that waits for the snapshot.
    await group.kill_members(0, 2)
    path = group.get_directory(0).etcd_data_directory / "member" / "snap" / "db"
    remove_free_pages(path)
    await group.start_members(0)

    space = group.members[0].space
    await wait_until(
        lambda: space.status and space.status.database_bytes <= path.stat().st_size,
        timeout_seconds=30,
    )
    url = f"{group.configs[0].etcd_member.client_listener.url}/v3/maintenance/snapshot"
    async with group.session.post(url, json={}, timeout=30) as response:
        content = await response.read()
    assert b'"blob"' in content
    assert b'"error"' not in content
    assert await group.get_member_id(0) == member_id
    await group.write_key(0)
    await group.assert_recovered(0)
