"""The names of node roles, job states and blobs."""

from typing import Literal

from msgspec import Struct

Role = Literal["coordinator", "aggregator", "selector"]


JobState = Literal["running", "blocked", "paused", "stopped", "finished"]


class BlobId(Struct, frozen=True):
    """The version in the path lets a coordinator delete unpublished blobs without any timer."""

    job_id: str
    version: int
    digest: str
    # That of the job. It selects the directory of a write; a read looks in every generation.
    generation: int = 0
