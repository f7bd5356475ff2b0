"""What a `PersistentDevice` keeps on disk for one job. Times are those of `read_time`."""

import asyncio
import contextlib
import fcntl
import os
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import msgspec

from rookfl.client.prefetch import PrefetchState
from rookfl.client.slots import SlotState
from rookfl.client.training_profile import TrainingProfile
from rookfl.core.devices.readiness import MAX_IDLE_PERIOD_COUNT, compute_interruption_rate
from rookfl.protocol.device import Assignment
from rookfl.system.durable_files import replace_file
from rookfl.tensors import compute_digest

DAY_SECONDS = 86_400

_STATE_FILE = "state.msgpack"
_LOCK_POLL_SECONDS = 0.05

# By process ID and lock file. A forked child inherits this dictionary, but no record lock.
_lock_owners: dict[tuple[int, Path], object] = {}


class StoredUpdate(msgspec.Struct, frozen=True):
    update_id: str
    example_count: int
    metrics: dict[str, float]
    # Of the fields above and the body. Release 0.5.0 stored none.
    digest: str | None = None

    def add_digest(self, body: bytes) -> "StoredUpdate":
        fields = self.update_id, self.example_count, self.metrics, compute_digest(body)
        return msgspec.structs.replace(self, digest=compute_digest(msgspec.msgpack.encode(fields)))


class StoredState(msgspec.Struct):
    highest_version: int = 0
    completed_round_id: int = 0
    routed_round_ids: dict[str, int] = {}
    entry_job_ids: dict[str, str] = {}
    overload_backoff_seconds: float = 0.0
    awaited_end_time: float = 0.0
    cdn_retry_time: float = 0.0
    # The last result of `read_time`, and the sum of the wall clock's backward steps.
    save_time: float = 0.0
    clock_offset: float = 0.0
    check_in_time: float = 0.0
    # The named jobs and the lowest entry URL for which `check_in_time` was set.
    check_in_job_ids: tuple[str, ...] = ()
    check_in_entry_url: str = ""
    slot_state: SlotState | None = None
    day_end_time: float = 0.0
    byte_count: int = 0
    # The downloaded files' sizes by name, when `byte_count` was saved.
    file_sizes: dict[str, int] = {}
    round_count: int = 0
    # The size of the last round's download and upload.
    round_size: int = 0
    assignment: Assignment | None = None
    deadline: float = 0.0
    # Set only while the body's file is complete.
    update: StoredUpdate | None = None
    prefetch_state: PrefetchState | None = None
    # From the last call of the training function.
    example_count: int | None = None
    examples_per_second: float | None = None
    has_read_plan: bool = False
    other_profiles: dict[str, TrainingProfile] = {}
    # Per recent call that waited or worked, oldest first: whether it was cancelled or killed.
    interruptions: list[bool] = []

    @property
    def interruption_rate(self) -> float | None:
        return compute_interruption_rate(self.interruptions)

    @contextlib.contextmanager
    def record_call(self) -> Iterator[None]:
        """The call counts as interrupted until it returns or raises an `Exception`."""
        self.interruptions = [*self.interruptions, True][-MAX_IDLE_PERIOD_COUNT:]
        try:
            yield
        except Exception:
            self.interruptions[-1] = False
            raise
        self.interruptions[-1] = False

    def read_time(self) -> float:
        """Return the Unix time without its backward steps, which would delay the next check-in."""
        wall_time = time.time()
        self.clock_offset = max(self.clock_offset, self.save_time - wall_time)
        self.save_time = wall_time + self.clock_offset
        return self.save_time

    def advance_day(self) -> None:
        if (now := self.read_time()) >= self.day_end_time:
            self.day_end_time, self.byte_count, self.round_count = now + DAY_SECONDS, 0, 0


def save_state(directory: Path, state: StoredState) -> None:
    state.save_time, state.file_sizes = state.read_time(), _read_file_sizes(directory)
    replace_file(directory / _STATE_FILE, msgspec.msgpack.encode(state), directory / "state.tmp")


@contextlib.asynccontextmanager
async def open_state(directory: Path) -> AsyncIterator[StoredState]:
    """Exclude other tasks and processes, which could store two bodies under one update ID."""
    async with _hold_lock(_create_lock_path(directory)):
        state = _read_state(directory / _STATE_FILE)
        # A process that was killed during a download has not saved its count.
        for name, size in _read_file_sizes(directory).items():
            state.byte_count += max(0, size - state.file_sizes.get(name, 0))
        state.advance_day()
        try:
            yield state
        finally:
            save_state(directory, state)


@contextlib.asynccontextmanager
async def _hold_lock(path: Path) -> AsyncIterator[None]:
    """A worker that `train` forks would keep an `flock`, also after this process is killed.

    A record lock belongs to the process, and closing any descriptor of `path` releases it. So only
    the task that has the entry in `_lock_owners` opens the file.
    """
    key, owner = (os.getpid(), path), object()
    while _lock_owners.setdefault(key, owner) is not owner:  # noqa: ASYNC110
        await asyncio.sleep(_LOCK_POLL_SECONDS)
    try:
        with path.open("a") as lock:
            while True:
                with contextlib.suppress(BlockingIOError):
                    fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
                await asyncio.sleep(_LOCK_POLL_SECONDS)
            yield
    finally:
        del _lock_owners[key]


def _create_lock_path(directory: Path) -> Path:
    directory.mkdir(parents=True, exist_ok=True)
    return directory.resolve() / "lock"


def _read_file_sizes(directory: Path) -> dict[str, int]:
    """Only the name of a downloaded file has a hyphen."""
    return {path.name: path.stat().st_size for path in directory.glob("*-*")}


def _read_state(path: Path) -> StoredState:
    try:
        return msgspec.msgpack.decode(path.read_bytes(), type=StoredState)
    except FileNotFoundError:
        return StoredState()
    except msgspec.DecodeError as error:
        raise ValueError(f"{path} is invalid ({error}); delete it to reset the device") from error
