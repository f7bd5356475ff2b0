"""The leader's delivery of each job's outbox to the webhook, in order and at least once."""

import asyncio
import base64
import contextlib
import hmac
import logging

import aiohttp
import msgspec

from rookfl.coordinator.releases.outbox import WebhookEvent, format_cursor_key, redact_event
from rookfl.core.rounds.jobs import Job
from rookfl.node.config import WebhookConfig
from rookfl.protocol.errors import UnavailableError
from rookfl.protocol.operator import format_unix_time
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state.events import isolate_errors
from rookfl.storage.state.records import decode_record, encode_record, format_outbox_prefix
from rookfl.storage.state.view import ClusterView
from rookfl.system.serialization.config_files import ConfigError, read_secret

logger = logging.getLogger(__name__)

_REQUEST_TIMEOUT_SECONDS = 15.0
_MIN_DELAY_SECONDS = 0.25
_MAX_DELAY_SECONDS = 60.0
# An event that the receiver keeps refusing would otherwise block the job's later ones for ever.
_MAX_EVENT_AGE_SECONDS = 86_400
_MIN_KEY_SIZE = 24


class WebhookSender:
    """It never writes a job record or takes the view's locks, so no round waits for it."""

    def __init__(self, view: ClusterView, config: WebhookConfig) -> None:
        self._view = view
        self._url = config.url
        self._key = _read_key(config)
        view.status.has_webhook = True
        # The jobs that may have undelivered events.
        self._job_ids = set(view.snapshot.jobs)
        view.events.job_listeners.append(self._observe_job)

    async def run(self) -> None:
        delay_seconds = _MIN_DELAY_SECONDS
        async with aiohttp.ClientSession() as session:
            while True:
                await asyncio.sleep(delay_seconds)
                has_failed = False
                for job_id in sorted(filter(self._is_leader, self._job_ids)):
                    self._job_ids.remove(job_id)
                    with isolate_errors("the webhook"), contextlib.suppress(UnavailableError):
                        if await self._deliver_outbox(session, job_id):
                            continue
                    self._job_ids.add(job_id)
                    has_failed = True
                backoff_seconds = min(2 * delay_seconds, _MAX_DELAY_SECONDS)
                delay_seconds = backoff_seconds if has_failed else _MIN_DELAY_SECONDS

    def _observe_job(self, job_id: str, before: Job | None, after: Job | None) -> None:
        if after and after.webhook_event_count != (before.webhook_event_count if before else 0):
            self._job_ids.add(job_id)

    def _is_leader(self, job_id: str) -> bool:
        return self._view.snapshot.get_job_assignment(job_id).is_led_by(self._view.node)

    def _is_expired(self, event: WebhookEvent) -> bool:
        """A wall clock may be wrong, so it counts only for the events of earlier releases."""
        if event.cluster_time is None:
            return self._view.get_unix_time() - event.unix_time > _MAX_EVENT_AGE_SECONDS
        return self._view.clock.get_time() - event.cluster_time > _MAX_EVENT_AGE_SECONDS

    async def _deliver_outbox(self, session: aiohttp.ClientSession, job_id: str) -> bool:
        """Return whether the outbox has no undelivered event left."""
        if (job := self._view.snapshot.jobs.get(job_id)) is None:
            return True
        store, cursor_key = self._view.store, format_cursor_key(job_id)
        values, events = await _read_outbox(self._view, job_id)
        cursor = values.get(cursor_key)
        for key, event in events.items():
            skipped_count = event.sequence - 1 - (decode_record(cursor, int) if cursor else 0)
            if self._is_expired(event):
                skipped_count += 1
            elif not (self._is_leader(job_id) and await self._post_event(session, job, event)):
                return False
            if skipped_count:
                logger.warning("job %s: dropped %d webhook events", job_id, skipped_count)
            # Comparing the event prevents a cursor from outliving a deleted job.
            expected = {cursor_key: cursor, key: values[key]}
            cursor = encode_record(event.sequence)
            stored = await store.transact(Transaction(cursor_key, expected, {cursor_key: cursor}))
            if stored.get(cursor_key) != cursor:
                return False
        return True

    async def _post_event(
        self, session: aiohttp.ClientSession, job: Job, event: WebhookEvent
    ) -> bool:
        """Send `event` as the Standard Webhooks specification describes."""
        event = redact_event(event, job.is_private)
        fields = {"type": event.type, "timestamp": format_unix_time(event.unix_time)}
        body = msgspec.json.encode({**fields, "text": event.text, "data": event.data})
        event_id = f"{job.salt_digest[:16]}_{event.sequence}"
        timestamp = str(int(self._view.get_unix_time()))
        signature = hmac.digest(self._key, f"{event_id}.{timestamp}.".encode() + body, "sha256")
        headers = {
            "Content-Type": "application/json",
            "webhook-id": event_id,
            "webhook-timestamp": timestamp,
            "webhook-signature": f"v1,{base64.b64encode(signature).decode()}",
        }
        try:
            request = session.post(self._url, data=body, headers=headers, allow_redirects=False)
            # aiohttp's total timeout would discard a cancellation of the same loop iteration.
            async with asyncio.timeout(_REQUEST_TIMEOUT_SECONDS), request as response:
                if 200 <= response.status < 300:
                    return True
                cause = f"status {response.status}"
        except (aiohttp.ClientError, TimeoutError) as error:
            # The error's message may quote the URL, whose path is often a secret.
            cause = type(error).__name__
        logger.warning("job %s: webhook event %s failed with %s", job.job_id, event_id, cause)
        return False


async def check_outbox_delivered(view: ClusterView, job_id: str) -> None:
    """Call before the job's deletion, which the client then repeats."""
    if view.status.has_webhook and (events := (await _read_outbox(view, job_id))[1]):
        raise UnavailableError(
            f"the webhook has not accepted {len(events)} event(s) of job {job_id!r}, which a "
            "deletion would drop; repair the receiver, remove [webhook] from the coordinators' "
            "node files, or wait until the events expire after 24 hours"
        )


async def _read_outbox(
    view: ClusterView, job_id: str
) -> tuple[dict[str, bytes], dict[str, WebhookEvent]]:
    """Return the stored values, and the undelivered events in order. Both are by key."""
    values = await view.store.transact(Transaction(format_outbox_prefix(job_id)))
    cursor_key = format_cursor_key(job_id)
    sequence = decode_record(values[cursor_key], int) if cursor_key in values else 0
    events = [(k, decode_record(v, WebhookEvent)) for k, v in values.items() if k != cursor_key]
    events.sort(key=lambda item: item[1].sequence)
    return values, {key: event for key, event in events if event.sequence > sequence}


def _read_key(config: WebhookConfig) -> bytes:
    text = "".join(read_secret(config.secret_file).removeprefix("whsec_").split())
    with contextlib.suppress(ValueError):
        if len(key := base64.b64decode(text, validate=True)) >= _MIN_KEY_SIZE:
            return key
    raise ConfigError(
        f"{config.secret_file}: webhook.secret_file must hold at least {_MIN_KEY_SIZE} bytes in "
        "base64, optionally after whsec_"
    )
