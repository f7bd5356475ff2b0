"""The assignments and reports of the regression guard's checks.

Reports stay in memory until their check ends. An aggregator that fails takes a part of the sample
along, and a group that is left with too few scores keeps its reference.
"""

from collections import Counter
from dataclasses import dataclass, field

from rookfl.aggregator.caches import JobCaches
from rookfl.aggregator.downloads.models import ModelService
from rookfl.aggregator.tasks import MAX_SCORES_SIZE, parse_scores
from rookfl.aggregator.uploads.handler import Upload
from rookfl.aggregator.urls import format_node_update_url
from rookfl.auth.tickets import ScoringClaims, Ticket, sign_ticket
from rookfl.core.devices.selection import format_stratum, hash_device
from rookfl.core.quality import checks
from rookfl.core.quality.paired_scores import DeviceReport, create_report, list_device_groups
from rookfl.core.records.guard import Check
from rookfl.core.rounds.jobs import Job
from rookfl.http_server.bodies import read_body
from rookfl.protocol.device import (
    SCORES_UPDATE_ID,
    Aborted,
    Assignment,
    CheckIn,
    Missing,
    Receipt,
    RetryWindow,
    UpdateStatus,
)
from rookfl.protocol.errors import ErrorCode, ProtocolError, RefusalError
from rookfl.storage.state.view import ClusterView

# Of the expected sample of a round, over all aggregators. It bounds the traffic if far more devices
# check in than needed, and a selection's wait while every new candidate is sampled.
_MAX_SAMPLE_FACTOR = 1.5


@dataclass
class _CheckLog:
    # By the device's tag.
    reports: dict[str, DeviceReport] = field(default_factory=dict)
    deadlines: dict[str, float] = field(default_factory=dict)
    outcomes: dict[str, Receipt | Aborted] = field(default_factory=dict)
    # By `Check.elapsed_round_count`.
    assignment_counts: Counter[int] = field(default_factory=Counter)


class ScoringService:
    def __init__(self, view: ClusterView, caches: JobCaches, models: ModelService) -> None:
        self._view = view
        self._caches = caches
        self._models = models
        # By job ID: the log of its running check.
        self._logs: dict[str, _CheckLog] = {}
        view.events.job_listeners.append(self._discard_log)

    def is_sampled(self, job: Job, device_id: str, request: CheckIn) -> bool:
        """Return whether a candidate scores models, instead of waiting for the selection."""
        check = _get_check(job)
        if not (job.guard and check and check.is_sampling and request.can_evaluate):
            return False
        if not job.is_running or job.pending_evaluations:
            return False
        log, tag = self._get_log(job), self._compute_tag(job, check, device_id)
        aggregator_count = max(1, len(self._view.snapshot.get_job_aggregators(job.job_id)))
        share = _MAX_SAMPLE_FACTOR * check.fraction * job.config.cohort_size / aggregator_count
        # The few devices of a small job may all use one aggregator.
        max_count = max(share, job.config.min_metric_group_size)
        if tag in log.reports or log.assignment_counts[check.elapsed_round_count] >= max_count:
            return False
        position = int(tag, 16) / 16 ** len(tag)
        return checks.is_sampled(job.guard, position, _list_groups(job, request))

    async def create_assignment(
        self, job: Job, device_id: str, request: CheckIn, retry: RetryWindow, transaction_count: int
    ) -> Assignment | None:
        """Call if `is_sampled`. Return None if that has changed, or if a model is unreadable."""
        try:
            models = await self._models.scored_models.load_models(job)
        except ProtocolError:
            return None
        # The assignment names the latest version, so it needs a read after the check-in's arrival.
        current = (await self._view.read_since(transaction_count)).get_job(job.job_id)
        if not models or _identify_check(current) != _identify_check(job):
            return None
        job, check, config = current, _get_check(current), current.config
        if not (job.guard and check and self.is_sampled(job, device_id, request)):
            return None
        groups, tag = _list_groups(job, request), self._compute_tag(job, check, device_id)
        log = self._get_log(job)
        log.reports[tag] = DeviceReport(groups)
        log.deadlines[tag] = self._view.clock.get_time() + config.deadline_seconds
        log.assignment_counts[check.elapsed_round_count] += 1
        is_quantized = config.download_encoding in request.encodings
        versions = check.candidate_version, checks.get_reference_version(job.guard, groups)
        # The device stores it as its `completed_round_id`, which must not change.
        round_id = request.completed_round_id
        ticket = Ticket(
            job_id=job.job_id,
            round_id=round_id,
            base_version=job.latest.version,
            base_digest=job.latest.model_digest,
            pseudonym=job.compute_pseudonym(
                self._caches.get_job_key(job), round_id, device_id
            ).hex(),
            shard_index=0,
            stratum="",
            correction_weight=1,
            scoring=ScoringClaims(check.check_id, tag, groups),
        )
        return Assignment(
            job_id=job.job_id,
            round_id=round_id,
            ticket=sign_ticket(self._caches.get_ticket_keys(job), ticket),
            model=self._models.describe_model(job.job_id, job.latest),
            update_url=format_node_update_url(self._view.snapshot, self._view.node.name, ticket),
            remaining_seconds=config.deadline_seconds,
            training=config.assigned_training,
            retry=retry,
            evaluated_models=tuple(
                self._models.describe_copy(job.job_id, record, copy if is_quantized else None)
                for record, copy in map(models.__getitem__, versions)
            ),
            metrics=tuple(config.metrics),
            metric_ranges=config.metrics,
        )

    def list_reports(self, job_id: str, check_id: int) -> dict[str, DeviceReport]:
        """Return the reports by tag, without the devices that have missed their deadlines."""
        job, now = self._view.snapshot.get_job(job_id), self._view.clock.get_time()
        if _identify_check(job) != (job.salt, check_id):
            return {}
        log = self._get_log(job)
        return {
            tag: report
            for tag, report in log.reports.items()
            if report.counts is not None or now < log.deadlines[tag]
        }

    async def upload_scores(self, ticket: Ticket, upload: Upload) -> Receipt:
        body = await read_body(upload.body, MAX_SCORES_SIZE)
        scores = parse_scores(2, upload.update_id, body)
        job, claims = await self._read_checked_job(ticket)
        receipt = Receipt(job.job_id, ticket.round_id, ticket.pseudonym, SCORES_UPDATE_ID, 1)
        report = create_report(job.config, claims.groups, scores)
        if isinstance(outcome := self._add_report(job, claims, report, receipt), Aborted):
            raise outcome.create_error()
        return outcome

    async def abort_scoring(self, ticket: Ticket) -> Receipt | Aborted:
        job, claims = await self._read_checked_job(ticket)
        return self._add_report(job, claims, DeviceReport(claims.groups, {}), Aborted())

    async def get_status(self, ticket: Ticket) -> UpdateStatus:
        job, claims = await self._read_checked_job(ticket)
        outcome = self._get_log(job).outcomes.get(claims.device_tag)
        return outcome or Missing(job.config.deadline_seconds)

    async def _read_checked_job(self, ticket: Ticket) -> tuple[Job, ScoringClaims]:
        """Raises `RefusalError` if the ticket's check has ended."""
        assert ticket.scoring
        job = self._view.snapshot.get_job(ticket.job_id)
        if _identify_check(job) != (job.salt, ticket.scoring.check_id):
            # Another aggregator, with a newer snapshot, may have issued the ticket.
            job = await self._view.read_job(ticket.job_id)
        if _identify_check(job) != (job.salt, ticket.scoring.check_id):
            message = "the regression guard has ended this check, and needs no more scores"
            raise RefusalError(ErrorCode.STALE_BASE, message)
        return job, ticket.scoring

    def _add_report(
        self, job: Job, claims: ScoringClaims, report: DeviceReport, outcome: Receipt | Aborted
    ) -> Receipt | Aborted:
        """Return the outcome of the device's first report."""
        log, tag = self._get_log(job), claims.device_tag
        if tag not in log.outcomes:
            log.reports[tag], log.outcomes[tag] = report, outcome
        return log.outcomes[tag]

    def _get_log(self, job: Job) -> _CheckLog:
        return self._logs.setdefault(job.job_id, _CheckLog())

    def _compute_tag(self, job: Job, check: Check, device_id: str) -> str:
        """The tag is the device's name in one check."""
        job_key = self._caches.get_job_key(job)
        return hash_device(job_key, b"check", check.check_id, device_id)[:8].hex()

    def _discard_log(self, job_id: str, before: Job | None, job: Job | None) -> None:
        if _identify_check(before) != _identify_check(job):
            self._logs.pop(job_id, None)


def _get_check(job: Job) -> Check | None:
    return job.guard.check if job.guard else None


def _identify_check(job: Job | None) -> tuple[str, int] | None:
    check = job and _get_check(job)
    return (job.salt, check.check_id) if job and check else None


def _list_groups(job: Job, request: CheckIn) -> tuple[str, ...]:
    values = map((request.attributes or {}).get, job.config.stratum_attributes)
    stratum = format_stratum(request.locale, request.link_class, values)
    return list_device_groups(job.config, stratum, request.app_version.strip())
