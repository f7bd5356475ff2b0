"""Each job's noise budget, and the devices of its noised sums (journal/holder-noise.md).

The functions run inside a transaction of `EndorsementCounts`. Any two quorums share an honest
holder, so each rule that holds here holds for all released sums.
"""

import sqlite3
from collections.abc import Collection
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from rookfl.core.masking.descriptor import MaskingError
from rookfl.core.masking.noise_plans import NoisePlan
from rookfl.system.serialization.hashing import hash_parts

_TAG_DTYPE = np.dtype("<u8")
# It equals no budget, so the holder endorses no sum of that job ID.
_CONFLICTING_BUDGET = b"conflict"
# The holder's own record outweighs one other holder's, and only all three others replace it.
_OWN_VOTE_INDICES = -1, -2


class RepeatedDeviceError(MaskingError):
    """Neither the device nor the key holder is faulty."""


@dataclass(frozen=True, eq=False)
class Participants:
    """The devices that the participation limit excludes from one sum."""

    job_id: str
    sorted_tags: NDArray[np.uint64]

    def check_devices(self, device_ids: Collection[str]) -> None:
        tags, known = _tag_devices(self.job_id, device_ids), self.sorted_tags
        if (known.searchsorted(tags) < known.searchsorted(tags, "right")).any():
            raise RepeatedDeviceError("the device has reached the job's participation limit")


def create_tables(database: sqlite3.Connection) -> None:
    database.execute("CREATE TABLE IF NOT EXISTS budgets (job_id TEXT PRIMARY KEY, budget BLOB)")
    database.execute(
        "CREATE TABLE IF NOT EXISTS noised_lists (job_id TEXT, series_name TEXT, "
        "sum_index INTEGER, tags BLOB, PRIMARY KEY (job_id, series_name, sum_index))"
    )
    database.execute(
        "CREATE TABLE IF NOT EXISTS budget_votes (job_id TEXT, holder_index INTEGER, budget BLOB, "
        "PRIMARY KEY (job_id, holder_index))"
    )


def select_last_index(database: sqlite3.Connection, job_id: str, noise: NoisePlan | None) -> int:
    """Return the last used index of the series of `noise`, or 0.

    Raises `MaskingError` unless `noise` has the budget of the job's earlier sums, or both lack one.
    """
    row = database.execute("SELECT budget FROM budgets WHERE job_id = ?", (job_id,)).fetchone()
    if row and row[0] != (noise and noise.budget.encode()):
        raise MaskingError(
            f"job ID {job_id!r} has sums with {'another' if row[0] else 'no'} privacy budget, "
            "which is never replaced or refunded; create the job with another ID"
        )
    query = "SELECT MAX(sum_index) FROM noised_lists WHERE job_id = ? AND series_name = ?"
    return int(database.execute(query, (job_id, noise and noise.series_name)).fetchone()[0] or 0)


def select_participants(
    database: sqlite3.Connection, job_id: str, noise: NoisePlan | None
) -> Participants:
    rows = []
    if noise:
        rows = database.execute(
            "SELECT CAST(tags AS BLOB) FROM noised_lists "
            "WHERE job_id = ? AND (? OR series_name = ? AND sum_index > ?)",
            (job_id, noise.budget.is_exclusive, noise.series_name, _get_expired_index(noise)),
        ).fetchall()
    tags = np.frombuffer(b"".join(content for (content,) in rows), _TAG_DTYPE)
    return Participants(job_id, np.sort(tags))


def check_sum(
    database: sqlite3.Connection, job_id: str, noise: NoisePlan | None, device_ids: Collection[str]
) -> None:
    """Raise `MaskingError` unless the job's budget allows a sum of these devices with `noise`."""
    last_index = select_last_index(database, job_id, noise)
    if noise and noise.index <= last_index:
        # The difference of two sums with one index would have no noise.
        raise MaskingError(f"the noise has index {noise.index}; expected more than {last_index}")
    select_participants(database, job_id, noise).check_devices(device_ids)


def insert_sum(
    database: sqlite3.Connection, job_id: str, noise: NoisePlan | None, device_ids: Collection[str]
) -> None:
    """The caller has called `check_sum`. A job ID with an exact sum never gets a budget."""
    budget = noise and noise.budget.encode()
    database.execute("INSERT OR IGNORE INTO budgets VALUES (?, ?)", (job_id, budget))
    if noise is None:
        return
    key, tags = (job_id, noise.series_name), _tag_devices(job_id, device_ids)
    database.execute(
        "DELETE FROM noised_lists WHERE job_id = ? AND series_name = ? AND sum_index <= ?",
        (*key, _get_expired_index(noise)),
    )
    database.execute(
        "INSERT INTO noised_lists VALUES (?, ?, ?, ?)", (*key, noise.index, tags.tobytes())
    )


def merge_budget(
    database: sqlite3.Connection, job_id: str, peer_index: int, budget: bytes | None
) -> None:
    """Add another holder's record. The budget with the most votes is stored, and a tie has none.

    Three holders have the budget of a released sum. The fourth may have that of a lost attempt.
    """
    if not database.execute("SELECT 1 FROM budget_votes WHERE job_id = ?", (job_id,)).fetchall():
        database.executemany(
            "INSERT INTO budget_votes SELECT job_id, ?, budget FROM budgets WHERE job_id = ?",
            [(index, job_id) for index in _OWN_VOTE_INDICES],
        )
    database.execute("REPLACE INTO budget_votes VALUES (?, ?, ?)", (job_id, peer_index, budget))
    (winner, vote_count), *others = database.execute(
        "SELECT budget, COUNT(*) FROM budget_votes WHERE job_id = ? GROUP BY 1 ORDER BY 2 DESC",
        (job_id,),
    ).fetchall()
    is_tied = any(count == vote_count for _, count in others)
    row = job_id, _CONFLICTING_BUDGET if is_tied else winner
    database.execute("REPLACE INTO budgets VALUES (?, ?)", row)


def merge_list(
    database: sqlite3.Connection, job_id: str, series_name: str, sum_index: int, tags: bytes
) -> None:
    """Unite another holder's list with the stored one. They can differ if only one was released."""
    if len(tags) % _TAG_DTYPE.itemsize:
        raise MaskingError(f"tags has {len(tags)} bytes; expected a multiple of 8")
    key = job_id, series_name, sum_index
    (stored_tags,) = database.execute(
        "SELECT CAST(tags AS BLOB) FROM noised_lists "
        "WHERE job_id = ? AND series_name = ? AND sum_index = ?",
        key,
    ).fetchone() or (b"",)
    if stored_tags and stored_tags == tags:
        return
    if stored_tags:
        tags = np.unique(np.frombuffer(stored_tags + tags, _TAG_DTYPE)).tobytes()
    database.execute("REPLACE INTO noised_lists VALUES (?, ?, ?, ?)", (*key, tags))


def _get_expired_index(noise: NoisePlan) -> int:
    """Return the last index whose devices may be in the sum."""
    return noise.index - noise.series.separation


def _tag_devices(job_id: str, device_ids: Collection[str]) -> NDArray[np.uint64]:
    """Two devices with one tag share a limit, so a collision never weakens the guarantee."""
    size = _TAG_DTYPE.itemsize
    content = b"".join(hash_parts("participant", job_id, key)[:size] for key in device_ids)
    return np.frombuffer(content, _TAG_DTYPE)
