"""Webhook events, which are stored by the transaction that they report."""

from collections.abc import Iterator
from typing import Any

import msgspec
from msgspec import Struct, structs

from rookfl.core.records.quality import Regression
from rookfl.core.records.releases import History, Release, describe_release, get_last_release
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
    text = f"serves {describe_release(new)}"
    if withdrawn_numbers := _list_withdrawn_numbers(before.releases, after.releases):
        for number in withdrawn_numbers:
            data = {"release": new, "withdrawn_release": number}
            yield "release.withdrawn", f"has withdrawn release {number}, and {text}", data
    elif new.number != old.number:
        yield "release.created", text, {"release": new}
    elif new.percentage != old.percentage:
        yield "release.extended", text, {"release": new}


def _list_withdrawn_numbers(before: History, after: History) -> list[int]:
    """Only numbers are compared, because an upgrade and a new key change other fields."""
    states = {item.number: item.is_withdrawn for item in after}
    active = [item for item in before if item.model and not item.is_withdrawn]
    if not any(states.get(item.number) for item in active):
        return []

    def is_withdrawn(item: Release) -> bool:
        # The replacement displaces a release of a full history, even one that is withdrawn with it.
        is_skipped = item.percentage == 100 and not after[-1].model
        return states.get(item.number, is_skipped or item.has_same_files(before[-1]))

    return [item.number for item in active if is_withdrawn(item)]
