"""A node's view of the key holders, for its heartbeat and a coordinator's status pages.

A coordinator also starts the copies of the budget ledgers that a holder lacks.
"""

import asyncio
import logging

from rookfl.core.masking.descriptor import HOLDER_COUNT
from rookfl.node.key_holders.client import KeyHolderClient
from rookfl.node.key_holders.messages import HolderStatus
from rookfl.protocol.errors import ProtocolError, UnavailableError
from rookfl.protocol.operator import KeyHolderStatus

_POLL_SECONDS = 2.0

_logger = logging.getLogger(__name__)


class KeyHolderMonitor:
    def __init__(self, client: KeyHolderClient) -> None:
        self._client = client
        self._statuses: dict[int, KeyHolderStatus] = {}

    def list_statuses(self) -> list[KeyHolderStatus]:
        """Return them by holder index. A holder is absent until its first request has ended."""
        return [status for _, status in sorted(self._statuses.items())]

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for index in range(HOLDER_COUNT):
                tasks.create_task(self._poll_holder(index))

    async def _poll_holder(self, index: int) -> None:
        while True:
            if self._client.is_configured:
                status, previous = await self._fetch_status(index), self._statuses.get(index)
                if status.problem and not (previous and previous.problem == status.problem):
                    _logger.warning("%s is not ready: %s", status.name, status.problem)
                self._statuses[index] = status
            else:
                self._statuses.pop(index, None)
            await asyncio.sleep(_POLL_SECONDS)

    async def _fetch_status(self, index: int) -> KeyHolderStatus:
        address = self._client.connections[index].address
        try:
            status = await self._client.fetch_status(index)
        except ProtocolError as error:
            problem = str(error).removeprefix(f"{error.code}: ")
            return KeyHolderStatus(address.name, address.url, is_ready=False, problem=problem)
        ledger_problem = await self._copy_ledgers(status) if self._client.relays_ledgers else None
        problems = "; ".join(filter(None, [status.problem, ledger_problem]))
        return KeyHolderStatus(
            address.name,
            address.url,
            is_ready=not problems,
            problem=problems or None,
            public_key=status.signing_key.hex(),
        )

    async def _copy_ledgers(self, status: HolderStatus) -> str | None:
        """Return why the holder still refuses private jobs. The copies outlast this call."""
        name = self._client.connections[status.holder_index].address.name
        try:
            async with asyncio.timeout(_POLL_SECONDS):
                await self._client.ledger_relay.wait_for_copies(status)
        except TimeoutError:
            cause = f"{name} is still copying two budget ledgers"
        except UnavailableError as error:
            cause = error.message
        else:
            return None
        return f"{cause} (it serves no private job until it has them)"
