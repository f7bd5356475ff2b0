"""The `[source]` table: the version of another job that is a job's version 0."""

from msgspec import UNSET, UnsetType, structs

from rookfl.core.settings.base import PositiveInt, Settings
from rookfl.core.settings.targeting import Identifier

FILE_PART_NAMES = "vocabulary", "old_vocabulary"


class SourceConfig(Settings, frozen=True):
    """docs/targeting.md describes each key."""

    job_id: Identifier
    version: int
    old_vocabulary_size: PositiveInt | None = None
    new_vocabulary_size: PositiveInt | None = None
    # Only the client reads these paths. It sends the files beside the configuration.
    vocabulary_file: str | UnsetType = UNSET
    old_vocabulary_file: str | UnsetType = UNSET
    vocabulary_tensors: tuple[str, ...] = ("*",)
    # Permits a job with privacy to start from one without, or the reverse. It is off because the
    # result has no guarantee. Set it if the non-private data needs none (journal/targeting.md).
    allow_privacy_change: bool = False

    # The cluster sets these. The budget is the sum over the chain of private sources.
    model_digest: str | None = None
    spent_epsilon: float = 0.0
    spent_delta: float = 0.0

    def __post_init__(self) -> None:
        if not 0 <= self.version <= 2**53:
            raise ValueError(f"version is {self.version}; expected 0 to 2^53")
        old_size, new_size = self.old_vocabulary_size, self.new_vocabulary_size
        if (old_size is None) != (new_size is None):
            raise ValueError("old_vocabulary_size and new_vocabulary_size must be set together")
        if old_size and new_size and new_size <= old_size:
            raise ValueError(
                f"new_vocabulary_size ({new_size}) must exceed old_vocabulary_size ({old_size})"
            )
        if self.vocabulary_file and old_size:
            raise ValueError("vocabulary_file excludes old_vocabulary_size and new_vocabulary_size")
        if self.old_vocabulary_file and not self.vocabulary_file:
            raise ValueError("old_vocabulary_file requires vocabulary_file")
        if not self.vocabulary_tensors:
            raise ValueError("vocabulary_tensors is empty; expected names or glob patterns")

    @property
    def files(self) -> dict[str, str]:
        """The paths, by the name of their part in the request that creates the job."""
        paths = self.vocabulary_file, self.old_vocabulary_file
        return {name: path for name, path in zip(FILE_PART_NAMES, paths, strict=True) if path}


def remove_provenance(source: SourceConfig) -> SourceConfig:
    return structs.replace(source, model_digest=None, spent_epsilon=0.0, spent_delta=0.0)


def describe_source(source: SourceConfig) -> str:
    text = f"version {source.version} of {source.job_id}"
    if source.new_vocabulary_size:
        text += f"; vocabulary {source.old_vocabulary_size} to {source.new_vocabulary_size}"
    if source.vocabulary_file:
        text += f"; vocabulary of {source.vocabulary_file}"
    if source.spent_epsilon:
        text += f"; it spent epsilon {source.spent_epsilon:g} at delta {source.spent_delta:g}"
    return text
