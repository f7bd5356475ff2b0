"""The replies to the members of a cohort: invitations and assignments."""

import asyncio
import logging

from rookfl.aggregator.caches import JobCaches
from rookfl.aggregator.checkin.decision import Membership
from rookfl.aggregator.checkin.downloads import (
    MemberDownloads,
    is_catch_up_useful,
    uses_differences,
)
from rookfl.aggregator.checkin.opening_order import count_shard_members
from rookfl.aggregator.downloads.models import ModelService
from rookfl.aggregator.uploads.arrival_log import ArrivalLog
from rookfl.aggregator.urls import format_update_url
from rookfl.auth.tickets import Ticket, sign_ticket
from rookfl.core.devices.readiness import Member
from rookfl.core.devices.work_plan import ALL_ROWS
from rookfl.core.records.budgets import RoundBudget
from rookfl.core.records.rounds import Round, is_accepting_updates
from rookfl.core.rounds import pipeline
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.device import (
    Assignment,
    CheckIn,
    Invitation,
    ModelVersion,
    RetryWindow,
)
from rookfl.storage.state.view import ClusterView

logger = logging.getLogger(__name__)

# A member whose prefetch is delayed checks in this often while its round may open.
_PREFETCH_POLL_SECONDS = 1.0


class MemberReplies:
    """Both replies name the latest version, so each needs a read that began after its check-in.

    A `transaction_count` argument is `ClusterView.transaction_count` when the check-in arrived.
    """

    def __init__(
        self, view: ClusterView, caches: JobCaches, models: ModelService, arrivals: ArrivalLog
    ) -> None:
        self._view = view
        self._caches = caches
        self._models = models
        self._arrivals = arrivals
        self._assigned_round_ids: dict[str, int] = {}
        self.downloads = MemberDownloads(view, models.differences)

    async def create_invitation(
        self, job: Job, membership: Membership, request: CheckIn, transaction_count: int
    ) -> Invitation:
        round_, prefetch = membership.round, None
        if not has_prefetched(request) or await self.downloads.needs_catch_up(job, round_, request):
            snapshot = await self._view.read_since(transaction_count, is_deferrable=True)
            job = snapshot.get_job(job.job_id)
            prefetch = await self._describe_prefetch(job, membership, request)
        retry = RetryWindow(0.0, 0.0) if prefetch else _get_waiting_window(job, round_, request)
        # A member with a report has started its prefetch.
        is_start = request.ready is None
        if (
            prefetch
            and is_start
            and (seconds := self.downloads.reserve_prefetch(membership.pseudonym, prefetch))
        ):
            window = _get_waiting_window(job, round_, request)
            seconds = min(seconds, max(window.max_seconds, _PREFETCH_POLL_SECONDS))
            prefetch, retry = None, RetryWindow(seconds, seconds)
        return describe_invitation(Invitation, job, round_, prefetch, retry)

    async def create_assignment(
        self,
        job: Job,
        membership: Membership,
        request: CheckIn,
        retry: RetryWindow,
        transaction_count: int,
    ) -> Assignment | None:
        """Return None if the member's round has closed meanwhile."""
        round_, pseudonym, stratum = membership
        context = await self._caches.rounds.load_round(job.job_id, round_.round_id)
        quantized_model, evaluated_models = None, []
        is_quantized = context.config.download_encoding in request.encodings
        task, protocol = context.task, context.protocol
        if task.evaluated_models:
            # A release serves these values, and quantization could hide their difference.
            for model in task.evaluated_models:
                evaluated_models.append(self._models.describe_model(job.job_id, model))
        elif uses_differences(job, round_, request):
            quantized_model = await self.downloads.describe_copy(job, pseudonym, request)
        elif is_quantized:
            quantized_model = await self._models.describe_quantized_model(job.job_id, context.base)
        upload_encoding = context.config.assigned_upload_encoding
        has_encoding = protocol.can_encode_update(request.encodings)

        budget, member = (
            round_.budget or RoundBudget(),
            Member(stratum, request.can_prefetch, request.ready),
        )
        work_seconds = budget.estimate_seconds(context.config, member)
        member_count = count_shard_members(self._view.snapshot, job.job_id, round_)
        seconds = budget.get_start_seconds(work_seconds, member_count)
        if (delay_seconds := round_.opened_at + seconds - self._view.clock.get_time()) > 0:
            await asyncio.sleep(delay_seconds)
        snapshot = await self._view.read_since(transaction_count)
        if not self._is_open(snapshot.get_job(job.job_id), round_):
            return None
        ticket = Ticket(
            job_id=job.job_id,
            round_id=round_.round_id,
            base_version=context.base.version,
            base_digest=context.base.model_digest,
            pseudonym=pseudonym.hex(),
            shard_index=context.shard_indices[pseudonym],
            stratum=stratum,
            correction_weight=context.plan.strata[stratum].correction_weight,
            timing_class=budget.classify_seconds(work_seconds),
            app_version=protocol.get_ticket_app_version(request.app_version),
        )
        self._arrivals.record_assignment(ticket)
        age_seconds = self._view.clock.get_time() - round_.opened_at
        if self._assigned_round_ids.get(job.job_id) != round_.round_id:
            self._assigned_round_ids[job.job_id] = round_.round_id
            message = "job %s: round %d first assignment seconds: age=%.3f"
            logger.info(message, job.job_id, round_.round_id, age_seconds)
        assigned_seconds = budget.assign_seconds(request.ready)
        return Assignment(
            job_id=job.job_id,
            round_id=round_.round_id,
            ticket=sign_ticket(self._caches.get_ticket_keys(job), ticket),
            model=self._models.describe_model(job.job_id, context.base),
            update_url=format_update_url(snapshot, ticket),
            remaining_seconds=max(0.0, round_.deadline - self._view.clock.get_time()),
            training=budget.assign_training(context.config, request.ready),
            retry=retry,
            quantized_model=quantized_model,
            evaluated_models=tuple(evaluated_models),
            upload_encoding=upload_encoding if has_encoding else "float32",
            exact_tensors=task.exact_tensors,
            frozen_tensors=context.plan.frozen_tensors or (),
            metrics=tuple(context.config.metrics),
            metric_ranges=task.get_metric_ranges(),
            budget_seconds=assigned_seconds and max(0.0, assigned_seconds - age_seconds),
            upload_size=budget.upload_size if has_encoding else context.base.model_size,
            row_fractions=budget.row_fractions if has_encoding else ALL_ROWS,
            secure=protocol.create_assignment(pseudonym, stratum),
        )

    async def _describe_prefetch(
        self, job: Job, membership: Membership, request: CheckIn
    ) -> ModelVersion | None:
        """Return the file that an assignment would name now, or a preview of the next version."""
        round_, pseudonym, _ = membership
        if uses_differences(job, round_, request) and (
            copy := await self.downloads.describe_prefetch(job, round_, pseudonym, request)
        ):
            return copy
        is_quantized = job.config.download_encoding in request.encodings
        if round_.evaluation_id is None:
            return await self._models.describe_download(job.job_id, job.latest, is_quantized)
        if (evaluation := job.get_evaluation(round_)) is None:
            return None
        return self._models.describe_model(job.job_id, evaluation.models[0])

    def _is_open(self, job: Job, round_: Round) -> bool:
        now = self._view.clock.get_time()
        return job.active_round == round_ and is_accepting_updates(round_, now)


def describe_invitation(
    reply_type: type[Invitation],
    job: Job,
    round_: Round,
    prefetch: ModelVersion | None,
    retry: RetryWindow,
) -> Invitation:
    return reply_type(
        job_id=job.job_id,
        round_id=round_.round_id,
        prefetch=prefetch,
        training=(job.next_config or job.config).assigned_training,
        retry=retry,
        asks_example_count=not job.is_private,
    )


def _get_waiting_window(job: Job, round_: Round, request: CheckIn) -> RetryWindow:
    """A member sleeps only while a whole round must pass before it has something to do."""
    round_count = sum(other.round_id < round_.round_id for other in job.invited_rounds)
    round_count -= is_catch_up_useful(job, round_, request)
    seconds = pipeline.get_sleep_seconds(job, max(0, round_count))
    return RetryWindow(seconds, seconds)


def has_prefetched(request: CheckIn) -> bool:
    return request.ready is not None and request.prefetched_digest is not None
