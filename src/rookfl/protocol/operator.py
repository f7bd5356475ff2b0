"""Paths and JSON messages of the operator API (docs/protocol.md)."""

from typing import Literal

from msgspec import Struct

from rookfl.core.config import JobConfig
from rookfl.core.manifest import VersionRecord
from rookfl.core.rounds import Progress, Round

CLUSTER_PATH = "/v1/cluster"
JOBS_PATH = "/v1/jobs"
# PUT takes multipart/form-data with the parts `config` (JSON) and `model` (safetensors).
JOB_PATH = "/v1/jobs/{job_id}"
VERSION_PATH = "/v1/jobs/{job_id}/versions/{version}"
BLOB_PATH = "/v1/jobs/{job_id}/versions/{version}/blobs/{digest}"

JOB_ID_PATTERN = r"[a-z0-9][a-z0-9_-]{0,62}"

Role = Literal["coordinator", "aggregator"]


class JobStatus(Struct, frozen=True):
    job_id: str
    config: JobConfig
    is_finished: bool
    latest: VersionRecord
    # The round that is open, draining or sealed, and its committed reports.
    active_round: Round | None
    progress: Progress
    selecting_round: Round | None
    # The most recent published and abandoned rounds, oldest first.
    ended_rounds: list[Round]


class NodeStatus(Struct, frozen=True):
    name: str
    role: Role
    failure_domain: str
    url: str
    is_alive: bool
    is_ready: bool


class ClusterStatus(Struct, frozen=True):
    leader: str | None
    term: int
    nodes: list[NodeStatus]
