"""The aggregator's half of a sum protocol: how the reports of a task reach a shard's sum."""

import re
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Mapping
from contextlib import AbstractContextManager

from msgspec import UNSET, UnsetType, structs

from rookfl.aggregator.tasks import Addition, Report, Task
from rookfl.auth.tickets import Ticket
from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.aggregation.masked_updates import MaskedUpdate, SealedSeeds
from rookfl.core.aggregation.metric_weights import get_metric_factors
from rookfl.core.aggregation.outliers import BaseVector
from rookfl.core.aggregation.planning import compute_weight
from rookfl.core.aggregation.sketches import create_classifier
from rookfl.core.aggregation.tensor_scales import count_sum_values
from rookfl.core.masking.descriptor import Descriptor
from rookfl.core.masking.endorsements import ListedUpdate
from rookfl.core.outlier_verdicts import format_outlier
from rookfl.core.records.outliers import UNKNOWN_APP_VERSION, OutlierCause, OutlierEntry
from rookfl.core.secure.slices import select_slice
from rookfl.core.secure.sums import get_sum_length
from rookfl.core.secure.tail import MAX_METRIC_FACTOR
from rookfl.node.key_holders.client import KeyHolderClient
from rookfl.protocol.device import APP_VERSION_PATTERN, METRICS_HEADER, Aborted, SecureAssignment
from rookfl.protocol.errors import ErrorCode, ErrorReply, RefusalError
from rookfl.protocol.secure.masks import compute_residual
from rookfl.protocol.secure.reports import get_report_size, parse_report

# The caller limits and observes the requests that are made inside the context.
KeyHolderAccess = Callable[[], AbstractContextManager[KeyHolderClient]]


class SumProtocol(ABC):
    # The length of a shard's sum.
    value_count: int
    # As in `Task`, but of the body that a device sends.
    max_body_size: int
    expected_body: str

    def release_memory(self) -> None:  # noqa: B027
        """Call once the round has ended. Requests can refer to this object much longer."""

    @abstractmethod
    def create_assignment(self, pseudonym: bytes, stratum: str) -> SecureAssignment | None:
        """Return the value of `Assignment.secure`."""

    @abstractmethod
    def get_ticket_app_version(self, app_version: str) -> str | UnsetType:
        """Return the value of `Ticket.app_version` for a check-in with `app_version`."""

    @abstractmethod
    def can_encode_update(self, encodings: Collection[str]) -> bool:
        """Return whether a member with `encodings` can send the upload that its budget assumes."""

    @abstractmethod
    def create_accumulator(self) -> Accumulator:
        """Return an empty one. Call in a thread."""

    @abstractmethod
    def check_metrics(self, metrics: Mapping[str, float]) -> None:
        """Raise `RefusalError` if an upload must not have `metrics` beside its body."""

    @abstractmethod
    async def validate_report(self, report: Report, use_key_holders: KeyHolderAccess) -> Addition:
        """This method or its result raises `RefusalError` if `report` is invalid."""

    @abstractmethod
    def repeat_addition(self, report: Report) -> Addition:
        """For a replica, and a `report` that the shard's owner has added. Call in a thread."""

    @abstractmethod
    def add_abort(
        self, accumulator: Accumulator, ticket: Ticket, cause: OutlierCause | None, app_version: str
    ) -> None:
        """`cause` is the device's verdict on its own update."""

    @abstractmethod
    def describe_outlier(self, outlier: OutlierEntry) -> Aborted:
        """Return the status of a ticket whose update is an outlier."""


class PlainSum(SumProtocol):
    """The owner sees each report, so the task validates and accumulates it."""

    def __init__(self, task: Task, base_vector: BaseVector | None = None) -> None:
        self.value_count = count_sum_values(task.plan, task.schema)
        self.max_body_size, self.expected_body = task.max_body_size, task.expected_body
        self._task = task
        self._base_vector = base_vector

    def release_memory(self) -> None:
        self._base_vector = None

    def create_assignment(self, pseudonym: bytes, stratum: str) -> None:
        return None

    def get_ticket_app_version(self, app_version: str) -> UnsetType:
        return UNSET

    def can_encode_update(self, encodings: Collection[str]) -> bool:
        return self._task.config.assigned_upload_encoding in (*encodings, "float32")

    def create_accumulator(self) -> Accumulator:
        classifier = create_classifier(self._task.plan, self._task.schema)
        return Accumulator(self.value_count, self._base_vector, classifier)

    def check_metrics(self, metrics: Mapping[str, float]) -> None:
        pass

    async def validate_report(self, report: Report, use_key_holders: KeyHolderAccess) -> Addition:
        return self._task.validate_report(report)

    def repeat_addition(self, report: Report) -> Addition:
        return self._task.validate_report(report)

    def add_abort(
        self, accumulator: Accumulator, ticket: Ticket, cause: OutlierCause | None, app_version: str
    ) -> None:
        accumulator.add_abort(ticket.pseudonym)

    def describe_outlier(self, outlier: OutlierEntry) -> Aborted:
        message = format_outlier(self._task.plan.outlier_rule, outlier.cause, outlier)
        return Aborted(ErrorReply(ErrorCode.OUTLIER_UPDATE, message, retryable=False))


class MaskedSum(SumProtocol):
    """The device applies the task's rules, and the owner adds words that it cannot read."""

    expected_body = "a masked report"

    def __init__(
        self, task: Task, descriptor: Descriptor, removed_enrollment_keys: Collection[bytes]
    ) -> None:
        self.value_count = get_sum_length(descriptor)
        self.max_body_size = get_report_size(descriptor)
        self._task = task
        self._descriptor = descriptor
        self._removed_enrollment_keys = removed_enrollment_keys
        self._metric_factors = get_metric_factors(task.plan)

    def create_assignment(self, pseudonym: bytes, stratum: str) -> SecureAssignment:
        task, device_class = self._task, self._task.device_classes[pseudonym]
        correction = compute_weight(task.config, task.plan, stratum, 1, device_class=device_class)
        assert task.plan.secure
        slice_index = select_slice(task.plan.secure, pseudonym.hex(), stratum)
        metric_factor = self._metric_factors.get((stratum, device_class), MAX_METRIC_FACTOR)
        return SecureAssignment(self._descriptor, slice_index, correction, metric_factor)

    def get_ticket_app_version(self, app_version: str) -> str:
        text = app_version.strip()
        return text if re.fullmatch(APP_VERSION_PATTERN, text) else UNKNOWN_APP_VERSION

    def can_encode_update(self, encodings: Collection[str]) -> bool:
        return True

    def create_accumulator(self) -> Accumulator:
        return Accumulator(self.value_count)

    def check_metrics(self, metrics: Mapping[str, float]) -> None:
        if metrics:
            message = f"the job uses secure aggregation, and accepts no {METRICS_HEADER} header"
            raise RefusalError(ErrorCode.INVALID_REQUEST, message)

    async def validate_report(self, report: Report, use_key_holders: KeyHolderAccess) -> Addition:
        with use_key_holders() as key_holders:
            return self._create_addition(report, await self._register_report(report, key_holders))

    def repeat_addition(self, report: Report) -> Addition:
        header, _, masked = parse_report(self._descriptor, report.content)
        update = MaskedUpdate(header.update, SealedSeeds(b"", {}), *masked.values)
        return self._create_addition(report, update)

    def _create_addition(self, report: Report, update: MaskedUpdate) -> Addition:
        task, ticket = self._task, report.ticket

        def add_masked_update(accumulator: Accumulator, arrival_seconds: float) -> int:
            device_class = task.device_classes[bytes.fromhex(ticket.pseudonym)]
            fields = ticket.pseudonym, ticket.stratum, report.example_count, arrival_seconds
            entry = update.create_entry(task.config, *fields, device_class)
            if ticket.app_version and task.plan.outlier_rule and not task.config.privacy:
                entry = structs.replace(entry, app_version=ticket.app_version)
            accumulator.queue_masked_update(entry, update)
            return update.words.nbytes

        return add_masked_update

    def add_abort(
        self, accumulator: Accumulator, ticket: Ticket, cause: OutlierCause | None, app_version: str
    ) -> None:
        if cause and self._task.plan.outlier_rule:
            app_version = ticket.app_version or app_version
            fields = ticket.pseudonym, "", ticket.stratum, app_version, cause, 0.0, 0.0, None
            accumulator.add_outlier(OutlierEntry(*fields))
        else:
            accumulator.add_abort(ticket.pseudonym)

    def describe_outlier(self, outlier: OutlierEntry) -> Aborted:
        return Aborted()

    async def _register_report(self, report: Report, key_holders: KeyHolderClient) -> MaskedUpdate:
        """Return the update once its masks can be removed from a sum.

        A registration alone counts for nothing, because the holders unmask only the sealed list.
        """
        ticket, descriptor = report.ticket, self._descriptor
        assignment = self.create_assignment(bytes.fromhex(ticket.pseudonym), ticket.stratum)
        header, envelopes, masked = parse_report(descriptor, report.content)
        example_count = min(report.example_count, self._task.config.max_example_count)
        weight = assignment.correction * example_count
        expected = ListedUpdate(report.update_id, assignment.slice_index, weight)
        if header.update != expected:
            raise RefusalError(
                ErrorCode.MALFORMED_UPDATE,
                f"the report's update ID, slice_index and weight are {tuple(header.update)}; "
                f"the request and the assignment imply {tuple(expected)}",
            )
        residual = compute_residual(descriptor, masked)
        registration = descriptor, header, envelopes, report.device_id
        if residual != await key_holders.register_report(
            *registration, self._removed_enrollment_keys
        ):
            message = "the report's checksum is wrong: it is corrupted, or masked with other seeds"
            raise RefusalError(ErrorCode.MALFORMED_UPDATE, message)
        return MaskedUpdate(expected, SealedSeeds(header.encode(), envelopes), *masked.values)
