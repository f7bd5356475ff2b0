"""The connections and listeners that every node has."""

import asyncio
import contextlib
import functools
import logging
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping
from dataclasses import dataclass

import aiohttp
import msgspec
import numpy as np
from aiohttp import web

from rookfl.auth.key_rings import KeyRing, poll_key_rings
from rookfl.auth.secret_files import CLUSTER_KEY_FILE, ROLE_SECRETS, Secret, load_key_ring
from rookfl.core.records.identifiers import Role
from rookfl.core.rounds.nodes import Node, create_instance
from rookfl.node.certificate_reload import PeerCertificate
from rookfl.node.config import NodeConfig, create_data_directory
from rookfl.node.health.monitor import HealthMonitor
from rookfl.node.health.probes import LinkProber, create_probe_routes
from rookfl.node.health.saturation import report_saturation
from rookfl.node.http import (
    create_json_response,
    create_token_middleware,
    has_token,
    serve_routes,
)
from rookfl.node.key_holders.client import KeyHolderClient, open_key_holder_client
from rookfl.node.key_holders.isolation import report_isolation
from rookfl.node.key_holders.monitor import KeyHolderMonitor
from rookfl.node.peers import PeerRequest
from rookfl.node.peers.decoding import receive_request
from rookfl.node.peers.polls import POLL_PATH, serve_polls
from rookfl.node.peers.transport import (
    PEER_PATH,
    HttpPeerTransport,
    create_reply,
    send_peer_request,
)
from rookfl.node.sessions import create_session
from rookfl.protocol.administration import NodeCredentials
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.blobs import MAX_BLOB_SIZE
from rookfl.storage.etcd.gateway import EtcdStore
from rookfl.storage.state.view import ClusterView
from rookfl.system.disk_space import DiskSpace
from rookfl.system.serialization.config_files import read_secret
from rookfl.tensors import Buffer

logger = logging.getLogger(__name__)

_DISK_POLL_SECONDS = 0.5
_HEALTH_POLL_SECONDS = 0.5
_PEER_TIMEOUT_FACTOR = 3
_CREDENTIALS_PATH = "/peer/credentials"


@dataclass(frozen=True)
class NodeRuntime:
    config: NodeConfig
    # The secrets of the node's role. A caller must keep the ring and not a key, which can rotate.
    key_rings: Mapping[Secret, KeyRing]
    view: ClusterView
    transport: HttpPeerTransport
    store: EtcdStore
    session: aiohttp.ClientSession
    certificate: PeerCertificate | None
    disk_space: DiskSpace
    key_holders: KeyHolderClient

    @functools.cached_property
    def key_holder_monitor(self) -> KeyHolderMonitor:
        return KeyHolderMonitor(self.key_holders)

    @property
    def cluster_key(self) -> bytes:
        """Only aggregators hold it."""
        return read_secret(self.config.secrets_directory / CLUSTER_KEY_FILE).encode()

    @property
    def peer_token(self) -> KeyRing:
        return self.key_rings[Secret.PEER_TOKEN]

    @property
    def monitoring_token(self) -> KeyRing:
        return self.key_rings[Secret.MONITORING_TOKEN]

    @property
    def prober(self) -> LinkProber:
        return LinkProber(self.config.peer_tls, self.peer_token)

    def check_readiness(self) -> dict[str, str]:
        """New work needs a ready view, disk space, and a heartbeat that says so in etcd."""
        view, name = self.view, self.view.node.name
        if self.store.is_out_of_space:
            raise UnavailableError(f"{name} is not ready: etcd is out of space (NOSPACE alarm)")
        if view.status.is_disk_low:
            cause = self.disk_space.write_error or "its disk is full up to min_free_disk_bytes"
            raise UnavailableError(f"{name} is not ready: {cause}")
        view.check_readiness()
        if view.node.instance not in view.snapshot.get_ready_nodes():
            raise UnavailableError(f"{name} is not ready: etcd has no ready heartbeat from it")
        return {"status": "ready"}

    async def monitor_disk(self) -> None:
        view, space = self.view, self.disk_space
        while True:
            try:
                view.status.available_disk_bytes = await asyncio.to_thread(
                    space.measure_available_bytes
                )
            except OSError as error:
                logger.error("cannot measure the free space of data_directory: %s", error)
            else:
                is_low = view.status.available_disk_bytes < space.required_bytes
                if is_low and not view.status.is_disk_low:
                    logger.error(
                        "short of disk, and taking no new work: %s has %d bytes free, and "
                        "min_free_disk_bytes is %d",
                        self.config.data_directory,
                        view.status.available_disk_bytes + space.reserve_bytes,
                        space.reserve_bytes,
                    )
                elif view.status.is_disk_low and not is_low:
                    logger.info("no longer short of disk")
                view.status.is_disk_low = is_low
            await asyncio.sleep(_DISK_POLL_SECONDS)

    async def monitor_health(
        self, read_cpu_seconds: Callable[[], float] = time.process_time
    ) -> None:
        """Report this node's health, and keep its etcd requests off impaired coordinators."""
        view, previous = self.view, None
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(HealthMonitor(view, self.prober).run())
            tasks.create_task(report_saturation(view.status, read_cpu_seconds))
            tasks.create_task(report_isolation(view, self.key_holder_monitor))
            while True:
                await asyncio.sleep(_HEALTH_POLL_SECONDS)
                snapshot = view.snapshot
                hosts = {n.host for n in snapshot.get_coordinators() if snapshot.get_impairment(n)}
                if view.status.health and (snapshot.leader, hosts) != previous:
                    previous = snapshot.leader, hosts
                    self.store.request_choice(hosts)

    async def fetch_credentials(self, node: Node) -> NodeCredentials | None:
        """Return None if `node` does not answer."""
        url = node.peer_url + _CREDENTIALS_PATH
        timeout = aiohttp.ClientTimeout(self.config.node_timeout_seconds)
        try:
            content = await send_peer_request(self.session, self.peer_token, url, (), timeout)
        except UnavailableError:
            return None
        return msgspec.json.decode(content, type=NodeCredentials)

    def serve_peers(
        self,
        handle_peer_request: Callable[[PeerRequest], Awaitable[Buffer]],
        routes: Iterable[web.AbstractRouteDef] = (),
        create_buffer: Callable[[int], memoryview] = lambda size: np.empty(size, np.uint8).data,
    ) -> contextlib.AbstractAsyncContextManager[None]:
        async def post_peer_request(request: web.Request) -> web.Response:
            size = request.content_length or 0
            if size > MAX_BLOB_SIZE:
                raise web.HTTPRequestEntityTooLarge(MAX_BLOB_SIZE, size)
            message = await receive_request(request.content, create_buffer(size))
            return create_reply(await handle_peer_request(message))

        async def get_polls(request: web.Request) -> web.StreamResponse:
            is_authorized = functools.partial(has_token, request, self.peer_token)
            return await serve_polls(request, is_authorized, handle_peer_request)

        async def get_credentials(request: web.Request) -> web.Response:
            key_ids = {secret.value: ring.get_key_ids() for secret, ring in self.key_rings.items()}
            status = self.certificate.status if self.certificate else None
            return create_json_response(NodeCredentials(key_ids, status))

        return serve_routes(
            self.config.peer_listener,
            self.config.peer_tls,
            [
                web.post(PEER_PATH, post_peer_request),
                web.get(POLL_PATH, get_polls),
                web.get(_CREDENTIALS_PATH, get_credentials),
                *create_probe_routes(),
                *routes,
            ],
            create_token_middleware(self.peer_token, "peer token"),
            MAX_BLOB_SIZE,
        )


@contextlib.asynccontextmanager
async def create_runtime(
    config: NodeConfig, role: Role, failure_domain: str
) -> AsyncIterator[NodeRuntime]:
    create_data_directory(config.data_directory)
    key_rings = {
        secret: load_key_ring(config.secrets_directory, secret, config.data_directory)
        for secret in ROLE_SECRETS[role]
    }
    peer_token = key_rings[Secret.PEER_TOKEN]
    tls = config.peer_tls
    certificate = PeerCertificate(tls, config.data_directory) if tls else None
    instance = create_instance(config.name, secrets.token_hex(8))
    node = Node(
        config.name, instance, role, failure_domain, config.listener.url, config.peer_listener.url
    )
    timeout_seconds = config.node_timeout_seconds
    async with (
        create_session(tls) as session,
        create_session(tls) as transfer_session,
        create_session(config.etcd_tls or tls) as etcd_session,
        open_key_holder_client(config) as key_holders,
        contextlib.AsyncExitStack() as cleanup,
    ):
        store = EtcdStore(etcd_session, config.etcd_endpoints, config.etcd_prefix, timeout_seconds)
        cleanup.callback(asyncio.create_task(store.choose_endpoints()).cancel)
        cleanup.callback(asyncio.create_task(poll_key_rings(key_rings.values())).cancel)
        yield NodeRuntime(
            config,
            key_rings,
            ClusterView(store, node, timeout_seconds),
            HttpPeerTransport(
                session, peer_token, _PEER_TIMEOUT_FACTOR * timeout_seconds, transfer_session
            ),
            store,
            session,
            certificate,
            DiskSpace(config.data_directory, config.min_free_disk_bytes),
            key_holders,
        )
