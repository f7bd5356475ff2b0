"""Relays the other key holders' budget ledgers to one that lacks them (journal/holder-noise.md)."""

import asyncio
import logging
from collections.abc import Sequence

from msgspec.msgpack import Decoder

from rookfl.node.key_holders import messages
from rookfl.node.key_holders.connection import HolderConnection
from rookfl.protocol.errors import ProtocolError, UnavailableError

_PAGE_SECONDS = 10.0
_PAGE_DECODER = Decoder(messages.LedgerPage)
_RECOVERY_DECODER: Decoder[messages.LedgerRecovery | None] = Decoder(messages.LedgerRecovery | None)

_logger = logging.getLogger(__name__)


class LedgerRelay:
    """A copy runs in a task of its own, so it outlasts the attempt that has waited for it."""

    def __init__(self, connections: Sequence[HolderConnection]) -> None:
        self._connections = connections
        # By the indices of the recipient and the sender. The result is the cause of a failure.
        self._tasks: dict[tuple[int, int], asyncio.Task[str | None]] = {}

    def _start_copies(self, status: messages.HolderStatus) -> list[asyncio.Task[str | None]]:
        """Return a task for each ledger that the holder of `status` lacks."""
        senders = status.ledger_recovery.start_keys if status.ledger_recovery else {}
        keys = [(status.holder_index, sender_index) for sender_index in senders]
        for key in keys:
            if key not in self._tasks or self._tasks[key].done():
                self._tasks[key] = asyncio.create_task(self._copy_ledger(status, key[1]))
        return [self._tasks[key] for key in keys]

    async def wait_for_copies(self, status: messages.HolderStatus) -> None:
        """Return once the holder of `status` accepts noised sums, or raise `UnavailableError`."""
        pending = set(self._start_copies(status))
        causes: list[str] = []
        while len(pending) + len(causes) > messages.MAX_MISSING_LEDGER_COUNT:
            if not pending:
                name = self._connections[status.holder_index].address.name
                raise UnavailableError(
                    f"{name} cannot copy two budget ledgers: {'; '.join(sorted(causes))}"
                )
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            causes += [cause for task in done if (cause := task.result())]

    def cancel_copies(self) -> None:
        for task in self._tasks.values():
            task.cancel()

    async def _copy_ledger(self, status: messages.HolderStatus, sender_index: int) -> str | None:
        recipient, recovery = self._connections[status.holder_index], status.ledger_recovery
        try:
            while recovery and (start_key := recovery.start_keys.get(sender_index)):
                request = messages.ReadLedger(status.signing_key, recovery.recovery_id, start_key)
                page = await self._connections[sender_index].send_request(
                    request, _PAGE_DECODER, _PAGE_SECONDS, messages.MAX_LEDGER_PAGE_SIZE
                )
                recovery = await recipient.send_request(
                    messages.ImportLedger(page), _RECOVERY_DECODER, _PAGE_SECONDS
                )
                if recovery and recovery.start_keys.get(sender_index) == start_key:
                    raise UnavailableError(f"{recipient.address.name} has ignored a ledger page")
        except ProtocolError as error:
            _logger.debug("cannot copy a budget ledger to %s: %s", recipient.address.name, error)
            return error.message
        return None
