"""Runs a node with a wall clock offset, and logs the code paths that no client can observe.

Usage: python instrumented_node.py OFFSET_FILE CALL_LOG_FILE python -m rookfl ARGUMENT...
OFFSET_FILE holds one int64, in nanoseconds, which another process can change at any time. The
offset does not apply to etcd. CALL_LOG_FILE gets one line for each call of `_LOGGED_METHODS`.
"""

import asyncio
import mmap
import os
import pkgutil
import runpy
import sys
import time
import weakref
from pathlib import Path
from typing import TextIO

from rookfl.aggregator.array_pool import ArrayPool
from rookfl.core.aggregation import kernels

# Four of these are a finite float32, so no validation refuses them before they reach a sum.
_POISON_BYTE = 0x3C

# By role, since the other role's modules would slow the start.
_LOGGED_METHODS = {
    "aggregator": {
        "moved_upload": "rookfl.aggregator.uploads.buffers:PartialBody._move_to_disk",
        "spilled_upload": "rookfl.aggregator.uploads.spill:SpilledBody.read_content",
        "relayed_model": "rookfl.aggregator.downloads.models:ModelService.relay_model",
        "prefetched_model": "rookfl.aggregator.downloads.prefetch:ModelPrefetcher._load_model",
        "model_in_parts": "rookfl.aggregator.model_parts:ModelParts.fetch_model",
    },
    "coordinator": {
        "reopening": "rookfl.coordinator.leader.closing:RoundCloser._reopen_round",
        "sliced_sum": "rookfl.coordinator.leader.reduction:ShardReducer._fetch_slices",
        "unsliced_sum": "rookfl.coordinator.leader.reduction:ShardReducer._fetch_checkpoints",
        "early_derivation": "rookfl.coordinator.leader.preparation:VersionPreparer._prepare_early",
        "follower_derivation": "rookfl.coordinator.leader.derivation:VersionDeriver.store_version",
    },
    "key-holder": {},
    "selector": {},
}
# Synchronous methods of an aggregator, with a condition on the instance and the result.
_LOGGED_CONDITIONS = {
    "fast_upload_batch": (
        "rookfl.http_server.bodies:SizedBody._measure_rate",
        lambda body, _: body._is_client_fast and body._remaining_size > body._batch_size,
    ),
    "silent_upload": (
        "rookfl.http_server.stream:Stream._is_client_silent",
        lambda _, is_silent: is_silent,
    ),
    "candidate_release": (
        "rookfl.aggregator.checkin.candidates:CandidatePool._release_displaced",
        lambda *_: True,
    ),
}


def install_clock_offset(offset_path: Path) -> None:
    with offset_path.open("rb") as file:
        offset = memoryview(mmap.mmap(file.fileno(), 8, prot=mmap.PROT_READ)).cast("q")
    get_real_time_ns = time.time_ns
    time.time_ns = lambda: get_real_time_ns() + offset[0]
    time.time = lambda: (get_real_time_ns() + offset[0]) / 1e9


def install_call_log(label: str, qualified_name: str, log: TextIO) -> None:
    """Log `label` when the async method returns, and `failed_<label>` when it raises."""
    class_name, _, method_name = qualified_name.rpartition(".")
    owner = pkgutil.resolve_name(class_name)
    method = getattr(owner, method_name)

    async def call_method(*arguments):
        try:
            result = await method(*arguments)
        except BaseException:
            log.write(f"failed_{label}\n")
            raise
        log.write(f"{label}\n")
        return result

    setattr(owner, method_name, call_method)


def install_condition_log(label: str, log: TextIO) -> None:
    qualified_name, is_logged = _LOGGED_CONDITIONS[label]
    class_name, _, method_name = qualified_name.rpartition(".")
    owner = pkgutil.resolve_name(class_name)
    method = getattr(owner, method_name)

    def call_method(instance, *arguments):
        result = method(instance, *arguments)
        if is_logged(instance, result):
            log.write(f"{label}\n")
        return result

    setattr(owner, method_name, call_method)


def install_replication_delay(seconds: float) -> None:
    store = pkgutil.resolve_name("rookfl.aggregator.shards.checkpoints:CheckpointStore")
    replicate_checkpoint = store.replicate_checkpoint

    async def replicate_later(*arguments):
        await asyncio.sleep(seconds)
        return await replicate_checkpoint(*arguments)

    store.replicate_checkpoint = replicate_later


def install_array_poisoning(log: TextIO) -> None:
    """Overwrite each freed array, so that a later read is wrong even before the array is reused."""
    allocate_array, free_array = ArrayPool.allocate_array, ArrayPool.free_array
    freed_arrays = weakref.WeakValueDictionary()

    def poison_array(pool, array):
        if id(array) in freed_arrays:
            log.write("double_free\n")
        array.fill(_POISON_BYTE)
        freed_arrays[id(array)] = array
        free_array(pool, array)

    def allocate_checked_array(pool, size):
        array = allocate_array(pool, size)
        if freed_arrays.pop(id(array), None) is not None:
            is_intact = array.min() == array.max() == _POISON_BYTE
            log.write("reused_array\n" if is_intact else "write_after_free\n")
        return array

    ArrayPool.allocate_array, ArrayPool.free_array = allocate_checked_array, poison_array


def install_grouped_add_log(log: TextIO) -> None:
    """Every body of the load has a float32 tensor, which a large enough batch adds in groups."""
    add_fixed_point = kernels.add_fixed_point

    def add_batch(total, deltas, *arguments):
        if len(deltas) >= kernels._GROUP_SIZE:
            log.write("grouped_add\n")
        return add_fixed_point(total, deltas, *arguments)

    kernels.add_fixed_point = add_batch


if __name__ == "__main__":
    install_clock_offset(Path(sys.argv[1]))
    call_log = Path(sys.argv[2]).open("a", buffering=1)  # noqa: SIM115 (open until the exit)
    del sys.argv[: sys.argv.index("rookfl")]
    [role] = _LOGGED_METHODS.keys() & sys.argv
    for label, qualified_name in _LOGGED_METHODS[role].items():
        install_call_log(label, qualified_name, call_log)
    if role == "aggregator":
        install_array_poisoning(call_log)
        if delay_text := os.environ.get("ROOKFL_REPLICATION_DELAY_SECONDS"):
            install_replication_delay(float(delay_text))
        for label in _LOGGED_CONDITIONS:
            install_condition_log(label, call_log)
    install_grouped_add_log(call_log)
    runpy.run_module("rookfl", run_name="__main__")
