import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import structs

from rookfl.core.config import AdamConfig, AverageConfig, JobConfig
from rookfl.core.records.manifest import decode_manifest, encode_manifest
from rookfl.core.versions.publication import InvalidRoundError, create_initial_version
from rookfl.core.versions.rollback import derive_rollback
from rookfl.core.versions.verification import VerificationError, verify_version
from rookfl.tensors import compute_digest, decode_tensors, encode_tensors
from tests.unit.core.builders import publish_updates

UPDATES = [([2.0, -1.0], 1), ([6.0, 0.5], 3), ([1.0, 0.25], 4)]


def create_version_zero(optimizer, quorum=1, **tensors):
    config = JobConfig(cohort_size=4, quorum=quorum, optimizer=optimizer, adaptive_clipping=False)
    model = {name: np.array(values, np.float32) for name, values in tensors.items()}
    return create_initial_version("job", config, model)


def get_model(publication):
    tensors = decode_tensors(publication.blobs[publication.record.model_digest])
    return {name: tensor.tolist() for name, tensor in tensors.items()}


def test_mean_is_weighted_by_the_capped_example_count():
    initial = create_version_zero(AverageConfig(), w=[10.0])
    version = publish_updates(initial, [([2.0], 96), ([6.0], 2)])
    assert get_model(version)["w"] == pytest.approx([10 + (2 * 4 + 6 * 2) / 6])


def test_momentum_carries_over_between_versions():
    initial = create_version_zero(AverageConfig(momentum=0.5), w=[0.0])
    second = publish_updates(publish_updates(initial, [([4.0], 1)]), [([1.0], 1)])
    assert get_model(second)["w"] == [4 + (0.5 * 4 + 1)]


def test_adam_matches_the_formula_over_two_steps():
    optimizer = AdamConfig(
        learning_rate=0.1, beta1=0.5, beta2=0.75, warmup_rounds=2, decay_rounds=10
    )
    first = publish_updates(create_version_zero(optimizer, w=[0.0]), [([2.0], 1)])
    second = publish_updates(first, [([-4.0], 1)])
    first_step = 0.1 * (1 / 2) * 2 / 2
    mean = (0.25 * 2 + 0.5 * -4) / (1 - 0.5**2)
    variance = (0.75 * 0.25 * 4 + 0.25 * 16) / (1 - 0.75**2)
    second_step = 0.1 * (1 - 1 / 10) * mean / variance**0.5
    assert get_model(second)["w"] == pytest.approx([first_step + second_step], rel=1e-5)


def test_normalization_statistics_bypass_the_optimizer():
    initial = create_version_zero(AdamConfig(learning_rate=1.0), **{"norm.running_var": [0.01]})
    version = publish_updates(initial, [([-0.005], 1)])
    assert get_model(version)["norm.running_var"] == pytest.approx([0.005], rel=1e-4)


def test_round_below_the_quorum_is_not_published():
    with pytest.raises(InvalidRoundError, match="2 updates arrived; the quorum is 3"):
        publish_updates(create_version_zero(AverageConfig(), quorum=3, w=[0, 0]), UPDATES[:2])


def test_repeated_publication_gives_the_same_bytes():
    initial = create_version_zero(AdamConfig(), w=[0, 0])
    assert publish_updates(initial, UPDATES) == publish_updates(initial, UPDATES)


@pytest.fixture
def chain():
    first = publish_updates(create_version_zero(AdamConfig(), quorum=2, w=[0, 0]), UPDATES)
    second = publish_updates(first, UPDATES)
    return first.record, second.record, {**first.blobs, **second.blobs}


def verify_modified(chain, modify, blob=None):
    """Verify a forged version whose digests are all consistent."""
    parent, record, blobs = chain
    manifest = decode_manifest(blobs[record.manifest_digest])
    changes = modify(manifest)
    content = encode_manifest(structs.replace(manifest, **changes))
    record_changes = {key: value for key, value in changes.items() if hasattr(record, key)}
    record = structs.replace(record, manifest_digest=compute_digest(content), **record_changes)
    added = {compute_digest(value): value for value in filter(None, [content, blob])}
    return verify_version(record, parent, {**blobs, **added})


def replace_first_entry(manifest, **changes):
    return {"updates": [structs.replace(manifest.updates[0], **changes), *manifest.updates[1:]]}


def test_untouched_version_is_rederived(chain):
    result = verify_modified(chain, lambda manifest: {})
    assert (result.version, result.update_count, result.is_rederived) == (2, 3, True)


@pytest.mark.parametrize(
    ("modify", "message"),
    [
        (lambda m: {"updates": m.updates[1:]}, "learning state"),
        (lambda m: {"updates": m.updates[:1]}, "quorum"),
        (lambda m: {"updates": [*m.updates, m.updates[0]]}, "repeated"),
        (lambda m: replace_first_entry(m, checksum=m.updates[0].checksum + 1), "checksum"),
        (lambda m: replace_first_entry(m, weight=m.updates[0].weight + 1), "weight"),
        (lambda m: replace_first_entry(m, scale=m.updates[0].scale / 2), "scale"),
        (lambda m: {"plan": structs.replace(m.plan, clip_norm=50.0)}, "plan"),
        (lambda m: {"parent_manifest_digest": "0" * 64}, "does not follow version 1"),
    ],
)
def test_forged_manifest_is_detected(chain, modify, message):
    with pytest.raises(VerificationError, match=message):
        verify_modified(chain, modify)


@pytest.mark.parametrize(
    ("field", "tensors", "message"),
    [
        ("model_digest", {"w": np.ones(2, np.float32)}, "derived from the parent"),
        ("sum_digest", {"sum": np.ones(2, np.int64)}, "checksum"),
    ],
)
def test_replaced_blob_is_detected(chain, field, tensors, message):
    blob = encode_tensors(tensors)
    with pytest.raises(VerificationError, match=message):
        verify_modified(chain, lambda manifest: {field: compute_digest(blob)}, blob)


def test_corrupt_blob_is_detected(chain):
    parent, record, blobs = chain
    with pytest.raises(VerificationError, match="corrupt"):
        verify_version(record, parent, {**blobs, record.model_digest: b"corrupt"})


def test_version_with_a_pruned_sum_is_not_reported_as_rederived(chain):
    parent, record, blobs = chain
    blobs = {
        digest: blobs[digest] for digest in parent.permanent_digests + record.permanent_digests
    }
    assert not verify_version(record, parent, blobs).is_rederived


@given(st.sampled_from(["i1", "u1", "i2", "u4", "i8", "u8"]), st.integers(-99, 99), st.data())
def test_integer_tensor_is_exact_and_saturates(dtype, delta, data):
    limits = np.iinfo(dtype)
    value = data.draw(st.sampled_from([limits.min, limits.min + 50, limits.max - 50, limits.max]))
    config = JobConfig(cohort_size=1, quorum=1)
    initial = create_initial_version("job", config, {"count": np.array([value], dtype)})
    published = publish_updates(initial, [([delta + 0.25], 1)])
    count = decode_tensors(published.blobs[published.record.model_digest])["count"]
    assert count.dtype == dtype
    assert count.item() == min(max(value + delta, limits.min), limits.max)


def test_rollback_must_repeat_the_model_that_it_names():
    initial = create_version_zero(AdamConfig(), w=[0, 0])
    first = publish_updates(initial, UPDATES)
    manifest = decode_manifest(first.blobs[first.record.manifest_digest])

    def verify_rollback(source):
        model = source.blobs[source.record.model_digest]
        rollback = derive_rollback(first.record, manifest, manifest.config, 0, model)
        blobs = first.blobs | rollback.blobs
        return verify_version(rollback.record, first.record, blobs, initial.record)

    assert verify_rollback(initial).rollback_version == 0
    with pytest.raises(VerificationError, match="not that of version 0"):
        verify_rollback(first)
