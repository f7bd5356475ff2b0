"""Follows a job of any release until it keeps the target, then verifies every version."""

import asyncio
import json
import statistics
import time

import numpy as np
from msgspec import Struct, structs

from benchmarks.accuracy.metrics import KEPT_VERSION_COUNT, find_target_index
from rookfl.core.records.rounds import Phase
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.text.corpus import BUILT_IN_CORPUS
from rookfl.simulator.text.models import ARCHITECTURES
from rookfl.simulator.workloads import (
    BASELINE_ACCURACIES,
    TARGET_GAP,
    SyntheticWorkload,
    TextWorkload,
)
from rookfl.tensors import decode_tensors

JOB_ID = "model"
_POLL_SECONDS = 0.25


class VersionRow(Struct):
    """`seconds` run from the start of the phones until an operator sees the version."""

    version: int
    # Counts the rounds that opened. Round IDs also advance for cancelled invitations.
    attempt_number: int
    seconds: float
    invited_count: int
    update_count: int
    outlier_count: int
    open_seconds: float
    # From the opening of the round until its publication.
    active_seconds: float
    accuracy: float = 0.0
    worst_dialect_accuracy: float = 0.0


async def _watch_versions(operator, job_id, start_unix_time, rows):
    last_round_id = attempt_count = 0
    while True:
        job = await operator.get_job(job_id)
        for round_ in job.ended_rounds:
            if round_.round_id <= last_round_id:
                continue
            last_round_id, attempt_count = round_.round_id, attempt_count + 1
            if round_.phase is Phase.PUBLISHED:
                closed_at = round_.closed_at or round_.phase_started_at
                row = VersionRow(
                    version=round_.base_version + 1,
                    attempt_number=attempt_count,
                    seconds=round(time.time() - start_unix_time, 2),
                    invited_count=round_.invited_count,
                    update_count=round_.update_count,
                    outlier_count=sum(outliers.count for outliers in round_.outlier_counts),
                    open_seconds=round(closed_at - round_.opened_at, 2),
                    active_seconds=round(round_.phase_started_at - round_.opened_at, 2),
                )
                rows.put_nowait(row)
        await asyncio.sleep(_POLL_SECONDS)


def find_target_row(rows, preset):
    target = BASELINE_ACCURACIES[preset] - TARGET_GAP
    index = find_target_index([row.accuracy for row in rows], target)
    return None if index is None else rows[index]


def _create_workload(preset):
    if preset in ARCHITECTURES:
        return TextWorkload(ARCHITECTURES[preset], BUILT_IN_CORPUS)
    return SyntheticWorkload(preset, Scenario())


async def follow_job(operator, preset, start_unix_time, max_version, min_version=0, job_id=JOB_ID):
    """Score each version until the target is kept, print its row, and return the rows."""
    workload = _create_workload(preset)
    published, rows = asyncio.Queue(), []
    async with asyncio.TaskGroup() as tasks:
        watcher = tasks.create_task(_watch_versions(operator, job_id, start_unix_time, published))
        while len(rows) < max_version and (
            len(rows) < min_version or not find_target_row(rows, preset)
        ):
            row = await published.get()
            model = decode_tensors(await operator.get_model(job_id, row.version))
            accuracies = await asyncio.to_thread(workload.compute_accuracies, model)
            row.accuracy = round(float(np.mean(accuracies)), 2)
            row.worst_dialect_accuracy = round(min(accuracies), 2)
            rows.append(row)
            print(json.dumps(structs.asdict(row)), flush=True)
        watcher.cancel()
    return rows


async def verify_versions(operator, rows, job_id=JOB_ID):
    blob_cache = {}
    results = [await operator.verify_version(job_id, row.version, blob_cache) for row in rows]
    return all(result.is_rederived for result in results)


def compute_dropout_percent(counters):
    """Return the share of the invited phones that vanished.

    It is a lower bound: a close, or the end of the run, can precede a phone's dropout.
    """
    return round(100 * counters.dropouts.total() / max(1, counters.invitation_count), 1)


def summarize_rows(rows, preset):
    """The costs to target are null if the run did not keep it.

    `uncounted_percent` includes the dropouts and the phones that a close cut off.
    """
    target_row = find_target_row(rows, preset)
    last = target_row or rows[-1]
    needed, final = rows[: last.version], rows[-KEPT_VERSION_COUNT:]
    first_opening_seconds = rows[0].seconds - rows[0].active_seconds
    update_share = sum(r.update_count for r in needed) / sum(r.invited_count for r in needed)
    return {
        "seconds_to_target": target_row and target_row.seconds,
        "rounds_to_target": target_row and target_row.attempt_number,
        "round_seconds": round((last.seconds - first_opening_seconds) / last.attempt_number, 2),
        "first_opening_seconds": round(first_opening_seconds, 2),
        "uncounted_percent": round(100 * (1 - update_share), 1),
        "abandoned_count": rows[-1].attempt_number - rows[-1].version,
        "final_accuracy": round(statistics.mean(row.accuracy for row in final), 2),
    }
