"""What an invited device does before its round opens: download the model and measure its link."""

import asyncio
import functools
import logging
import math
import secrets
from dataclasses import replace

import msgspec

from rookfl.client.file_store import FileStore
from rookfl.client.http.cdn import CdnClient
from rookfl.client.http.downloads import Download, estimate_transfer_seconds
from rookfl.client.http.failover import FailoverClient
from rookfl.client.training_profile import TrainingProfile
from rookfl.core.devices.readiness import ReadyReport
from rookfl.protocol.device import (
    SPEED_TEST_PATH,
    Assignment,
    CheckInReply,
    Difference,
    Invitation,
    ModelVersion,
    Pending,
)
from rookfl.protocol.differences import InvalidDifferenceError
from rookfl.protocol.errors import ProtocolError, RefusalError

# The first range of a prefetch. Devices that vanish during it are the only unmeasured ones.
_FIRST_RANGE_FRACTION = 1 / 16
_MAX_FIRST_RANGE_SIZE = 128 * 2**10
# If the rest of the file takes less time, one check-in reports both the speeds and the file.
_MIN_EARLY_REPORT_SECONDS = 0.25
# An upload speed below this fraction of the download speed may be a server's delay instead.
_MIN_PLAUSIBLE_UPLOAD_FRACTION = 1 / 3
_MAX_SPEED_TEST_COUNT = 4
# A device that retries for longer could miss the opening of its round.
_RETRY_TIMEOUT_SECONDS = 10.0

# A proxy could compress a body that is not random. The devices of one process share it.
_create_test_body = functools.lru_cache(maxsize=4)(secrets.token_bytes)

_logger = logging.getLogger(__name__)


class PrefetchState(msgspec.Struct):
    """What a device repeats in its check-ins, for the invitation to one round."""

    job_id: str
    round_id: int
    asks_example_count: bool = False
    entry_job_id: str | None = None
    download_bytes_per_second: float | None = None
    upload_bytes_per_second: float | None = None
    # The last file that was downloaded completely.
    digest: str | None = None
    speed_test_size: int = 0
    speed_test_count: int = 0
    # The shortest time from a request to its response headers.
    latency_seconds: float = math.inf

    def create_report(
        self, profile: TrainingProfile, interruption_rate: float | None = None
    ) -> ReadyReport | None:
        if self.download_bytes_per_second is None:
            return None
        report = profile.create_report(
            self.download_bytes_per_second, self.upload_bytes_per_second, self.asks_example_count
        )
        if interruption_rate is None or not self.asks_example_count:
            return report
        return msgspec.structs.replace(report, interruption_rate=float(interruption_rate))


class Prefetcher:
    """Holds the last complete file and the last download, for a later assignment."""

    __slots__ = (
        "_cdn",
        "_client",
        "_download",
        "_download_speed",
        "_file",
        "_lock",
        "_upload_speed",
    )

    def __init__(self, client: FailoverClient, cdn: CdnClient) -> None:
        self._client = client
        self._cdn = cdn
        # Of a file or of a difference, whole or in part.
        self._download: Download | None = None
        # Always complete and verified, so never the same object as `_download`.
        self._file: Download | None = None
        # Two requests must not append to `_download` at once.
        self._lock = asyncio.Lock()
        # The bytes per second that were measured for the present assignment.
        self._download_speed: float | None = None
        self._upload_speed: float | None = None

    def get_link_speeds(self) -> tuple[float | None, float | None]:
        return self._download_speed, self._upload_speed

    def apply_reply(self, state: PrefetchState | None, reply: CheckInReply) -> PrefetchState | None:
        """Return the state after `reply`. A measurement is valid for one round only."""
        if isinstance(reply, Pending):
            return state
        if isinstance(reply, Invitation):
            if state is None or (state.job_id, state.round_id) != (reply.job_id, reply.round_id):
                state = PrefetchState(reply.job_id, reply.round_id)
            state.asks_example_count = reply.asks_example_count
            state.entry_job_id = reply.entry_job_id
            return state
        if isinstance(reply, Assignment):
            self._download_speed = state.download_bytes_per_second if state else None
            self._upload_speed = state.upload_bytes_per_second if state else None
            models = reply.evaluated_models or [reply.download]
            digests = {model.digest for model in models}
            if difference := reply.download.difference:
                digests |= {difference.digest, difference.base_digest or ""}
            self._download, self._file = (
                item if item and item.digest in digests else None
                for item in (self._download, self._file)
            )
        return None

    async def complete_download(
        self, model: ModelVersion, files: FileStore, timeout_seconds: float
    ) -> Download:
        """Return the complete file of `model`, and release the prefetched bytes that it used."""
        digests = [item.digest for item in (self._download, self._file) if item]
        if model.difference is None and model.digest not in digests:
            # The app may fetch another model, such as a release, while it is invited.
            file = files.create_download(model)
            await self._continue_download(file, timeout_seconds)
            self._download_speed = file.bytes_per_second or self._download_speed
            return file
        async with self._lock:
            held_file = self._find_file(model.digest, files)
            result = held_file or await self._fetch_file(model, files, timeout_seconds)
        assert result is not None
        self._download_speed = self._get_measured_speed() or self._download_speed
        self._download = self._file = None
        return result

    async def advance_prefetch(
        self, state: PrefetchState, model: ModelVersion, files: FileStore
    ) -> Download | None:
        """Update `state`. Return the complete file, or None for an early report."""
        async with self._lock:
            file = await self._fetch_file(model, files, _RETRY_TIMEOUT_SECONDS, state)
        if file is not None:
            self._file, state.digest = replace(file, chunks=file.chunks.copy()), model.digest
            speed = self._get_measured_speed()
            state.download_bytes_per_second = speed or state.download_bytes_per_second
        return file

    async def repeat_speed_test(self, state: PrefetchState) -> None:
        """Test again if the result is implausible. A delay only lowers it, so the highest counts.

        A whole cohort tests at once, and a few low results would lengthen the round's budget.
        """
        download_speed, upload_speed = (
            state.download_bytes_per_second,
            state.upload_bytes_per_second,
        )
        if download_speed is None or upload_speed is None:
            return
        is_plausible = upload_speed >= _MIN_PLAUSIBLE_UPLOAD_FRACTION * download_speed
        if not is_plausible and state.speed_test_count < _MAX_SPEED_TEST_COUNT:
            await self._run_speed_test(state)

    async def _fetch_file(
        self,
        model: ModelVersion,
        files: FileStore,
        timeout_seconds: float,
        state: PrefetchState | None = None,
    ) -> Download | None:
        """Use the difference if possible. With `state`, return None for an early report."""

        async def download_source(source: ModelVersion | Difference) -> Download | None:
            if self._download is None or self._download.digest != source.digest:
                self._download = files.create_download(source)
            download = self._download
            download.target, download.cdn = source.url, source.cdn
            if state and state.download_bytes_per_second is None:
                await self._measure_link(state, download, source.size, model.size)
                remaining_size = source.size - download.received_size
                if remaining_size > _MIN_EARLY_REPORT_SECONDS * (download.bytes_per_second or 0):
                    return None
            await self._continue_download(download, timeout_seconds)
            return download

        # The whole file is in progress only if its difference has failed.
        is_started = self._download is not None and self._download.digest == model.digest
        if (difference := model.difference) and not is_started:
            base_digest = difference.base_digest
            base = self._find_file(base_digest, files) if base_digest else None
            if base or base_digest is None:
                try:
                    download = await download_source(difference)
                    return download and await files.rebuild_file(model, download, base)
                except (RefusalError, InvalidDifferenceError) as error:
                    _logger.info("the difference to version %d failed: %s", model.version, error)
        return await download_source(model)

    async def _continue_download(
        self, download: Download, timeout_seconds: float, end_offset: int | None = None
    ) -> None:
        await self._cdn.continue_download(download, end_offset, self._client.clock)
        await self._client.continue_download(download, timeout_seconds, end_offset)

    def _find_file(self, digest: str, files: FileStore) -> Download | None:
        return self._file if self._file and self._file.digest == digest else files.load_file(digest)

    def _get_measured_speed(self) -> float | None:
        return self._download.bytes_per_second if self._download else None

    async def _measure_link(
        self, state: PrefetchState, download: Download, download_size: int, file_size: int
    ) -> None:
        range_size = min(math.ceil(_FIRST_RANGE_FRACTION * file_size), _MAX_FIRST_RANGE_SIZE)
        # A device that already holds the download measures its link on the last bytes.
        download.truncate(max(0, download_size - range_size))
        end_offset = download.received_size + range_size
        await self._continue_download(download, _RETRY_TIMEOUT_SECONDS, end_offset)
        state.speed_test_size = math.ceil(range_size / 2)
        state.latency_seconds = download.latency_seconds
        await self._run_speed_test(state)
        state.download_bytes_per_second = download.bytes_per_second
        await self.repeat_speed_test(state)

    async def _run_speed_test(self, state: PrefetchState) -> None:
        state.speed_test_count += 1
        try:
            # The empty request also opens the connection, whose handshake must not be measured.
            seconds = await self._client.time_post(SPEED_TEST_PATH, b"")
            state.latency_seconds = min(state.latency_seconds, seconds)
            body = _create_test_body(state.speed_test_size)
            seconds = await self._client.time_post(SPEED_TEST_PATH, body)
        except ProtocolError as error:
            _logger.info("the speed test failed: %s", error)
            return
        speed = state.speed_test_size / estimate_transfer_seconds(seconds, state.latency_seconds)
        state.upload_bytes_per_second = max(speed, state.upload_bytes_per_second or 0)
