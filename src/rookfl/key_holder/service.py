"""A key holder's answers to requests, and the lifetime of its attempts. It trusts no caller."""

import logging
import threading
import time
from collections import Counter
from collections.abc import Callable

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from rookfl.core.masking.descriptor import Attempt, Descriptor, MaskingError, sign_attempt_key
from rookfl.key_holder.attempt import (
    AttemptState,
    InvalidTokenError,
    UnusedKey,
    create_violation,
    estimate_memory,
)
from rookfl.key_holder.budget_ledger import RepeatedDeviceError
from rookfl.key_holder.endorsement_counts import EndorsementCounts
from rookfl.key_holder.ledger_recovery import PageCipher
from rookfl.key_holder.noise_source import NoiseSource
from rookfl.node.key_holders import messages
from rookfl.node.key_holders.config import KeyHolderConfig
from rookfl.protocol.errors import ErrorCode, RefusalError

_MAX_ATTEMPT_COUNT = 1024
# A deposed leader may ask for keys too, which must not erase those of the current one.
_MAX_UNUSED_KEYS_PER_JOB = 8
_MAX_IDENTIFIER_LENGTH = 256
# Fewer devices in a row may be faulty themselves.
_MAX_REFUSED_DEVICE_COUNT = 8
# Each costs one signature verification per refused token.
_MAX_UNKNOWN_KEY_COUNT = 16

_logger = logging.getLogger(__name__)


class KeyHolder:
    """Several threads may call it."""

    def __init__(
        self, config: KeyHolderConfig, signing_key: Ed25519PrivateKey, counts: EndorsementCounts
    ) -> None:
        self.config = config
        self.public_key = signing_key.public_key().public_bytes_raw()
        self.report_counts = Counter(accepted=0, refused=0)
        self._signing_key = signing_key
        self._counts = counts
        self._noise_source = NoiseSource(config, signing_key)
        self._page_cipher = PageCipher(config, signing_key)
        self._removed_enrollment_keys = counts.record_enrollment_keys(config.enrollment_keys)
        self._lock = threading.Lock()
        # Both describe the reports since the last accepted one.
        self._refused_device_ids: set[str] = set()
        self._problem: str | None = None
        # A caller's enrollment key that has signed a refused token. Other tokens do not clear it.
        self._missing_enrollment_key: str | None = None
        # Both are by encryption key.
        self._unused_keys: dict[bytes, UnusedKey] = {}
        self._attempts: dict[bytes, AttemptState] = {}

    def handle_request(self, request: messages.HolderRequest) -> object:
        try:
            match request:
                case messages.CreateAttemptKey():
                    return self._create_key(request)
                case messages.RegisterReports():
                    return self._register_reports(request)
                case messages.EndorseList():
                    return self._endorse_list(request)
                case messages.ReleaseSums():
                    sums = self._open_attempt(request.descriptor).release_sums(request.signatures)
                    return messages.ReleasedSums(sums.tail.ravel().data, sums.words.ravel().data)
                case messages.EraseAttempts():
                    self._erase_round(request.job_id, request.round_id)
                    return None
                case messages.ReadLedger():
                    content = self._counts.read_ledger_page(request.start_key)
                    return self._page_cipher.seal_page(request, content)
                case messages.ImportLedger():
                    return self._import_page(request.page)
                case messages.GetStatus():
                    self._counts.check_health()
                    with self._lock:
                        keys = [*self._unused_keys, *self._attempts]
                        problem = self._describe_problem()
                    index, policy = self.config.holder_index, self.config.policy
                    fields = index, self.public_key, policy, keys, problem
                    return messages.HolderStatus(*fields, self._read_recovery())
        except MaskingError as error:
            raise create_violation(str(error)) from error

    def list_attempts(self) -> list[AttemptState]:
        with self._lock:
            return list(self._attempts.values())

    def erase_idle_attempts(self) -> None:
        limit = time.monotonic() - self.config.attempt_timeout_seconds
        with self._lock:
            self._erase_unused_keys(lambda item: item.created_at < limit)
            self._erase_attempts(lambda state: state.used_at < limit)

    def _erase_round(self, job_id: str, round_id: int) -> None:
        def is_erased(attempt: Attempt) -> bool:
            return (attempt.job_id, attempt.round_id) == (job_id, round_id)

        with self._lock:
            self._erase_unused_keys(lambda item: is_erased(item.attempt))
            self._erase_attempts(lambda state: is_erased(state.descriptor.attempt))

    def _read_recovery(self) -> messages.LedgerRecovery | None:
        """A holder without `holder_keys` adds no noise, and can verify no page."""
        has_peers = bool(self._page_cipher.peer_indices)
        return self._counts.read_recovery(self.config.holder_index) if has_peers else None

    def _import_page(self, page: messages.LedgerPage) -> messages.LedgerRecovery | None:
        if recovery := self._read_recovery():
            content = self._page_cipher.open_page(page, recovery.recovery_id)
            peer_index = self._page_cipher.peer_indices[page.sender_key]
            self._counts.insert_ledger_page(peer_index, content)
        return self._read_recovery()

    def _create_key(self, request: messages.CreateAttemptKey) -> messages.CreatedKey:
        policy, attempt, quorum = self.config.policy, request.attempt, request.quorum
        if max(len(attempt.job_id), len(attempt.base_digest)) > _MAX_IDENTIFIER_LENGTH:
            raise create_violation(f"job_id or base_digest exceeds {_MAX_IDENTIFIER_LENGTH} bytes")
        if quorum < policy.min_update_count:
            raise create_violation(
                f"quorum is {quorum}; the key holder's min_update_count is "
                f"{policy.min_update_count}"
            )
        noise = request.noise
        self._noise_source.check_plan(attempt.job_id, noise)
        recovery = noise and self._read_recovery()
        if recovery and len(recovery.start_keys) > messages.MAX_MISSING_LEDGER_COUNT:
            message = (
                "its database is new, and it adds no noise until a coordinator has copied the "
                "budget ledgers of two other key holders to it; all need release 0.7.0 or later"
            )
            raise RefusalError(ErrorCode.NOT_FOUND, message)
        last_index, participants = self._counts.read_budget(attempt.job_id, noise)
        count = self._counts.read_count(attempt)
        # Devices verify only `base_digest`, so a `tensor_digest` never replaces it.
        digests = attempt.base_digest, request.tensor_digest or attempt.base_digest
        listed = self._counts.read_devices(digests)
        has_budgets = bool(self.config.job_budgets)
        removed_keys = self._removed_enrollment_keys[: messages.MAX_REMOVED_KEY_COUNT]
        reply_fields = policy, listed.device_count, last_index, has_budgets, removed_keys
        with self._lock:
            unused = [k for k in self._unused_keys.values() if k.attempt.job_id == attempt.job_id]
            for item in unused:
                fields = item.attempt, item.key.endorsement_count, item.listed_devices, item.noise
                if fields == (attempt, count, listed, noise):
                    return messages.CreatedKey(item.key, *reply_fields)
            if len(unused) >= _MAX_UNUSED_KEYS_PER_JOB:
                del self._unused_keys[unused[0].key.encryption_key]
            elif len(self._unused_keys) >= _MAX_ATTEMPT_COUNT:
                del self._unused_keys[next(iter(self._unused_keys))]
            private_key = X25519PrivateKey.generate()
            public_key = private_key.public_key().public_bytes_raw()
            index = self.config.holder_index
            key = sign_attempt_key(self._signing_key, attempt, index, public_key, count)
            self._unused_keys[public_key] = UnusedKey(
                attempt, key, private_key, time.monotonic(), listed, participants, noise
            )
        return messages.CreatedKey(key, *reply_fields)

    def _register_reports(
        self, request: messages.RegisterReports
    ) -> list[messages.RegistrationResult]:
        state = self._open_attempt(request.descriptor, len(request.reports))
        caller_keys = request.enrollment_keys
        unknown_keys = [key for key in caller_keys if key not in self.config.enrollment_keys]
        del unknown_keys[_MAX_UNKNOWN_KEY_COUNT:]
        with self._lock:
            if self._missing_enrollment_key not in caller_keys:
                self._missing_enrollment_key = None
        return [self._register_report(state, report, unknown_keys) for report in request.reports]

    def _register_report(
        self, state: AttemptState, report: messages.SealedReport, unknown_keys: list[str]
    ) -> messages.RegistrationResult:
        missing_key = None
        try:
            residual = state.register_report(report.header, report.envelope, report.device_id)
            result = messages.RegistrationResult(residual)
        except RepeatedDeviceError as error:
            with self._lock:
                self.report_counts["refused"] += 1
            return messages.RegistrationResult(b"", str(error), is_policy_refusal=True)
        except MaskingError as error:
            if isinstance(error, InvalidTokenError):
                missing_key = error.find_enrollment_key(unknown_keys)
            # A removal must not be overruled: the attempt would then survive no holder's restart.
            is_removed = missing_key is not None and self._is_key_removed(missing_key)
            lacks_key = missing_key is not None and not is_removed
            result = messages.RegistrationResult(b"", str(error), lacks_key, is_removed)
        with self._lock:
            self._missing_enrollment_key = missing_key or self._missing_enrollment_key
            self.report_counts["refused" if result.refusal else "accepted"] += 1
            self._update_problem(report.device_id, result.refusal)
        return result

    def _is_key_removed(self, enrollment_key: str) -> bool:
        return enrollment_key.encode() in self._removed_enrollment_keys

    def _describe_problem(self) -> str | None:
        if key := self._missing_enrollment_key:
            if self._is_key_removed(key):
                return (
                    f"{self.config.name} has removed {key} from enrollment_keys, but an aggregator "
                    "still accepts its tokens; remove it there too, or add it to this holder again"
                )
            cause = f"it started without {key} in enrollment_keys"
            return f"{self.config.name} refuses valid device tokens: {cause}"
        return self._problem

    def _update_problem(self, device_id: str, refusal: str | None) -> None:
        if not refusal:
            self._refused_device_ids, self._problem = set(), None
        elif not self._problem:
            self._refused_device_ids.add(device_id)
            if (count := len(self._refused_device_ids)) >= _MAX_REFUSED_DEVICE_COUNT:
                self._problem = f"it has refused the reports of {count} devices in a row: {refusal}"

    def _endorse_list(self, request: messages.EndorseList) -> bytes | list[int]:
        state = self._open_attempt(request.descriptor, len(request.envelopes))
        missing_indices = state.check_list(request.headers, request.envelopes, self._counts)
        if missing_indices or request.is_dry_run:
            return missing_indices
        was_endorsed = state.is_endorsed
        message = state.endorse_list(request.headers, self._counts)
        if not was_endorsed:
            attempt = state.descriptor.attempt
            _logger.info(
                "endorsed %d updates of job %r, round %d, base version %d",
                *(len(request.headers), attempt.job_id, attempt.round_id, attempt.base_version),
            )
            with self._lock:
                self._erase_attempts(lambda other: _is_predecessor(other, state))
        return self._signing_key.sign(message)

    def _open_attempt(self, descriptor: Descriptor, new_report_count: int = 0) -> AttemptState:
        """The first descriptor that has one of this holder's keys is the only one for that key."""
        keys = {key.holder_index: key.encryption_key for key in descriptor.attempt_keys}
        encryption_key = keys.get(self.config.holder_index, b"")
        with self._lock:
            if state := self._attempts.get(encryption_key):
                if state.descriptor.digest != descriptor.digest:
                    raise create_violation("the attempt's key belongs to another descriptor")
                report_count = state.report_count + new_report_count
                size = estimate_memory(descriptor, report_count, state.has_pending_noise)
                self._reserve_memory(size, state)
            elif unused := self._unused_keys.get(encryption_key):
                # Devices check that the other keys are pinned, and bind their envelopes to them.
                descriptor.verify_keys(None)
                if unused.key not in descriptor.attempt_keys:
                    raise create_violation("the descriptor has changed the attempt's key")
                size = estimate_memory(descriptor, new_report_count, bool(unused.noise))
                self._reserve_memory(size, None)
                state = self._start_attempt(descriptor, unused)
            else:
                message = "the key holder has restarted, or has erased the attempt's key"
                raise RefusalError(ErrorCode.NOT_FOUND, message)
            state.used_at = time.monotonic()
            return state

    def _start_attempt(self, descriptor: Descriptor, key: UnusedKey) -> AttemptState:
        state = AttemptState(self.config, descriptor, key, self._noise_source)
        job_id = descriptor.attempt.job_id
        self._erase_unused_keys(
            lambda item: item.attempt.job_id == job_id and item.created_at <= key.created_at
        )
        # A coordinator that is behind may still need the sums of the last endorsed attempt.
        self._erase_attempts(lambda other: _is_predecessor(other, state) and not other.is_endorsed)
        self._attempts[key.key.encryption_key] = state
        return state

    def _reserve_memory(self, size: int, state: AttemptState | None) -> None:
        limit = self.config.max_memory_bytes
        if size > limit:
            raise create_violation(f"the attempt needs {size} bytes; max_memory_bytes is {limit}")
        others = [other for other in self._attempts.values() if other is not state]
        others.sort(key=lambda other: (not other.is_released, other.used_at), reverse=True)
        for count, other in enumerate(others, 2):
            size += estimate_memory(other.descriptor, other.report_count, other.has_pending_noise)
            if size > limit or count > _MAX_ATTEMPT_COUNT:
                del self._attempts[other.key.encryption_key]
                if not other.is_released:
                    job_id = other.descriptor.attempt.job_id
                    _logger.warning("erased an attempt of job %r: max_memory_bytes", job_id)

    def _erase_unused_keys(self, is_erased: Callable[[UnusedKey], bool]) -> None:
        self._unused_keys = {
            k: item for k, item in self._unused_keys.items() if not is_erased(item)
        }

    def _erase_attempts(self, is_erased: Callable[[AttemptState], bool]) -> None:
        self._attempts = {k: state for k, state in self._attempts.items() if not is_erased(state)}


def _is_predecessor(state: AttemptState, successor: AttemptState) -> bool:
    is_same_job = state.descriptor.attempt.job_id == successor.descriptor.attempt.job_id
    return is_same_job and state.created_at < successor.created_at
