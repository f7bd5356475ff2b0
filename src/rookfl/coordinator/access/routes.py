"""The HTTP form of the API for named operators and the audit log."""

from aiohttp import web

from rookfl.coordinator.access import operators
from rookfl.coordinator.access.audit import prune_entries
from rookfl.coordinator.api.routes import get_idempotency_key, read_message
from rookfl.node.http import create_json_response, parse_query
from rookfl.protocol import access
from rookfl.storage.state.audit import get_head, read_audit_page
from rookfl.storage.state.view import ClusterView


def create_access_routes(view: ClusterView) -> list[web.RouteDef]:
    async def create_operator(request: web.Request) -> web.Response:
        message = await read_message(request, access.NewOperator)
        await operators.create_operator(view, message)
        return create_json_response(message)

    async def list_operators(request: web.Request) -> web.Response:
        records = operators.get_operators(await view.read())
        return create_json_response([record.status for record in records.values()])

    async def revoke_operator(request: web.Request) -> web.Response:
        key = get_idempotency_key(request)
        await operators.revoke_operator(view, request.match_info["name"], key)
        return create_json_response({})

    async def get_audit_page(request: web.Request) -> web.Response:
        query, head = parse_query(request, access.AuditQuery), get_head(await view.read())
        return create_json_response(await read_audit_page(view.store, head, query))

    async def prune_audit_log(request: web.Request) -> web.Response:
        await prune_entries(view, await read_message(request, access.AuditPrune))
        return create_json_response({})

    return [
        web.post(access.OPERATORS_PATH, create_operator),
        web.get(access.OPERATORS_PATH, list_operators),
        web.delete(access.OPERATOR_PATH, revoke_operator),
        web.get(access.AUDIT_PATH, get_audit_page),
        web.post(access.AUDIT_PRUNE_PATH, prune_audit_log),
    ]
