"""Adds an audit entry to each transaction of an operator's request (journal/access-control.md).

A transaction compares the records that it changes, so it has their old and new values, and a
command needs no code of its own to be audited. It must commit from the request's own task.
"""

import dataclasses
from collections.abc import Callable, Mapping

from msgspec import structs

from rookfl.coordinator.access.operators import (
    OPERATOR_PREFIX,
    Identity,
    OperatorRecord,
    identify_operator,
)
from rookfl.core.rounds.audit import compute_difference, get_audited_fields
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.nodes import Node
from rookfl.protocol.access import AuditEntry, AuditPrune
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state import audit
from rookfl.storage.state.audit import HEAD_KEY, AuditHead
from rookfl.storage.state.job_records import load_job, parse_job_id
from rookfl.storage.state.records import (
    JOB_PREFIX,
    NODE_PREFIX,
    decode_record,
    encode_record,
)
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView, TransactionRunner
from rookfl.system.serialization.unknown_fields import Fields, export_fields

MAX_LOG_SIZE = 64 * 2**20
# A trainer who fills the log must not prevent a revocation or a withdrawal.
_ADMINISTRATOR_RESERVE_SIZE = 16 * 2**20
_MAX_ATTEMPT_COUNT = 10
# No operator's name has a space.
_GUARD_NAME = "regression guard"

# By key prefix: the fields of a stored value that the log shows.
_DECODERS: dict[str, Callable[[bytes], Fields]] = {
    NODE_PREFIX: lambda value: export_fields(decode_record(value, Node)),
    OPERATOR_PREFIX: lambda value: structs.asdict(decode_record(value, OperatorRecord).status),
    HEAD_KEY: lambda value: {"first_sequence": decode_record(value, AuditHead).first_sequence},
}


@dataclasses.dataclass(frozen=True)
class AuditedRequest:
    view: ClusterView
    identity: Identity
    action: str
    # The job in the request's path. Its transactions may also update the pins of other jobs.
    job_id: str | None
    idempotency_key: str | None

    async def commit_writes(self, writes: Transaction, run: TransactionRunner) -> Snapshot:
        """A `CommitInterceptor`. It retries while only other entries precede this one."""
        snapshot, subject = self.view.snapshot, self._find_subject(writes)
        if subject is None:
            return await run(writes)
        keys = snapshot.get_expected("".join(subject)).keys() & writes.expected
        for _ in range(_MAX_ATTEMPT_COUNT):
            previous_head = audit.get_head(snapshot)
            snapshot = await run(self._add_entry(writes, snapshot, *subject))
            # An applied transaction changes one of `keys`, which also makes a repetition fail.
            has_changed = any(snapshot.values.get(key) != writes.expected[key] for key in keys)
            if has_changed or audit.get_head(snapshot) == previous_head:
                break
        return snapshot

    def _find_subject(self, writes: Transaction) -> tuple[str, str] | None:
        """Return the prefix and the name of the audited record that `writes` changes."""
        subjects = [
            (prefix, parse_job_id(key) if prefix == JOB_PREFIX else key.removeprefix(prefix))
            for key in (*writes.puts, *writes.delete_keys)
            for prefix in (JOB_PREFIX, *_DECODERS)
            if key.startswith(prefix)
        ]
        # A deletion first removes the references of other jobs, in transactions of their own.
        return next((item for item in subjects if self.job_id in (None, item[1])), None)

    def _add_entry(
        self, writes: Transaction, snapshot: Snapshot, prefix: str, name: str
    ) -> Transaction:
        # A revocation changes the head, so no request that began before it commits after it.
        if self.identity.token_digest:
            identify_operator(snapshot, self.identity.token_digest)
        if pruned_head := writes.puts.get(HEAD_KEY):
            head = decode_record(pruned_head, AuditHead)
        else:
            head = audit.get_head(snapshot)
            self._check_capacity(head)
        before, after = compute_difference(
            *(_decode_subject(values, prefix, name) for values in (writes.expected, writes.puts))
        )
        entry = AuditEntry(
            sequence=head.last_sequence + 1,
            unix_time=self.view.get_unix_time(),
            operator=self.identity.name,
            role=self.identity.role,
            action=self.action,
            subject=name,
            idempotency_key=self.idempotency_key,
            before=before,
            after=after,
        )
        puts = audit.prepare_append(head, entry)
        return dataclasses.replace(
            writes,
            expected={**snapshot.get_expected(HEAD_KEY), **writes.expected},
            puts={**writes.puts, **{key: encode_record(item) for key, item in puts.items()}},
        )

    def _check_capacity(self, head: AuditHead) -> None:
        limit = MAX_LOG_SIZE + _ADMINISTRATOR_RESERVE_SIZE * (self.identity.role == "administrator")
        if head.size >= limit:
            raise RefusalError(
                ErrorCode.INVALID_REQUEST,
                f"the audit log has {head.size} bytes, and the limit is {limit}; "
                "an administrator must run `rookfl audit archive`",
            )


def _decode_subject(values: Mapping[str, bytes | None], prefix: str, name: str) -> Fields:
    if not (value := values.get(prefix + name)):
        return {}
    if prefix == JOB_PREFIX:
        return get_audited_fields(load_job(values, name))
    return _DECODERS[prefix](value)


def prepare_guard_entry(
    snapshot: Snapshot, before: Job, after: Job, unix_time: float
) -> dict[str, object]:
    """Return the writes that record a pause by the guard. They must compare `HEAD_KEY`."""
    regression = after.regression
    if not regression or (before.requested_state, after.requested_state) != ("running", "paused"):
        return {}
    head = audit.get_head(snapshot)
    # Viewers read the log, so it has no metric values.
    changes = {"state": after.state, "regression": regression.summary}
    entry = AuditEntry(
        head.last_sequence + 1,
        unix_time,
        _GUARD_NAME,
        "trainer",
        "job.pause",
        after.job_id,
        None,
        {"state": before.state},
        changes,
    )
    return audit.prepare_append(head, entry)


async def prune_entries(view: ClusterView, request: AuditPrune) -> None:
    snapshot, sequence = await view.read(), request.before_sequence
    head = audit.get_head(snapshot)
    if request.log_id != head.log_id or sequence > head.last_sequence + 1:
        raise RefusalError(
            ErrorCode.INVALID_REQUEST,
            f"expected log_id {head.log_id!r} and a before_sequence of at most "
            f"{head.last_sequence + 1}, got {request.log_id[:80]!r} and {sequence}",
        )
    if sequence <= head.first_sequence:
        return
    offset = head.end_offset
    if sequence <= head.last_sequence:
        offset = (await audit.read_entries(view.store, sequence, sequence + 1))[0].offset
    head = structs.replace(head, first_sequence=sequence, start_offset=offset)
    snapshot = await view.commit(
        snapshot.get_expected(HEAD_KEY), {HEAD_KEY: head}, audit.list_prefixes_before(sequence)
    )
    if audit.get_head(snapshot).first_sequence < sequence:
        raise UnavailableError("the audit log changed meanwhile")
