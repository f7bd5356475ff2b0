"""The cohorts and plans of live rounds, which are too large for a snapshot."""

from msgspec import UNSET, UnsetType

from rookfl.core.devices.selection import Cohort
from rookfl.core.records.manifest import RoundPlan
from rookfl.core.records.rounds import Round
from rookfl.core.rounds.jobs import PlannedRound
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.records import decode_record, format_cohort_key, format_plan_key
from rookfl.storage.state.view import ClusterView


async def read_planned_round(view: ClusterView, job_id: str, round_id: int) -> PlannedRound:
    heads = view.snapshot.shard_heads.get(job_id, ())
    digest = next((head.plan_digest for head in heads if head.round_id == round_id), UNSET)
    content = await _read_value(view, format_plan_key(job_id, round_id), digest, job_id, round_id)
    return decode_record(content, PlannedRound)


async def read_plan(view: ClusterView, job_id: str, round_id: int) -> RoundPlan:
    return (await read_planned_round(view, job_id, round_id)).plan


async def read_cohort(view: ClusterView, job_id: str, round_: Round) -> Cohort:
    round_id = round_.round_id
    if round_.invited_at is None:
        cohort = (await read_planned_round(view, job_id, round_id)).cohort
        assert cohort is not None
        return cohort
    key = format_cohort_key(job_id, round_id)
    content = await _read_value(view, key, round_.cohort_digest, job_id, round_id)
    return decode_record(content, Cohort)


async def _read_value(
    view: ClusterView, key: str, digest: str | UnsetType, job_id: str, round_id: int
) -> bytes:
    store = view.store
    content = await (store.read_known_value(key, digest) if digest else store.read_value(key))
    if content is None:
        raise UnavailableError(f"round {round_id} of job {job_id!r} has ended")
    return content
