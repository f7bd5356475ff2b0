"""A key holder's only durable state: its endorsed lists by base version, and its past keys."""

import contextlib
import secrets
import shutil
import sqlite3
from collections import deque
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec

from rookfl.core.masking.descriptor import Attempt, MaskingError
from rookfl.core.masking.policy import HolderPolicy
from rookfl.key_holder.contribution_rules import ContributionRule
from rookfl.protocol.errors import UnavailableError
from rookfl.system.serialization.hashing import hash_parts

DATABASE_FILE = "endorsements.sqlite"

_DAMAGE_MESSAGE = f"{DATABASE_FILE} is damaged; move it aside and restart the key holder"
_INITIAL_COUNT_KEY = b""
# A database may be copied 65,536 times before its counts exceed the protocol's 2**53.
_COUNT_INCREMENT = 2**36
_MAX_COUNT = 2**53
_MIN_FREE_BYTES = 2**20
# A list takes about 8 bytes per device.
_RETAINED_LIST_COUNT = 10_000
# The search for a combination needs 8 bytes per list and distinct device.
_COMBINED_LIST_COUNT = 8
_DEVICE_TAG_SIZE = 4
_INTEGER_MAP_DECODER = msgspec.msgpack.Decoder(dict[int, int])
# All statements are constant, so only a changed schema makes one fail with `SQLITE_ERROR`.
_DAMAGE_ERROR_CODES = sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_ERROR
_SELECT_LISTS = (
    "SELECT weights, rule, norm_counts FROM lists LEFT JOIN histograms "
    "USING (descriptor_digest) WHERE base_digest = ? ORDER BY lists.rowid"
)
_INSERT_LIST = "INSERT INTO lists VALUES (?, ?, ?, ?)"


class ComparedList(NamedTuple):
    # By device ID.
    weights: Mapping[str, int]
    rule: ContributionRule = ContributionRule()
    # `EndorseList.tensor_digest`
    tensor_digest: str = ""
    descriptor_digest: bytes = b""


class EndorsementCounts:
    """A count starts at a random number.

    After the loss of the disk, every count therefore differs from those that were stated before.
    A copy of the database may lack endorsements, so its counts start anew too.
    """

    def __init__(self, path: Path, policy: HolderPolicy) -> None:
        self._path = path
        self._policy = policy
        self._is_damaged = False
        self._damage_marker = path.with_suffix(".damaged")
        with self._open_transaction() as database:
            database.execute(
                "CREATE TABLE IF NOT EXISTS counts (key BLOB PRIMARY KEY, count INTEGER NOT NULL)"
            )
            database.execute(
                "CREATE TABLE IF NOT EXISTS lists (base_digest TEXT, weights BLOB, rule BLOB)"
            )
            columns = database.execute("SELECT name FROM pragma_table_info('lists')").fetchall()
            if ("descriptor_digest",) not in columns:
                database.execute("ALTER TABLE lists ADD COLUMN descriptor_digest BLOB")
            database.execute(
                "CREATE TABLE IF NOT EXISTS histograms "
                "(descriptor_digest BLOB PRIMARY KEY, norm_counts BLOB)"
            )
            database.execute("CREATE INDEX IF NOT EXISTS lists_by_base ON lists (base_digest)")
            database.execute("CREATE TABLE IF NOT EXISTS file_ids (file_id TEXT)")
            file_id = _read_file_id(path)
            # A database of release 0.5.0 has no ID.
            is_copy = database.execute(
                "DELETE FROM file_ids WHERE file_id != ?", (file_id,)
            ).rowcount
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

    def record_enrollment_keys(self, keys: list[str]) -> set[bytes]:
        """Store `keys`, and return the UTF-8 encoding of each other key that was ever stored."""
        current_keys = {key.encode() for key in keys}
        with self._open_transaction() as database:
            database.execute("CREATE TABLE IF NOT EXISTS enrollment_keys (key BLOB)")
            stored_keys = {key for (key,) in database.execute("SELECT key FROM enrollment_keys")}
            for key in current_keys - stored_keys:
                database.execute("INSERT INTO enrollment_keys VALUES (?)", (key,))
        return stored_keys - current_keys

    def read_count(self, attempt: Attempt) -> int:
        with self._open_transaction() as database:
            return _select_count(database, attempt)

    def check_overlap(self, attempt: Attempt, compared: ComparedList) -> None:
        """Raise `MaskingError` if the list nearly repeats another."""
        with self._open_transaction() as database:
            for digest in _list_digests(attempt, compared):
                self._check_earlier_lists(database, digest, compared)

    def increment_count(
        self, attempt: Attempt, expected_count: int, compared: ComparedList
    ) -> bool:
        """Return True after the fsync, or False if the count is not `expected_count`.

        Raises like `check_overlap`, and otherwise stores the list.
        """
        with self._open_transaction() as database:
            if _select_count(database, attempt) != expected_count:
                return False
            for digest in _list_digests(attempt, compared):
                tagged_weights = self._check_earlier_lists(database, digest, compared)
                row = digest, *map(msgspec.msgpack.encode, (tagged_weights, compared.rule))
                database.execute(_INSERT_LIST, (*row, compared.descriptor_digest))
            database.execute(
                "DELETE FROM lists WHERE rowid <= last_insert_rowid() - ?", (_RETAINED_LIST_COUNT,)
            )
            database.execute(
                "REPLACE INTO counts VALUES (?, ?)", (_compute_key(attempt), expected_count + 1)
            )
        return True

    def store_norm_counts(self, descriptor_digest: bytes, norm_counts: Mapping[int, int]) -> None:
        """The histogram may precede this holder's endorsement, if the other three were faster."""
        with self._open_transaction() as database:
            row = descriptor_digest, msgspec.msgpack.encode(norm_counts)
            database.execute("INSERT OR IGNORE INTO histograms VALUES (?, ?)", row)
            database.execute(
                "DELETE FROM histograms WHERE rowid <= last_insert_rowid() - ?",
                (_RETAINED_LIST_COUNT,),
            )

    def _verify_database(self) -> None:
        """Keep reporting the damage that an earlier process found, unless every list is intact."""
        self._is_damaged = True
        with contextlib.suppress(UnavailableError), self._open_transaction() as database:
            if database.execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)]:
                return
            database.execute(f"EXPLAIN {_INSERT_LIST}", 4 * [None]).fetchall()
            # The empty digest runs the query even if there is no list.
            for (digest,) in {("",), *database.execute("SELECT base_digest FROM lists")}:
                for row in database.execute(_SELECT_LISTS, (digest,)):
                    _decode_list(*row)
            self._damage_marker.unlink()
            self._is_damaged = False

    def _check_earlier_lists(
        self, database: sqlite3.Connection, digest: str, compared: ComparedList
    ) -> dict[int, int]:
        """Return the weights by device tag.

        A rollback or another job can have the same model, so only its digest selects the lists.
        """
        policy, weights = self._policy, _tag_devices(digest, compared.weights)
        recent: deque[tuple[dict[int, int], bool]] = deque(maxlen=_COMBINED_LIST_COUNT)
        for row in database.execute(_SELECT_LISTS, (digest,)):
            earlier_weights, rule, counts = _decode_list(*row)
            if violation := policy.find_overlap_violation(earlier_weights, weights):
                raise MaskingError(violation)
            size = compared.rule.bound_difference_size(rule, counts, earlier_weights.values())
            is_repeatable = policy.can_hide_update(size)
            if not is_repeatable and (
                violation := policy.find_clipping_violation(earlier_weights, weights)
            ):
                raise MaskingError(violation)
            recent.append((earlier_weights, is_repeatable))
        recent_lists = [item for item, _ in recent]
        violation = policy.find_combination_violation(recent_lists, weights)
        repeatable_lists = [item for item, is_repeatable in recent if is_repeatable]
        if not (violation or policy.find_residual_violation(repeatable_lists, weights)):
            # A combination that cancels the weights would need a sum with another rule.
            violation = policy.find_residual_violation(recent_lists, weights)
        if violation:
            raise MaskingError(violation)
        return weights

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


def _decode_list(
    weights: bytes, rule: bytes, norm_counts: bytes | None
) -> tuple[dict[int, int], ContributionRule, dict[int, int]]:
    try:
        return (
            _INTEGER_MAP_DECODER.decode(weights),
            msgspec.msgpack.decode(rule, type=ContributionRule),
            _INTEGER_MAP_DECODER.decode(norm_counts) if norm_counts else {},
        )
    except TypeError as error:
        raise msgspec.DecodeError(f"a stored value is not a BLOB: {error}") from error


def _compute_key(attempt: Attempt) -> bytes:
    return hash_parts("subject", *attempt.subject)


def _list_digests(attempt: Attempt, compared: ComparedList) -> list[str]:
    """Devices verify only `base_digest`, so a `tensor_digest` never replaces it."""
    return sorted({attempt.base_digest, compared.tensor_digest or attempt.base_digest})


def _tag_devices(digest: str, weights: Mapping[str, int]) -> dict[int, int]:
    """The disk holds no device ID, and a device has another tag for each model."""
    return {
        int.from_bytes(hash_parts("device-tag", digest, key)[:_DEVICE_TAG_SIZE]): weight
        for key, weight in weights.items()
    }


def _read_file_id(path: Path) -> str:
    """No copy keeps the change time of the marker file, which is never modified."""
    marker = path.with_suffix(".marker")
    if not marker.exists():
        marker.touch()
    return f"{path.stat().st_ino}/{marker.stat().st_ctime_ns}"
