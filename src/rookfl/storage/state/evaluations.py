"""The etcd keys of ended evaluations. Each kind is a ring buffer, which bounds a job's state."""

from collections.abc import Sequence

from rookfl.core.aggregation.evaluation_rounds import EvaluationReceipts
from rookfl.core.records.quality import FleetEvaluation
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.storage.etcd.transactions import MetadataStore, Transaction
from rookfl.storage.state.records import decode_record

RETAINED_EVALUATION_COUNT = 1000

_RECEIPT_ROUND_COUNT = 64
# This many of the largest results fit in one reply of etcd.
_BATCH_SIZE = 20


def format_evaluation_prefixes(job_id: str) -> list[str]:
    return [f"evaluations/{job_id}/", f"receipts/{job_id}/"]


def format_evaluation_key(job_id: str, evaluation_id: int) -> str:
    return f"evaluations/{job_id}/{evaluation_id % RETAINED_EVALUATION_COUNT}/"


def format_receipts_key(job_id: str, round_id: int) -> str:
    return f"receipts/{job_id}/{round_id % _RECEIPT_ROUND_COUNT}/"


def get_retained_ids(job: Job) -> range:
    return range(1, job.evaluation_count + 1)[-RETAINED_EVALUATION_COUNT:]


async def read_evaluations(
    store: MetadataStore, job: Job, evaluation_ids: Sequence[int]
) -> list[FleetEvaluation]:
    """Return those of `evaluation_ids` that exist, pending or ended."""
    # An interrupted restore of another job with this ID can have left keys for any other number.
    pending_ids, retained_ids = (
        {e.evaluation_id for e in job.pending_evaluations},
        get_retained_ids(job),
    )
    ended_ids = [n for n in evaluation_ids if n in retained_ids and n not in pending_ids]
    keys = [format_evaluation_key(job.job_id, number) for number in ended_ids]
    ranges = [key_range for key in keys for key_range in Transaction(key).read_ranges]
    evaluations = list(job.pending_evaluations)
    for start in range(0, len(ranges), _BATCH_SIZE):
        values = await store.transact(Transaction(ranges[start : start + _BATCH_SIZE]))
        evaluations += [decode_record(content, FleetEvaluation) for content in values.values()]
    by_id = {evaluation.evaluation_id: evaluation for evaluation in evaluations}
    return [by_id[number] for number in evaluation_ids if number in by_id]


async def read_evaluation(store: MetadataStore, job: Job, evaluation_id: int) -> FleetEvaluation:
    for evaluation in await read_evaluations(store, job, [evaluation_id]):
        return evaluation
    raise RefusalError(ErrorCode.NOT_FOUND, f"job {job.job_id!r} has no evaluation {evaluation_id}")


async def read_receipts(
    store: MetadataStore, job_id: str, round_id: int
) -> EvaluationReceipts | None:
    """Return None if the round completed no evaluation. Raise if that is no longer known."""
    content = await store.read_value(format_receipts_key(job_id, round_id))
    receipts = decode_record(content, EvaluationReceipts) if content else None
    if receipts and receipts.round_id > round_id:
        message = f"the receipts of round {receipts.round_id} have replaced any of round {round_id}"
        raise RefusalError(ErrorCode.OUTCOME_EXPIRED, message)
    return receipts if receipts and receipts.round_id == round_id else None
