"""The manifest: the record of how one version was derived from its parent."""

import msgspec
from msgspec import Struct

from rookfl.core.config import JobConfig

MANIFEST_FORMAT_VERSION = 1


class UpdateEntry(Struct, frozen=True):
    """One counted update. The sum received `weight * rint(delta * scale)`."""

    pseudonym: str
    update_id: str
    stratum: str
    example_count: int
    weight: int
    norm: float
    scale: float
    checksum: int


class StratumPlan(Struct, frozen=True):
    invited_count: int
    correction_weight: int


class RoundPlan(Struct, frozen=True):
    """What is fixed before the first ticket is issued. `unit_scale` is the unclipped scale."""

    clip_norm: float
    unit_scale: float
    strata: dict[str, StratumPlan]


class StratumHistory(Struct, frozen=True):
    """Exponentially decayed counts over published rounds."""

    invited: float = 0.0
    completed: float = 0.0
    long_run_invited: float = 0.0


class LearningState(Struct, frozen=True):
    """What earlier rounds contribute to the next round's plan."""

    clip_norm: float
    strata: dict[str, StratumHistory] = msgspec.field(default_factory=dict)


class VersionRecord(Struct, frozen=True):
    """The digests of a published version's blobs. Version 0 has no sum and no optimizer state."""

    version: int
    round_id: int
    manifest_digest: str
    model_digest: str
    model_size: int
    sum_digest: str | None
    optimizer_digest: str | None

    @property
    def permanent_digests(self) -> list[str]:
        """The blobs that are kept for every version; the others are kept for recent versions."""
        return [self.manifest_digest, self.model_digest]

    @property
    def digests(self) -> list[str]:
        return [*self.permanent_digests, *filter(None, [self.sum_digest, self.optimizer_digest])]


class Manifest(Struct, frozen=True, kw_only=True):
    """Holds no wall-clock time, so that a repeated publication gives the same bytes."""

    format_version: int = MANIFEST_FORMAT_VERSION
    job_id: str
    version: int
    round_id: int
    parent_manifest_digest: str | None
    model_digest: str
    sum_digest: str | None
    optimizer_digest: str | None
    config: JobConfig
    plan: RoundPlan | None
    learning_state: LearningState
    updates: list[UpdateEntry]


def encode_manifest(manifest: Manifest) -> bytes:
    return msgspec.json.encode(manifest, order="deterministic")


def decode_manifest(content: bytes) -> Manifest:
    manifest = msgspec.json.decode(content, type=Manifest)
    if manifest.format_version != MANIFEST_FORMAT_VERSION:
        raise ValueError(
            f"the manifest has format_version {manifest.format_version}; "
            f"this release reads {MANIFEST_FORMAT_VERSION}"
        )
    return manifest
