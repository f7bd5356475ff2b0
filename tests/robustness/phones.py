"""Phones that follow the protocol most of the time, and otherwise misuse it."""

import asyncio
import dataclasses
import json
import random
import secrets
from collections import Counter
from collections.abc import Coroutine
from contextlib import suppress
from typing import get_args

import numpy as np

from rookfl.auth.signing_keys import create_signing_key
from rookfl.auth.tokens import issue_device_token
from rookfl.client.device import AsyncDeviceClient
from rookfl.client.http.failover import FailoverClient
from rookfl.client.other_jobs import decline_round
from rookfl.core.config import Encoding
from rookfl.protocol import device as wire
from rookfl.protocol.device import Assignment, Receipt
from rookfl.protocol.encodings import encode_quantized
from rookfl.protocol.errors import ErrorCode, ProtocolError
from rookfl.simulator.devices.participation import Target
from rookfl.tensors import encode_tensors, split_vector
from tests.robustness.deltas import (
    OUTLIER_PREFIX,
    UNSAMPLED_SUFFIX,
    accepts_samples,
    create_body,
    create_metrics,
    decode_delta,
)
from tests.robustness.history import Decline, Operation, RoundIntent, RoundKind, Run, get_time
from tests.robustness.index import LIMITED_DEVICE_MESSAGE, REPEATED_DEVICE_MESSAGE
from tests.robustness.invited_phones import draw_report_style, wait_for_assignment
from tests.robustness.recording import Recorder, RecordingTransport
from tests.robustness.secure_reports import Reporter, replaces_declining_phones
from tests.robustness.shared_phones import ExchangeRouter

INELIGIBLE_CLIENT = "ineligible-phone"

_ROUND_KIND_WEIGHTS = {
    RoundKind.NORMAL: 84,
    RoundKind.EXACT: 6,
    RoundKind.SHORT: 6,
    RoundKind.EXACT_SILENT: 2,
    RoundKind.SHORT_SILENT: 2,
}
_FAILURE_PROBABILITY = 0.04
_MISUSE_PROBABILITY = 0.15
_OUTLIER_PROBABILITY = 0.04
# The other phones keep the SDK's timeouts.
_SHORT_TIMEOUT_PROBABILITY = 0.2
_MAX_TRAINING_SECONDS = 1.5
# These phones train for up to three times as long, so their uploads race against the early close.
_SLOW_PHONE_PROBABILITY = 0.1
_MISUSE_RETRY_SECONDS = 0.5
# More than `max_cohort_size`, so that only that limit ends the growth of a cohort.
DEFAULT_PHONES_PER_INVITATION = 2.1
_START_INTERVAL_SECONDS = 0.004


async def run_phones(
    jobs: list[tuple[Run, Recorder]],
    max_transfer_count: int,
    phones_per_invitation: float,
    target: Target,
    process_index: int,
    process_count: int,
) -> None:
    """Run this process's share of the phones until `jobs` have finished. Each serves them all."""
    # With privacy, the phones of the last round are not eligible.
    phone_count = sum(
        int((phones_per_invitation + (1.5 if run.config.privacy else 0)) * run.config.cohort_size)
        for run, _ in jobs
    )
    async with asyncio.TaskGroup() as group:
        share = process_index, process_count, max_transfer_count
        fleets = [Fleet(run, recorder, target.urls, group, *share) for run, recorder in jobs]
        for number in range(process_index, phone_count, process_count):
            group.create_task(Phone(fleets, f"phone-{number}", target.device_key).run_rounds())
            # Thousands of simultaneous TLS handshakes in one load process would all time out.
            await asyncio.sleep(_START_INTERVAL_SECONDS)


async def run_ineligible_phone(run: Run, target: Target, recorder: Recorder) -> None:
    async with asyncio.TaskGroup() as group:
        fleet = Fleet(run, recorder, target.urls, group, 0, 1, 1)
        key = create_signing_key() if run.config.secure_aggregation else secrets.token_hex(32)
        await Phone([fleet], INELIGIBLE_CLIENT, key).run_rounds()


class Fleet:
    """What the phones of one load process share for one job."""

    def __init__(
        self,
        run: Run,
        recorder: Recorder,
        device_urls: list[str],
        group: asyncio.TaskGroup,
        process_index: int,
        process_count: int,
        max_transfer_count: int,
    ) -> None:
        self.run = run
        self.recorder = recorder
        self.device_urls = device_urls
        self.group = group
        self.transfer_slots = asyncio.Semaphore(max_transfer_count)
        # Of any phone. Another phone presents its ticket.
        self.last_assignment: Assignment | None = None
        self._process_index = process_index
        self._process_count = process_count
        self._invitation_counts: Counter[int] = Counter()

    def choose_action(self, round_id: int) -> str:
        """Return what the next invited phone does: one of the actions below."""
        [kind] = random.Random(f"{self.run.seed}/{round_id}").choices(
            list(_ROUND_KIND_WEIGHTS), list(_ROUND_KIND_WEIGHTS.values())
        )
        self._invitation_counts[round_id] += 1
        if self._invitation_counts[round_id] == 1:
            self.recorder.writer.write_event(RoundIntent(round_id=round_id, kind=kind))
        generator = self.recorder.generator
        if kind is RoundKind.NORMAL:
            if generator.random() < _OUTLIER_PROBABILITY:
                return "upload_outlier"
            actions = ["upload", "race", "abort", "vanish", "upload_late"]
            return generator.choices(actions, [80, 4, 8, 5, 3])[0]
        total = self.run.config.quorum - (kind in (RoundKind.SHORT, RoundKind.SHORT_SILENT))
        share = len(range(self._process_index, total, self._process_count))
        if self._invitation_counts[round_id] <= share:
            return "upload"
        if kind in (RoundKind.EXACT, RoundKind.SHORT):
            return "abort"
        return generator.choice(["vanish", "upload_late"])

    def create_update_id(self, assignment: Assignment, prefix: str = "") -> str:
        """The ID determines the body, which is valid in the round of `assignment`."""
        suffix = "" if accepts_samples(self.run, assignment.upload_encoding) else UNSAMPLED_SUFFIX
        return prefix + secrets.token_hex(16)[len(prefix + suffix) :] + suffix

    def encode_delta(self, delta: np.ndarray) -> bytes:
        encoding = self.recorder.generator.choice(get_args(Encoding))
        return encode_quantized(split_vector(delta, self.recorder.schema), encoding)


class Phone:
    def __init__(self, fleets: list[Fleet], device_id: str, device_key: str) -> None:
        """Check-ins have the first fleet's job in their path, and name the others' jobs."""
        self._fleet = fleet = fleets[0]
        self._fleets = {item.run.job_id: item for item in fleets}
        self._device_id = device_id
        self._device_key = device_key
        self._generator = generator = random.Random(f"{fleet.run.seed}/{device_id}")
        self._reporter = None
        if fleet.run.config.secure_aggregation:
            self._reporter = Reporter(fleet.run, fleet.recorder, device_id, device_key)
        token = (
            self._reporter.token if self._reporter else issue_device_token(device_key, device_id)
        )
        self._has_short_timeout = generator.random() < _SHORT_TIMEOUT_PROBABILITY
        recorder = fleet.recorder
        if len(fleets) > 1:
            router = ExchangeRouter({item.run.job_id: item.recorder.writer for item in fleets})
            recorder = dataclasses.replace(recorder, writer=router)
        transport, raw_transport = [
            RecordingTransport(
                recorder, device_id, _FAILURE_PROBABILITY, has_short_timeout=is_short
            )
            for is_short in (self._has_short_timeout, True)
        ]
        self._client = AsyncDeviceClient(
            fleet.device_urls,
            fleet.run.job_id,
            token,
            transport,
            locale=generator.choices(["en", "es", "hi", "sw"], [8, 4, 2, 1])[0],
            link_class=generator.randrange(4),
            secure=self._reporter and self._reporter.device,
        )
        self._client.other_jobs.set_functions({i.run.job_id: decline_round for i in fleets[1:]})
        self._raw_client = FailoverClient(fleet.device_urls, token, raw_transport)
        self._previous_assignment: Assignment | None = None
        # The last rounds in a row whose model the phone was not allowed to train.
        self._excluded_round_ids: set[int] = set()

    async def run_rounds(self) -> None:
        style = draw_report_style(self._generator)
        while True:
            try:
                assignment = await wait_for_assignment(self._client, style, self._generator)
            except ProtocolError as error:
                if error.code == ErrorCode.JOB_FINISHED:
                    return
                await asyncio.sleep(1)
                continue
            if self._reporter and not self._reporter.record_attempt(assignment):
                self._fleet.recorder.writer.write_event(
                    Decline(round_id=assignment.round_id, client=self._device_id)
                )
                await _ignore_errors(self._client.abort_update(assignment))
                self._excluded_round_ids.add(assignment.round_id)
            else:
                await self._complete_assignment(assignment)
                self._previous_assignment = assignment
            if assignment.round_id not in self._excluded_round_ids:
                self._excluded_round_ids.clear()
            elif len(self._excluded_round_ids) > 1 or replaces_declining_phones(
                self._fleet.run, assignment.model.version
            ):
                phone = Phone([self._fleet], self._device_id + "+", self._device_key)
                self._fleet.group.create_task(phone.run_rounds())
                return
            self._client._record_completion(assignment)

    async def _complete_assignment(self, assignment: Assignment) -> None:
        fleet, generator = self._fleets[assignment.job_id], self._generator
        deadline = get_time() + assignment.remaining_seconds
        action = fleet.choose_action(assignment.round_id)
        foreign_assignment, fleet.last_assignment = fleet.last_assignment, assignment
        if generator.random() < _MISUSE_PROBABILITY:
            await _ignore_errors(self._client.check_in())
        slowdown = 3 if generator.random() < _SLOW_PHONE_PROBABILITY else 1
        await asyncio.sleep(slowdown * generator.uniform(0, _MAX_TRAINING_SECONDS))
        async with fleet.transfer_slots:
            model = generator.choice([assignment.model, assignment.download])
            download = self._client.download_model(model, assignment.remaining_seconds)
            await _ignore_errors(self._time_operation("download", download))
            if generator.random() < _MISUSE_PROBABILITY:
                await self._send_invalid_update(assignment, foreign_assignment)
            if action == "upload":
                await self._upload_update(assignment)
            elif action == "upload_outlier":
                await self._upload_update(assignment, prefix=OUTLIER_PREFIX)
                # A rejection is final, so this valid update must not follow one into the manifest.
                await self._send_update(assignment)
            elif action == "race":
                rival = generator.choice([self._client.abort_update, self._send_update])
                await asyncio.gather(
                    self._upload_update(assignment, has_rival=True),
                    _ignore_errors(rival(assignment)),
                )
            elif action == "abort":
                await _ignore_errors(self._client.abort_update(assignment))
        if action == "upload_late":
            fleet.group.create_task(self._upload_late(assignment, deadline))

    async def _upload_update(
        self, assignment: Assignment, has_rival: bool = False, prefix: str = ""
    ) -> None:
        fleet, generator = self._fleets[assignment.job_id], self._generator
        update_id = fleet.create_update_id(assignment, prefix)
        example_count = 1 + int(generator.lognormvariate(2.5, 1.2))
        if not (body := self._create_body(assignment, update_id, example_count)):
            await _ignore_errors(self._client.abort_update(assignment))
            return
        upload = self._client.upload_update(
            assignment, body, example_count, update_id, metrics=create_metrics(update_id)
        )
        upload = self._abort_if_repeated(assignment, upload)
        # An upload that the phone races against says nothing about the cost of a fault.
        if generator.random() < _MISUSE_PROBABILITY:
            uploads = [upload, self._send_update(assignment, update_id, example_count)]
        else:
            uploads = [upload if has_rival else self._time_operation("upload", upload)]
        receipt, *_ = await asyncio.gather(*map(_ignore_errors, uploads))
        if receipt is None or generator.random() >= _MISUSE_PROBABILITY:
            return
        match generator.choice(["duplicate", "new_id", "new_payload", "abort", "status"]):
            case "duplicate":
                await self._send_update(assignment, update_id, example_count)
            case "new_id":
                await self._send_update(assignment)
            case "new_payload":
                delta_id = "other-" + update_id
                other_body = self._create_body(assignment, update_id, example_count, delta_id)
                await self._send_update(assignment, update_id, example_count, body=other_body)
            case "abort":
                await _ignore_errors(self._client.abort_update(assignment))
            case "status":
                await _ignore_errors(self._client.get_update_status(assignment))

    async def _abort_if_repeated(self, assignment: Assignment, upload: Coroutine) -> object:
        """The SDK aborts after a refusal that leaves the ticket valid."""
        try:
            return await upload
        except ProtocolError as error:
            if REPEATED_DEVICE_MESSAGE in error.message or LIMITED_DEVICE_MESSAGE in error.message:
                self._excluded_round_ids.add(assignment.round_id)
                await _ignore_errors(self._client.abort_update(assignment))
            raise

    def _create_body(
        self, assignment: Assignment, update_id: str, example_count: int = 10, delta_id: str = ""
    ) -> bytes | None:
        """Return None if the phone itself rejects the delta, as it does in a secure job."""
        delta_id = delta_id or update_id
        if self._reporter:
            return self._reporter.create_report(
                assignment.secure, update_id, example_count, delta_id
            )
        return create_body(self._fleets[assignment.job_id].run, delta_id)

    async def _time_operation(self, name: str, request: Coroutine) -> object:
        start = get_time()
        try:
            return await request
        finally:
            if not self._has_short_timeout:
                operation = Operation(
                    client=self._device_id, name=name, start=start, end=get_time()
                )
                self._fleet.recorder.writer.write_event(operation)

    async def _upload_late(self, assignment: Assignment, deadline: float) -> None:
        await asyncio.sleep(deadline + self._generator.uniform(0.5, 3) - get_time())
        async with self._fleet.transfer_slots:
            await self._send_update(assignment)

    async def _send_invalid_update(
        self, assignment: Assignment, foreign_assignment: Assignment | None
    ) -> None:
        fleet, version = self._fleets[assignment.job_id], assignment.model.version
        update_id = fleet.create_update_id(assignment)
        delta = decode_delta(create_body(fleet.run, update_id))
        forged_ticket = assignment.ticket[:20] + assignment.ticket[21:]
        headers = [
            {wire.BASE_VERSION_HEADER: str(version - 1)},
            {wire.BASE_VERSION_HEADER: str(version + 1)},
            {wire.BASE_DIGEST_HEADER: "0" * 64},
            {wire.EXAMPLE_COUNT_HEADER: "0"},
            {wire.TICKET_HEADER: forged_ticket},
        ]
        if foreign_assignment not in (None, self._previous_assignment):
            headers.append({wire.TICKET_HEADER: foreign_assignment.ticket})
        if self._previous_assignment is not None:
            headers.append({wire.TICKET_HEADER: self._previous_assignment.ticket})
        kinds = ["header"] * 6 + ["nan", "truncated", "shape", "old_round"]
        if not accepts_samples(fleet.run, assignment.upload_encoding):
            kinds += ["sample"] * 2
        if self._reporter:
            kinds += ["corrupted"] * 4
        match self._generator.choice(kinds):
            case "corrupted" if body := bytearray(self._create_body(assignment, update_id) or b""):
                # The header and the envelopes are in the first 2,000 bytes.
                position = self._generator.randrange(self._generator.choice([2000, len(body)]))
                body[position] ^= 1 << self._generator.randrange(8)
                await self._send_update(assignment, update_id, body=bytes(body))
            case "sample":
                tensors = split_vector(delta, fleet.recorder.schema)
                body = encode_quantized(tensors, "int8", (), np.random.default_rng(), 0.2)
                await self._send_update(assignment, update_id, body=body)
            case "header":
                await self._send_update(assignment, headers=self._generator.choice(headers))
            case "nan":
                delta[self._generator.randrange(len(delta))] = np.nan
                await self._send_update(assignment, update_id, body=fleet.encode_delta(delta))
            case "truncated" if body := self._create_body(assignment, update_id):
                await self._send_update(assignment, update_id, body=body[:-4])
            case "shape":
                tensors = split_vector(delta, fleet.recorder.schema)
                body = encode_tensors({name: tensor[None] for name, tensor in tensors.items()})
                await self._send_update(assignment, update_id, body=body)
            case "old_round" if self._previous_assignment is not None:
                await self._send_update(self._previous_assignment)

    async def _send_update(
        self,
        assignment: Assignment,
        update_id: str | None = None,
        example_count: int = 10,
        *,
        headers: dict[str, str] | None = None,
        body: bytes | None = None,
    ) -> None:
        """Upload to a random node, without the SDK's check of the status before a retry."""
        fleet = self._fleets[assignment.job_id]
        update_id = update_id or fleet.create_update_id(assignment)
        headers = {
            wire.TICKET_HEADER: assignment.ticket,
            wire.UPDATE_ID_HEADER: update_id,
            wire.BASE_VERSION_HEADER: str(assignment.model.version),
            wire.BASE_DIGEST_HEADER: assignment.model.digest,
            wire.EXAMPLE_COUNT_HEADER: str(example_count),
            wire.METRICS_HEADER: json.dumps(create_metrics(update_id)),
            **(headers or {}),
        }
        if self._reporter:
            del headers[wire.METRICS_HEADER]
        if not (body := body or self._create_body(assignment, update_id, example_count)):
            return
        path = wire.UPDATE_PATH.format(job_id=fleet.run.job_id, round_id=assignment.round_id)
        url = self._generator.choice(fleet.device_urls) + path
        await _ignore_errors(
            self._raw_client.fetch_message(
                "PUT", url, Receipt, _MISUSE_RETRY_SECONDS, headers, body
            )
        )


async def _ignore_errors(request: Coroutine) -> object:
    """Return the result, or None after an error. The checker judges the recorded reply."""
    with suppress(ProtocolError):
        return await request
    return None
