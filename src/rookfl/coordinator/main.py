"""The coordinator process."""

import asyncio
import contextlib
import gc
from collections.abc import AsyncIterator

import msgspec
from aiohttp import web

from rookfl.auth.secret_files import Secret
from rookfl.coordinator.access.middleware import create_access_middleware
from rookfl.coordinator.access.routes import create_access_routes
from rookfl.coordinator.address_guard import AddressGuard
from rookfl.coordinator.api.administration import AdministrationRoutes
from rookfl.coordinator.api.metrics import create_metrics_routes
from rookfl.coordinator.api.portfolio import PortfolioPlanner
from rookfl.coordinator.api.queries import create_query_routes
from rookfl.coordinator.api.restore import RestoreRoutes
from rookfl.coordinator.api.routes import MAX_REQUEST_SIZE, OperatorRoutes
from rookfl.coordinator.dashboard.history import VersionHistory
from rookfl.coordinator.disk_watchdog import DiskWatchdog
from rookfl.coordinator.evaluations.routes import create_evaluation_routes
from rookfl.coordinator.leadership import LeadershipBalancer
from rookfl.coordinator.monitoring.disk_metrics import DiskCollector
from rookfl.coordinator.monitoring.endpoints import Monitoring
from rookfl.coordinator.releases.release_key import ReleaseKey
from rookfl.coordinator.releases.webhook import WebhookSender
from rookfl.coordinator.service import Coordinator
from rookfl.core.aggregation.kernels import compile_kernels
from rookfl.core.aggregation.packing import compile_packing
from rookfl.core.privacy.noise import compile_sampler
from rookfl.core.versions.model_step import compile_optimizers
from rookfl.etcd_supervisor.divergence import monitor_external_members
from rookfl.etcd_supervisor.member import EtcdMember
from rookfl.node.config import CoordinatorConfig
from rookfl.node.http import create_json_response, serve_routes
from rookfl.node.http_protocol import HalfCloseHandler
from rookfl.node.listener import READY_PATH
from rookfl.node.peers import PeerRequest
from rookfl.node.peers.control import GetActivity, GetAttempts
from rookfl.node.runtime import create_runtime
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.blobs import BlobStore
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView
from rookfl.system.errors import ClusterError
from rookfl.system.file_lock import lock_file
from rookfl.system.jit.compilation import compile_durably
from rookfl.system.process.heap_reserve import keep_heap_reserve
from rookfl.system.process.memory import collect_garbage, release_idle_memory, retain_freed_memory


async def run_coordinator(config: CoordinatorConfig) -> None:
    """Serve until cancelled. An unexpected error in a background task ends the process."""
    retain_freed_memory()
    async with (
        create_runtime(config, "coordinator", failure_domain=config.name) as runtime,
        _lock_data_directory(config),
    ):

        def report_floor(_: Snapshot) -> None:
            runtime.view.status.min_quorum = config.min_quorum
            runtime.view.status.requires_secure_aggregation = config.require_secure_aggregation
            runtime.view.status.has_key_holders = bool(config.key_holders)

        runtime.view.events.listeners.append(report_floor)
        operator_token = runtime.key_rings[Secret.OPERATOR_TOKEN]
        store = BlobStore(config.data_directory / "blobs", runtime.disk_space)
        store.delete_temporary_files()
        coordinator = Coordinator(
            runtime.view,
            runtime.transport,
            runtime.key_holders,
            store,
            config.coordinators,
            config.plugin_timeout_seconds,
            ReleaseKey(runtime.view, config.secrets_directory, config.data_directory),
        )
        member = EtcdMember(config, runtime.peer_token) if config.etcd_member else None
        watchdog = DiskWatchdog(config)
        guard = member or AddressGuard(runtime.view, config.coordinators)
        runtime.view.status.find_exclusion = lambda: watchdog.stall_reason or guard.find_exclusion()
        if member:
            runtime.view.status.is_voting = lambda: member.is_voting
            member.distrust_disk = store.discard_identity
        disk_collector = DiskCollector(coordinator.forecaster, member.space if member else None)
        history = VersionHistory(runtime.view, coordinator.replicator.versions, store)
        monitoring = Monitoring(runtime, history, disk_collector, coordinator.forecaster)
        webhook = WebhookSender(runtime.view, config.webhook) if config.webhook else None
        balancer = LeadershipBalancer(runtime.view, member, config.data_directory)
        runtime.view.status.is_compiling = True

        async def handle_peer_request(request: PeerRequest) -> bytes:
            if isinstance(request, GetActivity):
                activity = monitoring.activity.store.get_activity(request.sequence)
                return msgspec.msgpack.encode(activity)
            if isinstance(request, GetAttempts):
                return await monitoring.archiver.encode_batch(request)
            return await coordinator.handle_peer_request(request)

        async def get_readiness(request: web.Request) -> web.Response:
            if member and not member.is_voting:
                try:
                    runtime.view.check_readiness()
                except UnavailableError as error:
                    raise UnavailableError(f"{error.message}; {member.wait_reason}") from None
                raise UnavailableError(
                    f"the etcd member of {config.name} is not a voter; {member.wait_reason}"
                )
            if runtime.view.is_connected and runtime.view.is_member:
                await coordinator.check_history()
            readiness = runtime.check_readiness()
            if runtime.view.status.is_compiling:
                raise UnavailableError(f"{config.name} has not loaded its Numba kernels yet")
            return create_json_response(readiness)

        check_access = create_access_middleware(
            runtime.view, coordinator.replicator.versions, operator_token
        )
        routes = [
            web.get(READY_PATH, get_readiness),
            *OperatorRoutes(coordinator, monitoring.key_holders, history).create_routes(),
            *create_evaluation_routes(coordinator.view, coordinator.evaluations),
            *PortfolioPlanner(coordinator).create_routes(),
            *AdministrationRoutes(runtime).create_routes(),
            *RestoreRoutes(runtime, coordinator.replicator).create_routes(),
            *create_access_routes(runtime.view),
            *create_metrics_routes(runtime.view, coordinator.replicator),
            *create_query_routes(runtime.view, coordinator.replicator),
            *monitoring.create_routes(),
        ]
        async with (
            runtime.serve_peers(handle_peer_request, guard.routes),
            serve_routes(
                config.listener,
                config.tls,
                routes,
                monitoring.extend_middleware(check_access, get_readiness),
                MAX_REQUEST_SIZE,
                HalfCloseHandler,
            ),
            asyncio.TaskGroup() as task_group,
        ):
            if member:
                task_group.create_task(member.run())
            else:
                task_group.create_task(monitor_external_members(config))
            if isinstance(guard, AddressGuard):
                task_group.create_task(guard.run(runtime.session, runtime.peer_token))
            if webhook:
                task_group.create_task(webhook.run())
            task_group.create_task(watchdog.run())
            task_group.create_task(runtime.monitor_disk())
            task_group.create_task(coordinator.worker.run())
            task_group.create_task(
                runtime.monitor_health(coordinator.worker.read_total_cpu_seconds)
            )
            task_group.create_task(balancer.run())
            task_group.create_task(monitoring.run())
            task_group.create_task(release_idle_memory(lambda: not _has_rounds(runtime.view)))
            task_group.create_task(keep_heap_reserve())
            task_group.create_task(collect_garbage())
            task_group.create_task(_compile_loops(runtime.view))
            await coordinator.run()


@contextlib.asynccontextmanager
async def _lock_data_directory(config: CoordinatorConfig) -> AsyncIterator[None]:
    """A second process would delete the files that the first one is writing."""
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(lock_file(config.data_directory / "lock", should_wait=False))
        except BlockingIOError:
            message = f"another coordinator is running with data_directory {config.data_directory}"
            raise ClusterError(message) from None
        yield


def _has_rounds(view: ClusterView) -> bool:
    return any(job.live_rounds for job in view.snapshot.jobs.values())


async def _compile_loops(view: ClusterView) -> None:
    """Only a publication needs the loops, so the node serves meanwhile (journal/start-up.md)."""
    # After a restart of all nodes, the compiler would compete for cores with the start of etcd.
    while not view.is_ready:
        await view.events.changed.wait()
    await asyncio.to_thread(
        compile_durably, compile_kernels, compile_packing, compile_optimizers, compile_sampler
    )
    # A full collection would scan the compiler's objects too, and delay a round by 0.14 s.
    gc.freeze()
    view.status.is_compiling = False
