"""One phone's part in one round: prefetch, download, training and upload, or a dropout."""

import asyncio
import logging
import math
import secrets
import time
import weakref
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import NoReturn
from urllib.parse import urlsplit

from rookfl.auth.enrollment import issue_enrolled_token
from rookfl.auth.tokens import issue_device_token
from rookfl.client.device import AsyncDeviceClient
from rookfl.client.http.transport import Transport
from rookfl.client.other_jobs import decline_round
from rookfl.client.queries import create_answer
from rookfl.client.results import DeviceRefusalError
from rookfl.client.secure.device import SecureDevice
from rookfl.client.secure.history import ReportHistory
from rookfl.client.training import Update
from rookfl.client.training_profile import TrainingProfile
from rookfl.core.secure.answers import decode_query_state
from rookfl.protocol.device import Assignment, Difference, Invitation, ModelVersion
from rookfl.protocol.errors import ProtocolError, RefusalError
from rookfl.simulator.counters import Counters
from rookfl.simulator.devices.delta_sources import TrainedDeltaSource, create_delta_source
from rookfl.simulator.devices.link import DropoutError, Link
from rookfl.simulator.devices.shared_files import SharedFiles
from rookfl.simulator.devices.shared_model import SharedModel
from rookfl.simulator.devices.stored_slots import StoredSlots
from rookfl.simulator.devices.trace import Mark, MemberRecord, Trace, create_mark
from rookfl.simulator.population import DropoutPhase, EarlyPhase, Phone, Population
from rookfl.simulator.text.phones import list_query_values
from rookfl.system.serialization.hashing import hash_parts
from rookfl.tensors import Tensors

logger = logging.getLogger(__name__)

# A phone that retries for longer holds a task, and an outage would give every phone one.
_CHECK_IN_RETRY_TIMEOUT_SECONDS = 10.0


@dataclass(frozen=True)
class Target:
    """The jobs that the phones train, and how they reach them."""

    urls: list[str]
    job_id: str
    # The shared device key, or the enrollment key in PEM, which secure aggregation needs.
    device_key: str = field(repr=False)
    ca_file: Path | None = None
    other_job_ids: tuple[str, ...] = ()
    # Only without `other_job_ids`.
    stored_slots: StoredSlots | None = None
    # Those of the job IDs that are queries.
    query_names: tuple[str, ...] = ()

    def create_client(
        self, phone: Phone, transport: Transport, history: ReportHistory | None = None
    ) -> AsyncDeviceClient:
        secure = None
        if self.device_key.startswith("-----BEGIN"):
            private_key = hash_parts("simulated-device", self.device_key, phone.device_id)
            secure = SecureDevice(private_key, history or ReportHistory(), holder_keys=None)
            token = issue_enrolled_token(self.device_key, phone.device_id, secure.public_key)
        else:
            token = issue_device_token(self.device_key, phone.device_id)
        client = AsyncDeviceClient(
            self.urls,
            self.job_id,
            token,
            transport,
            locale=phone.locale,
            link_class=phone.link_class,
            attributes=dict(phone.attributes),
            app_version=phone.app_version,
            retry_timeout_seconds=_CHECK_IN_RETRY_TIMEOUT_SECONDS,
            secure=secure,
        )
        # A phone that cannot prefetch stands for an app of an earlier release.
        client.accepts_differences = phone.can_prefetch
        # A `Participation` trains, and the client calls no function.
        client.other_jobs.functions = dict.fromkeys(self.other_job_ids, decline_round)
        client.other_jobs.queries = dict.fromkeys(self.query_names, decline_round)
        return client


class ProcessContext:
    """What the phones of one process share."""

    def __init__(self, population: Population, counters: Counters) -> None:
        self.population = population
        self.counters = counters
        directory = population.scenario.trace_directory
        self.trace = Trace(Path(directory)) if directory else None
        self.delta_source = create_delta_source(population)
        self.can_evaluate = isinstance(self.delta_source, TrainedDeltaSource)
        self._shared_models = weakref.WeakValueDictionary[str, SharedModel]()
        # Of the float32 model, by job ID, because phones may be routed to several jobs.
        self._model_sizes: dict[str, int] = {}

    def get_shared_model(self, file: ModelVersion | Difference) -> SharedModel:
        if (model := self._shared_models.get(file.digest)) is None:
            model = self._shared_models[file.digest] = SharedModel(file)
        return model

    async def fetch_size_ratio(
        self, reply: Invitation | Assignment, create_client: Callable[[str], AsyncDeviceClient]
    ) -> float:
        """Return the size of the job's model over the emulated size.

        Both are in float32, so an encoding shortens an emulated transfer like a real one.
        """
        if not (emulated_size := self.population.scenario.emulated_model_size):
            return 1.0
        if isinstance(reply, Assignment):
            return reply.model.size / emulated_size
        # An invitation names only the encoded copy.
        if reply.job_id not in self._model_sizes:
            model = await create_client(reply.job_id).get_latest_version()
            self._model_sizes[reply.job_id] = model.size
        return self._model_sizes[reply.job_id] / emulated_size


class Participation:
    """A phone in the cohort of one round. `on_dropout` gets `round_key` when the phone vanishes."""

    def __init__(
        self,
        context: ProcessContext,
        phone: Phone,
        client: AsyncDeviceClient,
        link: Link,
        reply: Invitation | Assignment,
        size_ratio: float,
        on_dropout: Callable[[str, int], None],
    ) -> None:
        self.round_key = reply.job_id, reply.round_id
        self._context, self._counters = context, context.counters
        self._phone, self._client, self._link = phone, client, link
        self._on_dropout = on_dropout
        scenario = context.population.scenario
        self._time_scale = scenario.time_scale
        self._dropout_config = scenario.groups[phone.group_index].dropout
        self._behavior = context.population.draw_behavior(phone, reply.round_id)
        self._departure_time: float | None = None
        speeds = self._behavior.download_bytes_per_second, self._behavior.upload_bytes_per_second
        self._record = MemberRecord(*self.round_key, *speeds)
        self._mark_step("invited")
        link.start_round(self._behavior, size_ratio, self._drop_out)
        client.files = SharedFiles(link, context.get_shared_model)
        # A function whose time does not follow the settings has no speed per planned example.
        follows_plan = phone.can_prefetch and context.delta_source.follows_sgd_settings
        speed = phone.examples_per_second * phone.training_estimate_ratio * scenario.time_scale
        client.profile = TrainingProfile(
            follows_plan=follows_plan,
            example_count=phone.example_count,
            examples_per_second=speed if follows_plan else None,
        )
        client.interruption_rate = self._behavior.interruption_rate
        client.other_jobs.profiles = dict.fromkeys(client.other_jobs.functions, client.profile)

    async def prepare_round(self, invitation: Invitation) -> None:
        """Raises `DropoutError`."""
        await self.check_departure()
        self._link.download_phase = EarlyPhase.PREFETCH
        await self._client.prepare_round(invitation)
        self._mark_step("prepared")
        fraction = self._behavior.get_dropout_fraction(EarlyPhase.WAITING)
        if fraction is not None and self._departure_time is None:
            seconds = fraction * self._dropout_config.max_waiting_seconds
            self._departure_time = time.monotonic() + seconds / self._time_scale

    async def complete_assignment(self, assignment: Assignment) -> None:
        """Raises `DropoutError`."""
        await self.check_departure()
        self._counters.assignment_count += 1
        self._mark_step("assigned")
        self._record.aggregator = urlsplit(assignment.update_url).netloc
        self._record.budget_seconds = assignment.budget_seconds
        self._record.is_evaluation = bool(assignment.evaluated_models)
        self._link.deadline = time.monotonic() + assignment.remaining_seconds
        try:
            self._client.check_assignment(assignment)
            models = await self._download_models(assignment)
            self._mark_step("downloaded")
            update = await self._train_phone(models, self._client.fit_assignment(assignment))
            self._mark_step("trained")
        except DeviceRefusalError as error:
            self._counters.refusals[error.code] += 1
            await self._client.decline_assignment(assignment, error)
            return
        except ProtocolError:
            self._counters.failed_download_count += 1
            return
        del models
        try:
            await self._upload_update(assignment, update)
        except ProtocolError as error:
            # A refusal can precede the point of the dropout, and must not lower the dropout rate.
            if self._behavior.get_dropout_fraction(DropoutPhase.UPLOAD) is not None:
                await self._drop_out(DropoutPhase.UPLOAD)
            if isinstance(error, RefusalError):
                self._counters.refusals[error.code] += 1
                is_first = self._counters.refusals[error.code] == 1
                if await self._client.abort_refused_update(assignment, error) and is_first:
                    logger.warning("job %s refuses an upload: %s", assignment.job_id, error)
            else:
                self._counters.unknown_outcome_count += 1

    def _mark_step(self, name: str, mark: Mark | None = None) -> None:
        if self._context.trace:
            self._record.marks.setdefault(name, mark or create_mark(self._link.clock))

    def end_trace(self) -> None:
        if self._context.trace:
            self._context.trace.add_record(self._record)

    def get_disconnection_time(self) -> float:
        """Return the monotonic time at which the waiting phone closes its connection."""
        dropout = self._behavior.dropout
        return (
            math.inf if dropout is None or dropout.is_silent else self._departure_time or math.inf
        )

    async def check_departure(self) -> None:
        """A phone that left during a held check-in does not act on the reply."""
        if time.monotonic() >= (self._departure_time or math.inf):
            await self._drop_out(EarlyPhase.WAITING)

    async def _download_models(self, assignment: Assignment) -> list[Tensors]:
        models, self._link.download_phase = [], DropoutPhase.DOWNLOAD
        for file in assignment.evaluated_models or [assignment.download]:
            shared_model = self._context.get_shared_model(file)
            download = await self._client.complete_download(file, assignment.remaining_seconds)
            # A phone that had prefetched the file vanishes although it downloaded nothing.
            if self._behavior.get_dropout_fraction(DropoutPhase.DOWNLOAD) is not None:
                await self._drop_out(DropoutPhase.DOWNLOAD)
            models.append(shared_model.decode_once(download))
        return models

    async def _train_phone(self, models: list[Tensors], assignment: Assignment) -> Update | None:
        phone, source = self._phone, self._context.delta_source
        is_query = assignment.job_id in self._client.other_jobs.queries
        example_count = 0 if is_query else source.count_examples(assignment, phone)
        seconds = example_count / phone.examples_per_second / self._time_scale
        if (fraction := self._behavior.get_dropout_fraction(DropoutPhase.TRAINING)) is not None:
            await self._link.clock.sleep(fraction * seconds)
            await self._drop_out(DropoutPhase.TRAINING)
        # The real computation runs during the simulated one, and adds only the time beyond it.
        due_time = self._link.clock.get_time() + seconds
        update: Update | None
        if is_query:
            state = decode_query_state(models[0])
            values = list_query_values(state.query, self._context.population, phone)
            update = create_answer(state, values, assignment)
        elif assignment.evaluated_models:
            assert isinstance(source, TrainedDeltaSource)
            update = await source.create_scores(models, assignment, phone, due_time)
        else:
            seed = self._behavior.training_seed
            update = await source.create_update(models[0], assignment, phone, seed, due_time)
        update = update and self._client.mask_update(assignment, update)
        await self._link.clock.sleep_until(due_time)
        return update

    async def _upload_update(self, assignment: Assignment, update: Update | None) -> None:
        if update is None:
            self._counters.declined_count += 1
            await self._client.abort_update(assignment)
            return
        arguments = assignment, update.content, update.example_count, secrets.token_hex(16)
        started_at = time.monotonic()
        receipt = await self._client.upload_update(*arguments, metrics=update.metrics)
        if assignment.evaluated_models:
            self._counters.accepted_score_count += 1
        else:
            self._counters.upload_seconds[str(math.ceil(time.monotonic() - started_at))] += 1
            self._counters.accepted_count += 1
        self._mark_step("uploaded", self._link.upload_end)
        self._mark_step("accepted")
        if self._behavior.duplicates_upload:
            repeated_receipt = await self._client.upload_update(*arguments, metrics=update.metrics)
            self._counters.duplicate_upload_count += 1
            self._counters.receipt_mismatch_count += repeated_receipt != receipt

    async def _drop_out(self, phase: DropoutPhase | EarlyPhase) -> NoReturn:
        assert self._behavior.dropout is not None
        is_silent = self._behavior.dropout.is_silent
        self._counters.dropouts[f"{phase}_{'silent' if is_silent else 'closed'}"] += 1
        self._mark_step("vanished")
        self.end_trace()
        self._on_dropout(*self.round_key)
        if is_silent:
            await asyncio.sleep(self._dropout_config.silent_seconds / self._time_scale)
        raise DropoutError
