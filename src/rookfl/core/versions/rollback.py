"""Derivation of a version that repeats an earlier model."""

from msgspec import UNSET, UnsetType, structs

from rookfl.core.aggregation.outliers import restore_model_age
from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import (
    Manifest,
    NormBounds,
    VersionRecord,
)
from rookfl.core.versions.publication import Publication, create_publication
from rookfl.core.versions.random_tensors import (
    get_initial_model_digest,
    inherit_random_tensors,
    restrict_random_tensors,
)
from rookfl.tensors import (
    compute_digest,
)


def derive_rollback(
    parent: VersionRecord,
    parent_manifest: Manifest,
    config: JobConfig,
    restored_version: int,
    restored_model: bytes,
    privacy_state: bytes = b"",
    model_age: int | UnsetType | None = UNSET,
    optimizer_state: bytes | None = None,
    random_tensors: tuple[str, ...] | UnsetType = UNSET,
) -> Publication:
    """Repeat an earlier version's model. The optimizer and an adaptive clip norm start afresh.

    The spent privacy budget stays spent. `privacy_state` is the blob of `parent.privacy_digest`.
    `model_age` and `random_tensors` are `restored_version`'s, unless `parent` has the same model.
    `optimizer_state` is the blob of `get_legacy_state_digest`, unless that is lost.
    """
    model_digest = compute_digest(restored_model)
    account, blobs = parent.privacy, {model_digest: restored_model}
    if parent.privacy_digest:
        blobs[parent.privacy_digest] = privacy_state
    state = structs.replace(
        parent_manifest.learning_state, clip_norm=config.clip_norm, secure=UNSET
    )
    state = structs.replace(state, control_clip_norm=UNSET, outlier_limits=None)
    if bounds := state.norm_bounds:
        # The first round's settings may be what a rollback to version 0 undoes.
        kept_bounds = NormBounds(bounds.min_norm_limit) if restored_version else UNSET
        state = structs.replace(state, norm_bounds=kept_bounds)
    manifest = structs.replace(
        parent_manifest,
        version=parent.version + 1,
        parent_manifest_digest=parent.manifest_digest,
        model_digest=model_digest,
        sum_digest=None,
        optimizer_digest=None,
        config=config,
        plan=None,
        learning_state=state,
        optimizer_step_count=0,
        model_age=restore_model_age(parent_manifest, model_age),
        random_tensors=restrict_random_tensors(
            inherit_random_tensors(config, parent_manifest, restored_model, optimizer_state),
            random_tensors,
        ),
        initial_model_digest=get_initial_model_digest(config, parent_manifest),
        rollback_version=restored_version,
        is_lost=False,
        privacy=account,
        evaluation={},
        invalid_metric_counts={},
        sketch_sums=UNSET,
        secure=UNSET,
        updates=[],
        outliers=[],
    )
    return create_publication(manifest, blobs)
