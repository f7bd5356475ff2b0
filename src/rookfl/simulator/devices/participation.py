"""One phone's part in one round: download, training and upload, or a dropout on the way."""

import asyncio
import secrets
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import NoReturn

from rookfl.auth.tokens import issue_device_token
from rookfl.client.device import AsyncDeviceClient
from rookfl.client.http.transport import Transport
from rookfl.protocol.device import Assignment, ModelVersion
from rookfl.protocol.errors import ProtocolError, RefusalError, RetryableError
from rookfl.simulator.counters import Counters
from rookfl.simulator.devices.delta_sources import TrainedDeltaSource, create_delta_source
from rookfl.simulator.devices.link import Link
from rookfl.simulator.devices.shared_model import SharedModel
from rookfl.simulator.population import Behavior, DropoutPhase, Phone, Population
from rookfl.tensors import Tensors

# A phone that retries for longer holds a task, and an outage would give every phone one.
_CHECK_IN_RETRY_TIMEOUT_SECONDS = 10.0


class DropoutError(Exception):
    """Unwinds the SDK call of a phone that vanished, which closes its connection."""


@dataclass(frozen=True)
class Target:
    """The job that the phones train, and how they reach it."""

    urls: list[str]
    job_id: str
    device_key: str = field(repr=False)
    ca_file: Path | None = None

    def create_client(self, phone: Phone, transport: Transport) -> AsyncDeviceClient:
        return AsyncDeviceClient(
            self.urls,
            self.job_id,
            issue_device_token(self.device_key, phone.device_id),
            transport,
            locale=phone.locale,
            link_class=phone.link_class,
            attributes=dict(phone.attributes),
            app_version=phone.app_version,
            retry_timeout_seconds=_CHECK_IN_RETRY_TIMEOUT_SECONDS,
        )


class ParticipationRunner:
    """Completes the assignments of the phones in one process."""

    def __init__(
        self, population: Population, target: Target, transport: Transport, counters: Counters
    ) -> None:
        self._target = target
        self._transport = transport
        self._population = population
        self._scenario = population.scenario
        self._counters = counters
        self._delta_source = create_delta_source(population)
        self.can_evaluate = isinstance(self._delta_source, TrainedDeltaSource)
        # By job ID, because phones may be routed to several jobs.
        self._shared_models: dict[str, list[SharedModel]] = {}

    async def complete_assignment(
        self, phone: Phone, assignment: Assignment, on_silence: Callable[[], None]
    ) -> None:
        """`on_silence` is called if the phone goes silent."""
        behavior = self._population.draw_behavior(phone, assignment.round_id)

        async def drop_out() -> NoReturn:
            assert behavior.dropout is not None
            phase, is_silent = behavior.dropout.phase, behavior.dropout.is_silent
            self._counters.dropouts[f"{phase}_{'silent' if is_silent else 'closed'}"] += 1
            if is_silent:
                on_silence()
                config = self._scenario.groups[phone.group_index].dropout
                await asyncio.sleep(config.silent_seconds / self._scenario.time_scale)
            raise DropoutError

        files = assignment.evaluated_models or (assignment.download,)
        shared_models = self._shared_models.get(assignment.job_id, [])
        if [model.digest for model in shared_models] != [file.digest for file in files]:
            shared_models = self._shared_models[assignment.job_id] = list(map(SharedModel, files))
        link = Link(
            self._transport,
            self._scenario,
            assignment,
            shared_models[0],
            behavior,
            self._counters,
            drop_out,
        )
        client = self._target.create_client(phone, link)
        try:
            models = []
            for file, shared_model in zip(files, shared_models, strict=True):
                link.start_download(shared_model)
                model = await self._download_model(client, assignment, file, shared_model)
                if model is None:
                    return
                models.append(model)
            trained_count = self._delta_source.count_examples(assignment, phone)
            training_seconds = trained_count / phone.examples_per_second
            fraction = behavior.get_dropout_fraction(DropoutPhase.TRAINING)
            training_seconds *= 1 if fraction is None else fraction
            # The delta is computed after the delay, so that it does not occupy memory during it.
            await asyncio.sleep(training_seconds / self._scenario.time_scale)
            if fraction is not None:
                await drop_out()
            await self._upload_delta(client, models, assignment, phone, behavior)
        except DropoutError:
            pass
        except RefusalError as error:
            self._counters.refusals[error.code] += 1
        except RetryableError:
            self._counters.unknown_outcome_count += 1

    async def _download_model(
        self,
        client: AsyncDeviceClient,
        assignment: Assignment,
        file: ModelVersion,
        shared_model: SharedModel,
    ) -> Tensors | None:
        try:
            content = await client.download_model(file, assignment.remaining_seconds)
        except ProtocolError:
            self._counters.failed_download_count += 1
            return None
        return shared_model.decode_once(content)

    async def _upload_delta(
        self,
        client: AsyncDeviceClient,
        models: list[Tensors],
        assignment: Assignment,
        phone: Phone,
        behavior: Behavior,
    ) -> None:
        if assignment.evaluated_models:
            assert isinstance(self._delta_source, TrainedDeltaSource)
            update = await self._delta_source.create_scores(models, assignment, phone)
        else:
            update = await self._delta_source.create_update(models[0], assignment, phone, behavior)
        if update is None:
            self._counters.declined_count += 1
            await client.abort_update(assignment)
            return
        arguments = assignment, update.content, update.example_count, secrets.token_hex(16)
        receipt = await client.upload_update(*arguments, metrics=update.metrics)
        self._counters.accepted_count += 1
        if behavior.duplicates_upload:
            repeated_receipt = await client.upload_update(*arguments, metrics=update.metrics)
            self._counters.duplicate_upload_count += 1
            self._counters.receipt_mismatch_count += repeated_receipt != receipt
