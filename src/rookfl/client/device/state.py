"""The state that the parts of `AsyncDeviceClient` share."""

import re
import time
from collections.abc import Mapping, Sequence

from rookfl.client.check_ins import CheckInSender
from rookfl.client.file_store import FileStore
from rookfl.client.http.cdn import CdnClient
from rookfl.client.http.failover import (
    DEFAULT_RETRY_TIMEOUT_SECONDS,
    FailoverClient,
)
from rookfl.client.http.transport import Transport
from rookfl.client.other_jobs import OtherJobs
from rookfl.client.prefetch import Prefetcher, PrefetchState
from rookfl.client.secure.device import SecureDevice
from rookfl.client.slots import SlotState
from rookfl.client.training_profile import TrainingProfile
from rookfl.protocol import device as wire
from rookfl.protocol.device import (
    Assignment,
    Invitation,
    ModelVersion,
)
from rookfl.protocol.errors import (
    ErrorCode,
    RetryableError,
)


class DeviceState:
    def __init__(
        self,
        urls: Sequence[str],
        job_id: str,
        token: str,
        transport: Transport,
        *,
        locale: str = "und",
        link_class: int = 0,
        attributes: Mapping[str, str | None] | None = None,
        app_version: str | None = None,
        highest_version: int = 0,
        highest_release: int = 0,
        release_keys: Sequence[str] = (),
        retry_timeout_seconds: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
        can_prefetch: bool = True,
        profile: TrainingProfile | None = None,
        secure: SecureDevice | None = None,
        slot_state: SlotState | None = None,
    ) -> None:
        if app_version and not re.fullmatch(wire.APP_VERSION_PATTERN, app_version):
            raise ValueError(
                f"app_version is {app_version!r}; expected at most 64 printable ASCII characters, "
                "with no space at either end"
            )
        if not all(re.fullmatch("[0-9a-fA-F]{64}", key) for key in release_keys):
            raise ValueError("release_keys must be a list of public keys of 64 hexadecimal digits")
        self._release_keys = release_keys
        self.job_id = job_id
        self._token, self._secure = token.strip(), secure
        self._app_version = app_version
        self.locale = locale
        self.link_class = link_class
        self.attributes = dict(attributes or {})
        self.highest_version = highest_version
        self.highest_release = highest_release
        self.completed_round_id = 0
        self.other_jobs = OtherJobs(job_id)
        # The `completed_round_id` in the last jobs besides `job_id`, by job ID.
        self.routed_round_ids: dict[str, int] = {}
        self._client = FailoverClient(urls, token, transport, role="aggregator")
        self.check_in_sender = CheckInSender(self._client)
        self._retry_timeout_seconds = retry_timeout_seconds
        self._can_prefetch = can_prefetch
        self.profile = profile or TrainingProfile()
        # `ReadyReport.interruption_rate`, for an application that measures it.
        self.interruption_rate: float | None = None
        # None unless the device is invited.
        self.prefetch_state: PrefetchState | None = None
        self.cdn = CdnClient(transport)
        self._prefetcher = Prefetcher(self._client, self.cdn)
        self.files = FileStore()
        self.accepts_differences = True
        # The ticket and the update ID of the last upload that may be counted.
        self._sent_upload: tuple[str, str] | None = None
        # Both are on the monotonic clock.
        self._assigned_at = self.next_check_in_time = time.monotonic()
        self.slot_state = slot_state
        # The origin for the next check-in, in place of an entry URL.
        self._slot_origin = ""
        # The named jobs, if `next_check_in_time` is from a rejection or an assignment for them.
        self._retry_job_ids: tuple[str, ...] | None = None

    @property
    def named_job_ids(self) -> tuple[str, ...]:
        return self.job_id, *self.other_jobs.functions

    def _get_remaining_seconds(self, assignment: Assignment) -> float:
        return max(0, self._assigned_at + assignment.remaining_seconds - time.monotonic())

    def _record_completion(self, assignment: Assignment) -> None:
        job_id, round_id = assignment.job_id, assignment.round_id
        if job_id == self.job_id:
            self.completed_round_id = max(self.completed_round_id, round_id)
        else:
            self.routed_round_ids = self.other_jobs.add_round_id(
                self.routed_round_ids, job_id, round_id, assignment.entry_job_id
            )

    def _get_profile(self, work: Assignment | Invitation | PrefetchState) -> TrainingProfile:
        return self.other_jobs.get_profile(work.entry_job_id, self.profile)

    def _set_profile(self, work: Assignment | Invitation, profile: TrainingProfile) -> None:
        if self.other_jobs.is_other_job(work.entry_job_id):
            self.other_jobs.profiles[work.entry_job_id] = profile
        else:
            self.profile = profile

    def _record_version(self, model: ModelVersion) -> None:
        if model.version < self.highest_version:
            raise RetryableError(
                ErrorCode.VERSION_BEHIND,
                f"the server has version {model.version}; "
                f"highest_version is {self.highest_version}",
            )
        self.highest_version = model.version
