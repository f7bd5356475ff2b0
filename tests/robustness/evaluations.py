"""A job whose SDK phones alternate between training and evaluation rounds (E2 to E4).

Its requests are not recorded. Each result is compared with the phones' outcomes when the load ends.
"""

import asyncio
import math
import random
import secrets
from collections import Counter, defaultdict
from contextlib import suppress

import numpy as np

from rookfl.auth.enrollment import issue_enrolled_token
from rookfl.auth.tokens import issue_device_token
from rookfl.client.device import AsyncDeviceClient
from rookfl.client.http.transport import Transport
from rookfl.client.operator import OperatorClient
from rookfl.client.secure.device import SecureDevice
from rookfl.client.secure.history import ReportHistory
from rookfl.client.training import TrainingResult
from rookfl.core.config import JobConfig
from rookfl.core.records.quality import FleetEvaluation
from rookfl.protocol.errors import ProtocolError
from rookfl.simulator.devices.participation import Target
from rookfl.tensors import decode_tensors, encode_tensors
from tests.robustness.history import CallCounts, Finding, HistoryWriter, get_time
from tests.robustness.update_checks import Violations

PHONES_PER_INVITATION = 3
_DROPOUT_PROBABILITY = 0.1
# In every third round, the reports are spread over this multiple of `deadline_seconds`.
_SLOW_ROUND_FACTOR = 1.5
# Three attempts of four deadlines each, and a fault.
TIMEOUT_DEADLINE_COUNT = 15
_BASE_LOSS = 10.0
_TOLERANCE = 1e-3

# By round ID, the outcome of each phone that sent scores, by its index.
Outcomes = dict[int, dict[int, str]]


class EvaluationLoad:
    """A phone's loss is its own offset plus the sine of the change in the model's one value."""

    job_suffix = "evaluated"

    def __init__(
        self, target: Target, config: JobConfig, operator: OperatorClient, transport: Transport
    ) -> None:
        self._target = target
        self._job_id = f"{target.job_id}-{self.job_suffix}"
        self._config = config
        self._operator = operator
        self._transport = transport
        self._outcomes: Outcomes = defaultdict(dict)
        self._extended_round_ids: set[int] = set()

    async def run_until(self, end_event: asyncio.Event, writer: HistoryWriter) -> None:
        operator, job_id = self._operator, self._job_id
        model = encode_tensors({"value": np.ones(1, np.float32)})
        await operator.create_job(job_id, self._config, model)
        timeout_seconds = TIMEOUT_DEADLINE_COUNT * self._config.deadline_seconds
        results, violations = [], []
        async with asyncio.TaskGroup() as group:
            phone_count = PHONES_PER_INVITATION * self._config.cohort_size
            tasks = [group.create_task(self._run_phone(index)) for index in range(phone_count)]
            try:
                while not end_event.is_set():
                    version = (await operator.get_job(job_id)).latest.version + 1
                    await operator.wait_for_version(job_id, version, timeout_seconds)
                    started = await operator.start_evaluation(job_id, version, 0)
                    wait = operator.wait_for_evaluation(job_id, started.evaluation_id)
                    results.append(await asyncio.wait_for(wait, timeout_seconds))
            except TimeoutError:
                violations.append(("E2", f"no progress after {len(results)} evaluations"))
            # The phones finish the uploads that are in progress.
            await asyncio.sleep(self._config.deadline_seconds / 5)
            for task in tasks:
                task.cancel()
        await operator.stop_job(job_id)
        if (await operator.list_evaluations(job_id, count=1000))[::-1] != results:
            violations.append(("E2", "the stored evaluations differ from the acknowledged ones"))
        completed = [result for result in results if result.metrics]
        for result in completed:
            content = await operator.get_model(job_id, result.candidate.version)
            difference = math.sin(decode_tensors(content)["value"].item() - 1)
            violations += check_result(result, self._outcomes, self._config.quorum, difference)
        # An evaluation fails only after three abandoned attempts, or without a quorum of devices.
        if 2 * len(completed) < max(1, len(results)):
            violations.append(("E2", f"most evaluations have no result: {results}"))
        for promise, message in violations:
            writer.write_event(Finding(promise=promise, message=f"job {job_id}: {message}"))
        counts = Counter(f"{result.state}_evaluation" for result in results)
        counts["extended_evaluation"] = sum(r.round_id in self._extended_round_ids for r in results)
        writer.write_event(CallCounts(counts=counts))

    async def _run_phone(self, index: int) -> None:
        def train(model, _):
            metrics = {"loss": _get_offset(index) + math.sin(model["value"].item() - 1)}
            model["value"] -= 0.01
            return TrainingResult(model, 1 + index, metrics=metrics)

        target, generator = self._target, random.Random(index)
        device_id, secure = f"evaluator-{index}", None
        if self._config.secure_aggregation:
            secure = SecureDevice(secrets.token_bytes(32), ReportHistory(), holder_keys=None)
            token = issue_enrolled_token(target.device_key, device_id, secure.public_key)
        else:
            token = issue_device_token(target.device_key, device_id)
        client = AsyncDeviceClient(target.urls, self._job_id, token, self._transport, secure=secure)
        deadline_seconds = self._config.deadline_seconds
        while True:
            with suppress(ProtocolError):
                assignment = await client.wait_for_assignment(can_evaluate=True, can_prefetch=True)
                if generator.random() < _DROPOUT_PROBABILITY:
                    client._record_completion(assignment)
                    continue
                round_id, start = assignment.round_id, get_time()
                is_slow = assignment.evaluated_models and round_id % 3 == 0
                max_delay = _SLOW_ROUND_FACTOR * deadline_seconds if is_slow else 1
                await asyncio.sleep(generator.uniform(0, max_delay))
                is_late = get_time() > start + deadline_seconds
                # The regression guard's assignment repeats the ID of the phone's last round.
                if not assignment.evaluated_models or round_id == client.completed_round_id:
                    await client.complete_assignment(assignment, train)
                    continue
                outcomes = self._outcomes[round_id]
                outcomes[index] = "unknown"
                outcomes[index] = (await client.complete_assignment(assignment, train)).outcome
                if is_late and outcomes[index] == "accepted":
                    self._extended_round_ids.add(round_id)


def check_result(
    result: FleetEvaluation, outcomes: Outcomes, quorum: int, difference: float
) -> Violations:
    """E3: a result counts each receipt once, and no refusal. E4: its means fit the reports."""
    subject, overall = f"evaluation {result.evaluation_id}", result.metrics["loss"].overall
    counts = Counter(outcomes[result.round_id].values())
    low, high = max(quorum, counts["accepted"]), counts["accepted"] + counts["unknown"]
    if not (overall and low <= result.device_count == overall.device_count <= high):
        yield "E3", f"{subject} is {result}; expected a device_count from {low} to {high}"
        return
    if abs(overall.difference.mean - difference) > _TOLERANCE:
        yield "E4", f"{subject} has difference {overall.difference.mean}; expected {difference}"
    losses = [_get_offset(index) for index in outcomes[result.round_id]]
    if not min(losses) - _TOLERANCE <= overall.baseline.mean <= max(losses) + _TOLERANCE:
        yield "E4", f"{subject} has baseline {overall.baseline.mean}; the reports are {losses}"


def _get_offset(phone_index: int) -> float:
    return _BASE_LOSS + phone_index / 100
