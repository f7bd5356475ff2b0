"""A device's check-in loop."""

import asyncio
import contextlib
import logging
import random
import time
from typing import cast

import msgspec

from rookfl.client.device.downloads import DeviceDownloads
from rookfl.client.http.failover import (
    format_job_path,
)
from rookfl.client.http.responses import get_retry_time, read_message
from rookfl.client.slots import SlotState, apply_rate, find_slot_time, find_wake_time
from rookfl.client.training import TrainingFunction
from rookfl.core.devices.slots import PUNCTUAL_SECONDS, SLOT_LIFETIME_SECONDS
from rookfl.protocol import device as wire
from rookfl.protocol.device import (
    Assignment,
    CheckIn,
    CheckInReply,
    Invitation,
    Pending,
    Rejection,
    SlotRate,
)
from rookfl.protocol.errors import (
    ProtocolError,
    RetryableError,
)
from rookfl.tensors.quantization import CODE_BITS

# msgspec accepts unions, which `type[T]` cannot express.
_RATE_TYPE = cast(type[SlotRate | None], SlotRate | None)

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
            if delay_seconds := max(0, self.get_wake_time() - time.monotonic()):
                _logger.info("job %s: the next check-in is in %.1f s", self.job_id, delay_seconds)
            await asyncio.sleep(delay_seconds)
            if not await self.confirm_slot():
                continue
            reply = await self.check_in(
                can_evaluate=can_evaluate,
                can_prefetch=can_prefetch,
                hold_seconds=wire.MAX_REQUESTED_HOLD_SECONDS,
            )
            if isinstance(reply, Assignment):
                return reply
            if isinstance(reply, Invitation):
                await self.prepare_round(reply, train)

    def get_wake_time(self) -> float:
        """Return the monotonic time at which to call `confirm_slot`."""
        state, now = self._get_slot_state()
        if state is None:
            is_current = self._retry_job_ids in (None, self.named_job_ids)
            return self.next_check_in_time if is_current else time.monotonic()
        return time.monotonic() + min(find_wake_time(item, now) for item in state.schedules) - now

    async def confirm_slot(self) -> bool:
        """Return whether to check in now. It reads the jobs' rates if a CDN has them."""
        state, now = self._get_slot_state()
        if state is None:
            return True
        schedules = [
            apply_rate(item, await self._read_rate(item.rate_url), now)
            if item.rate_url and find_wake_time(item, now) <= now
            else item
            for item in state.schedules
        ]
        self.slot_state = msgspec.structs.replace(state, schedules=tuple(schedules))
        due = min(schedules, key=lambda item: find_slot_time(item, now))
        age_seconds = now - find_slot_time(due, now)
        # A storm of devices with past slots goes to the entry URLs, which can be selectors.
        self._slot_origin = (due.url or "") if 0 <= age_seconds <= PUNCTUAL_SECONDS else ""
        return age_seconds >= 0

    def _get_slot_state(self) -> tuple[SlotState | None, float]:
        """Return the state if it decides the next check-in, and the cluster's time."""
        state = self.slot_state
        if state is None or state.job_ids != self.named_job_ids:
            return None, 0.0
        if state.entry_url not in self._client.entry_urls:
            return None, 0.0
        now = time.time() + state.clock_offset
        # After a backward step of the device's clock, the next slot could seem years away.
        is_plausible = now > state.schedules[0].time - PUNCTUAL_SECONDS
        is_due = state.due_until is not None and now < state.due_until
        return (state if is_plausible and not is_due else None), now

    async def _read_rate(self, url: str) -> SlotRate | None:
        with contextlib.suppress(ProtocolError):
            async with self.cdn.open_response(url) as response:
                return await read_message(url, response, _RATE_TYPE)
        return None

    async def check_in(
        self,
        *,
        can_evaluate: bool = False,
        can_prefetch: bool = False,
        hold_seconds: float = 0.0,
    ) -> CheckInReply:
        """Check in now, regardless of the last retry window.

        Only with `can_evaluate` may an assignment have `evaluated_models`, and only with
        `can_prefetch` may the reply be an `Invitation`. Without news, it takes `hold_seconds`.
        """
        state = self.prefetch_state if can_prefetch else None
        report = None
        if state:
            report = state.create_report(self._get_profile(state), self.interruption_rate)
        message = CheckIn(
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
        )

        async def attempt_check_in(url: str) -> CheckInReply:
            seconds = hold_seconds if self.check_in_sender.allows_hold else 0.0
            body = msgspec.json.encode(msgspec.structs.replace(message, hold_seconds=seconds))
            reply = await self.check_in_sender.send_check_in(url, body, state is not None)
            if isinstance(reply, Assignment):
                if reply.job_id == self.job_id:
                    self._record_version(reply.model)
                self._assigned_at = time.monotonic()
            return reply

        target = self._slot_origin + format_job_path(wire.CHECK_IN_PATH, self.job_id)
        self._slot_origin, self._retry_job_ids = "", None
        if self.slot_state:
            due_until = time.time() + self.slot_state.clock_offset + SLOT_LIFETIME_SECONDS
            self.slot_state = msgspec.structs.replace(self.slot_state, due_until=due_until)
        try:
            reply = await self._client.retry_request(
                target, attempt_check_in, self._retry_timeout_seconds, is_urgent=False
            )
        except RetryableError as error:
            self.next_check_in_time = get_retry_time(error)
            raise
        self.prefetch_state = self._prefetcher.apply_reply(state, reply)
        self.next_check_in_time = time.monotonic()
        if isinstance(reply, Assignment | Rejection):
            self.slot_state, self._retry_job_ids = None, self.named_job_ids
            if reply.slots:
                self.slot_state = SlotState(
                    job_ids=self.named_job_ids,
                    entry_url=min(self._client.entry_urls),
                    schedules=reply.slots,
                    clock_offset=reply.slots[0].time - time.time(),
                )
        if not isinstance(reply, Pending):
            self.next_check_in_time += random.uniform(
                reply.retry.min_seconds, reply.retry.max_seconds
            )
        return reply

    def _list_encodings(self) -> tuple[str, ...]:
        differences = [wire.DIFFERENCE_ENCODING] if self.accepts_differences else []
        masked = (
            [*sorted(wire.MASKED_ENCODINGS), wire.MASKED_SCORES_ENCODING] if self._secure else []
        )
        return *CODE_BITS, *differences, *masked
