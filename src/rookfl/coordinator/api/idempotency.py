"""Tells the repetition of a command from another command with the same idempotency key."""

from typing import NamedTuple

import msgspec
from msgspec import Struct, structs

from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.storage.etcd.transactions import MetadataStore
from rookfl.storage.state import records
from rookfl.storage.state.expired_commands import is_key_expired
from rookfl.tensors import compute_digest


class Command(NamedTuple):
    key: str
    # Of the command's name and argument. It is the value of the key's record in etcd.
    digest: str


def identify_command(key: str, name: str, argument: object = None) -> Command:
    content = msgspec.json.encode([name, _omit_defaults(argument)], order="sorted")
    return Command(key, compute_digest(content)[:32])


async def is_command_stored(store: MetadataStore, job_id: str, command: Command) -> bool:
    """Raises `RefusalError` if another command may have taken effect with `command.key`."""
    command_key = records.format_command_key(job_id, command.key)
    content = await store.read_value(command_key)
    # One transaction deletes the key and adds its fingerprint, so this read must be the second.
    if content is None and await is_key_expired(store, job_id, command_key):
        raise RefusalError(
            ErrorCode.INVALID_REQUEST,
            f"a command with Idempotency-Key {command.key!r} has already taken effect on job "
            f"{job_id!r}, and is too old to be repeated; send each command with a new key",
        )
    # Release 0.4.0 stores True, and no digest.
    if content is not None and msgspec.msgpack.decode(content) not in (command.digest, True):
        raise RefusalError(
            ErrorCode.INVALID_REQUEST,
            f"Idempotency-Key {command.key!r} belongs to an earlier request on job {job_id!r} "
            "with another path or body; send each command with a new key",
        )
    return content is not None


def _omit_defaults(value: object) -> object:
    """A retry may reach a coordinator of a later release, whose messages have further fields."""
    if not isinstance(value, Struct):
        return value
    return {
        field.name: _omit_defaults(item)
        for field in structs.fields(value)
        if (item := getattr(value, field.name)) != field.default
    }
