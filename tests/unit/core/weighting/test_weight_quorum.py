"""No update has over 12 / `quorum` of the weight, or twice that if the weight quorum is missed."""

from collections import Counter

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import structs

from rookfl.core.aggregation import planning
from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.config import JobConfig, WhitenedConfig
from rookfl.core.records.manifest import LearningState, decode_manifest
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.core.versions import publication
from rookfl.core.versions.verification import verify_version
from rookfl.core.weighting import measured_weights

# Each device of the second locale should have about 28 times the weight of the others.
SETTINGS = {
    "cohort_size": 1600,
    "quorum": 1000,
    "population_shares": {"locale": {"en": 0.35, "de": 0.65}},
}
CONFIG = JobConfig(**SETTINGS)
INVITED_COUNTS = {"en/0": 1500, "de/0": 100}


def create_plan(config=CONFIG, invited_counts=INVITED_COUNTS):
    cell_counts = {(name, 0): count for name, count in invited_counts.items()}
    return planning.derive_plan(config, LearningState(1.0), cell_counts, "none")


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
    small = create_plan(structs.replace(CONFIG, quorum=999))
    assert get_weight_ratio(small) == pytest.approx(12, rel=0.01)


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


@pytest.mark.parametrize(("heavy_count", "limit"), [(0, 1), (1, 24), (10, 24), (60, 12)])
def test_round_with_its_quorum_of_updates_is_published_whatever_their_weight(heavy_count, limit):
    parent, child = publish_updates({"en/0": 1000 - heavy_count, "de/0": heavy_count})
    blobs = parent.blobs | child.blobs
    assert verify_version(child.record, parent.record, blobs).is_rederived

    manifest = decode_manifest(blobs[child.record.manifest_digest])
    weights = [entry.weight // entry.example_count for entry in manifest.updates]
    assert (sum(weights) >= manifest.plan.weight_quorum) == (heavy_count == 60)
    assert max(weights) * 1000 <= limit * sum(weights)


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
    # The lightest round that has the heaviest update.
    min_total = weights[:999].sum() + weights[-1]
    assert weights[-1] / min_total <= 24 / 1000
    assert weights[-1] / max(plan.weight_quorum or 0, min_total) <= 12 / 1000
    assert (plan.weight_quorum or 0) <= 0.84 * 1000 * weights.mean()


@pytest.mark.parametrize("has_shares", [False, True])
def test_short_round_has_a_lower_limit_unless_the_job_sets_the_shares(monkeypatch, has_shares):
    monkeypatch.setattr(measured_weights, "compute_weights", lambda *_: np.array([28.0, 1.0]))
    config = CONFIG if has_shares else structs.replace(CONFIG, population_shares={})
    cell_counts = {(name, 0): count for name, count in INVITED_COUNTS.items()}
    plan = planning.derive_plan(config, LearningState(1.0), cell_counts, "none", is_short=True)
    expected = get_weight_ratio(create_plan()) if has_shares else 6
    assert get_weight_ratio(plan) == pytest.approx(expected, rel=0.01)
    assert bool(plan.weight_quorum) == has_shares
