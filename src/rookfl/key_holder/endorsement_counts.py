"""A key holder's only durable state: its counts, listed devices, budgets and past keys."""

import contextlib
import secrets
import shutil
import sqlite3
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from rookfl.core.masking.descriptor import Attempt
from rookfl.core.masking.noise_plans import NoisePlan
from rookfl.key_holder import budget_ledger, ledger_recovery
from rookfl.key_holder.budget_ledger import Participants, RepeatedDeviceError
from rookfl.node.key_holders.messages import LedgerKey, LedgerRecovery
from rookfl.protocol.errors import UnavailableError
from rookfl.system.serialization.hashing import hash_parts

DATABASE_FILE = "endorsements.sqlite"

_DAMAGE_MESSAGE = f"{DATABASE_FILE} is damaged; move it aside and restart the key holder"
_INITIAL_COUNT_KEY = b""
# A database may be copied 65,536 times before its counts exceed the protocol's 2**53.
_COUNT_INCREMENT = 2**36
_MAX_COUNT = 2**53
_MIN_FREE_BYTES = 2**20
# A list takes 5 bytes per device, and is stored once for each digest of its model.
_RETAINED_LIST_COUNT = 20_000
_DEVICE_TAG_SIZE = 4
_TAGS_DECODER = msgspec.msgpack.Decoder(frozenset[int])
# All statements are constant, so only a changed schema makes one fail with `SQLITE_ERROR`.
_DAMAGE_ERROR_CODES = sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_ERROR
_SELECT_TAGS = "SELECT CAST(tags AS BLOB) FROM device_lists WHERE model_digest = ?"
_INSERT_TAGS = "INSERT INTO device_lists VALUES (?, ?)"


class ListedDevices(NamedTuple):
    """The devices in the endorsed lists of one model, of any job and version."""

    # By each digest that identifies the model.
    tags: dict[str, frozenset[int]]

    @property
    def device_count(self) -> int:
        return max(map(len, self.tags.values()))

    def check_devices(self, device_ids: Collection[str]) -> None:
        """The difference of two sums with one device could be that device's update."""
        for digest, tags in self.tags.items():
            if tags and not tags.isdisjoint(_tag_devices(digest, device_ids)):
                raise RepeatedDeviceError(
                    "the device is in an earlier sum of the same model, and may be in only one"
                )


class EndorsementCounts:
    """A count starts at a random number.

    After the loss of the disk, every count therefore differs from those that were stated before.
    A copy of the database may lack endorsements, so its counts start anew too.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._is_damaged = False
        self._damage_marker = path.with_suffix(".damaged")
        with self._open_transaction() as database:
            database.execute(
                "CREATE TABLE IF NOT EXISTS counts (key BLOB PRIMARY KEY, count INTEGER NOT NULL)"
            )
            database.execute(
                "CREATE TABLE IF NOT EXISTS device_lists (model_digest TEXT, tags BLOB)"
            )
            database.execute(
                "CREATE INDEX IF NOT EXISTS lists_by_model ON device_lists (model_digest)"
            )
            database.execute("CREATE TABLE IF NOT EXISTS list_ends (last_row_id INTEGER)")
            _migrate_weight_lists(database)
            budget_ledger.create_tables(database)
            database.execute("CREATE TABLE IF NOT EXISTS file_ids (file_id TEXT)")
            file_id = _read_file_id(path)
            # A database of release 0.5.0 has no ID.
            is_copy = database.execute(
                "DELETE FROM file_ids WHERE file_id != ?", (file_id,)
            ).rowcount
            is_empty = not database.execute("SELECT 1 FROM counts LIMIT 1").fetchall()
            ledger_recovery.create_table(database, is_incomplete=is_empty or bool(is_copy))
            database.execute("DELETE FROM file_ids")
            database.execute("INSERT INTO file_ids VALUES (?)", (file_id,))
            database.execute(
                f"INSERT OR {'REPLACE' if is_copy else 'IGNORE'} INTO counts "
                "SELECT ?, IFNULL(MAX(count), 0) + ? FROM counts",
                (_INITIAL_COUNT_KEY, _COUNT_INCREMENT + secrets.randbelow(_COUNT_INCREMENT)),
            )
        if self._damage_marker.exists():
            self._verify_database()

    def check_health(self) -> None:
        """Raise `UnavailableError` if the next `increment_count` would probably fail."""
        with self._open_transaction() as database:
            query = "SELECT 1 FROM counts WHERE key = ? AND count BETWEEN 0 AND ?"
            rows = database.execute(query, (_INITIAL_COUNT_KEY, _MAX_COUNT)).fetchall()
            if self._is_damaged or not rows:
                raise UnavailableError(_DAMAGE_MESSAGE)
            # This changes no page, but fails if a damaged header has made the database read-only.
            database.execute("DELETE FROM counts WHERE 0")
            if shutil.disk_usage(self._path).free < _MIN_FREE_BYTES:
                raise UnavailableError("the disk of data_directory is full")

    def record_enrollment_keys(self, keys: list[str]) -> list[bytes]:
        """Store `keys`, and return the UTF-8 encoding of each other stored key, newest first."""
        current_keys = {key.encode() for key in keys}
        with self._open_transaction() as database:
            database.execute("CREATE TABLE IF NOT EXISTS enrollment_keys (key BLOB)")
            query = "SELECT key FROM enrollment_keys ORDER BY rowid DESC"
            stored_keys = [key for (key,) in database.execute(query)]
            for key in current_keys.difference(stored_keys):
                database.execute("INSERT INTO enrollment_keys VALUES (?)", (key,))
        return [key for key in stored_keys if key not in current_keys]

    def read_count(self, attempt: Attempt) -> int:
        with self._open_transaction() as database:
            return _select_count(database, attempt)

    def read_devices(self, model_digests: Iterable[str]) -> ListedDevices:
        with self._open_transaction() as database:
            return _select_devices(database, model_digests)

    def read_budget(self, job_id: str, noise: NoisePlan | None) -> tuple[int, Participants]:
        """Return the last index of the series of `noise`, and the devices that its sum excludes."""
        with self._open_transaction() as database:
            last_index = budget_ledger.select_last_index(database, job_id, noise)
            return last_index, budget_ledger.select_participants(database, job_id, noise)

    def read_recovery(self, own_index: int) -> LedgerRecovery | None:
        with self._open_transaction() as database:
            return ledger_recovery.select_recovery(database, own_index)

    def read_ledger_page(self, start_key: LedgerKey) -> ledger_recovery.PageContent:
        with self._open_transaction() as database:
            return ledger_recovery.select_page(database, start_key)

    def insert_ledger_page(self, peer_index: int, page: ledger_recovery.PageContent) -> None:
        with self._open_transaction() as database:
            ledger_recovery.insert_page(database, peer_index, page)

    def check_list(
        self,
        attempt: Attempt,
        model_digests: Collection[str],
        device_ids: Collection[str],
        noise: NoisePlan | None,
    ) -> None:
        """Raise the `MaskingError` that `increment_count` would."""
        with self._open_transaction() as database:
            _select_devices(database, model_digests).check_devices(device_ids)
            budget_ledger.check_sum(database, attempt.job_id, noise, device_ids)

    def increment_count(
        self,
        attempt: Attempt,
        expected_count: int,
        model_digests: Collection[str],
        device_ids: Collection[str],
        noise: NoisePlan | None = None,
    ) -> bool:
        """Store the list. Return True after the fsync, or False if `expected_count` is outdated.

        Raises `MaskingError`.
        """
        with self._open_transaction() as database:
            if _select_count(database, attempt) != expected_count:
                return False
            _select_devices(database, model_digests).check_devices(device_ids)
            budget_ledger.check_sum(database, attempt.job_id, noise, device_ids)
            budget_ledger.insert_sum(database, attempt.job_id, noise, device_ids)
            for digest in model_digests:
                _insert_tags(database, digest, _tag_devices(digest, device_ids))
            _delete_old_lists(database)
            database.execute(
                "REPLACE INTO counts VALUES (?, ?)", (_compute_key(attempt), expected_count + 1)
            )
        return True

    def _verify_database(self) -> None:
        """Keep reporting the damage that an earlier process found, unless every list is intact."""
        self._is_damaged = True
        with contextlib.suppress(UnavailableError), self._open_transaction() as database:
            if database.execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)]:
                return
            database.execute(f"EXPLAIN {_INSERT_TAGS}", (None, None)).fetchall()
            # The empty digest runs the query even if there is no list.
            for row in {("",), *database.execute("SELECT model_digest FROM device_lists")}:
                _select_devices(database, row)
            self._damage_marker.unlink()
            self._is_damaged = False

    @contextlib.contextmanager
    def _open_transaction(self) -> Iterator[sqlite3.Connection]:
        try:
            with contextlib.closing(sqlite3.connect(self._path, isolation_level=None)) as database:
                # With FULL, a power loss could bring back the journal and undo the commit.
                database.execute("PRAGMA synchronous = EXTRA")
                database.execute("BEGIN IMMEDIATE")
                yield database
                database.execute("COMMIT")
        except (OSError, sqlite3.Error, msgspec.DecodeError, UnicodeDecodeError) as error:
            # The low byte of an extended result code is the primary one.
            is_corrupt = getattr(error, "sqlite_errorcode", 0) & 0xFF in _DAMAGE_ERROR_CODES
            if is_corrupt or isinstance(error, msgspec.DecodeError | UnicodeDecodeError):
                # `check_health` runs too often to read every page itself.
                self._is_damaged = True
                with contextlib.suppress(OSError):
                    self._damage_marker.touch()
                raise UnavailableError(f"{_DAMAGE_MESSAGE} ({error})") from error
            raise UnavailableError(f"cannot use {DATABASE_FILE}: {error}") from error


def _select_count(database: sqlite3.Connection, attempt: Attempt) -> int:
    keys = _compute_key(attempt), _INITIAL_COUNT_KEY
    (count,) = database.execute(
        "SELECT MAX(count) FROM counts WHERE key IN (?, ?)", keys
    ).fetchone()
    return int(count)


def _select_devices(database: sqlite3.Connection, model_digests: Iterable[str]) -> ListedDevices:
    tags = dict.fromkeys(model_digests, frozenset[int]())
    for digest in tags:
        for (content,) in database.execute(_SELECT_TAGS, (digest,)):
            tags[digest] |= _TAGS_DECODER.decode(content or b"")
    return ListedDevices(tags)


def _insert_tags(database: sqlite3.Connection, digest: str, tags: Iterable[int]) -> None:
    database.execute(_INSERT_TAGS, (digest, msgspec.msgpack.encode(sorted(tags))))


def _delete_old_lists(database: sqlite3.Connection) -> None:
    """Call after each list. `list_ends` has its last row, since it has one row per digest."""
    insertion = database.execute("INSERT INTO list_ends SELECT MAX(rowid) FROM device_lists")
    expired = [(insertion.lastrowid or 0) - _RETAINED_LIST_COUNT]
    database.execute(
        "DELETE FROM device_lists "
        "WHERE rowid <= (SELECT last_row_id FROM list_ends WHERE rowid = ?)",
        expired,
    )
    database.execute("DELETE FROM list_ends WHERE rowid <= ?", expired)


def _migrate_weight_lists(database: sqlite3.Connection) -> None:
    """Before release 0.6.0, the table `lists` had each list's weights by device tag."""
    if database.execute("SELECT 1 FROM sqlite_master WHERE name = 'lists'").fetchall():
        query = "SELECT base_digest, CAST(weights AS BLOB) FROM lists ORDER BY rowid"
        for digest, content in database.execute(query):
            weights = msgspec.msgpack.decode(content or b"", type=dict[int, int])
            _insert_tags(database, digest, weights)
        database.execute("DROP TABLE lists")
        database.execute("DROP TABLE IF EXISTS histograms")


def _compute_key(attempt: Attempt) -> bytes:
    return hash_parts("subject", *attempt.subject)


def _tag_devices(digest: str, device_ids: Iterable[str]) -> set[int]:
    """The disk holds no device ID, and a device has another tag for each model."""
    return {
        int.from_bytes(hash_parts("device-tag", digest, key)[:_DEVICE_TAG_SIZE])
        for key in device_ids
    }


def _read_file_id(path: Path) -> str:
    """No copy keeps the change time of the marker file, which is never modified."""
    marker = path.with_suffix(".marker")
    if not marker.exists():
        marker.touch()
    return f"{path.stat().st_ino}/{marker.stat().st_ctime_ns}"
