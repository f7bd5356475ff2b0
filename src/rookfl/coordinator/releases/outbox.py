"""Webhook events, which are stored by the transaction that they report."""

from collections.abc import Iterator
from typing import Any

import msgspec
from msgspec import Struct, structs

from rookfl.core.records.quality import Regression
from rookfl.core.records.releases import describe_release, get_last_release
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.disclosure import can_disclose
from rookfl.storage.state.records import format_outbox_prefix

# Each job has a ring of this many keys, so a later event overwrites an undelivered one.
OUTBOX_CAPACITY = 128


class WebhookEvent(Struct, frozen=True):
    # Counts the job's events from 1.
    sequence: int
    unix_time: float
    type: str
    text: str
    data: dict[str, Any]
    # None in an event that release 0.5.0 or earlier has queued.
    cluster_time: float | None = None


def format_cursor_key(job_id: str) -> str:
    """This key holds the sequence number of the job's last delivered event."""
    return format_outbox_prefix(job_id) + "cursor"


def enqueue_events(
    before: Job, after: Job, unix_time: float, now: float
) -> tuple[Job, dict[str, object]]:
    """Return the record to write in place of `after`, and the events to write with it, by key."""
    sequence, puts = before.webhook_event_count, dict[str, object]()
    for event_type, text, data in _describe_changes(before, after):
        sequence += 1
        key = f"{format_outbox_prefix(after.job_id)}{sequence % OUTBOX_CAPACITY:03}"
        text, data = f"Job {after.job_id} {text}", {"job_id": after.job_id, **data}
        puts[key] = WebhookEvent(
            sequence, unix_time, event_type, text, msgspec.to_builtins(data), now
        )
    return structs.replace(after, webhook_event_count=sequence), puts


def redact_event(event: WebhookEvent, is_private: bool) -> WebhookEvent:
    """Applied at delivery, so that it also covers the events that an earlier release queued."""
    fields = event.data.get("regression")
    if fields is None or can_disclose("metric_values", "webhook", is_private):
        return event
    text = f"{event.text.partition(': ')[0]}: {msgspec.convert(fields, Regression).summary}"
    fields = {name: fields[name] for name in ("metric", "last_good_version", "version")}
    return structs.replace(event, text=text, data=event.data | {"regression": fields})


def _describe_changes(before: Job, after: Job) -> Iterator[tuple[str, str, dict[str, object]]]:
    if after.state == "paused" and before.state != "paused":
        version, regression = after.latest.version, after.regression
        text = f"is paused at version {version}" + (f": {regression}" if regression else "")
        yield "job.paused", text, {"version": version, "regression": regression}
    old, new = get_last_release(before.releases), get_last_release(after.releases)
    if new == old:
        return
    text = f"serves {describe_release(new)}"
    if new.number == old.number:
        yield "release.extended", text, {"release": new}
    elif structs.replace(old, is_withdrawn=True) in after.releases:
        withdrawn = [x for x in after.releases if x.is_withdrawn and x not in before.releases]
        # The replacement displaces the first release of a full history, even if that is withdrawn.
        first = before.releases[0]
        if (
            first.number < after.releases[0].number
            and first.model
            and not first.is_withdrawn
            and (first.has_same_files(old) or (first.percentage == 100 and not new.model))
        ):
            withdrawn.insert(0, first)
        for item in withdrawn:
            summary = f"has withdrawn release {item.number}, and {text}"
            data = {"release": new, "withdrawn_release": item.number}
            yield "release.withdrawn", summary, data
    else:
        yield "release.created", text, {"release": new}
