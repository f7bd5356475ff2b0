"""Deterministic derivation of a version's blobs from its parent and a sealed round."""

from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from rookfl.core import control_variates, optimizers, tensors
from rookfl.core.accumulator import is_checksum_valid
from rookfl.core.config import JobConfig
from rookfl.core.evaluation import Evaluation
from rookfl.core.manifest import (
    Manifest,
    RoundPlan,
    UpdateEntry,
    VersionRecord,
    decode_manifest,
    encode_manifest,
)
from rookfl.core.optimizer_interface import OptimizerError, Vector
from rookfl.core.privacy import accounting, mechanism, rules
from rookfl.core.tensor_scales import expand_tensor_scales
from rookfl.core.tensors import IntVector, Tensors, compute_digest
from rookfl.core.weighting import advance_learning_state, create_learning_state

SUM_TENSOR_NAME = "sum"
# The key is stored with the sum, so that whoever may read one can verify it, and both expire.
NOISE_KEY_TENSOR_NAME = "noise_key"

_VARIANCE_SUFFIXES = ("running_var", "moving_variance")


class InvalidRoundError(ValueError):
    """The round's sum and entries must not be published."""


@dataclass(frozen=True)
class Publication:
    record: VersionRecord
    # The content of every digest in `record`.
    blobs: dict[str, bytes]


def create_initial_version(job_id: str, config: JobConfig, model: Tensors) -> Publication:
    """Raises `InvalidModelError`."""
    control_variates.check_tensor_names(model)
    if config.control_variates:
        model = control_variates.add_controls(model, config.averaged_tensors)
    if config.privacy:
        rules.check_model(config, model)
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
        learning_state=create_learning_state(config, model),
        privacy=accounting.open_account(config.privacy) if config.privacy else None,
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
    evaluation: Evaluation | None = None,
    noise_key: bytes = b"",
) -> Publication:
    """Apply the weighted mean in `total` to `parent`, whose sum `parent_blobs` may omit.

    A private job needs `noise_key`.
    """
    updates = sorted(entries, key=lambda entry: entry.pseudonym)
    if len(updates) < config.quorum:
        raise InvalidRoundError(f"{len(updates)} updates arrived; the quorum is {config.quorum}")
    if not is_checksum_valid(total, updates):
        raise InvalidRoundError("the sum's checksum does not match the listed updates")

    parent_manifest = decode_manifest(parent_blobs[parent.manifest_digest])
    model = tensors.decode_tensors(parent_blobs[parent.model_digest])
    state: Tensors = {}
    step_number = 1
    # Another optimizer would misread the state, so it starts afresh.
    previous = parent_manifest.config
    if (
        optimizers.is_state_compatible(config.optimizer, previous.optimizer)
        and config.averaged_tensors == previous.averaged_tensors
    ):
        step_number += parent_manifest.optimizer_step_count
        if parent.optimizer_digest is not None:
            state = tensors.decode_tensors(parent_blobs[parent.optimizer_digest])

    sum_tensors: Tensors = {SUM_TENSOR_NAME: total}
    account, blobs = parent.privacy, {}
    if account is None:
        weights = [entry.weight for entry in updates]
        mean_delta = total / (sum(weights) * plan.unit_scale)
        if plan.tensor_scales:
            mean_delta /= expand_tensor_scales(plan.tensor_scales, tensors.get_schema(model))
        effective_count = optimizers.compute_effective_update_count(weights)
    else:
        content = parent_blobs[account.state_digest] if account.state_digest else None
        try:
            release = mechanism.release_sum(
                config,
                account,
                mechanism.decode_state(content),
                plan=plan,
                total=total,
                entries=updates,
                noise_key=noise_key,
            )
        except mechanism.PrivacyViolationError as error:
            raise InvalidRoundError(str(error)) from error
        mean_delta, effective_count = release.mean_delta, release.effective_update_count
        account, blobs = release.account, release.blobs
        sum_tensors[NOISE_KEY_TENSOR_NAME] = np.frombuffer(noise_key, np.uint8)
    # Encoding and hashing the blobs take as long as the optimizer, so they overlap it.
    with ThreadPoolExecutor(1) as executor:
        sum_blob = executor.submit(_encode_blob, sum_tensors)
        model, state = _apply_mean_delta(
            config, model, state, mean_delta, step_number, effective_count
        )
        state_blob = executor.submit(_encode_blob, state)
        encoded = [_encode_blob(model), sum_blob.result(), state_blob.result()]
    model_digest, sum_digest, optimizer_digest = (digest for digest, _ in encoded)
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
        optimizer_step_count=step_number,
        privacy=account,
        evaluation=evaluation or {},
        updates=updates,
    )
    return _create_publication(manifest, blobs | dict(encoded))


def derive_rollback(
    parent: VersionRecord,
    parent_manifest: Manifest,
    config: JobConfig,
    restored_version: int,
    restored_model: bytes,
    is_lost: bool = False,
    privacy_state: bytes = b"",
) -> Publication:
    """Repeat an earlier version's model. The optimizer and the clip norm start afresh.

    The spent privacy budget stays spent. `privacy_state` is the blob of `parent.privacy_digest`.
    """
    model_digest = compute_digest(restored_model)
    account, blobs = parent.privacy, {model_digest: restored_model}
    if account and config.privacy and is_lost:
        account = accounting.close_account(config.privacy, account)
    elif parent.privacy_digest:
        blobs[parent.privacy_digest] = privacy_state
    manifest = structs.replace(
        parent_manifest,
        version=parent.version + 1,
        parent_manifest_digest=parent.manifest_digest,
        model_digest=model_digest,
        sum_digest=None,
        optimizer_digest=None,
        config=config,
        plan=None,
        learning_state=structs.replace(parent_manifest.learning_state, clip_norm=config.clip_norm),
        optimizer_step_count=0,
        rollback_version=restored_version,
        is_lost=is_lost,
        privacy=account,
        evaluation={},
        updates=[],
    )
    return _create_publication(manifest, blobs)


def _apply_mean_delta(
    config: JobConfig,
    model: Tensors,
    state: Tensors,
    mean_delta: Vector,
    step_number: int,
    effective_update_count: float,
) -> tuple[Tensors, Tensors]:
    """Return the next model and optimizer state."""
    steps = tensors.split_vector(mean_delta, tensors.get_schema(model))
    # An adaptive step on a normalization statistic can make a variance negative.
    averaged = {n for n in model if tensors.matches_any_pattern(n, config.averaged_tensors)}
    optimized = {
        name: tensor
        for name, tensor in model.items()
        if tensors.is_float_tensor(tensor)
        and not control_variates.is_control(name)
        and (name not in averaged or optimizers.includes_averaged_tensors(config.optimizer))
    }
    if optimized:
        schema = tensors.get_schema(optimized)
        delta = mean_delta
        if len(optimized) < len(model):
            delta = np.concatenate([steps[name].ravel() for name in schema])
        try:
            step, state = optimizers.compute_step(
                config.optimizer, state, optimized, delta, step_number, effective_update_count
            )
        except OptimizerError as error:
            raise InvalidRoundError(str(error)) from error
        for name, tensor in tensors.split_vector(step, schema).items():
            if name not in averaged:
                steps[name] = tensor
    for name in averaged:
        if name.endswith(_VARIANCE_SUFFIXES):
            # Rounding, or a faulty device, can take a small variance below 0 and the output to NaN.
            steps[name] = np.where(model[name] + steps[name] < 0, 0, steps[name])
    if config.privacy:
        # Noise would corrupt masks, indices and the layers that devices do not train.
        for name in model:
            is_frozen = tensors.matches_any_pattern(name, config.privacy.frozen_tensors)
            if is_frozen or name not in optimized:
                steps[name] = np.zeros_like(steps[name])
    return {name: _add_step(name, tensor, steps[name]) for name, tensor in model.items()}, state


def _add_step(name: str, tensor: NDArray[Any], step: Vector) -> NDArray[Any]:
    if tensors.is_float_tensor(tensor):
        with np.errstate(over="ignore"):
            values = np.empty(tensor.shape, np.float32)
            np.add(tensor, step, out=values)
        if not np.isfinite(values).all():
            raise InvalidRoundError(
                f"the optimizer step of tensor {name!r} overflows float32 or is NaN"
            )
        return values
    limits = None if tensor.dtype == bool else np.iinfo(tensor.dtype)
    minimum, maximum = (limits.min, limits.max) if limits else (0, 1)
    increments, integers = np.rint(step).astype(np.int64).ravel(), tensor.flatten()
    changed = increments != 0
    # Python's integers neither wrap around nor round a large count.
    totals = integers[changed].astype(object) + increments[changed].astype(object)
    integers[changed] = np.clip(totals, minimum, maximum)
    return integers.reshape(tensor.shape)


def _encode_blob(blob_tensors: Tensors) -> tuple[str, bytes]:
    content = tensors.encode_tensors(blob_tensors)
    return compute_digest(content), content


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
        is_lost=manifest.is_lost,
        privacy=manifest.privacy,
    )
    return Publication(record, {**blobs, record.manifest_digest: content})
