"""The promises about updates and attempts. Each check yields (promise, message) pairs."""

import functools
import itertools
import json
import math
import zlib
from collections import Counter
from collections.abc import Iterator

from rookfl.core.devices.readiness import ReadyReport
from rookfl.core.privacy.mechanism import compute_standard_deviation
from rookfl.core.privacy.noise import sample_discrete_gaussian
from rookfl.core.records.manifest import Manifest, UpdateEntry
from rookfl.protocol import device as wire
from rookfl.protocol.device import CheckIn
from rookfl.tensors import decode_tensors
from testkit.reference.aggregation import Noise, PartialSum, ReferenceModel, SentUpdate
from testkit.reference.samples import read_probabilities
from testkit.workers import map_in_processes
from tests.robustness.deadlines import CLOCK_ERROR_SECONDS, DeadlineBounds
from tests.robustness.deltas import TIED_TENSORS, decode_delta, get_run_schema
from tests.robustness.history import CallCounts
from tests.robustness.index import Attempt, HistoryIndex, Upload
from tests.robustness.parallel import get_worker_count

Violations = Iterator[tuple[str, str]]

FAILOVER_SECONDS = 5.0

_MAX_PRIVATE_CORRECTION_WEIGHT = 256
# A valid upload can be late, or lose a race. No fault or key rotation justifies another refusal.
_VALID_UPLOAD_REFUSALS = {"stale_base", "round_abandoned", "already_submitted", "update_aborted"}
_ALLOWED_HEADERS = {
    "Content-Length",
    "Content-Type",
    "Range",
    wire.TICKET_HEADER,
    wire.UPDATE_ID_HEADER,
    wire.BASE_VERSION_HEADER,
    wire.BASE_DIGEST_HEADER,
    wire.EXAMPLE_COUNT_HEADER,
    wire.UPLOAD_OFFSET_HEADER,
    wire.METRICS_HEADER,
}


def check_manifests(index: HistoryIndex) -> Violations:
    """P2 to P9 and P11: each entry is one valid, timely upload that was not refused."""
    id_counts = Counter(entry.update_id for item in index.manifests for entry in item.updates)
    for update_id, count in id_counts.items():
        if count > 1:
            yield "P5", f"update {update_id} is listed {count} times"
    find_uploads = functools.partial(_find_intact_uploads, index)
    results = map_in_processes(find_uploads, list(id_counts), get_worker_count(index))
    intact_positions = dict(zip(id_counts, results, strict=True))
    for manifest in index.round_manifests:
        clients = set()
        deadline = DeadlineBounds(index, index.attempts[manifest.round_id])
        for entry in manifest.updates:
            positions = intact_positions[entry.update_id]
            subject = f"update {entry.update_id} in version {manifest.version}"
            uploads = yield from _match_uploads(
                index, manifest, entry, positions, subject, deadline
            )
            if not uploads:
                continue
            client = uploads[0].exchange.client
            if client in clients:
                yield "P5", f"{subject} is the second one of {client}"
            clients.add(client)
            request = index.attempts[manifest.round_id].assignments[client][0].request
            example_count = min(uploads[0].example_count, manifest.config.max_example_count)
            expected = (f"{request['locale']}/{request['link_class']}", example_count)
            if (entry.stratum, entry.example_count) != expected:
                yield "P2", f"{subject} should have the stratum and capped count {expected}"
            earliest, latest = _find_arrival_range(index, manifest, entry, uploads, deadline)
            if manifest.format_version >= 3 and not earliest <= entry.arrival_seconds <= latest:
                yield "P2", f"{subject} should have arrival_seconds from {earliest} to {latest}"
        if len(clients) < index.run.config.quorum:
            yield "P9", f"version {manifest.version} has valid updates of {len(clients)} phones"


def _find_arrival_range(
    index: HistoryIndex,
    manifest: Manifest,
    entry: UpdateEntry,
    uploads: list[Upload],
    deadline: DeadlineBounds,
) -> tuple[float, float]:
    """An update arrives after its first upload starts, and before its first receipt."""
    duration = manifest.config.deadline_seconds
    exchanges = [upload.exchange for upload in index.uploads_by_id[entry.update_id]]
    periods = [(e.start, e.end) for e in exchanges if (e.reply or {}).get("status") == "accepted"]
    periods.append((index.get_publication_time(manifest.version),) * 2)
    earliest = min(u.exchange.start - deadline.get_latest(u.exchange.start) for u in uploads)
    latest = min(end - deadline.get_earliest(start) for start, end in periods)
    return duration + earliest - CLOCK_ERROR_SECONDS, duration + latest + CLOCK_ERROR_SECONDS


def _find_intact_uploads(index: HistoryIndex, update_id: str) -> list[int]:
    """Return the positions of the uploads of `update_id` whose bytes are those of its body."""
    if update_id not in index.uploads_by_id:
        return []
    if index.run.config.secure_aggregation:
        # Any other bytes than the phone's report count as a defect.
        return list(range(len(index.uploads_by_id[update_id])))
    body = memoryview(index.create_body(update_id))
    return [
        position
        for position, upload in enumerate(index.uploads_by_id[update_id])
        if upload.exchange.payload.checksum == zlib.crc32(body[upload.offset :])
    ]


def _match_uploads(
    index: HistoryIndex,
    manifest: Manifest,
    entry: UpdateEntry,
    intact_positions: list[int],
    subject: str,
    deadline: DeadlineBounds,
):
    """Return the uploads that justify `entry`, or yield why there is none."""
    uploads = index.uploads_by_id.get(entry.update_id, [])
    if uploads and all(upload.defect for upload in uploads):
        for promise, reason in dict.fromkeys(upload.defect for upload in uploads):
            yield promise, f"{subject} is listed although {reason}"
        return []
    intact_uploads = [uploads[position] for position in intact_positions]
    publication_time = index.get_publication_time(manifest.version)

    def is_timely(upload: Upload) -> bool:
        start = upload.exchange.start
        return start < deadline.get_latest(start) + CLOCK_ERROR_SECONDS

    conditions = [
        ("P3", "was never sent", lambda item: not item.defect),
        ("P3", "was sent with another delta", lambda item: item in intact_uploads),
        ("P6", "was sent to another round", lambda item: item.round_id == manifest.round_id),
        ("P3", "was sent too late", lambda u: u.exchange.payload.sent_time < publication_time),
        ("P8", "was only ever refused", lambda item: not item.is_refused),
        ("P11", "began after the deadline", is_timely),
    ]
    for promise, problem, condition in conditions:
        if not (uploads := list(filter(condition, uploads))):
            yield promise, f"{subject} {problem}"
            break
    return uploads


def check_models(index: HistoryIndex) -> Violations:
    """P1 and P2. A residue (P4) or a lost optimizer state (P14) also shows as P1."""
    if not index.manifests:
        yield "P13", "the final history has no version"
        return
    manifests = []
    for manifest in index.manifests[1:]:
        if manifest.rollback_version is None and (violation := _find_unusable_plan(manifest)):
            yield violation
            break
        manifests.append(manifest)
    reference = ReferenceModel(index.run.config, index.history.models[0])
    noises = _derive_noises(index)
    partial_sums = _sum_rounds(index, [m for m in manifests if m.rollback_version is None])
    for manifest, model in zip(manifests, index.history.models[1:], strict=False):
        # `check_configs` and `check_rollbacks` show that an operator asked for these changes.
        reference.set_config(manifest.config)
        if manifest.rollback_version is not None:
            reference.restore_model(model, manifest.rollback_version)
            continue
        comparison = reference.compare_version(
            manifest, model, _describe_updates(index, manifest), next(noises), next(partial_sums)
        )
        subject = f"version {manifest.version}"
        if not comparison.error_ratio <= 1:
            yield "P1", f"{subject} differs by {comparison.error_ratio:.3g} times the tolerance"
        if not comparison.sensitivity_ratio > 1:
            yield "P1", f"{subject} is unchecked: one update is within the tolerance"
        first, second = (decode_tensors(model)[name] for name in TIED_TENSORS)
        # Before format 5, each tensor of a private job kept its own noise.
        is_tied = manifest.format_version >= 5 or not manifest.privacy
        if is_tied and not index.run.uses_simulator and (first != second).any():
            yield "P1", f"{subject} has different values in its tied tensors"
        for error in comparison.rule_errors:
            yield "P2", f"{subject}: update {error}"


def _find_unusable_plan(manifest: Manifest) -> tuple[str, str] | None:
    """Return the violation that keeps this version and the later ones from being recomputed."""
    if not manifest.updates:
        return "P1", f"version {manifest.version} lists no update"
    if strata := {entry.stratum for entry in manifest.updates} - manifest.plan.strata.keys():
        return "P2", f"version {manifest.version} has no weight for strata {sorted(strata)}"
    for entry in manifest.updates:
        classes = manifest.plan.strata[entry.stratum].classes
        if classes and entry.device_class not in classes:
            return "P2", f"version {manifest.version} has no weight for {entry}"
    return None


def _describe_updates(index: HistoryIndex, manifest: Manifest) -> dict[str, SentUpdate]:
    """`check_manifests` shows that these deltas and example counts are the ones that were sent."""
    create_body = functools.lru_cache(16)(index.create_body)

    def describe_update(example_count: int, update_id: str) -> SentUpdate:
        return SentUpdate(
            example_count,
            lambda: decode_delta(create_body(update_id), get_run_schema(index.run)),
            lambda: read_probabilities(create_body(update_id)),
        )

    return {
        outlier.update_id: describe_update(1, outlier.update_id)
        for outlier in manifest.outliers
        if outlier.update_id in index.uploads_by_id
    } | {
        entry.update_id: describe_update(entry.example_count, entry.update_id)
        for entry in manifest.updates
    }


def _sum_rounds(index: HistoryIndex, manifests: list[Manifest]) -> Iterator[list[PartialSum]]:
    """Yield each round's partial sums. All share one pool, since forking a large heap is slow."""
    worker_count = get_worker_count(index)
    batch_count = math.ceil(worker_count / len(manifests))

    def sum_batch(task: tuple[Manifest, int]) -> PartialSum:
        manifest, start = task
        reference = ReferenceModel(manifest.config, index.history.models[manifest.version - 1])
        entries = manifest.updates[start::batch_count]
        return reference.sum_updates(manifest.plan, entries, _describe_updates(index, manifest))

    tasks = list(itertools.product(manifests, range(batch_count)))
    results = map_in_processes(sum_batch, tasks, worker_count)
    for start in range(0, len(results), batch_count):
        yield results[start : start + batch_count]


def _derive_noises(index: HistoryIndex) -> Iterator[Noise | None]:
    """Yield each round's noise. The filter's state is never read, so losing it breaks P1."""
    size, state = index.run.parameter_count, 0
    for manifest in index.round_manifests:
        if (config := manifest.config).privacy is None:
            yield None
            continue
        multiplier = index.manifests[0].privacy.noise_multiplier
        key = bytes.fromhex(index.noise_keys[manifest.version])
        deviation = compute_standard_deviation(config, multiplier, size)
        noise = sample_discrete_gaussian(key, deviation, size) - state // 2
        state = state - state // 8 + noise
        total_weight = config.quorum * _MAX_PRIVATE_CORRECTION_WEIGHT * config.max_example_count
        # Later rounds cancel all but a fifth of the noise.
        count = 1 / (1 / config.quorum + size * (multiplier / 5 / config.quorum) ** 2)
        yield Noise(noise, total_weight, count, deviation)


def check_replies(index: HistoryIndex) -> Violations:
    """P3 to P8: receipts and refusals agree with the uploads and with the manifest."""
    for attempt in index.attempts.values():
        is_published = attempt.version is not None
        entries = index.manifests[attempt.version].updates if is_published else []
        listed = {entry.update_id: entry for entry in entries}
        receipts: dict[str, dict] = {}
        yield from check_rejections(index, attempt)
        listed_clients = {u.exchange.client for u in attempt.uploads if u.update_id in listed}
        for exchange in attempt.replies:
            reply, subject = exchange.reply, f"{exchange.client} in round {attempt.round_id}"
            if reply.get("status") == "aborted" and exchange.client in listed_clients:
                yield "P8", f"{subject} was told that it aborted, but its update is listed"
            if reply.get("status") != "accepted":
                continue
            if receipts.setdefault(exchange.client, reply) != reply:
                yield "P5", f"{subject} got two receipts: {receipts[exchange.client]} and {reply}"
            entry = listed.get(reply["update_id"])
            if entry and (entry.pseudonym, entry.weight) != (reply["pseudonym"], reply["weight"]):
                yield "P8", f"{subject} got the receipt {reply}, but the entry is {entry}"
        for upload in attempt.uploads:
            yield from _check_upload_reply(index, upload, upload.update_id in listed)
            code = upload.exchange.reply.get("code")
            # An operator may retire a ticket's key once its round has ended.
            is_open = upload.exchange.end < attempt.last_accepted_start
            if (
                upload.is_refused
                and not upload.defect
                and is_open
                and code not in _VALID_UPLOAD_REFUSALS
                # `check_rejections` covers this code.
                and code != "outlier_update"
                # `check_repeated_devices` covers these refusals.
                and not (upload.is_refused_as_repeated and index.run.config.secure_aggregation)
                and not (upload.is_refused_as_limited and index.run.config.secure_aggregation)
            ):
                yield "P8", f"valid upload {upload.update_id} was refused with {code}"
        if attempt.report and (count := attempt.report.update_count) < len(receipts):
            yield "P8", f"round {attempt.round_id} counts {count} of {len(receipts)} receipts"
        for update_id in sorted(find_lost_updates(index, attempt)):
            outcome = "is not in its manifest" if is_published else "was abandoned with a quorum"
            yield "P8", f"accepted update {update_id} of round {attempt.round_id} {outcome}"


def check_rejections(index: HistoryIndex, attempt: Attempt) -> Violations:
    """P3 and P8: only an outlier is rejected, and the manifest agrees with each rejection."""
    rejected_clients = {
        exchange.client
        for exchange in attempt.replies
        if exchange.reply.get("refusal", exchange.reply).get("code") == "outlier_update"
    }
    for client in sorted(rejected_clients - attempt.outlier_clients):
        yield "P8", f"{client} was rejected in round {attempt.round_id}, but sent no outlier"
    if attempt.version is None:
        return
    manifest = index.manifests[attempt.version]
    clients = {upload.update_id: upload.exchange.client for upload in attempt.uploads}
    listed_clients = {clients.get(entry.update_id) for entry in manifest.outliers}
    if None in listed_clients:
        yield "P3", f"version {manifest.version} lists an outlier that was never sent"
    listed_clients -= {clients.get(entry.update_id) for entry in manifest.updates}
    for client in sorted(rejected_clients - listed_clients):
        yield "P8", f"{client} was rejected, but version {manifest.version} does not say so"


def _check_upload_reply(index: HistoryIndex, upload: Upload, is_listed: bool) -> Violations:
    reply = upload.exchange.reply
    subject = f"upload {upload.update_id} in round {upload.round_id}"
    copies = index.uploads_by_id[upload.update_id]
    if reply.get("status") == "accepted":
        if reply["update_id"] != upload.update_id:
            yield "P8", f"{subject} got the receipt of update {reply['update_id']}"
        elif all(copy.defect for copy in copies):
            yield upload.defect[0], f"{subject} was accepted although {upload.defect[1]}"
    elif upload.is_refused and is_listed and not upload.defect:
        yield "P8", f"{subject} was refused with {reply['code']}, but it is listed"


def find_lost_updates(index: HistoryIndex, attempt: Attempt) -> set[str]:
    accepted_ids = attempt.accepted_ids
    if attempt.version is not None:
        listed_ids = {entry.update_id for entry in index.manifests[attempt.version].updates}
        return accepted_ids - listed_ids
    has_quorum = len(accepted_ids) >= index.run.config.quorum
    return accepted_ids if has_quorum and is_abandoned_without_excuse(index, attempt) else set()


def is_abandoned_without_excuse(index: HistoryIndex, attempt: Attempt) -> bool:
    return (
        attempt.is_abandoned
        and index.is_within_fault_model(attempt)
        and not index.is_ended_by_operator(attempt)
        and not index.is_ended_by_small_slice(attempt)
    )


def check_attempts(index: HistoryIndex) -> Violations:
    """P10 and P11: an abandoned attempt stays abandoned, and one with a quorum is not abandoned."""
    for attempt in index.attempts.values():
        subject = f"round {attempt.round_id}"
        if attempt.version is not None and attempt.is_reported_abandoned:
            yield "P10", f"{subject} was reported abandoned, but published {attempt.version}"
        bases = {
            exchange.reply["model"]["version"]
            for exchanges in attempt.assignments.values()
            for exchange in exchanges
        }
        expected = _find_valid_bases(index, attempt)
        if len(bases) > 1 or not bases <= expected:
            yield "P10", f"{subject} has base versions {bases}; expected one of {expected}"
        if not is_abandoned_without_excuse(index, attempt):
            continue
        aborted_clients = {item.client for item in attempt.replies if item.method == "DELETE"}
        timely_clients = {
            upload.exchange.client
            for upload in attempt.uploads
            if not upload.defect
            and upload.exchange.start < attempt.earliest_deadline - FAILOVER_SECONDS
        }
        if (
            len(timely_clients - aborted_clients - attempt.outlier_clients)
            >= index.run.config.quorum
        ):
            cause = f"{len(timely_clients)} phones uploaded in time ({attempt.report})"
            yield "P11", f"{subject} was abandoned although {cause}"


def check_early_abandonment(index: HistoryIndex) -> Violations:
    """P11: a round lacks its quorum before its deadline only if every member has reported."""
    for attempt in index.attempts.values():
        report = attempt.report
        if not (report and report.sealed_at and is_abandoned_without_excuse(index, attempt)):
            continue
        clients = {item.client for item in attempt.replies if item.method == "DELETE"}
        clients |= {upload.exchange.client for upload in attempt.uploads}
        is_short = report.update_count < index.run.config.quorum
        if is_short and report.sealed_at < report.deadline and len(clients) < report.invited_count:
            cause = f"only {len(clients)} members had reported ({report})"
            yield "P11", f"round {attempt.round_id} was abandoned early, although {cause}"


def _find_valid_bases(index: HistoryIndex, attempt: Attempt) -> set[int]:
    """Return the version of the last earlier round, and the rollbacks that follow it."""
    if attempt.version is not None:
        return {attempt.version - 1}
    round_id = max(
        (m.round_id for m in index.manifests if m.round_id < attempt.round_id), default=0
    )
    return {manifest.version for manifest in index.manifests if manifest.round_id == round_id}


def check_array_reuse(index: HistoryIndex) -> Violations:
    """P4: an array with two owners corrupts an update or a checkpoint, if the timing allows."""
    for event in index.history.select_events(CallCounts):
        for label in ("double_free", "write_after_free"):
            if count := event.counts.get(label):
                yield "P4", f"the aggregators logged {label} for {count} pooled arrays"


def check_privacy(index: HistoryIndex) -> Violations:
    """P22: requests hold only the protocol's fields and the model's tensors."""
    for exchange in index.exchanges:
        if exchange.client == "operator":
            continue
        names = exchange.headers.keys() - _ALLOWED_HEADERS
        names |= (exchange.request or {}).keys() - set(CheckIn.__struct_fields__)
        report = (exchange.request or {}).get("ready") or {}
        names |= report.keys() - set(ReadyReport.__struct_fields__)
        metrics = json.loads(exchange.headers.get(wire.METRICS_HEADER, "{}"))
        names |= metrics.keys() - index.run.config.metrics.keys()
        if names or (exchange.payload and not exchange.payload.has_only_model_tensors):
            yield "P22", f"a request to {exchange.url} has extra data: {names or 'in its body'}"
