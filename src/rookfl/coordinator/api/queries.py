"""Serves a query's result."""

from aiohttp import web

from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.rounds.jobs import Job
from rookfl.core.secure.answers import read_query_state
from rookfl.node.http import create_json_response
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.protocol.operator import QUERY_RESULT_PATH
from rookfl.storage.state.view import ClusterView


def create_query_routes(view: ClusterView, replicator: BlobReplicator) -> list[web.RouteDef]:
    async def get_result(request: web.Request) -> web.Response:
        view.check_readiness()
        job = await view.read_job(request.match_info["job_id"])
        if job.config.query and not job.latest.is_lost:
            blob_id = job.create_blob_id(job.latest.version, job.latest.model_digest)
            if result := read_query_state(await replicator.read_blob(blob_id)).result:
                return create_json_response(result)
        raise RefusalError(ErrorCode.NOT_FOUND, _explain_missing_result(job))

    return [web.get(QUERY_RESULT_PATH, get_result)]


def _explain_missing_result(job: Job) -> str:
    if job.config.query is None:
        return f"job {job.job_id!r} trains a model, and is no query"
    text = f"query {job.job_id!r} has no result; it is {job.state}"
    if job.is_finished:
        return f"{text}, and its last round was never published"
    reason = job.blocked_reason or (job.selecting_round and job.selecting_round.wait_reason)
    count = len(job.config.query.stages)
    return f"{text} after {job.latest_index} of {count} rounds" + (f": {reason}" if reason else "")
