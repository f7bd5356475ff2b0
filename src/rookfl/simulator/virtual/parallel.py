"""A virtual job whose phones train in several processes, each of which sums like a shard."""

import functools
import multiprocessing
import os
import pickle
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import cloudpickle
import loky
from msgspec import structs

from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.devices.selection import compute_pseudonym
from rookfl.core.records.manifest import RoundPlan
from rookfl.simulator.population import Phone
from rookfl.simulator.virtual.job import VirtualJob
from rookfl.tensors import get_schema

# The numerical libraries would start a thread per core in every process.
_ENVIRONMENT = dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"), "1")
_IDLE_TIMEOUT_SECONDS = 60


class Workers:
    """Processes that each load `shared` once."""

    def __init__(self, shared: object, process_count: int | None) -> None:
        self.count = process_count or len(os.sched_getaffinity(0))
        self._directory = tempfile.TemporaryDirectory(prefix="rookfl-")
        self._shared_path = self.write_file("shared", shared)
        self._executor = loky.get_reusable_executor(
            self.count, timeout=_IDLE_TIMEOUT_SECONDS, env=_ENVIRONMENT
        )

    def write_file(self, name: str, value: object) -> Path:
        """A pipe would carry the value once for each process."""
        path = Path(self._directory.name, name)
        path.write_bytes(cloudpickle.dumps(value))
        return path

    def submit_call(self, function: Any, *arguments: object) -> Any:
        """Return the future of `function(shared, *arguments)`."""
        return self._executor.submit(_call_with_shared, self._shared_path, function, *arguments)

    def close(self, *, keeps_processes: bool) -> None:
        """Kept processes serve the next object, with the modules that they have imported."""
        if not keeps_processes:
            self._executor.shutdown(kill_workers=True)
        self._directory.cleanup()


@functools.lru_cache(maxsize=1)
def _load_shared(path: Path) -> object:
    # Loky's start method cannot start a plain `Process`, such as the worker of a data loader.
    multiprocessing.set_start_method(None, force=True)
    return pickle.loads(path.read_bytes())


def _call_with_shared(path: Path, function: Any, *arguments: object) -> object:
    return function(_load_shared(path), *arguments)


class ParallelJob(VirtualJob):
    """`workers` share the task. The sums are exact, so their count does not change a result."""

    workers: Workers

    def sum_updates(self, round_id: int, plan: RoundPlan, *columns: Sequence[Any]) -> Accumulator:
        path = self.workers.write_file(
            "round", (self.export_training_state(), round_id, plan, columns)
        )
        count = min(self.workers.count, len(columns[0]))
        futures = [self.workers.submit_call(_sum_shard, path, i, count) for i in range(count)]
        accumulator = self.create_accumulator(round_id, plan, get_schema(self.model))
        for future in futures:
            accumulator.add_checkpoint(future.result())
        # A checkpoint's keys are its entries' pseudonyms, and the job's keys are indices.
        entries, accumulator.entries = accumulator.entries, {}
        for index, (phone, _, _) in enumerate(columns[0]):
            pseudonym = self.get_pseudonym(index, phone)
            if entry := entries.get(pseudonym if plan.secure else str(index)):
                accumulator.entries[str(index)] = structs.replace(entry, pseudonym=pseudonym)
        return accumulator

    def get_pseudonym(self, index: int, phone: Phone) -> str:
        """A private job checks the separation of each device's updates by it."""
        return compute_pseudonym(b"", 0, str(phone.device_id), has_tag=True).hex()


def _sum_shard(task: Any, path: Path, shard_index: int, shard_count: int) -> bytes:
    job, round_id, plan, columns = pickle.loads(path.read_bytes())
    job.task, job.shard = task, slice(shard_index, None, shard_count)
    return VirtualJob.sum_updates(job, round_id, plan, *columns).encode_checkpoint()
