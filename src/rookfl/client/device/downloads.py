"""A device's prefetches and downloads."""

import logging
import time
from collections.abc import Callable

from rookfl.client.device.state import DeviceState
from rookfl.client.http.downloads import Download
from rookfl.client.training import TrainingFunction
from rookfl.client.training_profile import fit_training, run_trial
from rookfl.protocol.device import (
    Assignment,
    Invitation,
    ModelVersion,
)
from rookfl.protocol.errors import (
    ProtocolError,
)

# The server names a file again at once, so a failure that is permanent must not cause a busy loop.
_PREFETCH_FAILURE_DELAY_SECONDS = 1.0

_logger = logging.getLogger(__name__)


class DeviceDownloads(DeviceState):
    def set_measurement_clock(self, clock: Callable[[], float]) -> None:
        """Time the transfers with `clock`, for a process in which devices delay each other."""
        self._client.clock = clock

    async def prepare_round(
        self, invitation: Invitation, train: TrainingFunction | None = None
    ) -> None:
        """Download and measure until the device has something to report in its next check-in.

        `train` is called only if `profile.allows_trial`. A failed prefetch raises nothing.
        """
        state, model = self.prefetch_state, invitation.prefetch
        if state is None:
            return
        if model is None or model.digest == state.digest:
            await self._prefetcher.repeat_speed_test(state)
            return
        try:
            download = await self._prefetcher.advance_prefetch(state, model, self.files)
        except ProtocolError as error:
            _logger.info("job %s: the prefetch failed: %s", self.job_id, error)
            self.next_check_in_time = time.monotonic() + _PREFETCH_FAILURE_DELAY_SECONDS
            return
        self.next_check_in_time = time.monotonic()
        profile = self._get_profile(invitation)
        if train and download and profile.allows_trial and profile.examples_per_second is None:
            function = self.other_jobs.get_function(invitation.entry_job_id, train)
            profile = await run_trial(profile, function, download.join_chunks(), invitation)
            self._set_profile(invitation, profile)

    async def download_model(
        self, model: ModelVersion, retry_timeout_seconds: float | None = None
    ) -> bytes:
        """Return the model's safetensors bytes, after checking their size and digest."""
        return (await self.complete_download(model, retry_timeout_seconds)).join_chunks()

    async def complete_download(
        self, model: ModelVersion, retry_timeout_seconds: float | None = None
    ) -> Download:
        """Like `download_model`, without joining the chunks. A prefetch of `model` is reused."""
        if retry_timeout_seconds is None:
            retry_timeout_seconds = self._retry_timeout_seconds
        return await self._prefetcher.complete_download(model, self.files, retry_timeout_seconds)

    def fit_assignment(self, assignment: Assignment) -> Assignment:
        """Return `assignment` with the `training` and `row_fractions` that fit its budget.

        Call it after the download. `training` changes only if `profile` follows the plan.
        """
        download_speed, upload_speed = self._prefetcher.get_link_speeds()
        if download_speed is None:
            return assignment
        profile = self._get_profile(assignment)
        report = profile.create_report(download_speed, upload_speed, has_example_count=True)
        return fit_training(assignment, report, time.monotonic() - self._assigned_at)
