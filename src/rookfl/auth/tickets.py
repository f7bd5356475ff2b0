"""Tickets: signed permission for one device to report in one round. Opaque to devices."""

from collections.abc import Sequence
from functools import lru_cache

import msgspec
from msgspec import UNSET, Struct, UnsetType

from rookfl.auth import jws
from rookfl.auth.key_rings import compute_key_id
from rookfl.protocol.errors import ErrorCode, RefusalError


class ScoringClaims(Struct, frozen=True):
    check_id: int
    device_tag: str
    groups: tuple[str, ...]


class Ticket(Struct, frozen=True):
    job_id: str
    round_id: int
    base_version: int
    base_digest: str
    pseudonym: str
    shard_index: int
    stratum: str
    correction_weight: int
    # A `TimingClass`, under which aggregators record the update's arrival.
    timing_class: int = 0
    # In a secure round: that of the check-in, because the abort of an outlier has no app version.
    app_version: str | UnsetType = UNSET
    # Set if the device scores models for the regression guard. It then belongs to no round.
    scoring: ScoringClaims | UnsetType = UNSET


_TICKET_DECODER = msgspec.json.Decoder(Ticket)


def sign_ticket(ticket_keys: Sequence[bytes], ticket: Ticket) -> str:
    """`ticket_keys` are those of the ticket's job, the active one first."""
    return jws.sign_claims(ticket_keys[0], _create_header(ticket_keys[0]), ticket)


def verify_ticket(ticket_keys: Sequence[bytes], text: str) -> Ticket:
    named_keys = _select_named_keys(ticket_keys, text)
    try:
        return jws.verify_claims(named_keys or ticket_keys, text, _TICKET_DECODER)
    except jws.InvalidSignatureError as error:
        message = f"the ticket was not issued for this job: {error}"
        raise RefusalError(ErrorCode.INVALID_TICKET, message) from error


def parse_retired_ticket(ticket_keys: Sequence[bytes], text: str) -> Ticket | None:
    """Return the unverified claims of a well-formed ticket that names none of `ticket_keys`."""
    if _select_named_keys(ticket_keys, text):
        return None
    try:
        return jws.decode_unverified_claims(text, _TICKET_DECODER)
    except jws.InvalidSignatureError:
        return None


def _select_named_keys(ticket_keys: Sequence[bytes], text: str) -> list[bytes]:
    return [key for key in ticket_keys if text.startswith(_create_header(key).decode())]


@lru_cache(maxsize=256)
def _create_header(key: bytes) -> bytes:
    return jws.create_header(kid=compute_key_id(key))
