"""A value whose digest is known needs no Raft entry and no confirmation."""

import secrets

import pytest

from rookfl.storage.etcd.transactions import Transaction
from rookfl.tensors import compute_digest
from testkit.operations import connect_store


@pytest.fixture
async def store(cluster):
    async with connect_store(cluster, f"known-{secrets.token_hex(4)}/") as private_store:
        await private_store.transact(Transaction((), puts={"key": b"value"}))
        yield private_store


async def test_value_with_the_digest_needs_no_transaction(store, monkeypatch):
    monkeypatch.setattr(store, "run_transaction", None)
    assert await store.read_known_value("key", compute_digest(b"value")) == b"value"


@pytest.mark.parametrize("local_copy", [b"", b"valve"])
async def test_missing_or_damaged_copy_is_read_linearizably(store, monkeypatch, local_copy):
    async def read_local_value(index, key):
        return local_copy

    monkeypatch.setattr(store, "_read_local_value", read_local_value)
    assert await store.read_known_value("key", compute_digest(b"value")) == b"value"


async def test_deleted_value_is_absent(store):
    await store.transact(Transaction((), delete_keys=["key"]))
    assert await store.read_known_value("key", compute_digest(b"value")) is None
