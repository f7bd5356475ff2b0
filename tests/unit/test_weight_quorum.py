"""No update of a publishable round has more than 12 / `quorum` of the weight."""

from collections import Counter

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import structs

from rookfl import tensors
from rookfl.core.aggregation import planning
from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.config import JobConfig, WhitenedConfig
from rookfl.core.records.manifest import LearningState, decode_manifest, encode_manifest
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.core.versions import publication
from rookfl.core.versions.verification import VerificationError, verify_version

# Each device of the second locale should have about 28 times the weight of the others.
SETTINGS = {
    "cohort_size": 1600,
    "quorum": 1000,
    "population_shares": {"locale": {"en": 0.35, "de": 0.65}},
}
CONFIG = JobConfig(**SETTINGS)
INVITED_COUNTS = {"en/0": 1500, "de/0": 100}


def create_plan(config=CONFIG, invited_counts=INVITED_COUNTS, **options):
    cell_counts = {(name, 0): count for name, count in invited_counts.items()}
    return planning.derive_plan(config, LearningState(1.0), cell_counts, "none", **options)


def get_weight_ratio(plan):
    return plan.strata["de/0"].correction_weight / plan.strata["en/0"].correction_weight


def publish_updates(update_counts):
    """Return version 0 and version 1."""
    parent = publication.create_initial_version("job", CONFIG, {"w": np.zeros(1, np.float32)})
    state = decode_manifest(parent.blobs[parent.record.manifest_digest]).learning_state
    plan, accumulator = planning.create_plan(CONFIG, state, INVITED_COUNTS), Accumulator(1)
    for index, stratum in enumerate(Counter(update_counts).elements()):
        fields = {"pseudonym": f"{index:04}", "update_id": "", "stratum": stratum}
        accumulator.add_update(np.ones(1, np.float32), CONFIG, plan, example_count=3, **fields)
    inputs = {"plan": plan, "total": accumulator.total, "entries": accumulator.entries.values()}
    return parent, publication.derive_version(
        parent.record, parent.blobs, round_id=1, config=CONFIG, **inputs
    )


def test_weight_quorum_allows_weights_that_the_lightest_updates_would_not():
    assert get_weight_ratio(create_plan()) > 20
    retry = create_plan(allows_weight_quorum=False)
    assert not retry.weight_quorum
    assert get_weight_ratio(retry) == pytest.approx(12, rel=0.01)


@pytest.mark.parametrize(
    "changes",
    [
        {"population_shares": {"locale": {"en": 0.6, "de": 0.4}}},
        {"quorum": 999},
        {"privacy": PrivacyConfig(5, 1e-8), "optimizer": WhitenedConfig(fine_tune=True)},
    ],
    ids=["low_weights", "small", "private"],
)
def test_round_has_no_weight_quorum(changes):
    assert not create_plan(JobConfig(**SETTINGS | changes)).weight_quorum


def test_round_with_few_of_its_heavy_updates_is_not_published():
    with pytest.raises(publication.InvalidRoundError, match="weight_quorum is"):
        publish_updates({"en/0": 1000, "de/0": 10})


def test_verification_checks_the_weight_quorum():
    parent, child = publish_updates({"en/0": 1000, "de/0": 60})
    blobs = parent.blobs | child.blobs
    assert verify_version(child.record, parent.record, blobs).is_rederived

    manifest = decode_manifest(blobs[child.record.manifest_digest])
    content = encode_manifest(structs.replace(manifest, updates=manifest.updates[:1010]))
    record = structs.replace(child.record, manifest_digest=tensors.compute_digest(content))
    with pytest.raises(VerificationError, match="weight_quorum is"):
        verify_version(record, parent.record, blobs | {record.manifest_digest: content})


@settings(derandomize=True, max_examples=100)
@given(st.lists(st.tuples(st.integers(1, 300), st.floats(0.001, 1)), min_size=1, max_size=3))
def test_share_is_bounded_and_the_expected_updates_reach_the_weight_quorum(groups):
    groups = dict(zip(["en", "de", "fr", "es"], [(1000, 0.2), *groups], strict=False))
    total_share = 1.001 * sum(share for _, share in groups.values())
    shares = {name: share / total_share for name, (_, share) in groups.items()}
    config = structs.replace(CONFIG, cohort_size=2000, population_shares={"locale": shares})
    plan = create_plan(config, {f"{name}/0": count for name, (count, _) in groups.items()})
    weights = np.sort(
        np.concatenate([[s.correction_weight] * s.invited_count for s in plan.strata.values()])
    )
    # The lightest publishable round that has the heaviest update.
    min_total = max(plan.weight_quorum or 0, weights[:999].sum() + weights[-1])
    assert weights[-1] / min_total <= 12 / 1000
    assert (plan.weight_quorum or 0) <= 0.84 * 1000 * weights.mean()
