"""The masked reports of a secure job's phones, and a linear fingerprint of what they mask."""

import functools
import random
import zlib

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rookfl.auth.enrollment import issue_enrolled_token
from rookfl.client.secure.device import SecureDevice
from rookfl.client.secure.history import ReportHistory
from rookfl.core.masking.descriptor import MaskingError
from rookfl.core.masking.endorsements import ListedUpdate
from rookfl.core.secure.encoding import UnusableUpdateError, encode_update
from rookfl.protocol.device import Assignment
from rookfl.protocol.encodings import decode_quantized
from rookfl.protocol.secure.reports import create_report
from tests.robustness.deltas import create_body, create_metrics, create_model
from tests.robustness.history import MaskedReport, Run
from tests.robustness.recording import Recorder

# A phone repeats only its latest uploads.
_CACHED_REPORT_COUNT = 4


def replaces_declining_phones(run: Run, base_version: int) -> bool:
    """For every other base the fleet is a large one, with a new phone for each excluded one.

    Otherwise a phone is replaced only after two such rounds, which may block the job.
    """
    return (run.seed + base_version) % 2 == 0


def compute_fingerprint(words: np.ndarray, bits: int) -> list[int]:
    """Modulo 2^`bits`, that of a sum is the sum of those of its addends."""
    return (_create_coefficients(words.size) @ words.astype(np.uint64) % 2**bits).tolist()


@functools.cache
def _create_coefficients(size: int) -> np.ndarray:
    return np.random.default_rng(0).integers(0, 2**32, (8, size), np.uint64)


class _RecordingGenerator(np.random.Generator):
    """Keeps its first scalar draw, which the SDK uses for the metrics' weight."""

    first_draw: float | None = None

    def random(self, *arguments):
        value = super().random(*arguments)
        if not arguments and self.first_draw is None:
            self.first_draw = value
        return value


class Reporter:
    """One phone's key, token and reports."""

    def __init__(self, run: Run, recorder: Recorder, device_id: str, enrollment_key: str) -> None:
        self._run = run
        self._recorder = recorder
        self._key = Ed25519PrivateKey.generate()
        self._history = ReportHistory()
        self.device = SecureDevice(self._key.private_bytes_raw(), self._history, holder_keys=None)
        self.token = issue_enrolled_token(enrollment_key, device_id, self.device.public_key)
        self.create_report = functools.lru_cache(_CACHED_REPORT_COUNT)(self._create_report)

    def record_attempt(self, assignment: Assignment) -> bool:
        """Return False if the SDK would refuse to report again on the assignment's base."""
        try:
            self._history.record_attempt(assignment.secure.descriptor)
        except MaskingError:
            return False
        return True

    def _create_report(
        self, secure, update_id: str, example_count: int, delta_id: str
    ) -> bytes | None:
        """Return None for an outlier. With another `delta_id`, the upload counts as invalid."""
        run, descriptor = self._run, secure.descriptor
        generator = _RecordingGenerator(np.random.PCG64(random.Random(update_id).getrandbits(64)))
        try:
            weight, words, tail = encode_update(
                descriptor,
                create_model(run.parameter_count, run.seed),
                decode_quantized(create_body(run, delta_id)),
                slice_index=secure.slice_index,
                correction=secure.correction,
                metric_factor=secure.metric_factor,
                example_count=example_count,
                metrics=create_metrics(update_id),
                generator=generator,
            )
        except UnusableUpdateError:
            return None
        update = ListedUpdate(update_id, secure.slice_index, weight)
        content = create_report(descriptor, update, words, tail, self.token, self._key)
        if delta_id == update_id:
            self._recorder.report_checksums.add((update_id, zlib.crc32(content)))
            fingerprint = compute_fingerprint(words, descriptor.bits)
            sparse_tail = {int(index): int(tail[index]) for index in np.flatnonzero(tail)}
            self._recorder.writer.write_event(
                MaskedReport(
                    update_id=update_id,
                    slice_index=secure.slice_index,
                    weight=weight,
                    fingerprint=fingerprint,
                    tail=sparse_tail,
                    jitter_draw=generator.first_draw or 0.0,
                )
            )
        return content
