"""The leader's half of a sum protocol: what it does for a round before the seal."""

import asyncio
import contextlib
import math
from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import NamedTuple

from async_lru import alru_cache
from msgspec import UNSET, UnsetType

from rookfl.core.masking.descriptor import AttemptKey
from rookfl.core.masking.noise_plans import NoisePlan
from rookfl.core.masking.policy import HolderPolicy
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.records.secure import BaseCounts
from rookfl.core.rounds.blocking import JobBlockedError, format_reason
from rookfl.core.rounds.jobs import Job, PlannedRound
from rookfl.core.rounds.secure_rounds import (
    AttemptRequest,
    describe_attempt,
    find_slice_shortage,
    select_attempt_keys,
)
from rookfl.node.key_holders.client import (
    AttemptKeys,
    AttemptLostError,
    KeyHolderClient,
    SumsExhaustedError,
)
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.rounds import read_planned_round
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView
from rookfl.system.tasks import start_task


class TrainingBudgetSpentError(JobBlockedError):
    """No retry can open a training round."""


class SumSetup(NamedTuple):
    """What the transaction that opens a round stores for its protocol."""

    attempt_keys: tuple[AttemptKey, ...] = ()
    holder_policy: HolderPolicy | None = None
    base_counts: BaseCounts | UnsetType = UNSET
    noise: NoisePlan | None = None
    removed_enrollment_keys: tuple[bytes, ...] = ()


class SumProtocol(ABC):
    """It knows nothing of the round's task. `sum_readers.py` has the steps after the close."""

    # Whether the sum of the owners' last checkpoints can be read before the seal.
    is_readable_before_seal: bool

    @abstractmethod
    def start_setup(self, job: Job, round_: Round) -> None:
        """Start the work that `finish_setup` waits for. `job.latest` need not be published yet."""

    @abstractmethod
    async def finish_setup(self, job: Job) -> SumSetup:
        """Call after `start_setup`. Raises `JobBlockedError` if the sum would be unreadable."""

    @abstractmethod
    async def find_shortage(self, snapshot: Snapshot, job: Job, active: Round) -> str | None:
        """Return why the sum of the committed updates would be unreadable despite a quorum."""

    @abstractmethod
    def poll_failure(self, job: Job, active: Round) -> UnavailableError | None:
        """Return why the open round can accept no update. The call never blocks."""


ProtocolSelector = Callable[[Job], SumProtocol]


class PlainSum(SumProtocol):
    is_readable_before_seal = True

    def start_setup(self, job: Job, round_: Round) -> None:
        pass

    async def finish_setup(self, job: Job) -> SumSetup:
        return SumSetup()

    async def find_shortage(self, snapshot: Snapshot, job: Job, active: Round) -> str | None:
        return None

    def poll_failure(self, job: Job, active: Round) -> UnavailableError | None:
        return None


class _KeyRequest(NamedTuple):
    arguments: AttemptRequest
    is_evaluation: bool
    expires_at: float
    task: asyncio.Task[AttemptKeys]


class MaskedSum(SumProtocol):
    """The key holders create a round's keys, and release the masks of its sealed list."""

    is_readable_before_seal = False

    def __init__(self, view: ClusterView, key_holders: KeyHolderClient, job_id: str) -> None:
        self._view = view
        self._key_holders = key_holders
        self._job_id = job_id
        self._load_plan = alru_cache(maxsize=1)(self._fetch_plan)
        self._key_request: _KeyRequest | None = None
        self._check_task: asyncio.Task[None] | None = None
        self._checked_round_id = 0
        self._next_check_at = -math.inf
        self._check_error: UnavailableError | None = None

    def close(self) -> None:
        for task in (self._check_task, self._key_request and self._key_request.task):
            if task:
                task.cancel()
        self._check_task = self._key_request = None
        self._checked_round_id = 0

    def start_setup(self, job: Job, round_: Round) -> None:
        is_selecting = round_.phase is Phase.SELECTING
        evaluation = job.next_evaluation if is_selecting else job.get_evaluation(round_)
        arguments, request = describe_attempt(job, round_.round_id, evaluation), self._key_request
        now = self._view.clock.get_time()
        if not (request and request.arguments == arguments and now < request.expires_at):
            if request:
                request.task.cancel()
            task = start_task(self._key_holders.create_attempt_keys(*arguments))
            expires_at = now + self._view.timeout_seconds
            self._key_request = _KeyRequest(arguments, bool(evaluation), expires_at, task)

    async def finish_setup(self, job: Job) -> SumSetup:
        request, self._key_request = self._key_request, None
        settings = job.config.secure_aggregation
        assert request
        assert settings
        try:
            keys, policy, listed_counts, noise, removed_keys = await request.task
        except UnavailableError as error:
            is_spent = isinstance(error, SumsExhaustedError) and not request.is_evaluation
            error_type = TrainingBudgetSpentError if is_spent else JobBlockedError
            raise error_type(f"no secure round can open: {error.message}") from error
        if request.is_evaluation:
            # Devices keep no history of evaluations, and the task fits its slices to the policy.
            return SumSetup(keys, policy, job.base_counts, noise, removed_keys)
        slice_count = settings.get_slice_count(job.config.quorum, job.is_private)
        minimum = max(policy.min_slice_update_count, policy.min_effective_size)
        if job.config.quorum < slice_count * minimum:
            raise JobBlockedError(
                f"the key holders need {minimum} updates in each of {slice_count} slices, and "
                f"quorum is {job.config.quorum}; raise it, or lower secure_aggregation.slice_count"
            )
        attempt_keys, base_counts = select_attempt_keys(job, keys, listed_counts)
        return SumSetup(attempt_keys, policy, base_counts, noise, removed_keys)

    async def find_shortage(self, snapshot: Snapshot, job: Job, active: Round) -> str | None:
        planned = await self._load_plan(active.round_id)
        return find_slice_shortage(planned, snapshot.shard_heads[job.job_id])

    def poll_failure(self, job: Job, active: Round) -> UnavailableError | None:
        """Return the error of the last check of an open round's keys."""
        if active.round_id != self._checked_round_id:
            if self._check_task:
                self._check_task.cancel()
            self._checked_round_id, self._check_error = active.round_id, None
            self._next_check_at = active.opened_at + self._view.timeout_seconds
        if self._view.clock.get_time() >= self._next_check_at:
            self._next_check_at = math.inf
            self._check_task = start_task(self._check_keys(active.round_id))
        return self._check_error

    async def _check_keys(self, round_id: int) -> None:
        with contextlib.suppress(UnavailableError):
            planned = await self._load_plan(round_id)
            try:
                await self._key_holders.check_attempt(planned.attempt_keys)
                self._check_error = None
            except UnavailableError as error:
                self._check_error = error
        self._next_check_at = self._view.clock.get_time() + self._view.timeout_seconds

    async def _fetch_plan(self, round_id: int) -> PlannedRound:
        return await read_planned_round(self._view, self._job_id, round_id)


def format_attempt_loss(error: AttemptLostError) -> str:
    return format_reason(f"the key holders cannot unmask the round: {error.message}")
