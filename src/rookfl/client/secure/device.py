"""A device's key, the key holders that it trusts, and the reports that it may create."""

import re
import secrets
from collections.abc import Sequence
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rookfl.client.results import UNSAFE_ASSIGNMENT, DeviceRefusalError
from rookfl.client.secure.history import ReportHistory, StoredHistory, lock_directory
from rookfl.client.training import Update
from rookfl.core.devices.work_plan import find_changed_setting
from rookfl.core.masking.descriptor import HOLDER_COUNT, MaskingError, PinnedKeys
from rookfl.core.masking.endorsements import ListedUpdate
from rookfl.core.secure.answers import AnswerPlan, decode_answer_plan
from rookfl.core.secure.parameters import EncodingParameters, decode_parameters
from rookfl.core.secure.plans import decode_task_plan
from rookfl.core.secure.scores import ScorePlan, decode_score_plan, hash_scored_model
from rookfl.protocol.device import SCORES_UPDATE_ID, Assignment, SecureAssignment
from rookfl.protocol.secure.reports import create_report
from rookfl.system.durable_files import replace_file

# By holder index: a public key in hexadecimal, or several during a rotation.
HolderKeys = Sequence[str | Sequence[str]]

_Plan = EncodingParameters | ScorePlan | AnswerPlan

_KEY_SIZE = 32


class SecureDevice:
    """With `holder_keys`, the device refuses every other assignment, also a plain one.

    With None it accepts the key holders that the servers name, and plain jobs.
    """

    def __init__(
        self, private_key: bytes, history: ReportHistory, *, holder_keys: HolderKeys | None
    ) -> None:
        self._private_key = Ed25519PrivateKey.from_private_bytes(private_key)
        self._history = history
        self._pinned_keys = None if holder_keys is None else _parse_holder_keys(holder_keys)

    @property
    def public_key(self) -> bytes:
        """The backend puts it into the `cnf` claim of the device's token."""
        return self._private_key.public_key().public_bytes_raw()

    def check_assignment(self, assignment: Assignment, is_query: bool = False) -> None:
        """Raise `RefusalError` unless the device may train for `assignment`, or else answer it."""
        if assignment.secure is None:
            self.check_plain_upload(assignment)
            return
        try:
            if (
                isinstance(self._verify_descriptor(assignment, assignment.secure), AnswerPlan)
                != is_query
            ):
                cause = "is no query" if is_query else "is a query that the app has not allowed"
                raise MaskingError(f"job {assignment.job_id!r} {cause}")
            if not assignment.evaluated_models:
                self._history.check_attempt(assignment.secure.descriptor)
        except MaskingError as error:
            raise DeviceRefusalError(UNSAFE_ASSIGNMENT, str(error)) from error

    def check_plain_upload(self, assignment: Assignment) -> None:
        if self._pinned_keys is not None:
            message = f"holder_keys is set, and job {assignment.job_id!r} has no secure aggregation"
            raise DeviceRefusalError(UNSAFE_ASSIGNMENT, message)

    def check_stored_update(self, assignment: Assignment) -> None:
        """Check only the pinned keys, which may have changed since `check_assignment`."""
        if assignment.secure is None:
            self.check_plain_upload(assignment)
            return
        try:
            assignment.secure.descriptor.verify_keys(self._pinned_keys)
        except MaskingError as error:
            raise DeviceRefusalError(UNSAFE_ASSIGNMENT, str(error)) from error

    def mask_update(self, assignment: Assignment, update: Update, token: str) -> Update:
        """Return the report of `update.words`. Every retry must send these bytes."""
        secure, words = assignment.secure, update.words
        if secure is None or words is None:
            raise DeviceRefusalError(UNSAFE_ASSIGNMENT, "the update has no words to mask")
        update_id = SCORES_UPDATE_ID if assignment.evaluated_models else secrets.token_hex(16)
        listed = ListedUpdate(update_id, secure.slice_index, words.weight)
        try:
            self._verify_descriptor(assignment, secure)
            if not assignment.evaluated_models:
                self._history.record_attempt(secure.descriptor)
            content = create_report(
                secure.descriptor, listed, words.body, words.tail, token, self._private_key
            )
        except MaskingError as error:
            raise DeviceRefusalError(UNSAFE_ASSIGNMENT, str(error)) from error
        return Update(content, update.example_count)

    def _verify_descriptor(self, assignment: Assignment, secure: SecureAssignment) -> _Plan:
        attempt, model = secure.descriptor.attempt, assignment.model
        signed = attempt.job_id, attempt.round_id, attempt.base_version, attempt.base_digest
        plan: _Plan
        if digests := tuple(hash_scored_model(item.digest) for item in assignment.evaluated_models):
            plan, digest, frozen_names = (
                decode_score_plan(secure.descriptor),
                digests[0],
                set[str](),
            )
            if plan.subject_digests != digests:
                raise MaskingError("evaluated_models differs from the descriptor's")
        elif secure.is_summed:
            raise MaskingError("the device is in an earlier sum of the same model")
        elif decode_task_plan(secure.descriptor).task == "query":
            plan, digest, frozen_names = decode_answer_plan(secure.descriptor), model.digest, set()
            # The file has the question, so a copy would let servers ask this device another one.
            if assignment.quantized_model:
                raise MaskingError("the assignment of a query has a quantized_model")
        else:
            plan = decode_parameters(secure.descriptor)
            digest, frozen_names = model.digest, set(plan.frozen_tensors)
        assigned = assignment.job_id, assignment.round_id, model.version, digest
        if signed != assigned:
            raise MaskingError("the descriptor's job, round or base differs from the assignment's")
        if secure.slice_index >= (count := secure.descriptor.slice_count):
            raise MaskingError(f"slice_index is {secure.slice_index}; slice_count is {count}")
        secure.descriptor.verify_keys(self._pinned_keys)
        if not isinstance(plan, AnswerPlan):
            _check_settings(assignment, plan, frozen_names)
        return plan


def _check_settings(
    assignment: Assignment, plan: EncodingParameters | ScorePlan, frozen_names: set[str]
) -> None:
    """If the other devices were told to send zeros, the sum would be this device's values."""
    if (key := find_changed_setting(assignment.training, plan.training)) is not None:
        raise MaskingError(f"the training setting {key!r} differs from the descriptor's")
    if set(assignment.frozen_tensors) != frozen_names:
        raise MaskingError("frozen_tensors differs from the descriptor's")
    ranges = plan.metric_ranges
    if (set(assignment.metrics), assignment.metric_ranges) != (set(ranges), ranges):
        raise MaskingError("metrics or metric_ranges differs from the descriptor's")


def open_secure_device(directory: Path | str, *, holder_keys: HolderKeys | None) -> SecureDevice:
    """Keep the device's key and its reports' history in `directory`, for all of its jobs."""
    directory = Path(directory)
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    path = directory / "secure.key"
    with lock_directory(directory):
        if not path.exists():
            replace_file(path, secrets.token_bytes(_KEY_SIZE), directory / "secure.tmp")
    if len(private_key := path.read_bytes()) != _KEY_SIZE:
        raise ValueError(f"{path} has {len(private_key)} bytes; delete it and enroll again")
    return SecureDevice(private_key, StoredHistory(directory), holder_keys=holder_keys)


def _parse_holder_keys(holder_keys: HolderKeys) -> PinnedKeys:
    if isinstance(holder_keys, str) or len(holder_keys) != HOLDER_COUNT:
        raise ValueError(f"holder_keys is {holder_keys!r}; expected a list of {HOLDER_COUNT} items")
    return [
        set(map(_parse_public_key, [keys] if isinstance(keys, str) else keys))
        for keys in holder_keys
    ]


def _parse_public_key(text: str) -> bytes:
    if not re.fullmatch("[0-9a-fA-F]{64}", text):
        raise ValueError(f"holder_keys has the key {text!r}; expected 64 hexadecimal digits")
    return bytes.fromhex(text)
