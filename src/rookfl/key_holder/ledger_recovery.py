"""Refills an empty or copied database's budget ledger from the other key holders.

Servers relay the pages, and can neither read nor forge them (journal/holder-noise.md). The
functions with a `database` run inside a transaction of `EndorsementCounts`.
"""

import logging
import secrets
import sqlite3
from typing import Annotated

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from msgspec import Meta, Struct

from rookfl.core.masking.descriptor import HOLDER_COUNT, MaskingError
from rookfl.core.masking.noise_plans import MAX_SUM_COUNT
from rookfl.key_holder import budget_ledger
from rookfl.key_holder.noise_source import derive_pair_secret
from rookfl.node.key_holders.config import KeyHolderConfig
from rookfl.node.key_holders.messages import (
    MAX_LEDGER_PAGE_SIZE,
    LedgerKey,
    LedgerPage,
    LedgerRecovery,
    ReadLedger,
)
from rookfl.system.serialization.hashing import hash_parts

_FIRST_KEY = "", "", -1
# A page is one transaction, for which endorsements wait. Its last list may exceed this size.
_PAGE_SIZE = MAX_LEDGER_PAGE_SIZE // 8
_MAX_ROW_COUNT = 1000
_NONCE_SIZE = 12

_logger = logging.getLogger(__name__)


class LedgerRow(Struct, frozen=True, array_like=True):
    job_id: str
    series_name: str
    # It is 0 for a job without a noised sum.
    sum_index: Annotated[int, Meta(ge=0, le=MAX_SUM_COUNT)]
    budget: bytes | None
    tags: bytes


class PageContent(Struct, frozen=True, array_like=True):
    # The rows are all that follow it, up to the last of them. An empty page ends the ledger.
    start_key: LedgerKey
    rows: list[LedgerRow]


class PageCipher:
    """Seals a page for one recovery of one pinned key holder."""

    def __init__(self, config: KeyHolderConfig, signing_key: Ed25519PrivateKey) -> None:
        self._signing_key = signing_key
        self._public_key = signing_key.public_key().public_bytes_raw()
        self.peer_indices = {
            bytes.fromhex(key): index
            for index, keys in enumerate(config.holder_keys)
            for key in keys
            if index != config.holder_index
        }

    def seal_page(self, request: ReadLedger, content: PageContent) -> LedgerPage:
        cipher, nonce = self._create_cipher(request.recipient_key), secrets.token_bytes(_NONCE_SIZE)
        context = self._public_key + request.recovery_id
        sealed = cipher.encrypt(nonce, msgspec.msgpack.encode(content), context)
        return LedgerPage(self._public_key, nonce + sealed)

    def open_page(self, page: LedgerPage, recovery_id: bytes) -> PageContent:
        cipher, context = self._create_cipher(page.sender_key), page.sender_key + recovery_id
        try:
            content = cipher.decrypt(
                page.content[:_NONCE_SIZE], page.content[_NONCE_SIZE:], context
            )
            return msgspec.msgpack.decode(content, type=PageContent)
        except (InvalidTag, ValueError) as error:
            raise MaskingError("the ledger page is invalid, or for another recovery_id") from error

    def _create_cipher(self, peer_key: bytes) -> ChaCha20Poly1305:
        if peer_key not in self.peer_indices:
            raise MaskingError(f"{peer_key.hex()} is no other key holder's key in holder_keys")
        secret = derive_pair_secret(self._signing_key, peer_key)
        return ChaCha20Poly1305(hash_parts("ledger-page", secret))


def create_table(database: sqlite3.Connection, is_incomplete: bool) -> None:
    """A row has the progress with one key holder, and is deleted after that holder's last page."""
    database.execute(
        "CREATE TABLE IF NOT EXISTS ledger_recovery (holder_index INTEGER PRIMARY KEY, "
        "recovery_id BLOB, job_id TEXT, series_name TEXT, sum_index INTEGER)"
    )
    if is_incomplete:
        database.execute("DELETE FROM budget_votes")
        recovery_id = secrets.token_bytes(16)
        database.executemany(
            "REPLACE INTO ledger_recovery VALUES (?, ?, ?, ?, ?)",
            [(index, recovery_id, *_FIRST_KEY) for index in range(HOLDER_COUNT)],
        )


def select_recovery(database: sqlite3.Connection, own_index: int) -> LedgerRecovery | None:
    query = (
        "SELECT holder_index, recovery_id, job_id, series_name, sum_index FROM ledger_recovery "
        "WHERE holder_index != ?"
    )
    rows = database.execute(query, (own_index,)).fetchall()
    return LedgerRecovery(rows[0][1], {row[0]: row[2:] for row in rows}) if rows else None


def select_page(database: sqlite3.Connection, start_key: LedgerKey) -> PageContent:
    query = (
        "SELECT job_id, IFNULL(series_name, '') AS name, IFNULL(sum_index, 0) AS number, budget, "
        "noised_lists.rowid FROM budgets LEFT JOIN noised_lists USING (job_id) "
        "WHERE (job_id, name, number) > (?, ?, ?) ORDER BY job_id, name, number LIMIT ?"
    )
    rows, size = [], 0
    keys = database.execute(query, (*start_key, _MAX_ROW_COUNT)).fetchall()
    for job_id, series_name, sum_index, budget, row_id in keys:
        query = "SELECT CAST(tags AS BLOB) FROM noised_lists WHERE rowid = ?"
        (tags,) = database.execute(query, (row_id,)).fetchone() or (b"",)
        rows.append(row := LedgerRow(job_id, series_name, sum_index, budget, tags))
        if (size := size + len(msgspec.msgpack.encode(row))) >= _PAGE_SIZE:
            break
    return PageContent(start_key, rows)


def insert_page(database: sqlite3.Connection, peer_index: int, page: PageContent) -> None:
    """Ignore a page that is not the next one, since several coordinators relay them."""
    query = "SELECT job_id, series_name, sum_index FROM ledger_recovery WHERE holder_index = ?"
    if database.execute(query, (peer_index,)).fetchone() != page.start_key:
        return
    for row in page.rows:
        budget_ledger.merge_budget(database, row.job_id, peer_index, row.budget)
        if row.sum_index:
            budget_ledger.merge_list(database, row.job_id, row.series_name, row.sum_index, row.tags)
    if page.rows:
        last = page.rows[-1]
        database.execute(
            "UPDATE ledger_recovery SET job_id = ?, series_name = ?, sum_index = ? "
            "WHERE holder_index = ?",
            (last.job_id, last.series_name, last.sum_index, peer_index),
        )
    else:
        database.execute("DELETE FROM ledger_recovery WHERE holder_index = ?", (peer_index,))
        _logger.info("copied the budget ledger of key holder %d", peer_index)
