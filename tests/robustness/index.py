"""What a history says about versions, invitations, uploads and attempts. Judges nothing."""

import bisect
import functools
import itertools
import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

import msgspec

from rookfl.core.records.manifest import decode_manifest
from rookfl.core.records.rounds import Round
from rookfl.protocol import device as wire
from tests.robustness.deltas import (
    OUTLIER_PREFIX,
    accepts_samples,
    create_body,
    create_simulator_body,
)
from tests.robustness.history import (
    Command,
    Decline,
    Endorsement,
    Exchange,
    Fault,
    History,
    HolderLimits,
    MaskedReport,
    NoiseKey,
    RoundIntent,
    RoundKind,
    Run,
)

# `Fault.start` is when the fault was complete; its first effects come slightly earlier.
FAULT_LEAD_SECONDS = 0.3

REPEATED_DEVICE_MESSAGE = "is in an earlier sum of the same model"
LIMITED_DEVICE_MESSAGE = "has reached the job's participation limit"

_MAX_SUBSET_COUNT = 10_000
_UPDATE_URL_PATTERN = re.compile(r"/rounds/(\d+)/update(?:\?|$)")


@dataclass(frozen=True)
class VersionRead:
    exchange: Exchange
    version: int
    # None for a prefetch, which may name a quantized copy.
    model_digest: str | None
    manifest_digest: str | None
    # False for a request that names the version itself.
    is_latest: bool


@dataclass(frozen=True)
class Upload:
    exchange: Exchange
    round_id: int
    update_id: str
    example_count: int
    # The promise that counting this upload would break and the reason, or None if it is valid.
    defect: tuple[str, str] | None

    @property
    def offset(self) -> int:
        return int(self.exchange.headers.get(wire.UPLOAD_OFFSET_HEADER, 0))

    @property
    def is_refused(self) -> bool:
        return self.exchange.reply.get("retryable") is False

    @property
    def is_refused_as_repeated(self) -> bool:
        return self.is_refused and REPEATED_DEVICE_MESSAGE in self.exchange.reply.get("message", "")

    @property
    def is_refused_as_limited(self) -> bool:
        return self.is_refused and LIMITED_DEVICE_MESSAGE in self.exchange.reply.get("message", "")


@dataclass
class Attempt:
    round_id: int
    # Client to its assignment replies.
    assignments: dict[str, list[Exchange]] = field(default_factory=lambda: defaultdict(list))
    # Client to its `invited` replies.
    invitations: dict[str, list[Exchange]] = field(default_factory=lambda: defaultdict(list))
    # Client to its replies of both kinds.
    members: dict[str, list[Exchange]] = field(default_factory=lambda: defaultdict(list))
    uploads: list[Upload] = field(default_factory=list)
    # Replies to uploads, status requests and aborts.
    replies: list[Exchange] = field(default_factory=list)
    # The clients that declined its base, or that a key holder found in an earlier list.
    excluded_clients: set[str] = field(default_factory=set)
    # The key holders that endorsed its list.
    endorser_names: set[str] = field(default_factory=set)
    kind: RoundKind = RoundKind.NORMAL
    version: int | None = None
    is_reported_abandoned: bool = False
    # What the operator API said once the attempt had ended.
    report: Round | None = None
    start: float = math.inf
    # The first time that a reply showed the attempt to be published or abandoned.
    end: float = math.inf
    # The server's deadline lies between these times.
    earliest_deadline: float = -math.inf
    latest_deadline: float = math.inf
    # An assignment's `budget_seconds` lasted at least until this time.
    earliest_budget_end: float = -math.inf

    @property
    def accepted_ids(self) -> set[str]:
        receipts = [item.reply for item in self.replies if item.reply.get("status") == "accepted"]
        return {receipt["update_id"] for receipt in receipts}

    @functools.cached_property
    def outlier_clients(self) -> set[str]:
        """The clients that sent an update which the attempt may reject."""
        return {u.exchange.client for u in self.uploads if u.update_id.startswith(OUTLIER_PREFIX)}

    @functools.cached_property
    def last_accepted_start(self) -> float:
        """When the last counted update began its first upload. The attempt was still open then."""
        accepted_ids, starts = self.accepted_ids, {}
        for upload in self.uploads:
            if upload.update_id in accepted_ids:
                start = upload.exchange.start
                starts[upload.update_id] = min(start, starts.get(upload.update_id, start))
        return max(starts.values(), default=-math.inf)

    @property
    def model_digest(self) -> str | None:
        return next((item[0].reply["model"]["digest"] for item in self.assignments.values()), None)

    @property
    def base_version(self) -> int | None:
        versions = (item[0].reply["model"]["version"] for item in self.assignments.values())
        return next(versions, None)

    @property
    def is_abandoned(self) -> bool:
        return self.version is None and self.end < math.inf


def extract_version(exchange: Exchange) -> VersionRead | None:
    reply = exchange.reply
    if prefetch := reply.get("prefetch"):
        return VersionRead(exchange, prefetch["version"], None, None, is_latest=True)
    record = reply.get("latest", reply.get("model") or reply)
    if "version" not in record:
        return None
    model_digest = record.get("digest") or record["model_digest"]
    is_latest = "/versions/" not in exchange.url and "release" not in reply
    return VersionRead(
        exchange, record["version"], model_digest, record.get("manifest_digest"), is_latest
    )


class HistoryIndex:
    def __init__(self, history: History) -> None:
        self.history = history
        [self.run] = history.select_events(Run)
        self.faults = history.select_events(Fault)
        self.exchanges = sorted(history.select_events(Exchange), key=lambda item: item.end)
        self.check_ins = [item for item in self.exchanges if item.url.endswith("/check-in")]
        self.manifests = list(map(decode_manifest, history.manifests))
        self.round_manifests = [m for m in self.manifests[1:] if m.rollback_version is None]
        commands = sorted(history.select_events(Command), key=lambda item: item.start)
        self.commands = [command for command in commands if not command.refusal_code]
        self.refused_commands = [command for command in commands if command.refusal_code]
        self.noise_keys = {item.version: item.key for item in history.select_events(NoiseKey)}
        self._masked_reports = {r.update_id: r for r in history.select_events(MaskedReport)}
        limits = history.select_events(HolderLimits)
        self._min_effective_size = limits[0].min_effective_size if limits else 1
        self.reads = [read for item in self.exchanges if (read := extract_version(item))]
        self._read_ends = [read.exchange.end for read in self.reads]
        self._highest_versions = list(itertools.accumulate((r.version for r in self.reads), max))
        self.attempts: dict[int, Attempt] = {}
        self.uploads_by_id: dict[str, list[Upload]] = defaultdict(list)
        # The client and the assignment that each ticket was first issued with.
        self._tickets: dict[str, tuple[str, dict]] = {}

        for exchange in self.check_ins:
            if exchange.reply.get("status") in ("invited", "assigned"):
                self._add_member(exchange)
        for exchange in self.exchanges:
            if match := _UPDATE_URL_PATTERN.search(exchange.url):
                self._add_update_request(exchange, self._get_attempt(int(match[1])))
            for round_ in exchange.reply.get("ended_rounds", []):
                attempt = self._get_attempt(round_["round_id"])
                attempt.end = min(attempt.end, exchange.end)
                attempt.report = attempt.report or msgspec.convert(round_, Round)
                attempt.is_reported_abandoned |= round_["phase"] == "abandoned"
        for intent in history.select_events(RoundIntent):
            self._get_attempt(intent.round_id).kind = intent.kind
        for decline in history.select_events(Decline):
            self._get_attempt(decline.round_id).excluded_clients.add(decline.client)
        for item in history.select_events(Endorsement):
            if item.job_id == self.run.job_id and item.round_id in self.attempts:
                self.attempts[item.round_id].endorser_names.add(item.holder_name)
        for manifest in self.round_manifests:
            attempt = self._get_attempt(manifest.round_id)
            attempt.version = manifest.version
            attempt.end = min(attempt.end, self.get_publication_time(manifest.version))
        self.attempts = dict(sorted(self.attempts.items()))
        next_start = math.inf
        for attempt in reversed(self.attempts.values()):
            attempt.end = min(attempt.end, next_start)
            # A cancelled invitation has no start.
            next_start = min(next_start, attempt.start)

    def get_highest_version_before(self, time: float) -> int:
        count = bisect.bisect_left(self._read_ends, time)
        return self._highest_versions[count - 1] if count else 0

    def get_publication_time(self, version: int) -> float:
        """Return when a client first saw `version` or a later one."""
        position = bisect.bisect_left(self._highest_versions, version)
        return self._read_ends[position] if position < len(self.reads) else math.inf

    def is_within_fault_model(self, attempt: Attempt) -> bool:
        return not any(
            fault.start <= attempt.end and attempt.start <= fault.end + fault.recovery_seconds
            for fault in self.faults
            if not fault.is_tolerated
        )

    def is_fault_free(self, start: float, end: float) -> bool:
        return not any(
            fault.start - FAULT_LEAD_SECONDS <= end and start <= fault.end + fault.recovery_seconds
            for fault in self.faults
        )

    def is_ended_by_operator(self, attempt: Attempt) -> bool:
        reason = attempt.report and attempt.report.abandon_reason
        return "operator" in (reason or "") and any(
            command.start <= attempt.end and attempt.round_id <= command.last_round_id
            for command in self.commands
            if command.name in ("rollback", "stop")
        )

    def list_small_slices(self, update_ids: Iterable[str]) -> list[str]:
        """Describe the slices of these masked reports that are below `min_effective_size`."""
        weights = defaultdict(list)
        for report in filter(None, map(self._masked_reports.get, update_ids)):
            weights[report.slice_index].append(report.weight)
        return [
            f"slice {slice_index} has an effective size of {size:.1f}"
            for slice_index, items in weights.items()
            if (size := sum(items) ** 2 / sum(w * w for w in items)) < self._min_effective_size
        ]

    def is_ended_by_small_slice(self, attempt: Attempt) -> bool:
        """Return whether the phones' own weights confirm such an `abandon_reason`."""
        reason = (attempt.report and attempt.report.abandon_reason) or ""
        if not reason.startswith("slice ") or attempt.report.update_count < self.run.config.quorum:
            return False
        return any(
            reason.split(";")[0] in self.list_small_slices(update_ids)
            for update_ids in self.iterate_possible_lists(attempt)
        )

    def is_ended_by_excluded_phones(self, attempt: Attempt) -> bool:
        """Return whether only phones of an earlier list of its model could have filled its quorum.

        Any other phone that began a valid upload in time counts, since a fault may have cost it.
        """
        excluded = self.find_listed_clients(attempt) | self.find_limited_clients(attempt)
        excluded &= attempt.excluded_clients
        senders = {
            upload.exchange.client
            for upload in attempt.uploads
            if not upload.defect and upload.exchange.start < attempt.earliest_deadline
        }
        is_sealed = bool(attempt.report and attempt.report.sealed_at)
        quorum = self.run.config.quorum
        return is_sealed and len(senders - excluded) < quorum <= len(senders | excluded)

    def find_earlier_lists(self, attempt: Attempt) -> list[Attempt]:
        """Return the earlier attempts on the same model that any key holder endorsed."""
        return [
            item
            for item in self.attempts.values()
            if item.endorser_names
            and item.round_id < attempt.round_id
            and item.model_digest == attempt.model_digest
        ]

    def find_listed_clients(self, attempt: Attempt) -> set[str]:
        """Return the clients that may be in one of `find_earlier_lists`."""
        return self._collect_clients(self.find_earlier_lists(attempt))

    def find_limited_clients(self, attempt: Attempt) -> set[str]:
        """Return the clients that may be in an endorsed list within `min_separation` indices.

        Only a published round is certain to have used an index of its own.
        """
        privacy, lists, distance = self.run.config.privacy, [], 1
        for item in reversed(self.attempts.values()):
            if privacy and item.round_id < attempt.round_id and distance < privacy.separation:
                lists += [item] * bool(item.endorser_names)
                distance += item.version is not None
        return self._collect_clients(lists)

    def _collect_clients(self, attempts: Iterable[Attempt]) -> set[str]:
        clients = set()
        for item in attempts:
            listed_ids = set(itertools.chain.from_iterable(self.iterate_possible_lists(item)))
            clients |= {u.exchange.client for u in item.uploads if u.update_id in listed_ids}
        return clients

    def iterate_possible_lists(self, attempt: Attempt) -> Iterator[list[str]]:
        """Yield each list of update IDs that `attempt` may have counted."""
        if attempt.version is not None:
            yield [entry.update_id for entry in self.manifests[attempt.version].updates]
            return
        accepted_ids = attempt.accepted_ids
        sent_ids = {u.update_id for u in attempt.uploads if not (u.defect or u.is_refused)}
        update_count = attempt.report.update_count if attempt.report else 0
        # The receipts of these updates did not reach their phones.
        unknown_count = max(0, update_count - len(accepted_ids))
        subsets = itertools.combinations(sorted(sent_ids - accepted_ids), unknown_count)
        for subset in itertools.islice(subsets, _MAX_SUBSET_COUNT):
            yield [*accepted_ids, *subset]

    def is_pruned(self, version: int, time: float) -> bool:
        """Return whether an operator had asked to delete the model of `version` by `time`."""
        return any(
            command.name == "prune" and command.start < time and version < command.version
            for command in self.commands
        )

    def list_pauses(self) -> list[tuple[float, float]]:
        return [
            (first.start, second.end)
            for first, second in itertools.pairwise(self.commands)
            if (first.name, second.name) == ("pause", "resume")
        ]

    def create_body(self, update_id: str) -> bytes:
        """Return the body that the phone meant to send under `update_id`."""
        if not self.run.uses_simulator:
            return create_body(self.run, update_id)
        upload = self.uploads_by_id[update_id][0]
        exchange, size = (
            upload.exchange,
            upload.offset + int(upload.exchange.headers["Content-Length"]),
        )
        _, assignment = self._tickets[exchange.headers[wire.TICKET_HEADER]]
        return create_simulator_body(self.run, exchange.client, assignment, size)

    def _get_attempt(self, round_id: int) -> Attempt:
        return self.attempts.setdefault(round_id, Attempt(round_id))

    def _add_member(self, exchange: Exchange) -> None:
        reply = exchange.reply
        attempt = self._get_attempt(reply["round_id"])
        attempt.members[exchange.client].append(exchange)
        if reply["status"] == "invited":
            attempt.invitations[exchange.client].append(exchange)
            return
        attempt.assignments[exchange.client].append(exchange)
        attempt.start = min(attempt.start, exchange.end)
        remaining_seconds = reply["remaining_seconds"]
        attempt.earliest_deadline = max(
            attempt.earliest_deadline, exchange.start + remaining_seconds
        )
        attempt.latest_deadline = min(attempt.latest_deadline, exchange.end + remaining_seconds)
        if budget_seconds := reply.get("budget_seconds"):
            budget_end = exchange.start + budget_seconds
            attempt.earliest_budget_end = max(attempt.earliest_budget_end, budget_end)
        self._tickets.setdefault(reply["ticket"], (exchange.client, reply))

    def _add_update_request(self, exchange: Exchange, attempt: Attempt) -> None:
        attempt.replies.append(exchange)
        owner, assignment = self._tickets.get(exchange.headers[wire.TICKET_HEADER], (None, {}))
        is_own_ticket = owner == exchange.client and assignment["round_id"] == attempt.round_id
        if is_own_ticket and exchange.reply.get("code") == "round_abandoned":
            attempt.is_reported_abandoned = True
            attempt.end = min(attempt.end, exchange.end)
        if exchange.method != "PUT":
            return
        headers = exchange.headers
        example_count = int(headers[wire.EXAMPLE_COUNT_HEADER])
        base = (int(headers[wire.BASE_VERSION_HEADER]), headers[wire.BASE_DIGEST_HEADER])
        defect = None
        if owner != exchange.client:
            defect = ("P3", "its ticket is forged or belongs to another phone")
        elif not is_own_ticket:
            defect = ("P6", f"its ticket belongs to round {assignment['round_id']}")
        elif base != (assignment["model"]["version"], assignment["model"]["digest"]):
            defect = ("P7", f"its base {base} is not the attempt's")
        elif exchange.payload.sent_time is None:
            defect = ("P4", "it was cut")
        elif not exchange.payload.is_valid or example_count <= 0:
            defect = ("P3", "its body or example count is invalid")
        elif exchange.payload.is_sampled and not accepts_samples(
            self.run, assignment["upload_encoding"]
        ):
            defect = ("P3", "it has sampled rows, which its round does not accept")
        update_id = headers[wire.UPDATE_ID_HEADER]
        upload = Upload(exchange, attempt.round_id, update_id, example_count, defect)
        attempt.uploads.append(upload)
        if upload.is_refused_as_repeated or upload.is_refused_as_limited:
            attempt.excluded_clients.add(exchange.client)
        self.uploads_by_id[update_id].append(upload)
