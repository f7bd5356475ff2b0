"""The operator API for nodes and credentials (docs/runbook.md)."""

import asyncio
import logging

from aiohttp import web

from rookfl.core.rounds.nodes import get_node_name
from rookfl.etcd_supervisor.admin import EtcdAdmin, MembershipError
from rookfl.etcd_supervisor.member_state import TWO_COORDINATORS_ADVICE
from rookfl.node.config import CoordinatorConfig
from rookfl.node.http import create_json_response
from rookfl.node.key_holders.certificates import fetch_holder_credentials
from rookfl.node.peers.lifecycle import AwaitCatchUp
from rookfl.node.runtime import NodeRuntime
from rookfl.protocol import administration
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.storage.state import records
from rookfl.storage.state.snapshot import Snapshot

logger = logging.getLogger(__name__)


class AdministrationRoutes:
    def __init__(self, runtime: NodeRuntime) -> None:
        self._runtime = runtime
        self._view = runtime.view

    def create_routes(self) -> list[web.RouteDef]:
        return [
            web.delete(administration.NODE_PATH, self._delete_node),
            web.get(administration.CREDENTIALS_PATH, self._get_credentials),
        ]

    async def _delete_node(self, request: web.Request) -> web.Response:
        """Succeeds for a name that is not registered, so that a retry succeeds."""
        name = request.match_info["name"]
        snapshot = await self._read_snapshot()
        if (node := snapshot.nodes.get(name)) is None:
            return create_json_response({})
        config = self._runtime.config
        assert isinstance(config, CoordinatorConfig)
        if name in config.coordinators:
            message = (
                f"{name} is in [coordinators] of {config.name}; take it out of the inventory, "
                "and generate and copy the node files first"
            )
            raise RefusalError(ErrorCode.INVALID_REQUEST, message)
        if node.instance in snapshot.live_nodes:
            raise UnavailableError(f"{name} is running; stop it first")
        # Devices get the URL of their shard's owner from its registration.
        heads = [head for job_heads in snapshot.shard_heads.values() for head in job_heads]
        if any(get_node_name(head.owner) == name for head in heads):
            raise UnavailableError(f"{name} still owns a shard; wait until its round ends")
        if node.role == "coordinator":
            await self._remove_coordinator(config, name)
        keys = [records.NODE_PREFIX + name, records.HEARTBEAT_PREFIX + name]
        if name in (await self._view.commit(snapshot.get_expected(*keys), {}, (), keys)).nodes:
            raise UnavailableError(f"{name} is running; stop it first")
        logger.info("removed the registration of %s", name)
        return create_json_response({})

    async def _remove_coordinator(self, config: CoordinatorConfig, name: str) -> None:
        if len(config.coordinators) == 2:
            message = f"{name} cannot be removed: {TWO_COORDINATORS_ADVICE}"
            raise RefusalError(ErrorCode.INVALID_REQUEST, message)
        snapshot = self._view.snapshot
        ready_names = {node.name for node in snapshot.get_ready_nodes().values()}
        if unready_names := sorted(config.coordinators.keys() - ready_names):
            raise UnavailableError(f"{name} cannot be removed until {unready_names} are ready")
        # They would admit it again.
        for other in sorted(set(snapshot.find_listing_coordinators(name)) - {name}):
            if other in config.coordinators:
                raise UnavailableError(
                    f"{name} is in [coordinators] of {other}; copy its node file"
                )
        # They must hold the blobs that this one confirmed. Readiness proves only a first catch-up.
        for other, peer_url in list(config.coordinators.items()):
            if job_id := (await self._runtime.transport.call(peer_url, AwaitCatchUp())).decode():
                raise UnavailableError(
                    f"{name} cannot be removed until {other} has every version of job {job_id!r}"
                )
        if config.etcd_member is None:
            return
        admin = EtcdAdmin(self._runtime.session, config.etcd_endpoints, config.node_timeout_seconds)
        try:
            for member in await admin.list_members():
                if member.name == name:
                    await admin.remove_member(member.member_id)
        except MembershipError as error:
            raise UnavailableError(f"cannot remove the etcd member of {name}: {error}") from error

    async def _get_credentials(self, request: web.Request) -> web.Response:
        nodes = (await self._read_snapshot()).nodes
        replies = await asyncio.gather(*map(self._runtime.fetch_credentials, nodes.values()))
        credentials = dict(zip(nodes, replies, strict=True))
        if request.query.get(administration.KEY_HOLDERS_PARAMETER) == "true":
            credentials |= await fetch_holder_credentials(self._runtime.config)
        return create_json_response(credentials)

    async def _read_snapshot(self) -> Snapshot:
        self._runtime.check_readiness()
        return await self._view.read()
