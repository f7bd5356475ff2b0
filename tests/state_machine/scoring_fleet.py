"""Devices whose loss is known for every model, on the virtual clock."""

import asyncio
import contextlib
from collections import defaultdict

import msgspec
from msgspec import structs

from rookfl.aggregator.uploads.handler import Upload
from rookfl.protocol.device import (
    MASKED_ENCODING,
    MASKED_EXACT_ENCODING,
    SCORES_UPDATE_ID,
    Assignment,
    Pending,
    Scores,
)
from rookfl.protocol.errors import JobFinishedError, ProtocolError
from tests.state_machine.devices import SlowBody
from tests.state_machine.evaluating_fleet import ENTRY_ID, EvaluatingFleet

DEVICE_COUNTS = {"en": 60, "es": 50, "hi": 40}
_MEAN_LOSSES = {"en": 1, "es": 2, "hi": 4}
_DROPOUT_RATES = {"en": 0, "es": 0.1, "hi": 0.4}


class ScoringFleet(EvaluatingFleet):
    """A device's loss is its own constant times the model's factor for its locale."""

    def __init__(self, environment, rng):
        super().__init__(environment)
        self.rng = rng
        # By locale, and then by device ID.
        self.base_losses = defaultdict(dict)
        # By model digest, and then by locale.
        self.factors = defaultdict(self._draw_factors)
        # By the ID of an evaluation's round, and then by locale: the IDs of the devices.
        self.assigned_ids = defaultdict(lambda: defaultdict(set))
        # Every device aborts this many further attempts of evaluations.
        self.abort_count = 0
        self._aborted_round_ids = set()

    def start_devices(self):
        encodings = MASKED_ENCODING, MASKED_EXACT_ENCODING
        for locale, count in DEVICE_COUNTS.items():
            self.add_group(count, locale, encodings=encodings, attributes={"tier": locale})
        for device_id in self.tasks:
            locale = device_id.partition("/")[0]
            self.base_losses[locale][device_id] = _MEAN_LOSSES[locale] * self.rng.uniform(0.9, 1.1)

    def _draw_factors(self):
        """Each model is better than the earlier ones, but a third are 5 times worse in a locale."""
        factors = dict.fromkeys(DEVICE_COUNTS, 0.9 ** len(self.factors))
        if self.rng.random() < 1 / 3:
            factors[self.rng.choice(list(factors))] *= 5
        return factors

    async def _run_device(self, device_id, request):
        rng = self.environment.rng
        host, delay_seconds = rng.choice(self.environment.get_hosts("aggregator")), rng.random()
        while True:
            await asyncio.sleep(delay_seconds + 0.05)
            reply, delay_seconds = Pending(), 0.0
            try:
                reply = await host.service.check_ins.check_in(ENTRY_ID, device_id, request)
            except JobFinishedError as error:
                delay_seconds = error.check_in_seconds
            except ProtocolError:
                delay_seconds = rng.uniform(1, 2)
            if not isinstance(reply, Pending):
                delay_seconds = rng.uniform(reply.retry.min_seconds, reply.retry.max_seconds)
            if isinstance(reply, Assignment):
                seconds = self.work_seconds[reply.job_id] * rng.uniform(0.7, 1)
                with contextlib.suppress(ProtocolError):
                    await self._run_assignment(device_id, request.locale, reply, seconds)
                request.routed_round_ids[reply.job_id] = reply.round_id
                if reply.job_id == ENTRY_ID:
                    request = structs.replace(request, completed_round_id=reply.round_id)
                delay_seconds = max(0.0, delay_seconds - seconds)

    async def _run_assignment(self, device_id, locale, assignment, work_seconds):
        round_id, models = assignment.round_id, assignment.evaluated_models
        if models:
            if round_id not in self.assigned_ids and self.abort_count:
                self.abort_count -= 1
                self._aborted_round_ids.add(round_id)
            self.assigned_ids[round_id][locale].add(device_id)
        await asyncio.sleep(work_seconds)
        drops_out = self.environment.rng.random() < _DROPOUT_RATES[locale]
        if not models or drops_out or round_id in self._aborted_round_ids:
            return await self._report_update(device_id, assignment)
        base_loss, base = self.base_losses[locale][device_id], assignment.model
        scores = Scores([{"loss": base_loss * self.factors[m.digest][locale]} for m in models])
        body = SlowBody(msgspec.json.encode(scores), 0)

        async def send_scores(service):
            updates = service.updates
            ticket = await updates.check_ticket(ENTRY_ID, round_id, device_id, assignment.ticket)
            upload = Upload(SCORES_UPDATE_ID, base.version, base.digest, 1, 0, body)
            return await updates.upload_update(ticket, upload)

        host = self.environment.hosts[assignment.update_url.split("/")[0]]
        return await self._call(host, send_scores)
