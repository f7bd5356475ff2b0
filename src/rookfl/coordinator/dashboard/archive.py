"""A coordinator's SQLite database of ended attempts (journal/attempt-history.md)."""

import contextlib
import logging
import secrets
import sqlite3
import threading
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
from msgspec import Struct

from rookfl.core.records.rounds import Phase, Round
from rookfl.node.monitoring.activity import Attempt, Event, merge_attempts
from rookfl.node.peers.control import GetAttempts
from rookfl.protocol.errors import UnavailableError

logger = logging.getLogger(__name__)

ARCHIVE_FILE = "attempts.sqlite3"
BATCH_SIZE = 200
# Per job. This is 15 months at one attempt in 40 s.
RETAINED_ROUND_COUNT = 1_000_000

_SCHEMA = """
PRAGMA auto_vacuum = FULL;
PRAGMA journal_mode = WAL;
PRAGMA wal_autocheckpoint = 100;
PRAGMA journal_size_limit = 1000000;
BEGIN;
CREATE TABLE IF NOT EXISTS identity (archive_id TEXT);
CREATE TABLE IF NOT EXISTS cursors (node_name TEXT PRIMARY KEY, archive_id TEXT, sequence INTEGER);
CREATE TABLE IF NOT EXISTS attempts (
    sequence INTEGER PRIMARY KEY AUTOINCREMENT,
    job_id TEXT, round_id INTEGER, phase TEXT, content BLOB, UNIQUE (job_id, round_id)
);
CREATE INDEX IF NOT EXISTS attempts_by_phase ON attempts (job_id, phase, round_id);
COMMIT;
"""


class AttemptRecord(Struct, frozen=True):
    job_id: str
    round: Round
    counts: Attempt
    events: dict[str, Event]


class RecordBatch(Struct, frozen=True):
    """The reply to `GetAttempts`."""

    records: list[AttemptRecord]
    next_request: GetAttempts


def merge_records(first: AttemptRecord, second: AttemptRecord) -> AttemptRecord:
    """Merging is idempotent and independent of order, so all coordinators converge."""
    older, newer = sorted(
        (first, second),
        key=lambda record: (record.round.ended_unix_time or 0, repr(record.round)),
    )
    if older.round.opened_at != newer.round.opened_at:
        # After a loss of etcd's data, a new job can repeat the round IDs of an earlier one.
        return newer
    items = [*first.events.items(), *second.events.items()]
    events = dict(sorted(items, key=lambda item: -item[1].cluster_time))
    counts = merge_attempts(first.counts, second.counts)
    return AttemptRecord(newer.job_id, newer.round, counts, events)


class AttemptArchive:
    """Methods block, are thread-safe, and raise `UnavailableError`."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = threading.RLock()
        self._connection: sqlite3.Connection | None = None

    def close(self) -> None:
        with self._lock:
            if self._connection:
                self._connection.close()
            self._connection = None

    def write_records(self, records: Iterable[AttemptRecord]) -> None:
        with self._begin_transaction() as connection:
            for record in records:
                _write_record(connection, record)

    def read_records(
        self, job_id: str, before_round_id: int, count: int, phase: Phase | None = None
    ) -> list[AttemptRecord]:
        """Return the last `count` attempts below `before_round_id`, newest first."""
        condition = "AND phase = :phase" if phase else ""
        with self._begin_transaction() as connection:
            rows = connection.execute(
                "SELECT content FROM attempts WHERE job_id = :job_id AND round_id < :before "
                f"{condition} ORDER BY round_id DESC LIMIT :count",
                {"job_id": job_id, "before": before_round_id, "phase": phase, "count": count},
            )
            return [_decode_record(content) for (content,) in rows]

    def list_job_ids(self) -> list[str]:
        with self._begin_transaction() as connection:
            return [row[0] for row in connection.execute("SELECT DISTINCT job_id FROM attempts")]

    def delete_records(self, job_id: str, last_round_id: int) -> None:
        with self._begin_transaction() as connection:
            _delete_records(connection, job_id, last_round_id)

    def read_batch(self, request: GetAttempts) -> RecordBatch:
        """Return the next records that the requesting peer has not fetched."""
        with self._begin_transaction() as connection:
            (archive_id,) = connection.execute("SELECT archive_id FROM identity").fetchone()
            sequence = request.sequence if request.archive_id == archive_id else 0
            rows = connection.execute(
                "SELECT sequence, content FROM attempts WHERE sequence > ? ORDER BY 1 LIMIT ?",
                (sequence, BATCH_SIZE),
            ).fetchall()
            next_request = GetAttempts(archive_id, rows[-1][0] if rows else sequence)
            return RecordBatch([_decode_record(content) for _, content in rows], next_request)

    def read_cursor(self, node_name: str) -> GetAttempts:
        with self._begin_transaction() as connection:
            query = "SELECT archive_id, sequence FROM cursors WHERE node_name = ?"
            return GetAttempts(*connection.execute(query, (node_name,)).fetchone() or ("", 0))

    def write_batch(self, node_name: str, batch: RecordBatch) -> None:
        with self._begin_transaction() as connection:
            for record in batch.records:
                _write_record(connection, record)
            cursor = node_name, batch.next_request.archive_id, batch.next_request.sequence
            connection.execute("REPLACE INTO cursors VALUES (?, ?, ?)", cursor)

    @contextlib.contextmanager
    def _begin_transaction(self) -> Iterator[sqlite3.Connection]:
        with self._lock:
            try:
                with self._connection or self._open_database() as connection:
                    yield connection
            except (sqlite3.DatabaseError, zlib.error, msgspec.DecodeError) as error:
                self.close()
                # An `OperationalError`, such as a full disk, leaves the content intact.
                if not isinstance(error, sqlite3.OperationalError):
                    logger.error("replacing %s, which is corrupt: %s", self._path, error)
                    with contextlib.suppress(OSError):
                        self._path.replace(self._path.with_suffix(".corrupt"))
                raise UnavailableError(f"cannot use {self._path.name}: {error}") from error

    def _open_database(self) -> sqlite3.Connection:
        self._connection = sqlite3.connect(self._path, check_same_thread=False)
        with self._connection as connection:
            connection.executescript(_SCHEMA)
            connection.execute(
                "INSERT INTO identity SELECT ? WHERE NOT EXISTS (SELECT 1 FROM identity)",
                (secrets.token_hex(16),),
            )
        return connection


def _write_record(connection: sqlite3.Connection, record: AttemptRecord) -> None:
    key = record.job_id, record.round.round_id
    query = "SELECT content FROM attempts WHERE job_id = ? AND round_id = ?"
    if row := connection.execute(query, key).fetchone():
        stored = _decode_record(row[0])
        # An unchanged row keeps its sequence, or the peers would exchange it forever.
        if (record := merge_records(stored, record)) == stored:
            return
    connection.execute(
        "REPLACE INTO attempts (job_id, round_id, phase, content) VALUES (?, ?, ?, ?)",
        (*key, record.round.phase, zlib.compress(msgspec.msgpack.encode(record))),
    )
    _delete_records(connection, record.job_id, record.round.round_id - RETAINED_ROUND_COUNT)


def _delete_records(connection: sqlite3.Connection, job_id: str, last_round_id: int) -> None:
    query = "DELETE FROM attempts WHERE job_id = ? AND round_id <= ?"
    connection.execute(query, (job_id, last_round_id))


def _decode_record(content: bytes) -> AttemptRecord:
    return msgspec.msgpack.decode(zlib.decompress(content), type=AttemptRecord)
