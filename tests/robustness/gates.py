"""A job whose operator sends better and worse versions through the gate (G1 to G3)."""

import asyncio
import math
from collections import Counter

import numpy as np

from rookfl.core.records.releases import Gate, get_last_release
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.tensors import decode_tensors, encode_tensors
from tests.robustness.evaluations import (
    PHONES_PER_INVITATION,
    TIMEOUT_DEADLINE_COUNT,
    EvaluationLoad,
)
from tests.robustness.history import CallCounts, Finding, HistoryWriter

# After an aggregator's failure, a gate with groups refuses every model for 20 minutes.
_GATE = Gate(min_locale_share=1)


class GateLoad(EvaluationLoad):
    """G1: no worse model passes. G2: only a passed gate changes the release. G3: gates end."""

    job_suffix = "gated"

    async def run_until(self, end_event: asyncio.Event, writer: HistoryWriter) -> None:
        model = encode_tensors({"value": np.ones(1, np.float32)})
        await self._operator.create_job(self._job_id, self._config, model)
        counts, violations = Counter(), []
        async with asyncio.TaskGroup() as group:
            phone_count = PHONES_PER_INVITATION * self._config.cohort_size
            tasks = [group.create_task(self._run_phone(index)) for index in range(phone_count)]
            try:
                while not end_event.is_set():
                    version = (await self._operator.get_job(self._job_id)).latest.version + 1
                    await self._operator.wait_for_version(self._job_id, version, self._timeout)
                    await self._run_gate(version, counts, violations)
                    if counts["passed_gate"]:
                        await self._run_gate(0, counts, violations)
            except TimeoutError:
                violations.append(("G3", f"no progress after {counts.total()} gates"))
            for task in tasks:
                task.cancel()
        await self._operator.stop_job(self._job_id)
        if not (counts["passed_gate"] and counts["refused_worse_model"]):
            violations.append(("G3", f"expected a passed gate and a refused worse model: {counts}"))
        for promise, message in violations:
            writer.write_event(Finding(promise=promise, message=f"job {self._job_id}: {message}"))
        writer.write_event(CallCounts(counts=counts))

    @property
    def _timeout(self) -> float:
        return TIMEOUT_DEADLINE_COUNT * self._config.deadline_seconds

    async def _run_gate(self, version: int, counts: Counter, violations: list) -> None:
        operator, job_id = self._operator, self._job_id
        before = get_last_release((await operator.get_job(job_id)).releases)
        served_version = before.model.version if before.model else 0
        is_worse = await self._fetch_loss(version) > await self._fetch_loss(served_version)
        expected = before.number, served_version
        try:
            async with asyncio.timeout(self._timeout):
                await operator.release_version(job_id, version, gate=_GATE)
        except RefusalError as error:
            print(f"the gate refused version {version}: {error}", flush=True)
            if error.code != ErrorCode.GATE_FAILED:
                violations.append(("G3", f"the gate of version {version} ended with {error}"))
            counts["refused_worse_model" if is_worse else "refused_better_model"] += 1
        else:
            counts["passed_gate"] += 1
            expected = before.number + 1, version
            if is_worse:
                violations.append(("G1", f"version {version} is worse than {served_version}"))
        after = get_last_release((await operator.get_job(job_id)).releases)
        if (after.number, after.model.version if after.model else 0) != expected:
            violations.append(("G2", f"the release is {after}; expected {expected}"))

    async def _fetch_loss(self, version: int) -> float:
        content = await self._operator.get_model(self._job_id, version)
        return math.sin(decode_tensors(content)["value"].item() - 1)
