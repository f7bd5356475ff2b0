"""The key holder process. It uses no etcd, and holds no credential of another node."""

import asyncio
import contextlib
import logging
from concurrent.futures import Executor, ThreadPoolExecutor

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from rookfl.auth.key_rings import FileKeyRing
from rookfl.auth.secret_files import Secret
from rookfl.auth.signing_keys import read_signing_key
from rookfl.key_holder.endorsement_counts import DATABASE_FILE, EndorsementCounts
from rookfl.key_holder.metrics import HolderMetrics
from rookfl.key_holder.service import KeyHolder
from rookfl.node.config import create_data_directory
from rookfl.node.http import create_json_response, has_token, serve_routes
from rookfl.node.key_holders.config import ACCESS_TOKEN_FILE, SIGNING_KEY_FILE, KeyHolderConfig
from rookfl.node.key_holders.messages import KEY_HOLDER_PATH, GetStatus, HolderRequest
from rookfl.node.listener import READY_PATH
from rookfl.node.monitoring.metrics import LIVE_PATH, LIVE_REPLY, METRICS_PATH, PROMETHEUS_HEADERS
from rookfl.protocol.errors import ErrorCode, ProtocolError, RefusalError

# The envelopes of about 250,000 reports.
_MAX_BODY_SIZE = 128 * 2**20
_LARGE_BODY_SIZE = 2**20
_MAX_LARGE_BODY_COUNT = 4
_THREAD_COUNT = 8
_ERASE_SECONDS = 1.0
_REQUEST_DECODER: msgspec.msgpack.Decoder[HolderRequest] = msgspec.msgpack.Decoder(HolderRequest)

_logger = logging.getLogger(__name__)


class _Routes:
    def __init__(self, holder: KeyHolder, executor: Executor) -> None:
        self._holder = holder
        self._executor = executor
        self._metrics = HolderMetrics(holder)
        self._large_bodies = asyncio.Semaphore(_MAX_LARGE_BODY_COUNT)

    def create_routes(self) -> list[web.RouteDef]:
        return [
            web.post(KEY_HOLDER_PATH, self._post_request),
            web.get(METRICS_PATH, self._get_metrics),
            web.get(LIVE_PATH, self._get_liveness),
            web.get(READY_PATH, self._get_readiness),
        ]

    async def _post_request(self, request: web.Request) -> web.Response:
        is_large = (request.content_length or _MAX_BODY_SIZE) > _LARGE_BODY_SIZE
        async with self._large_bodies if is_large else contextlib.nullcontext():
            try:
                message = _REQUEST_DECODER.decode(await request.read())
            except (ValueError, RecursionError) as error:
                raise RefusalError(ErrorCode.INVALID_REQUEST, str(error)) from error
            request_type = type(message).__name__
            try:
                reply = await asyncio.get_running_loop().run_in_executor(
                    self._executor, self._holder.handle_request, message
                )
            except ProtocolError as error:
                self._metrics.request_counts[request_type, error.code] += 1
                _logger.warning("refused %s: %s", request_type, error)
                raise
        self._metrics.request_counts[request_type, "ok"] += 1
        return web.Response(body=msgspec.msgpack.encode(reply))

    async def _get_metrics(self, request: web.Request) -> web.Response:
        return web.Response(body=self._metrics.encode_metrics(), headers=PROMETHEUS_HEADERS)

    async def _get_liveness(self, request: web.Request) -> web.Response:
        return create_json_response(LIVE_REPLY)

    async def _get_readiness(self, request: web.Request) -> web.Response:
        await asyncio.to_thread(self._holder.handle_request, GetStatus())
        return create_json_response({"status": "ready"})


async def run_key_holder(config: KeyHolderConfig) -> None:
    """Serve until cancelled."""
    signing_key = read_signing_key(config.secrets_directory / SIGNING_KEY_FILE)
    check_token = _create_token_middleware(config)
    create_data_directory(config.data_directory)
    counts = EndorsementCounts(config.data_directory / DATABASE_FILE)
    holder = KeyHolder(config, signing_key, counts)
    _logger.info("holder %d signs with %s", config.holder_index, holder.public_key.hex())
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        routes = _Routes(holder, executor).create_routes()
        async with serve_routes(config.listener, config.tls, routes, check_token, _MAX_BODY_SIZE):
            while True:
                await asyncio.sleep(_ERASE_SECONDS)
                holder.erase_idle_attempts()


def _create_token_middleware(config: KeyHolderConfig) -> Middleware:
    names = {KEY_HOLDER_PATH: ACCESS_TOKEN_FILE, METRICS_PATH: Secret.MONITORING_TOKEN.value}
    key_rings = {
        path: FileKeyRing(config.secrets_directory / name, data_directory=config.data_directory)
        for path, name in names.items()
    }

    @web.middleware
    async def check_token(request: web.Request, handler: Handler) -> web.StreamResponse:
        path = request.path if request.path in names else KEY_HOLDER_PATH
        if request.path not in (LIVE_PATH, READY_PATH) and not has_token(request, key_rings[path]):
            message = f"the bearer token is not the key holder's {names[path]}"
            raise RefusalError(ErrorCode.UNAUTHENTICATED, message)
        return await handler(request)

    return check_token
