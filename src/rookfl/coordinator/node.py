"""The coordinator process."""

import asyncio

from rookfl.cluster.config import OPERATOR_TOKEN_FILE, CoordinatorConfig
from rookfl.cluster.etcd_member import EtcdMember
from rookfl.coordinator.routes import MAX_REQUEST_SIZE, OperatorRoutes
from rookfl.coordinator.service import Coordinator
from rookfl.core.optimizers import compile_optimizers
from rookfl.protocol.config_files import read_secret
from rookfl.server.http import create_token_middleware
from rookfl.server.runtime import create_runtime
from rookfl.storage.blobs import BlobStore


async def run_coordinator(config: CoordinatorConfig) -> None:
    """Serve until cancelled. An unexpected error in a background task ends the process."""
    operator_token = read_secret(config.secrets_directory / OPERATOR_TOKEN_FILE)
    compile_optimizers()
    async with create_runtime(config, "coordinator", failure_domain=config.name) as runtime:
        store = BlobStore(config.data_directory / "blobs")
        coordinator = Coordinator(runtime.view, runtime.transport, store, config.coordinators)
        member = EtcdMember(config, runtime.peer_token) if config.etcd_member else None
        listeners = runtime.serve(
            routes=OperatorRoutes(coordinator).create_routes(),
            middlewares=[create_token_middleware(operator_token, "operator token")],
            max_body_size=MAX_REQUEST_SIZE,
            handle_peer_request=coordinator.handle_peer_request,
            peer_routes=member.routes if member else (),
            is_ready=lambda: member is None or member.is_voting,
        )
        async with listeners, asyncio.TaskGroup() as task_group:
            if member:
                task_group.create_task(member.run())
            await coordinator.run()
