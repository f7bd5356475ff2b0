"""The device side of the protocol (docs/protocol.md)."""

import time
from collections.abc import Mapping
from dataclasses import replace

from rookfl.client.device.check_in import DeviceCheckIns
from rookfl.client.device.releases import DeviceReleases
from rookfl.client.device.uploads import DeviceUploads
from rookfl.client.other_jobs import decline_round
from rookfl.client.queries import QueryFunction, compute_answer
from rookfl.client.results import UNSAFE_ASSIGNMENT, DeviceRefusalError, RoundResult
from rookfl.client.scoring import compute_scores
from rookfl.client.training import TrainingFunction, Update, compute_update
from rookfl.protocol.device import Assignment
from rookfl.protocol.errors import ProtocolError


class AsyncDeviceClient(DeviceCheckIns, DeviceUploads, DeviceReleases):
    """One device. Construction does no I/O, and `transport` can be shared.

    An application persists `highest_version`, `highest_release` and `profile` for the next
    instance. Methods raise `RefusalError`, or `RetryableError` once their retries have timed out.
    """

    async def run_round(
        self,
        train: TrainingFunction,
        other_jobs: Mapping[str, TrainingFunction] | None = None,
        queries: Mapping[str, QueryFunction] | None = None,
    ) -> RoundResult:
        """Wait for an assignment and complete it. `other_jobs` has functions by further job ID.

        The device answers only the `queries` that it names, with the values from their functions.
        """
        self.other_jobs.set_functions(other_jobs, queries)
        assignment = await self.wait_for_assignment(
            can_evaluate=True, can_prefetch=self._can_prefetch, train=train
        )
        return await self.complete_assignment(assignment, train)

    async def run_query(
        self, get_values: QueryFunction, other_queries: Mapping[str, QueryFunction] | None = None
    ) -> RoundResult:
        """Like `run_round`, for a client whose `job_id` is the name of a query."""
        queries = {**(other_queries or {}), self.job_id: get_values}
        return await self.run_round(decline_round, queries=queries)

    async def complete_assignment(
        self, assignment: Assignment, train: TrainingFunction
    ) -> RoundResult:
        """Download, train and upload. An exception in `train` aborts and then propagates."""
        train = self.other_jobs.get_function(assignment.entry_job_id, train)
        try:
            self.check_assignment(assignment)
            contents = [
                await self.download_model(model, self._get_remaining_seconds(assignment))
                for model in assignment.evaluated_models or [assignment.download]
            ]
        except ProtocolError as error:
            return await self.decline_assignment(assignment, error)
        invalid_count = 0
        try:
            if get_values := self.other_jobs.queries.get(assignment.job_id):
                update, invalid_count = await compute_answer(get_values, contents[0], assignment)
            elif assignment.evaluated_models:
                update = await compute_scores(train, contents, assignment)
            else:
                update = await self._train_model(train, contents[0], assignment)
            del contents
            update = update and self.mask_update(assignment, update)
        except DeviceRefusalError as error:
            return await self.decline_assignment(assignment, error)
        except Exception:
            await self._release_assignment(assignment)
            raise
        if update is None:
            return await self.decline_assignment(assignment)
        result = await self._submit_update(assignment, update)
        return replace(result, invalid_value_count=invalid_count)

    def check_assignment(self, assignment: Assignment) -> None:
        """Raise `RefusalError` if the assignment's secure aggregation, or its lack, is unsafe."""
        if self._secure:
            self._secure.check_assignment(assignment, assignment.job_id in self.other_jobs.queries)
        elif assignment.secure:
            message = f"job {assignment.job_id!r} uses secure aggregation, and secure is not set"
            raise DeviceRefusalError(UNSAFE_ASSIGNMENT, message)

    def mask_update(self, assignment: Assignment, update: Update) -> Update:
        """Return what `upload_update` takes. In a plain job that is `update`."""
        if self._secure and assignment.secure:
            return self._secure.mask_update(assignment, update, self._token)
        return update

    async def _train_model(
        self, train: TrainingFunction, content: bytes, assignment: Assignment
    ) -> Update | None:
        assignment, started_at = self.fit_assignment(assignment), time.monotonic()
        if update := await compute_update(train, content, assignment):
            seconds = time.monotonic() - started_at
            profile = self._get_profile(assignment).record_training(
                update.example_count, assignment.training, seconds, update.has_read_plan
            )
            self._set_profile(assignment, profile)
        return update
