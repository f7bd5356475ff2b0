"""One attempt's key, seeds and mask sums. They never reach a disk, so no copy can endorse again."""

import threading
import time
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from rookfl.auth.enrollment import verify_enrolled_token
from rookfl.auth.tokens import MAX_CLOCK_SKEW_SECONDS
from rookfl.core.masking.descriptor import Attempt, AttemptKey, Descriptor, MaskingError
from rookfl.core.masking.endorsements import (
    ReportHeader,
    compute_endorsement_message,
    compute_header_digest,
    decode_header,
    verify_endorsements,
)
from rookfl.core.masking.noise_plans import NoisePlan
from rookfl.core.secure.plans import decode_task_plan
from rookfl.key_holder.budget_ledger import Participants
from rookfl.key_holder.endorsement_counts import EndorsementCounts, ListedDevices
from rookfl.key_holder.noise_source import NoiseSource
from rookfl.node.key_holders.config import KeyHolderConfig
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.protocol.secure import envelopes, masks

# A device makes a new report if it restarts before it has stored the previous one.
MAX_REPORTS_PER_DEVICE = 8

_REGISTRATION_SIZE = 1536
_NOISE_WORD_SIZE = 4


@dataclass
class UnusedKey:
    """An attempt for which the holder has seen no descriptor yet."""

    attempt: Attempt
    key: AttemptKey
    private_key: X25519PrivateKey
    created_at: float
    # As of `created_at`. Reports are checked against it, and the list against the database.
    listed_devices: ListedDevices
    participants: Participants
    noise: NoisePlan | None


class InvalidTokenError(MaskingError):
    """The envelope's token is not valid under the holder's `enrollment_keys`."""

    def __init__(self, message: str, token: str, grace_seconds: float) -> None:
        super().__init__(message)
        self._token = token
        self._grace_seconds = grace_seconds

    def find_enrollment_key(self, candidate_keys: Iterable[str]) -> str | None:
        """Return the key under which the token would be valid."""
        for key in candidate_keys:
            with suppress(RefusalError):
                verify_enrolled_token([key], self._token, self._grace_seconds)
                return key
        return None


class _Registration(NamedTuple):
    header: ReportHeader
    device_id: str
    residual: bytes


class _CheckedList(NamedTuple):
    headers: frozenset[bytes]
    message: bytes
    device_ids: list[str]


class AttemptState:
    """Several threads may call it. `MaskingError` refuses one report, and `RefusalError` more."""

    def __init__(
        self,
        config: KeyHolderConfig,
        descriptor: Descriptor,
        key: UnusedKey,
        noise_source: NoiseSource,
    ) -> None:
        if not set(decode_task_plan(descriptor).subject_digests) <= key.listed_devices.tags.keys():
            raise MaskingError("the plan has other subject_digests than the attempt's key")
        self._noise, self._participants = key.noise, key.participants
        # None once they are in the sums.
        self._noise_words = noise_source.start_drawing(descriptor, key.noise) if key.noise else None
        self.descriptor = descriptor
        self.key = key.key
        self.created_at = key.created_at
        self.used_at = time.monotonic()
        self._config = config
        self._listed_devices = key.listed_devices
        self._model_digests = list(key.listed_devices.tags)
        self._private_key: X25519PrivateKey | None = key.private_key
        self._lock = threading.Lock()
        # All coordinators send the list, and only the first needs to expand the missing masks.
        self._list_lock = threading.Lock()
        # Both are by encoded header.
        self._registrations: dict[bytes, _Registration] = {}
        self._seeds: dict[bytes, bytes] = {}
        self._report_counts: Counter[str] = Counter()
        self._last_checked_list: _CheckedList | None = None
        self._endorsed_list: _CheckedList | None = None
        row_count = descriptor.slice_count
        self._sums = masks.Vector(
            np.zeros((row_count, descriptor.value_count), masks.get_word_dtype(descriptor.bits)),
            np.zeros((row_count, descriptor.tail_count), masks.TAIL_DTYPE),
        )

    @property
    def is_endorsed(self) -> bool:
        return self._endorsed_list is not None

    @property
    def has_pending_noise(self) -> bool:
        return self._noise_words is not None

    @property
    def is_released(self) -> bool:
        return self._private_key is None

    @property
    def report_count(self) -> int:
        return len(self._registrations)

    def register_report(self, header: bytes, envelope: bytes, device_id: str | None) -> bytes:
        """Add the report's mask once, and return its residual. Any device matches None."""
        registration = self._registrations.get(header) or self._add_report(
            header, envelope, device_id
        )
        _check_device_id(registration.device_id, device_id)
        return registration.residual

    def check_list(
        self,
        headers: Sequence[bytes],
        sealed: Mapping[int, bytes],
        counts: EndorsementCounts,
    ) -> list[int]:
        """Return the indices of the headers whose envelopes are missing, or raise a refusal."""
        if len(set(headers)) < len(headers):
            raise create_violation("the list has a report twice")
        with self._list_lock:
            if self._endorsed_list is None:
                missing = [i for i, item in enumerate(headers) if item not in self._registrations]
                if not sealed.keys() >= set(missing):
                    return missing
                for index in missing:
                    self.register_report(headers[index], sealed[index], None)
            checked = self._get_checked_list(headers)
            if self._endorsed_list is None:
                attempt = self.descriptor.attempt
                counts.check_list(attempt, self._model_digests, checked.device_ids, self._noise)
        return []

    def endorse_list(self, headers: Sequence[bytes], counts: EndorsementCounts) -> bytes:
        """Return the message to sign. `check_list` has found no envelope missing."""
        with self._list_lock:
            checked = self._get_checked_list(headers)
            if self._endorsed_list is None:
                # Devices reported under the stated count, and a rise would have made them refuse.
                attempt, count = self.descriptor.attempt, self.key.endorsement_count
                if not counts.increment_count(
                    attempt, count, self._model_digests, checked.device_ids, self._noise
                ):
                    raise create_violation("another list is endorsed for the same base version")
                with self._lock:
                    self._endorsed_list = checked
        return checked.message

    def release_sums(self, signatures: Mapping[int, bytes]) -> masks.Vector:
        """Return the sums over the endorsed list, and erase the seeds and the private key."""
        if (endorsed := self._endorsed_list) is None:
            raise create_violation("no list is endorsed for this attempt")
        verify_endorsements(self.descriptor, endorsed.message, signatures)
        with self._lock:
            for header in self._seeds.keys() - endorsed.headers:
                mask = masks.expand_mask(self.descriptor, self._seeds[header])
                self._update_sums(np.subtract, self._registrations[header].header, mask)
                del self._seeds[header]
            if self._noise_words:
                words = self._sums.words.reshape(-1)
                words -= self._noise_words.result().astype(words.dtype)
                # Nothing bounds a device's tail, so no noise could hide it.
                self._sums.tail[:] = 0
                self._noise_words = None
            self._private_key, self._seeds = None, {}
        return self._sums

    def _add_report(self, encoded: bytes, envelope: bytes, device_id: str | None) -> _Registration:
        descriptor, private_key = self.descriptor, self._private_key
        if private_key is None or self.is_endorsed:
            raise create_violation("the attempt's list is already endorsed")
        header = decode_header(descriptor, encoded)
        holder_index = self.key.holder_index
        content = envelopes.open_envelope(descriptor, header, envelope, holder_index, private_key)
        # A holder that catches up must accept the tokens that were valid during the attempt.
        grace_seconds = time.monotonic() - self.created_at + MAX_CLOCK_SKEW_SECONDS
        try:
            device = verify_enrolled_token(
                self._config.enrollment_keys, content.token, grace_seconds
            )
        except RefusalError as error:
            raise InvalidTokenError(error.message, content.token, grace_seconds) from error
        envelopes.verify_device_signature(descriptor, header, content, device.public_key)
        _check_device_id(device.device_id, device_id)
        self._listed_devices.check_devices([device.device_id])
        self._participants.check_devices([device.device_id])
        if device_id is not None and self._report_counts[device_id] >= MAX_REPORTS_PER_DEVICE:
            raise MaskingError(f"the device has made {MAX_REPORTS_PER_DEVICE} reports already")
        mask = masks.expand_mask(descriptor, content.seed)
        residual = masks.compute_residual(descriptor, mask)
        with self._lock:
            if encoded not in self._registrations:
                if self.is_endorsed:
                    raise create_violation("the attempt's list is already endorsed")
                self._update_sums(np.add, header, mask)
                self._seeds[encoded] = content.seed
                self._report_counts[device.device_id] += 1
                self._registrations[encoded] = _Registration(header, device.device_id, residual)
            return self._registrations[encoded]

    def _update_sums(
        self, operation: np.ufunc, header: ReportHeader, mask: masks.CheckedVector
    ) -> None:
        for sums, values in zip(self._sums, mask.values, strict=True):
            row = sums[header.update.slice_index]
            operation(row, values, out=row)

    def _get_checked_list(self, headers: Sequence[bytes]) -> _CheckedList:
        listed, checked = frozenset(headers), self._endorsed_list or self._last_checked_list
        if checked and checked.headers == listed:
            return checked
        if self._endorsed_list:
            raise create_violation("another list is endorsed for this attempt")
        registrations = [self._registrations[header] for header in listed]
        device_ids = [item.device_id for item in registrations]
        message = self._compute_message(registrations)
        self._last_checked_list = _CheckedList(listed, message, device_ids)
        return self._last_checked_list

    def _compute_message(self, registrations: Sequence[_Registration]) -> bytes:
        if len({item.device_id for item in registrations}) < len(registrations):
            raise create_violation("the list has a device twice")
        headers = [item.header for item in registrations]
        updates = [header.update for header in headers]
        if violation := self._config.policy.find_violation(updates):
            raise create_violation(violation)
        header_digest = compute_header_digest(headers)
        return compute_endorsement_message(self.descriptor, updates, header_digest, self._noise)


def estimate_memory(descriptor: Descriptor, report_count: int, has_noise: bool = False) -> int:
    sum_size = masks.get_sums_size(descriptor)
    sum_size += has_noise * _NOISE_WORD_SIZE * descriptor.slice_count * descriptor.value_count
    return sum_size + len(descriptor.plan) + report_count * _REGISTRATION_SIZE


def create_violation(message: str) -> RefusalError:
    return RefusalError(ErrorCode.FORBIDDEN, message)


def _check_device_id(device_id: str, expected_id: str | None) -> None:
    if expected_id not in (None, device_id):
        raise MaskingError("the envelope holds the token of another device than the upload")
