"""The device client for synchronous programs, and for notebooks."""

import asyncio
import contextlib
import functools
import inspect
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future
from pathlib import Path
from typing import Any

from rookfl.client.device import AsyncDeviceClient
from rookfl.client.http.failover import DEFAULT_RETRY_TIMEOUT_SECONDS
from rookfl.client.http.runner import BlockingClient, CallQueue
from rookfl.client.other_jobs import decline_round
from rookfl.client.queries import QueryFunction, collect_values
from rookfl.client.results import RoundResult
from rookfl.client.secure.device import SecureDevice
from rookfl.client.slots import SlotState
from rookfl.client.training import TrainingFunction, resolve_future
from rookfl.client.training_profile import TrainingProfile
from rookfl.protocol.device import Assignment, Missing, ModelVersion, ServedRelease
from rookfl.protocol.encodings import decode_quantized
from rookfl.protocol.errors import ProtocolError
from rookfl.tensors import Tensors

# Without an answer the device trains, which at worst repeats a round.
_STATUS_TIMEOUT_SECONDS = 5.0


class DeviceClient(BlockingClient):
    """A blocking `AsyncDeviceClient` with its own connections. Use it as a context manager."""

    def __init__(
        self,
        urls: Sequence[str],
        job_id: str,
        token: str,
        *,
        ca_file: Path | None = None,
        locale: str = "und",
        link_class: int = 0,
        attributes: Mapping[str, str | None] | None = None,
        app_version: str | None = None,
        highest_version: int = 0,
        highest_release: int = 0,
        release_keys: Sequence[str] = (),
        retry_timeout_seconds: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
        can_prefetch: bool = True,
        profile: TrainingProfile | None = None,
        secure: SecureDevice | None = None,
        slot_state: SlotState | None = None,
    ) -> None:
        super().__init__(ca_file)
        self._can_prefetch = can_prefetch
        self._assigned_job_ids: set[str] = set()
        self._client = AsyncDeviceClient(
            urls,
            job_id,
            token,
            self._transport,
            locale=locale,
            link_class=link_class,
            attributes=attributes,
            app_version=app_version,
            highest_version=highest_version,
            highest_release=highest_release,
            release_keys=release_keys,
            retry_timeout_seconds=retry_timeout_seconds,
            can_prefetch=can_prefetch,
            profile=profile,
            secure=secure,
            slot_state=slot_state,
        )

    @property
    def profile(self) -> TrainingProfile:
        return self._client.profile

    @profile.setter
    def profile(self, profile: TrainingProfile) -> None:
        self._client.profile = profile

    @property
    def interruption_rate(self) -> float | None:
        return self._client.interruption_rate

    @interruption_rate.setter
    def interruption_rate(self, rate: float | None) -> None:
        self._client.interruption_rate = rate

    @property
    def highest_version(self) -> int:
        return self._client.highest_version

    @property
    def slot_state(self) -> SlotState | None:
        return self._client.slot_state

    @property
    def highest_release(self) -> int:
        return self._client.highest_release

    def run_round(
        self,
        train: TrainingFunction,
        other_jobs: Mapping[str, TrainingFunction] | None = None,
        queries: Mapping[str, QueryFunction] | None = None,
    ) -> RoundResult:
        """Wait for an assignment and complete it. The functions run on the calling thread."""
        calls = CallQueue()
        self._client.other_jobs.set_functions(
            {key: self._wrap_function(f, calls) for key, f in (other_jobs or {}).items()},
            {
                key: self._wrap_function(functools.partial(collect_values, f), calls)
                for key, f in (queries or {}).items()
            },
        )
        return self._run_coroutine(self._run_new_round(self._wrap_function(train, calls)), calls)

    def run_query(
        self, get_values: QueryFunction, other_queries: Mapping[str, QueryFunction] | None = None
    ) -> RoundResult:
        """Like `run_round`, for a client whose `job_id` is the name of a query."""
        queries = {**(other_queries or {}), self._client.job_id: get_values}
        return self.run_round(decline_round, queries=queries)

    async def _run_new_round(self, train: TrainingFunction) -> RoundResult:
        while True:
            assignment = await self._client.wait_for_assignment(
                can_evaluate=True, can_prefetch=self._can_prefetch, train=train
            )
            # An earlier instance may have completed the first round of a job that this one gets.
            is_first = assignment.job_id not in self._assigned_job_ids
            self._assigned_job_ids.add(assignment.job_id)
            if not (is_first and await self._is_ticket_used(assignment)):
                return await self._client.complete_assignment(assignment, train)
            await self._client.decline_assignment(assignment)

    async def _is_ticket_used(self, assignment: Assignment) -> bool:
        with contextlib.suppress(ProtocolError, TimeoutError):
            async with asyncio.timeout(_STATUS_TIMEOUT_SECONDS):
                return not isinstance(await self._client.get_update_status(assignment), Missing)
        return False

    def _wrap_function(self, function: Callable[..., Any], calls: CallQueue) -> Callable[..., Any]:
        async def call_function(*arguments: object) -> object:
            future: Future[Any] = Future()
            calls.put(functools.partial(resolve_future, future, lambda: function(*arguments)))
            result = await asyncio.wrap_future(future)
            return await result if inspect.isawaitable(result) else result

        return call_function

    def get_latest_version(self) -> ModelVersion:
        return self._run_coroutine(self._client.get_latest_version())

    def get_release(self) -> ServedRelease:
        return self._run_coroutine(self._client.get_release())

    def download_file(self, file: ModelVersion) -> bytes:
        """Return the bytes of a model or of a release's artifact, after checking their digest."""
        return self._run_coroutine(self._client.download_model(file))

    def download_tensors(self, model: ModelVersion) -> Tensors:
        return decode_quantized(self.download_file(model))
