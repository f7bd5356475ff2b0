"""The reader of etcd's database file agrees with etcd, and survives damage to any page."""

import random

import pytest

from rookfl.etcd_supervisor.binary import resolve_etcd_binary
from rookfl.storage.etcd.database_file import DatabaseFile
from rookfl.storage.etcd.gateway import EtcdStore
from rookfl.storage.etcd.transactions import Transaction
from tests.integration.etcd_supervisor import member_group
from tests.integration.etcd_supervisor.disk_damage import PAGE_SIZE, zero_block
from tests.integration.etcd_supervisor.member_group import wait_until
from tests.programs import ETCD_3_5, require_program

create_group = member_group.create_group


@pytest.mark.parametrize("program", [None, ETCD_3_5])
async def test_reader_returns_the_entries_of_etcd_or_reports_damage(create_group, program):
    group, generator = await create_group(1, should_start=False), random.Random(0)
    binary = require_program(program) if program else resolve_etcd_binary()
    group.change_member_config(0, binary=binary)
    await group.start_members(0)
    store = EtcdStore(group.session, group.configs[0].etcd_endpoints, "test/", 60)
    for _ in range(20):
        keys = [f"key/{number}" for number in generator.sample(range(100), 10)]
        puts = {key: generator.randbytes(generator.choice([0, 50, 300, 6000])) for key in keys[3:]}
        await store.transact(Transaction("key/", puts=puts, delete_keys=keys[:3]))
    expected = (await store.run_transaction(Transaction("key/", puts={"last": b""}))).entries
    path = group.get_directory(0).etcd_data_directory / "member/snap/db"
    await wait_until(lambda: b"test/last" in path.read_bytes())
    # etcd starts the next commit only after it has completed that one.
    await store.transact(Transaction("key/", puts={"next": b""}))
    await wait_until(lambda: b"test/next" in path.read_bytes())
    process = group.find_etcd_process(0)
    process.suspend()
    await wait_until(lambda: process.status() == "stopped")

    async def read_database():
        database = DatabaseFile(path, "test/")
        return (await database.run_transaction(Transaction("key/"))).entries, database.is_damaged

    assert await read_database() == (expected, False)
    content, partial_count = path.read_bytes(), 0
    for offset in range(0, len(content.rstrip(b"\0")), PAGE_SIZE):
        zero_block(path, offset)
        entries, is_damaged = await read_database()
        # Zeros inside a value are left to the record's own checksum.
        assert is_damaged or [item[::2] for item in entries] == [item[::2] for item in expected]
        partial_count += is_damaged and len({*entries} & {*expected}) > len(expected) / 2
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(content[offset : offset + PAGE_SIZE])
    assert partial_count > 10
