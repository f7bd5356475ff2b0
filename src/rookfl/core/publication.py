"""Deterministic derivation of a version's blobs from its parent and a sealed round."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass

import numpy as np

from rookfl.core import tensors
from rookfl.core.accumulator import is_checksum_valid
from rookfl.core.config import JobConfig
from rookfl.core.manifest import (
    LearningState,
    Manifest,
    RoundPlan,
    UpdateEntry,
    VersionRecord,
    decode_manifest,
    encode_manifest,
)
from rookfl.core.optimizers import compute_step
from rookfl.core.tensors import IntVector, Tensors, compute_digest
from rookfl.core.weighting import advance_learning_state

SUM_TENSOR_NAME = "sum"


class InvalidRoundError(ValueError):
    """The round's sum and entries must not be published."""


@dataclass(frozen=True)
class Publication:
    record: VersionRecord
    # The content of every digest in `record`.
    blobs: dict[str, bytes]


def create_initial_version(job_id: str, config: JobConfig, model: Tensors) -> Publication:
    content = tensors.encode_tensors(model)
    manifest = Manifest(
        job_id=job_id,
        version=0,
        round_id=0,
        parent_manifest_digest=None,
        model_digest=compute_digest(content),
        sum_digest=None,
        optimizer_digest=None,
        config=config,
        plan=None,
        learning_state=LearningState(config.clip_norm),
        updates=[],
    )
    return _create_publication(manifest, {manifest.model_digest: content})


def derive_version(
    parent: VersionRecord,
    parent_blobs: Mapping[str, bytes],
    *,
    round_id: int,
    config: JobConfig,
    plan: RoundPlan,
    total: IntVector,
    entries: Iterable[UpdateEntry],
) -> Publication:
    """Apply the weighted mean in `total` to `parent`, whose sum `parent_blobs` may omit."""
    updates = sorted(entries, key=lambda entry: entry.pseudonym)
    if len(updates) < config.quorum:
        raise InvalidRoundError(f"{len(updates)} updates arrived; the quorum is {config.quorum}")
    if not is_checksum_valid(total, updates):
        raise InvalidRoundError("the sum's checksum does not match the listed updates")

    parent_manifest = decode_manifest(parent_blobs[parent.manifest_digest])
    model = tensors.decode_tensors(parent_blobs[parent.model_digest])
    schema = tensors.get_schema(model)
    state: Tensors = {}
    if parent.optimizer_digest is not None:
        state = tensors.decode_tensors(parent_blobs[parent.optimizer_digest])

    mean_delta = total / (sum(entry.weight for entry in updates) * plan.unit_scale)
    step, state = compute_step(config.optimizer, state, model, mean_delta, parent.version + 1)
    # An adaptive step on a normalization statistic can make a variance negative.
    for name, span in tensors.iterate_slices(schema):
        if tensors.matches_any_pattern(name, config.averaged_tensors):
            step[span] = mean_delta[span]
    parameters = (tensors.flatten_tensors(model) + step).astype(np.float32)
    if not np.isfinite(parameters).all():
        raise InvalidRoundError("the optimizer step overflows float32")

    contents = [
        tensors.encode_tensors(tensors.split_vector(parameters, schema)),
        tensors.encode_tensors({SUM_TENSOR_NAME: total}),
        tensors.encode_tensors(state),
    ]
    model_digest, sum_digest, optimizer_digest = digests = list(map(compute_digest, contents))
    manifest = Manifest(
        job_id=parent_manifest.job_id,
        version=parent.version + 1,
        round_id=round_id,
        parent_manifest_digest=parent.manifest_digest,
        model_digest=model_digest,
        sum_digest=sum_digest,
        optimizer_digest=optimizer_digest,
        config=config,
        plan=plan,
        learning_state=advance_learning_state(parent_manifest.learning_state, plan, updates),
        updates=updates,
    )
    return _create_publication(manifest, dict(zip(digests, contents, strict=True)))


def _create_publication(manifest: Manifest, blobs: dict[str, bytes]) -> Publication:
    content = encode_manifest(manifest)
    record = VersionRecord(
        version=manifest.version,
        round_id=manifest.round_id,
        manifest_digest=compute_digest(content),
        model_digest=manifest.model_digest,
        model_size=len(blobs[manifest.model_digest]),
        sum_digest=manifest.sum_digest,
        optimizer_digest=manifest.optimizer_digest,
    )
    return Publication(record, {**blobs, record.manifest_digest: content})
