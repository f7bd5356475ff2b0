"""Direction classes, on fleets in which only the deltas tell heavy writers from light ones."""

import numpy as np
import pytest
from msgspec import structs

from rookfl import tensors
from rookfl.aggregator.uploads.parser import UpdateParser
from rookfl.core.aggregation import planning
from rookfl.core.aggregation.accumulator import Accumulator, encode_checkpoint_reports
from rookfl.core.aggregation.sketches import create_classifier
from rookfl.core.config import JobConfig, WhitenedConfig
from rookfl.core.records.budgets import Convergence
from rookfl.core.records.evaluation import MetricSummary
from rookfl.core.records.manifest import LearningState
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.core.versions.verification import VerificationError
from rookfl.protocol.encodings import encode_quantized
from testkit.reference.directions import check_direction_class
from testkit.reference.samples import read_probabilities
from testkit.reference.weights import check_weights
from tests.robustness.deltas import decode_delta
from tests.unit.core.weighting.direction_fleet import CONFIG, DEVICE_COUNT, SCHEMA, Fleet


@pytest.fixture(scope="module")
def fleet():
    return Fleet().run_rounds()


def test_heavy_writers_with_their_own_dialect_count_nearly_as_their_text(fleet):
    assert 0.5 < fleet.get_share(fleet.is_heavy) < 0.58


def test_heavy_writers_without_their_own_dialect_count_as_devices():
    fleet = Fleet(dialect_strength=0).run_rounds()
    assert fleet.get_share(fleet.is_heavy) == pytest.approx(0.25, abs=0.01)
    assert fleet.weights.max() < 1.25 * fleet.weights.min()


def test_declared_count_does_not_raise_the_weight(fleet, monkeypatch):
    monkeypatch.setattr(fleet, "counts", [2**31 - 1] * DEVICE_COUNT)
    entries = fleet.sum_updates(range(DEVICE_COUNT)).entries.values()
    assert [entry.weight for entry in entries] == fleet.weights.tolist()
    assert fleet.weights.max() <= 4 * fleet.weights.min()


def test_matrices_decide_if_no_vector_changes(monkeypatch):
    fleet = Fleet()
    deltas = np.zeros_like(fleet.draw_deltas())
    deltas[:, -32:] = fleet.draw_deltas()[:, 24:56]
    monkeypatch.setattr(fleet, "draw_deltas", lambda: deltas)
    assert fleet.run_rounds().get_share(fleet.is_heavy) > 0.5


def test_strata_keep_their_shares():
    """Heavy writers are half of the first stratum, and absent from the second."""
    fleet = Fleet(list_strata=lambda index: f"en/{index % 2}").run_rounds()
    is_first = np.arange(DEVICE_COUNT) % 2 == 0
    planned = [stratum.correction_weight for stratum in fleet.plan.strata.values()]
    assert fleet.get_share(is_first) == pytest.approx(planned[0] / sum(planned), abs=0.03)
    assert fleet.get_share(fleet.is_heavy) > 0.7 * fleet.get_share(is_first)


def test_metrics_do_not_depend_on_the_classes(fleet):
    """A quarter of the devices report 1, and each of them has four times the examples."""
    assert fleet.manifest.evaluation["accuracy"].mean == pytest.approx(4 / (4 + 3))


def test_limit_holds_whichever_classes_arrive(fleet):
    config = structs.replace(CONFIG, population_shares={"locale": {"en": 0.1, "de": 0.9}})
    plan = planning.create_plan(config, fleet.state, {"en/0": 995, "de/0": 5})
    light, heavy = (
        [planning.compute_weight(config, plan, name, 1, 0, 0, index) for index in range(8)]
        for name in ("en/0", "de/0")
    )
    mean_weight = (995 * min(light) + 5 * max(heavy)) / 1000
    assert 11.9 * mean_weight < max(heavy) <= 12 * mean_weight


def test_checkpoints_of_shards_add_up_to_the_same_sums(fleet):
    merged = Accumulator(fleet.deltas.shape[1])
    for first in (2, 0, 1):
        content = fleet.sum_updates(range(first, DEVICE_COUNT, 3)).encode_checkpoint()
        merged.add_reports(encode_checkpoint_reports(content))
    assert merged.sketch_sums == fleet.manifest.sketch_sums
    assert merged.entries == fleet.accumulator.entries


def test_reference_model_agrees(fleet):
    assert not check_weights(fleet.manifest, fleet.state.groups)
    for entry, vector in zip(fleet.manifest.updates, fleet.deltas, strict=True):
        delta = tensors.split_vector(vector, SCHEMA)
        assert not check_direction_class(fleet.plan, entry, delta)
    other = structs.replace(entry, direction_class=(entry.direction_class + 4) % 8)
    assert check_direction_class(fleet.plan, other, delta)


@pytest.mark.parametrize("encoding", ["float32", "float16", "int8", "int4"])
@pytest.mark.parametrize("row_fraction", [1, 0.1])
@pytest.mark.parametrize("has_vectors", [True, False])
def test_sketch_has_the_whole_tensors_of_any_upload(fleet, encoding, row_fraction, has_vectors):
    schema = {"a": (3, 700), "b": (1031,), "c": (5,), "d": (30_000,), "e": (40_000,), "f": (9,)}
    schema = schema if has_vectors else {name: (*shape, 1) for name, shape in schema.items()}
    schema |= {"frozen": (7,), "g": (), "variance": (6,)}
    plan = structs.replace(fleet.plan, frozen_tensors=("frozen",), tensor_scales={"variance": 0.5})
    parser = UpdateParser(schema, plan.tensor_scales, plan.frozen_tensors, accepts_samples=True)
    classifier, generator = create_classifier(plan, schema), np.random.default_rng(0)
    for _ in range(8):
        delta = {
            name: generator.standard_normal(shape, np.float32) for name, shape in schema.items()
        }
        body = encode_quantized(delta, encoding, ["variance"], generator, row_fraction)
        vector, probabilities = decode_delta(body, schema), read_probabilities(body)
        whole = vector if probabilities is None else np.where(probabilities > 0, 0, vector)
        dense = parser.parse_update(memoryview(body)).dense
        direction_class, _ = classifier.classify_update(dense, "en/0", 0)
        entry = structs.replace(fleet.manifest.updates[0], direction_class=direction_class)
        assert not check_direction_class(plan, entry, tensors.split_vector(whole, schema))


def test_verification_derives_the_weights_and_the_next_direction(fleet):
    manifest = fleet.manifest
    assert fleet.verify_manifest(manifest).is_rederived
    for direction_class, message in ((0, "weight or scale"), (8, "0 to 7"), (-1, "0 to 7")):
        entry = structs.replace(manifest.updates[0], direction_class=direction_class)
        with pytest.raises(VerificationError, match=message):
            fleet.verify_manifest(structs.replace(manifest, updates=[entry, *manifest.updates[1:]]))
    sums = structs.replace(manifest.sketch_sums, products=manifest.sketch_sums.squares)
    with pytest.raises(VerificationError, match="learning state"):
        fleet.verify_manifest(structs.replace(manifest, sketch_sums=sums))


def test_zero_deltas_leave_the_weights_equal(monkeypatch):
    fleet = Fleet()
    monkeypatch.setattr(fleet, "draw_deltas", lambda: np.zeros((DEVICE_COUNT, 1172), np.float32))
    assert len(set(fleet.run_rounds(5).weights)) == 1


@pytest.mark.parametrize(
    ("config", "losses", "expected"),
    [
        (CONFIG, [1.0] * 9, True),
        (CONFIG, [2.0] * 4 + [1.0] * 5, False),
        (structs.replace(CONFIG, quorum=249), [1.0] * 9, False),
        (structs.replace(CONFIG, correct_dropout=False), [1.0] * 9, False),
        (
            JobConfig(privacy=PrivacyConfig(5, 1e-8), optimizer=WhitenedConfig(fine_tune=True)),
            [1.0] * 9,
            False,
        ),
    ],
)
def test_classes_start_only_in_a_large_plain_job_that_converges(fleet, config, losses, expected):
    state = LearningState(1.0, convergence=Convergence(0.0, tuple(losses[:-1])))
    plan = planning.create_plan(config, state, {"en/0": DEVICE_COUNT})
    evaluation = {"loss": MetricSummary(losses[-1], DEVICE_COUNT, {})}
    state = planning.advance_learning_state(config, state, plan, fleet.manifest.updates, evaluation)
    assert bool(planning.create_plan(config, state, {"en/0": DEVICE_COUNT}).directions) == expected


def test_few_heavy_writers_count_nearly_as_their_text():
    fleet = Fleet()
    fleet.is_heavy = np.arange(DEVICE_COUNT) % 13 == 0
    counts = np.where(fleet.is_heavy, 1024, 64)
    fleet.counts = counts.tolist()
    share = fleet.run_rounds().get_share(fleet.is_heavy)
    assert share > 2 * fleet.is_heavy.mean()
    assert share > 0.9 * counts[fleet.is_heavy].sum() / counts.sum()
    assert fleet.plan.weight_quorum
    assert not check_weights(fleet.manifest, fleet.state.groups)
    assert fleet.verify_manifest(fleet.manifest).is_rederived
