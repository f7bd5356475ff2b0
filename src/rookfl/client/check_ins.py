"""One attempt of a check-in, and the backoff with which devices end an overload."""

import math
import random
import time
from typing import cast

from rookfl.client.http.failover import FailoverClient
from rookfl.client.http.outages import DeadNodeError
from rookfl.client.http.responses import ThrottledError
from rookfl.client.http.transport import HandshakeClosedError, TransportError
from rookfl.protocol import device as wire
from rookfl.protocol.device import CheckInReply

# A candidate's check-in is held on purpose, and thousands of candidates must not probe meanwhile.
_CHECK_IN_STALL_SECONDS = wire.CANDIDATE_HOLD_SECONDS + 0.25
# A connection that fails after this long has timed out, and a faster failure costs a server little.
_MIN_TIMEOUT_SECONDS = 2.0
# The delay after a timeout doubles between these bounds. An overloaded server cannot refuse a
# device before the TLS handshake, which is most of its cost, so only the devices can end a storm.
_MIN_OVERLOAD_BACKOFF_SECONDS = 5.0
_MAX_OVERLOAD_BACKOFF_SECONDS = 300.0
# The first bound for a device that no round expects, once a server has refused its handshake. A
# full link loses the refusal, so a first contact's second timeout counts as one. Shorter delays
# multiply a storm's connections (journal/overload-control.md).
_REFUSED_BACKOFF_SECONDS = 120.0
# A round waits for an invited device.
_MAX_INVITED_BACKOFF_SECONDS = 10.0
# A candidate may be invited for this long. A member that must check in again this soon belongs to
# a small fleet, whose rounds need it. Without a reply for this long, a check-in is a first contact.
_AWAITED_SECONDS = 60.0
# msgspec accepts unions, which `type[T]` cannot express.
_CHECK_IN_REPLY_TYPE = cast(type[CheckInReply], CheckInReply)


class CheckInSender:
    __slots__ = ("_client", "allows_hold", "awaited_until", "backoff_seconds", "replied_at")

    def __init__(self, client: FailoverClient) -> None:
        self._client = client
        # Until this monotonic time, the backoff is bounded as for an invited device.
        self.awaited_until = -math.inf
        # The monotonic time of the last reply.
        self.replied_at = -math.inf
        # The longest delay after the next check-in that times out. A reply resets it.
        self.backoff_seconds = 0.0
        # False from a timeout until the wait ends, because a proxy may buffer held responses.
        self.allows_hold = True

    async def send_check_in(self, url: str, body: bytes, is_invited: bool) -> CheckInReply:
        headers = {"Content-Type": "application/json"}
        # In a storm every check-in stalls, and probes would take half of the TLS handshakes.
        stall_seconds = math.inf if self.backoff_seconds else _CHECK_IN_STALL_SECONDS
        started_at = time.monotonic()

        def record_head() -> None:
            """Until its body ends, a held response stands for `pending`."""
            self.backoff_seconds, self.replied_at = 0.0, time.monotonic()
            self.awaited_until = self.replied_at + _AWAITED_SECONDS

        try:
            reply = await self._client.send_message(
                "POST", url, _CHECK_IN_REPLY_TYPE, headers, body, stall_seconds, record_head
            )
        except TransportError as error:
            is_timeout = time.monotonic() - started_at >= _MIN_TIMEOUT_SECONDS
            if is_timeout and not isinstance(error, DeadNodeError):
                self.allows_hold = False
                is_first_contact = started_at >= self.replied_at + _AWAITED_SECONDS
                if is_invited or started_at < self.awaited_until:
                    self.backoff_seconds = min(self.backoff_seconds, _MAX_INVITED_BACKOFF_SECONDS)
                elif isinstance(error, HandshakeClosedError) or (
                    is_first_contact and self.backoff_seconds
                ):
                    self.backoff_seconds = max(self.backoff_seconds, _REFUSED_BACKOFF_SECONDS)
                self._increase_backoff(error)
            raise
        self.replied_at = time.monotonic()
        self.allows_hold |= isinstance(reply, wire.Assignment | wire.Rejection)
        # A redirect lasts for one round, so a node that has recovered gets its devices back.
        if isinstance(reply, wire.Rejection):
            self._client.preferred_origin = None
            self.awaited_until = -math.inf
        else:
            self._client.prefer_origin(url)
            self.awaited_until = time.monotonic() + _AWAITED_SECONDS
        return reply

    def _increase_backoff(self, error: TransportError) -> None:
        """Raise `ThrottledError`, except for the first timeout, which one dead node explains."""
        backoff_seconds = self.backoff_seconds
        self.backoff_seconds = min(
            2 * backoff_seconds or _MIN_OVERLOAD_BACKOFF_SECONDS, _MAX_OVERLOAD_BACKOFF_SECONDS
        )
        if backoff_seconds:
            raise ThrottledError(error, random.uniform(0, backoff_seconds)) from error
