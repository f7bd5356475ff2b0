"""Tickets: signed permission for one device to report in one round. Opaque to devices."""

import hmac

import jwt
import msgspec
from msgspec import Struct

from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.protocol.tokens import load_signing_key


class Ticket(Struct, frozen=True):
    job_id: str
    round_id: int
    base_version: int
    base_digest: str
    pseudonym: str
    shard_index: int
    stratum: str
    correction_weight: int


def derive_key(key: bytes, purpose: str) -> bytes:
    return hmac.digest(key, purpose.encode(), "sha256")


def sign_ticket(job_key: bytes, ticket: Ticket) -> str:
    return jwt.encode(msgspec.structs.asdict(ticket), _get_ticket_key(job_key))


def verify_ticket(job_key: bytes, text: str) -> Ticket:
    try:
        claims = jwt.decode(text, _get_ticket_key(job_key))
    except (jwt.InvalidTokenError, UnicodeError) as error:
        message = f"the ticket was not issued for this job: {error}"
        raise RefusalError(ErrorCode.INVALID_TICKET, message) from error
    return msgspec.convert(claims, Ticket)


def _get_ticket_key(job_key: bytes) -> jwt.Key:
    return load_signing_key(derive_key(job_key, "ticket"))
