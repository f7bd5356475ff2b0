"""A device's check-in loop."""

import asyncio
import logging
import random
import time

import msgspec

from rookfl.client.device.downloads import DeviceDownloads
from rookfl.client.http.failover import (
    format_job_path,
)
from rookfl.client.http.responses import get_retry_time
from rookfl.client.training import TrainingFunction
from rookfl.protocol import device as wire
from rookfl.protocol.device import (
    Assignment,
    CheckIn,
    CheckInReply,
    Invitation,
    Pending,
)
from rookfl.protocol.errors import (
    RetryableError,
)
from rookfl.tensors.quantization import CODE_BITS

_logger = logging.getLogger(__name__)


class DeviceCheckIns(DeviceDownloads):
    async def wait_for_assignment(
        self,
        *,
        can_evaluate: bool = False,
        can_prefetch: bool = False,
        train: TrainingFunction | None = None,
    ) -> Assignment:
        """Check in at the times that the server asks for, until the reply is an assignment.

        With `can_prefetch`, each invitation and `train` are passed to `prepare_round`.
        """
        while True:
            if delay_seconds := max(0, self.next_check_in_time - time.monotonic()):
                _logger.info("job %s: the next check-in is in %.1f s", self.job_id, delay_seconds)
            await asyncio.sleep(delay_seconds)
            reply = await self.check_in(
                can_evaluate=can_evaluate,
                can_prefetch=can_prefetch,
                hold_seconds=wire.MAX_REQUESTED_HOLD_SECONDS,
            )
            if isinstance(reply, Assignment):
                return reply
            if isinstance(reply, Invitation):
                await self.prepare_round(reply, train)

    async def check_in(
        self, *, can_evaluate: bool = False, can_prefetch: bool = False, hold_seconds: float = 0.0
    ) -> CheckInReply:
        """Check in now, regardless of the last retry window.

        Only with `can_evaluate` may an assignment have `evaluated_models`, and only with
        `can_prefetch` may the reply be an `Invitation`. Without news, it takes `hold_seconds`.
        """
        state = self.prefetch_state if can_prefetch else None
        report = None
        if state:
            report = state.create_report(self._get_profile(state), self.interruption_rate)
        body = msgspec.json.encode(
            CheckIn(
                self.locale,
                self.link_class,
                self.highest_version,
                self.completed_round_id,
                self._list_encodings(),
                attributes=self.attributes,
                can_evaluate=can_evaluate,
                app_version=self._app_version or "",
                routed_round_ids=self.routed_round_ids,
                can_prefetch=can_prefetch,
                ready=report,
                prefetched_digest=state.digest if state else None,
                other_job_ids=tuple(self.other_jobs.functions),
                hold_seconds=hold_seconds,
            )
        )

        async def attempt_check_in(url: str) -> CheckInReply:
            reply = await self.check_in_sender.send_check_in(url, body, state is not None)
            if isinstance(reply, Assignment):
                if reply.job_id == self.job_id:
                    self._record_version(reply.model)
                self._assigned_at = time.monotonic()
            return reply

        path = format_job_path(wire.CHECK_IN_PATH, self.job_id)
        try:
            reply = await self._client.retry_request(
                path, attempt_check_in, self._retry_timeout_seconds, is_urgent=False
            )
        except RetryableError as error:
            self.next_check_in_time = get_retry_time(error)
            raise
        self.prefetch_state = self._prefetcher.apply_reply(state, reply)
        self.next_check_in_time = time.monotonic()
        if not isinstance(reply, Pending):
            self.next_check_in_time += random.uniform(
                reply.retry.min_seconds, reply.retry.max_seconds
            )
        return reply

    def _list_encodings(self) -> tuple[str, ...]:
        differences = [wire.DIFFERENCE_ENCODING] if self.accepts_differences else []
        masked = [wire.MASKED_ENCODING, wire.MASKED_EXACT_ENCODING] if self._secure else []
        return *CODE_BITS, *differences, *masked
