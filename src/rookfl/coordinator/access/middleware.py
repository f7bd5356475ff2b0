"""Authenticates each operator request, checks its role, and has its changes audited."""

import asyncio

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from rookfl.auth.key_rings import KeyRing
from rookfl.coordinator.access.audit import AuditedRequest
from rookfl.coordinator.access.operators import (
    SHARED_IDENTITY,
    Identity,
    compute_token_digest,
    identify_operator,
)
from rookfl.coordinator.api.routes import get_idempotency_key
from rookfl.coordinator.dashboard.routes import OPERATOR_KEY, ROLE_KEY
from rookfl.coordinator.monitoring.endpoints import MONITORING_PATHS
from rookfl.node.listener import READY_PATH, parse_bearer_token, parse_integer
from rookfl.protocol.access import TOKEN_PREFIX
from rookfl.protocol.disclosure import (
    Audience,
    get_blob_kind,
    get_required_audience,
    includes_audience,
)
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.protocol.operator import BLOB_PATH, IDEMPOTENCY_KEY_HEADER
from rookfl.protocol.roles import STATISTICS_PATHS, get_access_rule
from rookfl.storage.state.versions import VersionIndex
from rookfl.storage.state.view import ClusterView


def create_access_middleware(
    view: ClusterView, versions: VersionIndex, shared_token: KeyRing
) -> Middleware:
    async def authenticate_request(request: web.Request) -> Identity:
        token = parse_bearer_token(request.headers.get("Authorization", ""))
        if shared_token.accepts_token(token):
            return SHARED_IDENTITY
        if not token.startswith(TOKEN_PREFIX):
            message = "the bearer token is not the operator token, or that of a named operator"
            raise RefusalError(ErrorCode.UNAUTHENTICATED, message)
        # A linearizable read, so that an isolated coordinator cannot accept a revoked token.
        return identify_operator(await view.read(), compute_token_digest(token))

    async def read_blob_role(request: web.Request) -> Audience:
        version = parse_integer(request.match_info["version"], "the version")
        job = await view.get_job(request.match_info["job_id"])
        record = await versions.read_version(job, version)
        return get_required_audience(
            get_blob_kind(record, request.match_info["digest"]), job.is_private, job.is_secure
        )

    @web.middleware
    async def check_access(request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.path == READY_PATH:
            return await handler(request)
        identity = await authenticate_request(request)
        request[ROLE_KEY], request[OPERATOR_KEY] = identity.role, identity.name
        if (resource := request.match_info.route.resource) is None:
            raise web.HTTPNotFound
        method, path = "GET" if request.method == "HEAD" else request.method, resource.canonical
        rule = get_access_rule(method, path)
        if path not in MONITORING_PATHS:
            _check_role(identity, rule.role, f"{method} {path}")
        if path == BLOB_PATH and identity.role != "administrator":
            _check_role(identity, await read_blob_role(request), "reading this blob")
        if path in STATISTICS_PATHS and identity.role != "administrator":
            job = await view.get_job(request.match_info["job_id"])
            audience = get_required_audience("metric_values", job.is_private)
            _check_role(identity, audience, "reading these metrics")
        has_key = method != "GET" and IDEMPOTENCY_KEY_HEADER in request.headers
        key = get_idempotency_key(request) if has_key else None
        audited = AuditedRequest(view, identity, rule.action, request.match_info.get("job_id"), key)
        view.commit_interceptors[asyncio.current_task()] = audited.commit_writes
        try:
            return await handler(request)
        finally:
            del view.commit_interceptors[asyncio.current_task()]

    return check_access


def _check_role(identity: Identity, required_role: Audience, action: str) -> None:
    if not includes_audience(identity.role, required_role):
        message = f"{action} needs the role {required_role}; {identity.name} is a {identity.role}"
        raise RefusalError(ErrorCode.FORBIDDEN, message)
