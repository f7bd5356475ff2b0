"""The steps of an attempt that need a quorum of the key holders.

A method raises `UnavailableError` if a retry can succeed, and `AttemptLostError` if none can.
"""

import asyncio
import contextlib
import functools
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Collection,
    Iterable,
    Mapping,
)
from typing import NamedTuple, TypeVar

import aiohttp
import numpy as np
from msgspec import structs
from msgspec.msgpack import Decoder

from rookfl.core.masking.descriptor import (
    HOLDER_COUNT,
    HOLDER_QUORUM,
    SEED_COUNT,
    Attempt,
    AttemptKey,
    Descriptor,
    MaskingError,
    get_seed_index,
    verify_attempt_key,
    verify_signature,
)
from rookfl.core.masking.endorsements import (
    ReportHeader,
    compute_endorsement_message,
    compute_header_digest,
)
from rookfl.core.masking.noise_plans import NoisePlan
from rookfl.core.masking.policy import HolderPolicy, combine_policies
from rookfl.node.config import AggregatorConfig, CoordinatorConfig, NodeConfig
from rookfl.node.key_holders import messages
from rookfl.node.key_holders.certificates import create_holder_context
from rookfl.node.key_holders.connection import (
    HolderConnection,
    MissingKeyCause,
    Registration,
    get_registration_timeout,
)
from rookfl.node.key_holders.ledger_relay import LedgerRelay
from rookfl.protocol.errors import ErrorCode, ProtocolError, RefusalError, UnavailableError
from rookfl.protocol.secure.masks import (
    TAIL_DTYPE,
    Vector,
    add_residuals,
    get_sums_size,
    get_word_dtype,
)
from rookfl.storage.hedging import call_hedged

T = TypeVar("T")

_TIMEOUT_FACTOR = 3
_KEEPALIVE_SECONDS = 60.0
# An attempt with three keys survives no further failure, so the leader waits a node timeout for
# the fourth key. It waits only this long for a holder whose last request has failed.
_FOURTH_KEY_SECONDS = 0.25
# A report that only three holders can open leaves no spare endorser, so the fourth may refuse it.
_FOURTH_REGISTRATION_SECONDS = 0.1
# A fourth endorser can release the sums if its partner fails, and stores the list's devices.
_FOURTH_CHECK_SECONDS = 1.0
_MIN_BYTES_PER_SECOND = 2**20
_HEDGE_SECONDS = 0.25
_HEDGE_BYTES_PER_SECOND = 16 * 2**20
_KEY_DECODER = Decoder(messages.CreatedKey)
_ENDORSEMENT_DECODER: Decoder[bytes | list[int]] = Decoder(bytes | list[int])
_SUMS_DECODER = Decoder(messages.ReleasedSums)
_NIL_DECODER = Decoder(None)
_STATUS_DECODER = Decoder(messages.HolderStatus)


class AttemptKeys(NamedTuple):
    keys: tuple[AttemptKey, ...]
    # A list that meets it meets the policy of each of these holders.
    policy: HolderPolicy
    # By holder index: `CreatedKey.listed_device_count`.
    listed_device_counts: dict[int, int]
    noise: NoisePlan | None
    # Of any of these holders.
    removed_enrollment_keys: tuple[bytes, ...]


class AttemptLostError(UnavailableError):
    """So many key holders have lost the attempt's key, or refuse it, that no quorum is left."""


class SumsExhaustedError(UnavailableError):
    """The key holders have released every sum of a series of a privacy budget."""


class KeyHolderClient:
    def __init__(self, session: aiohttp.ClientSession, config: NodeConfig) -> None:
        # The reports that a quorum has registered, even after their uploads had timed out.
        self.registration_count = 0
        self._addresses = config.key_holders
        self._node_timeout_seconds = config.node_timeout_seconds
        self._timeout_seconds = _TIMEOUT_FACTOR * config.node_timeout_seconds
        enrollment_keys = config.enrollment_keys if isinstance(config, AggregatorConfig) else []
        self._enrollment_keys = enrollment_keys
        self.connections = [
            HolderConnection(
                session, config.key_holders, index, self._timeout_seconds, enrollment_keys
            )
            for index in range(HOLDER_COUNT)
        ]
        self.ledger_relay = LedgerRelay(self.connections)
        self.relays_ledgers = isinstance(config, CoordinatorConfig)

    @property
    def is_configured(self) -> bool:
        return bool(self._addresses)

    async def create_attempt_keys(
        self, attempt: Attempt, quorum: int, tensor_digest: str = "", noise: NoisePlan | None = None
    ) -> AttemptKeys:
        """Earlier attempts continue until a report is registered with these keys.

        The result has `noise` with the first index, from its own on, that no holder has used. It
        has `is_listed` if every holder that answers has `job_budgets`.
        """

        async def create_key(index: int) -> messages.CreatedKey:
            request = messages.CreateAttemptKey(attempt, quorum, tensor_digest, noise)
            try:
                reply = await self.connections[index].send_request(request, _KEY_DECODER)
            except RefusalError as error:
                if error.code != ErrorCode.NOT_FOUND:
                    raise
                await self.ledger_relay.wait_for_copies(await self.fetch_status(index))
                reply = await self.connections[index].send_request(request, _KEY_DECODER)
            self._check_identity(index, reply.key.holder_index, reply.key.signing_key)
            verify_attempt_key(attempt, reply.key)
            if noise and reply.last_noise_index is None:
                name = self.connections[index].address.name
                raise RefusalError(ErrorCode.FORBIDDEN, f"{name} cannot add noise; upgrade it")
            return reply

        def get_extra_seconds(index: int) -> float:
            is_responsive = self.connections[index].is_responsive
            return self._node_timeout_seconds if is_responsive else _FOURTH_KEY_SECONDS

        replies = await _call_quorum(create_key, range(HOLDER_COUNT), get_extra_seconds)
        for index, connection in enumerate(self.connections):
            connection.is_responsive = index in replies
        last_index = max(reply.last_noise_index or 0 for reply in replies.values())
        if noise and last_index >= noise.series.sum_count:
            raise SumsExhaustedError(
                f"the key holders have used all {last_index} {noise.series_name} sums of the "
                f"privacy budget of job ID {attempt.job_id!r}"
            )
        if noise:
            is_listed = all(reply.has_job_budgets for reply in replies.values())
            index = max(noise.index, last_index + 1)
            if (usable := structs.replace(noise, index=index, is_listed=is_listed)) != noise:
                return await self.create_attempt_keys(attempt, quorum, tensor_digest, usable)
        keys = tuple(reply.key for reply in replies.values())
        policy = combine_policies(reply.policy for reply in replies.values())
        counts = {index: reply.listed_device_count for index, reply in replies.items()}
        removed_keys = {key for reply in replies.values() for key in reply.removed_enrollment_keys}
        return AttemptKeys(keys, policy, counts, noise, tuple(sorted(removed_keys)))

    async def register_report(
        self,
        descriptor: Descriptor,
        header: ReportHeader,
        envelopes: Mapping[int, bytes],
        device_id: str,
        removed_enrollment_keys: Collection[bytes] = (),
    ) -> bytes:
        """Return the `compute_residual` that the report's masked vector must have.

        `device_id` is that of the bearer token, so that no device can upload another's report.
        `removed_enrollment_keys` is that of `AttemptKeys`.
        Raise `RefusalError` if the key holders refuse the envelopes.
        """
        results: dict[int, bytes | str | ProtocolError] = {}
        residuals: dict[int, bytes] = {}
        is_decided, is_complete = asyncio.Event(), asyncio.Event()

        def set_result(index: int, result: bytes | str | ProtocolError) -> None:
            results[index] = result
            if isinstance(result, bytes):
                residuals[index] = result
                self.registration_count += len(residuals) == HOLDER_QUORUM
            if len(results) == len(envelopes):
                is_complete.set()
            if len(residuals) >= HOLDER_QUORUM or is_complete.is_set():
                is_decided.set()

        for index, envelope in envelopes.items():
            report = messages.SealedReport(header.encode(), envelope, device_id)
            registration = Registration(descriptor, report, functools.partial(set_result, index))
            self.connections[index].queue_registration(registration)
        timeout_seconds = self._timeout_seconds + get_registration_timeout(descriptor, 1)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await is_decided.wait()
        # A holder that has removed one of this node's keys may refuse a report that three accept.
        expects_refusal = any(k.encode() in removed_enrollment_keys for k in self._enrollment_keys)
        fourth_seconds = timeout_seconds if expects_refusal else _FOURTH_REGISTRATION_SECONDS
        for index in envelopes.keys() - results.keys():
            if (connection := self.connections[index]).is_accepting:
                try:
                    await asyncio.wait_for(is_complete.wait(), fourth_seconds)
                except TimeoutError:
                    connection.is_responsive = False
        causes = {index: result for index, result in results.items() if isinstance(result, str)}
        if len(envelopes) - len(causes) < HOLDER_QUORUM or any(
            self.connections[index].is_accepting and not isinstance(cause, MissingKeyCause)
            for index, cause in causes.items()
        ):
            index, cause = min(causes.items())
            message = f"key holder {index} refused the report: {cause}"
            raise RefusalError(ErrorCode.MALFORMED_UPDATE, message)
        if len(residuals) >= HOLDER_QUORUM:
            by_seed = {get_seed_index(index): residual for index, residual in residuals.items()}
            try:
                return add_residuals(descriptor, by_seed.values())
            except MaskingError as error:
                raise UnavailableError("a key holder gave no valid reply", str(error)) from error
        errors = [result for result in results.values() if isinstance(result, ProtocolError)]
        raise _create_quorum_error(len(envelopes), errors)

    async def endorse_list(
        self,
        descriptor: Descriptor,
        reports: Collection[tuple[ReportHeader, Mapping[int, bytes]]],
        noise: NoisePlan | None = None,
    ) -> dict[int, bytes]:
        """Return signatures by holder index. Each report is its header and its envelopes."""
        headers = [header for header, _ in reports]
        encoded_headers = [header.encode() for header in headers]
        updates = [header.update for header in headers]
        header_digest = compute_header_digest(headers)
        message = compute_endorsement_message(descriptor, updates, header_digest, noise)
        signing_keys = {key.holder_index: key.signing_key for key in descriptor.attempt_keys}
        seconds = get_registration_timeout(descriptor, len(reports))
        extra_seconds = dict.fromkeys(descriptor.holder_indices, _FOURTH_CHECK_SECONDS)

        async def send_list(index: int, is_dry_run: bool) -> bytes | list[int]:
            send_request = self.connections[index].send_request
            request = messages.EndorseList(descriptor, encoded_headers, {}, is_dry_run)
            reply = await send_request(request, _ENDORSEMENT_DECODER, seconds)
            if isinstance(reply, list) and (missing := set(reply)):
                envelopes = {i: item[1][index] for i, item in enumerate(reports) if i in missing}
                request = messages.EndorseList(descriptor, encoded_headers, envelopes, is_dry_run)
                reply = await send_request(request, _ENDORSEMENT_DECODER, seconds)
            return reply

        async def request_signature(index: int) -> bytes:
            reply = await send_list(index, is_dry_run=False)
            signature = reply if isinstance(reply, bytes) else b""
            verify_signature(signing_keys[index], signature, message, f"key holder {index}")
            return signature

        async def call_holders(call: Callable[[int], Awaitable[T]]) -> dict[int, T]:
            async def call_holder(index: int) -> T:
                try:
                    return await call(index)
                except asyncio.CancelledError:
                    # A holder that hangs delays the round only once.
                    extra_seconds[index] = 0.0
                    raise

            indices = descriptor.holder_indices
            return await _call_quorum(call_holder, indices, extra_seconds.__getitem__)

        # Even one endorsement keeps the list's devices out of every retry on the same base.
        await call_holders(functools.partial(send_list, is_dry_run=True))
        return await call_holders(request_signature)

    async def fetch_mask_sums(
        self, descriptor: Descriptor, signatures: Mapping[int, bytes]
    ) -> Vector:
        """Return the sum of both masks of every endorsed report, with one row per slice."""
        request = messages.ReleaseSums(descriptor, dict(signatures))
        dtype, row_count = get_word_dtype(descriptor.bits), descriptor.slice_count
        size = get_sums_size(descriptor)

        async def fetch_seed_sums(seed_index: int) -> Vector:
            # A holder that is not among the signers may have endorsed the list since.
            indices = [i for i in descriptor.holder_indices if get_seed_index(i) == seed_index]
            indices.sort(key=lambda index: index not in signatures)
            lost_indices = set()

            async def fetch_holder_sums(index: int) -> Vector:
                try:
                    reply = await self.connections[index].send_request(
                        request, _SUMS_DECODER, size / _MIN_BYTES_PER_SECOND, size
                    )
                    words = np.frombuffer(reply.words, dtype)
                    tail = np.frombuffer(reply.tail, TAIL_DTYPE)
                    return Vector(
                        words.reshape(row_count, descriptor.value_count),
                        tail.reshape(row_count, descriptor.tail_count),
                    )
                except RefusalError as error:
                    if error.code == ErrorCode.NOT_FOUND:
                        lost_indices.add(index)
                    raise UnavailableError(error.message) from error
                except ValueError as error:
                    raise UnavailableError(f"key holder {index} sent the wrong size") from error

            hedge_seconds = _HEDGE_SECONDS + size / _HEDGE_BYTES_PER_SECOND
            try:
                results = await call_hedged(fetch_holder_sums, indices, hedge_seconds=hedge_seconds)
                return results[0]
            except UnavailableError as error:
                if len(lost_indices) == len(indices):
                    message = f"the key holders {indices} have lost the attempt's mask sums"
                    raise AttemptLostError(message) from error
                raise

        tasks = [asyncio.create_task(fetch_seed_sums(index)) for index in range(SEED_COUNT)]
        try:
            first, second = await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
        return Vector(first.words + second.words, first.tail + second.tail)

    async def check_attempt(self, attempt_keys: Iterable[AttemptKey]) -> None:
        """Return if a quorum of the key holders can still serve the attempt."""
        keys = {key.holder_index: key.encryption_key for key in attempt_keys}

        async def check_key(index: int) -> None:
            if keys[index] not in (await self.fetch_status(index)).encryption_keys:
                message = f"{self.connections[index].address.name} has lost the attempt's key"
                raise RefusalError(ErrorCode.NOT_FOUND, message)

        await _call_quorum(check_key, keys)

    async def erase_attempts(self, job_id: str, round_id: int) -> None:
        """A holder that misses the request erases them after its `attempt_timeout_seconds`."""
        request = messages.EraseAttempts(job_id, round_id)

        async def notify_holder(connection: HolderConnection) -> None:
            with contextlib.suppress(ProtocolError):
                await connection.send_request(request, _NIL_DECODER)

        await asyncio.gather(*map(notify_holder, self.connections))

    async def fetch_status(self, holder_index: int) -> messages.HolderStatus:
        connection = self.connections[holder_index]
        status = await connection.send_request(messages.GetStatus(), _STATUS_DECODER)
        self._check_identity(holder_index, status.holder_index, status.signing_key)
        return status

    def _check_identity(self, expected_index: int, holder_index: int, signing_key: bytes) -> None:
        address = self.connections[expected_index].address
        if holder_index != expected_index:
            raise UnavailableError(
                f"{address.name} has holder_index {holder_index}; expected {expected_index}"
            )
        if signing_key.hex() not in address.public_keys:
            raise UnavailableError(
                f"{address.name} signs with {signing_key.hex()}, which is not in its public_keys"
            )


async def _call_quorum(
    call: Callable[[int], Awaitable[T]],
    holder_indices: Collection[int],
    get_extra_seconds: Callable[[int], float] | None = None,
) -> dict[int, T]:
    """Return the results by ascending index, at most `get_extra_seconds(index)` after a quorum."""
    results: dict[int, T] = {}
    errors: list[ProtocolError] = []

    async def record_result(index: int) -> None:
        try:
            results[index] = await call(index)
        except ProtocolError as error:
            errors.append(error)
        except MaskingError as error:
            errors.append(UnavailableError(str(error)))

    pending = {asyncio.create_task(record_result(index)) for index in holder_indices}
    try:
        while pending and len(results) < HOLDER_QUORUM:
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                task.result()
            if isinstance(
                error := _create_quorum_error(len(holder_indices), errors), AttemptLostError
            ):
                raise error
        if len(results) < HOLDER_QUORUM:
            raise _create_quorum_error(len(holder_indices), errors)
        if get_extra_seconds and pending and (indices := set(holder_indices) - results.keys()):
            await asyncio.wait(pending, timeout=max(map(get_extra_seconds, indices)))
    finally:
        for task in pending:
            task.cancel()
    return dict(sorted(results.items()))


def _create_quorum_error(holder_count: int, errors: Iterable[ProtocolError]) -> UnavailableError:
    errors = list(errors)
    refusals = [error.message for error in errors if isinstance(error, RefusalError)]
    if holder_count - len(refusals) < HOLDER_QUORUM:
        return AttemptLostError("; ".join(refusals))
    causes = dict.fromkeys(error.message for error in errors)
    message = f"fewer than {HOLDER_QUORUM} key holders answered: {'; '.join(causes) or 'timeout'}"
    details = [error.detail for error in errors if isinstance(error, UnavailableError)]
    return UnavailableError(message, "; ".join(filter(None, details)))


@contextlib.asynccontextmanager
async def open_key_holder_client(config: NodeConfig) -> AsyncIterator[KeyHolderClient]:
    context = create_holder_context(config)
    connector = aiohttp.TCPConnector(limit=0, ssl=context, keepalive_timeout=_KEEPALIVE_SECONDS)
    async with aiohttp.ClientSession(
        connector=connector, timeout=aiohttp.ClientTimeout(), auto_decompress=False
    ) as session:
        client = KeyHolderClient(session, config)
        tasks = [asyncio.create_task(item.send_registrations()) for item in client.connections]
        try:
            yield client
        finally:
            client.ledger_relay.cancel_copies()
            for task in tasks:
                task.cancel()
