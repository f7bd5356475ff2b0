"""Named operator credentials. etcd holds only the SHA-256 digests of their 256-bit tokens."""

from typing import NamedTuple

import msgspec
from msgspec import structs

from rookfl.auth.secret_files import Secret
from rookfl.protocol.access import NewOperator, OperatorRole, OperatorStatus
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.storage.state import records
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView
from rookfl.tensors import compute_digest

OPERATOR_PREFIX = records.STATE_PREFIX + "operators/"
# Every node keeps a copy of all records, revoked ones included.
_MAX_NAME_COUNT = 1000
_HISTORY_LENGTH = 8


class Identity(NamedTuple):
    name: str
    role: OperatorRole
    token_digest: str | None = None


SHARED_IDENTITY = Identity(Secret.OPERATOR_TOKEN.value, "administrator")


class OperatorRecord(OperatorStatus, frozen=True):
    # Oldest first. Only the last is valid; the others identify late retries of their creation.
    token_digests: tuple[str, ...]
    # The idempotency keys of the most recent revocations.
    revocation_keys: tuple[str, ...]

    @property
    def status(self) -> OperatorStatus:
        return msgspec.convert(structs.asdict(self), OperatorStatus)

    @property
    def valid_digest(self) -> str | None:
        return self.token_digests[-1] if self.revoked_unix_time is None else None


def compute_token_digest(token: str) -> str:
    return compute_digest(token.encode(errors="surrogateescape"))


def get_operators(snapshot: Snapshot) -> dict[str, OperatorRecord]:
    return {
        key.removeprefix(OPERATOR_PREFIX): records.decode_record(value, OperatorRecord)
        for key, value in snapshot.values.items()
        if key.startswith(OPERATOR_PREFIX)
    }


def identify_operator(snapshot: Snapshot, token_digest: str) -> Identity:
    for record in get_operators(snapshot).values():
        if record.valid_digest == token_digest:
            return Identity(record.name, record.role, token_digest)
    raise RefusalError(ErrorCode.UNAUTHENTICATED, "the bearer token is unknown or revoked")


async def create_operator(view: ClusterView, request: NewOperator) -> None:
    """Repeating the call succeeds. A revoked name can be given a new token."""
    snapshot, name = await view.read(), request.name
    operators, digest = get_operators(snapshot), compute_token_digest(request.token)
    previous = operators.get(name)
    if previous and (previous.valid_digest, previous.role) == (digest, request.role):
        return
    if reason := _find_conflict(operators, name, digest):
        raise RefusalError(ErrorCode.INVALID_REQUEST, reason)
    digests, keys = (previous.token_digests, previous.revocation_keys) if previous else ((), ())
    digests = (*digests, digest)[-_HISTORY_LENGTH:]
    record = OperatorRecord(name, request.role, view.get_unix_time(), None, digests, keys)
    await _commit_record(view, snapshot, record)


async def revoke_operator(view: ClusterView, name: str, idempotency_key: str) -> None:
    snapshot = await view.read()
    if (record := get_operators(snapshot).get(name)) is None:
        raise RefusalError(ErrorCode.NOT_FOUND, f"there is no operator {name[:80]!r}")
    if record.valid_digest and idempotency_key not in record.revocation_keys:
        keys = (*record.revocation_keys, idempotency_key)[-_HISTORY_LENGTH:]
        record = structs.replace(
            record, revoked_unix_time=view.get_unix_time(), revocation_keys=keys
        )
        await _commit_record(view, snapshot, record)


def _find_conflict(operators: dict[str, OperatorRecord], name: str, digest: str) -> str | None:
    if name == SHARED_IDENTITY.name:
        return f"the name {name!r} is reserved for the shared token"
    if name in operators and operators[name].valid_digest:
        return f"operator {name!r} exists; revoke it first to change its token or role"
    if any(digest in record.token_digests for record in operators.values()):
        return "the token has been used before; generate a new one"
    if name not in operators and len(operators) >= _MAX_NAME_COUNT:
        return f"the cluster has the limit of {_MAX_NAME_COUNT} operator names; reuse a revoked one"
    return None


async def _commit_record(view: ClusterView, snapshot: Snapshot, record: OperatorRecord) -> None:
    key = OPERATOR_PREFIX + record.name
    snapshot = await view.commit(snapshot.get_expected(key), {key: record})
    if snapshot.values.get(key) != records.encode_record(record):
        raise UnavailableError(f"operator {record.name!r} changed meanwhile")
