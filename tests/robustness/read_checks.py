"""The promises about published versions, progress and memory."""

import functools
import hashlib
import itertools
import re
from collections.abc import Iterable

from rookfl.core.tensor_roles import decode_model
from rookfl.protocol.encodings import encode_quantized, find_exact_tensors
from tests.robustness.difference_checks import (
    check_differences,
    check_trained_copies,
    create_model_step,
    iterate_coarse_copies,
)
from tests.robustness.history import Exchange, LoadEnd, MemorySample, RoundKind
from tests.robustness.index import HistoryIndex
from tests.robustness.update_checks import FAILOVER_SECONDS, Violations

Interval = tuple[float, float]

_BLOB_URL_PATTERN = re.compile(r"/(?:models|blobs)/(?:[^/]+/)?([0-9a-f]{64})$")
_VERSION_URL_PATTERN = re.compile(r"/versions/(\d+)")
_MAX_READ_GAP_SECONDS = 3 * FAILOVER_SECONDS
# An etcd member can finish a transaction that a majority had stored just before the fault.
_IN_FLIGHT_SECONDS = 0.5
_BASE_MEMORY_BYTES = 2**30
_MODEL_COPY_COUNT = 128


def check_chain(index: HistoryIndex) -> Violations:
    """P12 and P17: every version that a client saw is part of one final chain."""
    digests = [
        (_compute_digest(model), _compute_digest(manifest))
        for model, manifest in zip(index.history.models, index.history.manifests, strict=True)
    ]
    for version, manifest in enumerate(index.manifests):
        expected = (version, digests[version][0], digests[version - 1][1] if version else None)
        if (manifest.version, manifest.model_digest, manifest.parent_manifest_digest) != expected:
            yield "P12", f"version {version} does not match its number, model or parent"
    for read in index.reads:
        subject = f"{_describe_exchange(index, read.exchange)} returned version {read.version}"
        if read.version >= len(digests):
            yield "P17", f"{subject}, which is not in the final history"
        elif not {read.model_digest, read.manifest_digest} <= {None, *digests[read.version]}:
            yield "P12", f"{subject} with another digest than the final history has"


def check_freshness(index: HistoryIndex) -> Violations:
    """P15 and P16."""
    seen: dict[str, list[tuple[float, int]]] = {}
    outages = [fault for fault in index.faults if not fault.has_majority]
    for read in index.reads:
        exchange = read.exchange
        records = seen.setdefault(exchange.client, [(0.0, 0)])
        if read.is_latest:
            subject = f"{_describe_exchange(index, exchange)} returned version {read.version}"
            if read.version < (expected := index.get_highest_version_before(exchange.start)):
                yield "P15", f"{subject} after version {expected} was published"
            seen_version = next(item for time, item in reversed(records) if time < exchange.start)
            if read.version < seen_version:
                yield "P16", f"{subject} after the client had seen {seen_version}"
            for fault in outages:
                if fault.start + _IN_FLIGHT_SECONDS < exchange.start and exchange.end < fault.end:
                    yield "P15", f"{subject} while the coordinators had no majority"
        if read.version > records[-1][1]:
            records.append((exchange.end, read.version))


def check_downloads(index: HistoryIndex) -> Violations:
    """P13 and P17: published content is never denied, and no other content is served."""
    history = index.history
    configs = [index.run.config, *filter(None, (command.config for command in index.commands))]
    contents = {_compute_digest(content): content for content in history.models + history.manifests}
    encodings: dict[str, str] = {}
    plain_digests = set()
    # By version: the digests of the model and of the copies that check-in replies offered.
    offered_digests = [{manifest.model_digest} for manifest in index.manifests]
    for read in index.reads:
        if (copy := _get_offered_copy(read.exchange)) and read.version < len(offered_digests):
            offered_digests[read.version].add(copy["digest"])
    for version, (model, digests) in enumerate(zip(history.models, offered_digests, strict=True)):
        tensors, roles = decode_model(index.run.config, model)
        exact_tensors = find_exact_tensors(index.run.config, tensors, roles, is_download=True)
        unknown_digests = digests - {index.manifests[version].model_digest}
        for encoding in {config.download_encoding for config in configs}:
            copy = encode_quantized(tensors, encoding, exact_tensors)
            if (digest := _compute_digest(copy)) in unknown_digests:
                contents[digest], encodings[digest] = copy, encoding
                plain_digests.add(digest)
                unknown_digests.remove(digest)
        if unknown_digests and version:
            for copy in iterate_coarse_copies(create_model_step(index, version)):
                if (digest := _compute_digest(copy)) in unknown_digests:
                    contents[digest], encodings[digest] = copy, "int8"
                    unknown_digests.remove(digest)
        for digest in sorted(unknown_digests):
            yield "P17", f"{digest} was offered as version {version}, but is no copy of it"
    yield from check_trained_copies(index, contents, encodings, plain_digests)
    yield from check_differences(index, contents)

    @functools.cache
    def compute_range_digest(digest: str, start: int, size: int) -> str:
        return _compute_digest(contents[digest][start : start + size])

    for exchange in index.exchanges:
        subject = _describe_exchange(index, exchange)
        if exchange.content_digest is not None:
            digest = _BLOB_URL_PATTERN.search(exchange.url)[1]
            if digest not in contents:
                yield "P17", f"{subject} returned a blob that is not in the final history"
            elif exchange.content_digest != compute_range_digest(
                digest, *_get_expected_range(exchange, len(contents[digest]))
            ):
                yield "P17", f"{subject} returned the wrong bytes"
        elif exchange.reply.get("retryable") is False and exchange.method == "GET":
            published = index.get_highest_version_before(exchange.start)
            match = _VERSION_URL_PATTERN.search(exchange.url)
            is_published = match is not None and int(match[1]) <= published
            if is_published and index.is_pruned(version := int(match[1]), exchange.end):
                is_published = not exchange.url.endswith(index.manifests[version].model_digest)
            if "/models/" in exchange.url and index.manifests:
                latest = min(
                    index.get_highest_version_before(exchange.end), len(history.models) - 1
                )
                digest = _BLOB_URL_PATTERN.search(exchange.url)[1]
                is_published = digest in offered_digests[latest] and not (
                    digest in encodings and _is_copy_obsolete(index, exchange, encodings[digest])
                )
            if is_published or exchange.reply["code"] == "unknown_job":
                yield "P13", f"{subject} was refused with {exchange.reply['code']}"


def _get_offered_copy(check_in: Exchange) -> dict | None:
    return check_in.reply.get("quantized_model") or check_in.reply.get("prefetch")


def _get_expected_range(download: Exchange, file_size: int) -> tuple[int, int]:
    """Return the offset and the size of the bytes that `download` should have received."""
    start, end = 0, file_size
    if download.status == 206:
        first, last = download.headers["Range"].removeprefix("bytes=").split("-")
        start, end = int(first), int(last) + 1 if last else file_size
    return start, download.content_size if download.error else end - start


def _is_copy_obsolete(index: HistoryIndex, download: Exchange, encoding: str) -> bool:
    """A copy is not served once the job has another encoding and no open round uses it."""
    # A slow phone can have a later round's offer of another copy by the time that it downloads.
    offers = (
        item
        for item in reversed(index.check_ins)
        if item.client == download.client
        and item.end <= download.start
        and (copy := _get_offered_copy(item))
        and download.url.endswith(copy["digest"])
    )
    if (offer := next(offers, None)) is None:
        return False
    attempt = index.attempts[offer.reply["round_id"]]
    updates = [
        command
        for command in index.commands
        if command.name == "update"
        and command.config.download_encoding != encoding
        and command.start < download.end
    ]
    if offer.reply["status"] == "invited":
        # An update takes effect when the round that was active during it ends.
        return any(
            offer.start < index.attempts.get(command.last_round_id + 1, attempt).start
            for command in updates
        )
    return attempt.last_accepted_start < download.end and any(
        command.last_round_id >= attempt.round_id for command in updates
    )


def check_progress(index: HistoryIndex) -> Violations:
    """P18 and P13: outside of majority loss, versions appear and reads succeed."""
    outages = [(fault.start, fault.end) for fault in index.faults if not fault.is_tolerated]
    short_attempts = [
        (attempt.start, min(attempt.end, attempt.latest_deadline))
        for attempt in index.attempts.values()
        if attempt.kind in (RoundKind.SHORT, RoundKind.SHORT_SILENT)
    ]
    idle_periods = short_attempts + index.list_pauses()
    max_publication_gap = 2 * index.run.config.deadline_seconds + FAILOVER_SECONDS
    blob_times = [
        item.end
        for item in index.exchanges
        if "/blobs/" in item.url and item.content_digest and not item.error
    ]
    for promise, subject, times, excused, limit in [
        ("P18", "publication", list_publications(index), idle_periods, max_publication_gap),
        ("P18", "successful read", list_latest_reads(index), [], _MAX_READ_GAP_SECONDS),
        ("P13", "blob from any coordinator", blob_times, [], _MAX_READ_GAP_SECONDS),
    ]:
        for start, end in find_gaps(index, times, outages + excused):
            seconds = end - start
            if subject == "publication":
                seconds -= _count_cancelled_seconds(index, start, end)
            if seconds > limit:
                offset = start - index.run.start
                yield promise, f"no {subject} for {end - start:.1f} s after {offset:.1f} s"
    if not index.round_manifests:
        yield "P18", "no version was published"


def _count_cancelled_seconds(index: HistoryIndex, start: float, end: float) -> float:
    """Return how much of the period went to attempts that an operator's rollback abandoned."""
    seconds = 0.0
    for attempt in index.attempts.values():
        reason = attempt.report and attempt.report.abandon_reason
        # Clients may see the abandonment late, and the time after the reply is not excused.
        reply_times = [
            command.end
            for command in index.commands
            if command.name == "rollback"
            and reason == f"an operator rolled back to version {command.version}"
            and command.start <= attempt.end
            and attempt.round_id <= command.last_round_id
        ]
        if reply_times:
            cancelled_at = min(*reply_times, attempt.end, attempt.latest_deadline, end)
            seconds += max(0.0, cancelled_at - max(attempt.start, start))
    return seconds


def check_memory(index: HistoryIndex) -> Violations:
    """P23: a node's memory is bounded by the model's size, whatever it has received."""
    limit = _BASE_MEMORY_BYTES + _MODEL_COPY_COUNT * 4 * index.run.parameter_count
    samples = index.history.select_events(MemorySample)
    for node in sorted({sample.node for sample in samples if sample.resident_bytes > limit}):
        yield "P23", f"{node} used more than {limit} bytes of memory"


def list_publications(index: HistoryIndex) -> list[float]:
    return [index.get_publication_time(manifest.version) for manifest in index.round_manifests]


def list_latest_reads(index: HistoryIndex) -> list[float]:
    return [read.exchange.end for read in index.reads if read.exchange.url.endswith("/latest")]


def find_gaps(
    index: HistoryIndex, times: Iterable[float], excused: Iterable[Interval] = ()
) -> list[Interval]:
    """Return the periods of the load that contain none of `times` and no excused interval."""
    load_ends = [event.time for event in index.history.select_events(LoadEnd)]
    load_end = min(load_ends, default=index.exchanges[-1].end)
    intervals = sorted([*((time, time) for time in [*times, load_end]), *excused])
    starts = itertools.accumulate((end for _, end in intervals), max, initial=index.run.start)
    return [
        (start, end)
        for start, (end, _) in zip(starts, intervals, strict=False)
        if start < end <= load_end
    ]


def _compute_digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def _describe_exchange(index: HistoryIndex, exchange: Exchange) -> str:
    return f"{exchange.url} for {exchange.client} at {exchange.start - index.run.start:.2f} s"
