"""The further jobs that a device's check-ins name (docs/protocol.md#several-jobs)."""

from collections.abc import Mapping
from typing import TypeGuard

from rookfl.client.queries import QueryFunction
from rookfl.client.training import TrainingFunction
from rookfl.client.training_profile import TrainingProfile
from rookfl.protocol.device import MAX_OTHER_JOB_COUNT


def decline_round(*_: object) -> None:
    """The training function of a job that the app no longer names."""


class OtherJobs:
    """An `entry_job_id` argument is that of an invitation or an assignment."""

    __slots__ = ("_main_job_id", "entry_job_ids", "functions", "profiles", "queries")

    def __init__(self, main_job_id: str) -> None:
        self._main_job_id = main_job_id
        # Both are by job ID. Each job has its own data, and so its own example count and speed.
        self.functions: dict[str, TrainingFunction] = {}
        self.profiles: dict[str, TrainingProfile] = {}
        # By name: the queries that the app allows. The main job can be one.
        self.queries: dict[str, QueryFunction] = {}
        # By key of `routed_round_ids`: the named job through which that round was assigned.
        self.entry_job_ids: dict[str, str] = {}

    def set_functions(
        self,
        functions: Mapping[str, TrainingFunction] | None,
        queries: Mapping[str, QueryFunction] | None = None,
    ) -> None:
        self.queries = dict(queries or {})
        names = [name for name in self.queries if name != self._main_job_id]
        functions = {**(functions or {}), **dict.fromkeys(names, decline_round)}
        if len(functions) > MAX_OTHER_JOB_COUNT or self._main_job_id in functions:
            raise ValueError(
                f"other_jobs and queries have the keys {list(functions)}; "
                f"expected at most {MAX_OTHER_JOB_COUNT}, without job_id {self._main_job_id!r}"
            )
        self.functions = dict(functions)

    def is_other_job(self, entry_job_id: str | None) -> TypeGuard[str]:
        return entry_job_id is not None and entry_job_id != self._main_job_id

    def is_named(self, entry_job_id: str | None) -> bool:
        return not self.is_other_job(entry_job_id) or entry_job_id in self.functions

    def get_function(self, entry_job_id: str | None, main: TrainingFunction) -> TrainingFunction:
        if not self.is_other_job(entry_job_id):
            return main
        return self.functions.get(entry_job_id, decline_round)

    def get_profile(self, entry_job_id: str | None, main: TrainingProfile) -> TrainingProfile:
        if not self.is_other_job(entry_job_id):
            return main
        return self.profiles.get(entry_job_id) or TrainingProfile()

    def add_round_id(
        self, round_ids: dict[str, int], job_id: str, round_id: int, entry_job_id: str | None = None
    ) -> dict[str, int]:
        """Return the new `routed_round_ids`, with each named job's own and last routed round."""
        entry_ids = {key: self.entry_job_ids.get(key, key) for key in round_ids}
        entry_ids[job_id] = entry_job_id or self._main_job_id
        sources = {key: (entry_id, key == entry_id) for key, entry_id in entry_ids.items()}
        keys = [key for key in round_ids if sources[key] != sources[job_id]]
        # The oldest entries of jobs that are no longer named are evicted first.
        keys.sort(key=lambda key: self.is_named(entry_ids[key]))
        keys = keys[max(0, len(keys) - 2 * len(self.functions)) :]
        self.entry_job_ids = {key: entry_ids[key] for key in (*keys, job_id)}
        return {**{key: round_ids[key] for key in keys}, job_id: round_id}
