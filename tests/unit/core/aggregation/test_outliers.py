from collections import Counter

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import UNSET, structs

from rookfl.aggregator.uploads.parser import UpdateParser
from rookfl.coordinator.monitoring.outlier_metrics import (
    LABEL_EXPIRY_SECONDS,
    MAX_LABEL_COUNT,
    OutlierMetrics,
)
from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.aggregation.kernels import wrap_vector
from rookfl.core.aggregation.outliers import (
    BaseVector,
    choose_relaxation,
    create_base_vector,
    measure_update,
)
from rookfl.core.aggregation.planning import create_plan
from rookfl.core.config import AdamConfig, AverageConfig, JobConfig, SourceConfig
from rookfl.core.records.manifest import decode_manifest, encode_manifest
from rookfl.core.records.outliers import (
    MAX_APP_VERSION_COUNT,
    OutlierCount,
    count_outliers,
    merge_outlier_counts,
    sum_outlier_counts,
)
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.core.versions.publication import create_initial_version, derive_version
from rookfl.core.versions.rollback import derive_rollback
from rookfl.core.versions.verification import VerificationError, verify_version
from rookfl.protocol.encodings import decode_quantized, encode_quantized
from rookfl.tensors import compute_digest, decode_tensors, flatten_tensors, get_schema
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.unit.core.builders import STRATUM

VALUE_COUNT = 1000
RANDOM_MODEL = np.random.default_rng(0).normal(0, 0.3, VALUE_COUNT).astype(np.float32)
NOISE = np.random.default_rng(1).normal(0, VALUE_COUNT**-0.5, VALUE_COUNT)
# Sparse, with a common direction and norms around 1.
HONEST_DELTAS = [
    np.pad(generator.normal(0.1, 0.03, 100) * generator.lognormal(0, 0.2), (0, VALUE_COUNT - 100))
    for generator in map(np.random.default_rng, range(38))
]
MAX_HONEST_NORM = max(map(np.linalg.norm, HONEST_DELTAS))
# The faulty update for a base model, and its cause once the round has limits.
FAULTS = {
    "weights": (lambda base: base + HONEST_DELTAS[0], "weights"),
    "tiny_noise": (lambda _: 1e-20 * NOISE, "density"),
    "noise": (lambda _: NOISE, "density"),
    "huge_noise": (lambda _: 1e38 * NOISE, "density"),
    "scaled": (lambda _: 100 * HONEST_DELTAS[0], "norm"),
}


class Job:
    def __init__(self, model=RANDOM_MODEL, quorum=30, **settings):
        settings = {"optimizer": AverageConfig(), "cohort_size": 40} | settings
        self.config = JobConfig(quorum=quorum, **settings)
        self.latest = self.initial = create_initial_version("job", self.config, {"w": model})
        self.last_round = Round(0, Phase.PUBLISHED, 0.0)

    @property
    def manifest(self):
        return decode_manifest(self.latest.blobs[self.latest.record.manifest_digest])

    @property
    def values(self):
        return decode_tensors(self.latest.blobs[self.latest.record.model_digest])["w"]

    def run_attempt(self, deltas, shard_count=1, app_versions=()):
        """Return the causes of the rejections. With a quorum, publish and verify a version."""
        config, parent, round_id = self.config, self.latest, self.last_round.round_id + 1
        relaxation = choose_relaxation(config, self.manifest, self.last_round)
        plan = create_plan(config, self.manifest.learning_state, {STRATUM: len(deltas)}, relaxation)
        total = Accumulator(VALUE_COUNT)
        for first in reversed(range(shard_count)):
            shard = Accumulator(VALUE_COUNT, create_base_vector(plan, {"w": self.values}))
            for index in range(first, len(deltas), shard_count):
                fields = {"pseudonym": f"{round_id:02x}{index:02x}" * 8, "update_id": ""}
                fields |= {"app_version": app_versions[index]} if app_versions else {}
                delta = wrap_vector(deltas[index])
                shard.queue_update(delta, config, plan, stratum=STRATUM, example_count=1, **fields)
            total.add_checkpoint(shard.encode_checkpoint())
        entries, outliers = total.entries.values(), total.outliers.values()
        counts = {"update_count": len(entries), "outlier_counts": count_outliers(outliers)}
        self.last_round = structs.replace(self.last_round, round_id=round_id, **counts)
        if len(entries) >= config.quorum:
            reports = {"total": total.total, "entries": entries, "outliers": outliers}
            inputs = {"round_id": round_id, "config": config, "plan": plan, "noise_key": bytes(32)}
            self.latest = derive_version(parent.record, parent.blobs, **inputs, **reports)
            blobs = parent.blobs | self.latest.blobs
            assert verify_version(self.latest.record, parent.record, blobs).is_rederived
        return Counter(entry.cause for entry in outliers)

    def roll_back(self, restored):
        record = restored.record
        arguments = self.config, record.version, restored.blobs[record.model_digest]
        age = decode_manifest(restored.blobs[record.manifest_digest]).model_age
        age = 0 if age is UNSET else age
        self.latest = derive_rollback(self.latest.record, self.manifest, *arguments, model_age=age)


def test_norms_of_the_whole_fleet_grow_in_one_round():
    """As when an LSTM leaves its initial plateau."""
    job = Job(quorum=10)
    job.run_attempt([0.01 * delta for delta in HONEST_DELTAS])
    assert not job.run_attempt([0.25 * delta for delta in HONEST_DELTAS])


@pytest.mark.parametrize("fault", FAULTS)
def test_fault_is_bounded_without_limits_and_then_rejected(fault):
    (create_delta, cause), job, expected = FAULTS[fault], Job(), np.mean(HONEST_DELTAS, axis=0)
    for _ in ("first rounds", "rounds after a rollback"):
        job.run_attempt(HONEST_DELTAS + 2 * [create_delta(job.values)])
        assert np.linalg.norm(job.values - RANDOM_MODEL - expected) < 2 * MAX_HONEST_NORM * 2 / 40
        assert job.manifest.learning_state.clip_norm < MAX_HONEST_NORM
        base = job.values
        assert job.run_attempt(HONEST_DELTAS + 2 * [create_delta(base)]) == {cause: 2}
        assert (job.values == base)[100:].all()
        job.roll_back(job.initial)


def test_weights_are_rejected_also_if_the_delta_is_larger_than_the_model():
    deltas = [15 * delta for delta in HONEST_DELTAS]
    assert np.linalg.norm(deltas[0]) > np.linalg.norm(RANDOM_MODEL)
    assert Job().run_attempt([*deltas, RANDOM_MODEL + deltas[0]]) == {"weights": 1}


def test_version_is_independent_of_order_and_shard_count():
    jobs = {shard_count: Job() for shard_count in (1, 7)}
    for shard_count, job in 2 * list(jobs.items()):
        faulty_deltas = [create_delta(job.values) for create_delta, _ in FAULTS.values()]
        job.run_attempt(HONEST_DELTAS + faulty_deltas, shard_count)
    assert jobs[1].latest == jobs[7].latest
    assert len(jobs[1].manifest.outliers) == len(FAULTS)


def test_normalized_round_gives_the_mean_of_parallel_deltas():
    job = Job()
    job.run_attempt([index * NOISE for index in range(40)])
    assert job.manifest.plan.is_normalized
    assert job.values - RANDOM_MODEL == pytest.approx(19.5 * NOISE, abs=1e-6)


def test_a_fifth_of_the_devices_cannot_set_the_clip_norm():
    job = Job()
    assert not job.run_attempt(HONEST_DELTAS[:32] + [15 * delta for delta in HONEST_DELTAS[:8]])
    assert job.manifest.learning_state.clip_norm < 5


@pytest.mark.parametrize("device_count", [3, 38])
@pytest.mark.parametrize(
    "factors", [(1, 1e3, 1), (0, 0, 1), (1, 0, 1), (1e-30, 1, 1e-30), (1, NOISE, 1)]
)
def test_change_in_every_device_costs_at_most_one_attempt(device_count, factors):
    job = Job(quorum=device_count)
    for version, factor in enumerate(factors, 1):
        is_dense = factor is NOISE
        deltas = [NOISE if is_dense else factor * d for d in HONEST_DELTAS[:device_count]]
        if job.run_attempt(deltas):
            assert not job.run_attempt(deltas)
        assert job.latest.record.version == version


def test_new_training_settings_cost_no_attempt():
    job = Job()
    job.run_attempt(HONEST_DELTAS)
    job.config = structs.replace(job.config, training={"learning_rate": 50.0})
    assert not job.run_attempt([100 * delta for delta in HONEST_DELTAS])


def test_few_devices_that_fill_the_quorum_do_not_exclude_the_rest():
    job, unchanged_count = Job(quorum=3), 3
    job.run_attempt(HONEST_DELTAS)
    deltas = HONEST_DELTAS[:unchanged_count] + [100 * d for d in HONEST_DELTAS[unchanged_count:]]
    assert [job.run_attempt(deltas) for _ in range(3)] == [{"norm": 38 - unchanged_count}, {}, {}]


@pytest.mark.parametrize("fault", ["scaled", "noise"])
@pytest.mark.parametrize(
    ("quorum", "broken_version", "expected_counts"),
    [(10, "1.0", [24] * 4), (30, "2.0", [24] * 4), (30, "1.0", [24, 0, 24, 0])],
)
def test_broken_build_of_a_majority_sets_no_limits(fault, quorum, broken_version, expected_counts):
    job = Job(quorum=quorum)
    job.run_attempt(HONEST_DELTAS, app_versions=38 * ["1.0"])
    base, (create_delta, cause) = job.values, FAULTS[fault]
    deltas = HONEST_DELTAS[:14] + 24 * [create_delta(base)]
    app_versions = 14 * ["1.0"] + 24 * [broken_version]
    assert [job.run_attempt(deltas, 1, app_versions)[cause] for _ in range(4)] == expected_counts
    assert np.linalg.norm(job.values - base) < 4 * MAX_HONEST_NORM
    assert job.manifest.learning_state.clip_norm < MAX_HONEST_NORM


@pytest.mark.parametrize("rejected_count", [1, 12])
def test_accepted_part_of_a_broken_build_sets_no_limits(rejected_count):
    job = Job(quorum=10)
    job.run_attempt(HONEST_DELTAS)
    factors = rejected_count * [100] + (24 - rejected_count) * [30]
    deltas = HONEST_DELTAS[:14] + [factor * HONEST_DELTAS[0] for factor in factors]
    assert [job.run_attempt(deltas) for _ in range(3)] == 3 * [{"norm": rejected_count}]


@pytest.mark.parametrize("version_count", [1, 3, 19])
def test_change_of_every_app_version_costs_one_attempt(version_count):
    job, app_versions = Job(), [str(index % version_count) for index in range(38)]
    job.run_attempt(HONEST_DELTAS, 1, app_versions)
    deltas = [100 * delta for delta in HONEST_DELTAS]
    assert [job.run_attempt(deltas, 1, app_versions) for _ in range(3)] == [{"norm": 38}, {}, {}]


@pytest.mark.parametrize("device_count", [3, 38])
def test_model_that_equals_an_honest_delta_keeps_training(device_count):
    job = Job(np.zeros(VALUE_COUNT, np.float32), quorum=device_count)
    deltas = device_count * [NOISE]
    job.run_attempt(deltas)
    first_version = job.latest
    assert [job.run_attempt(deltas) for _ in range(2)] == [{}, {}]
    # A rollback discards the norms that show such a delta to be ordinary.
    job.roll_back(first_version)
    assert [job.run_attempt(deltas) for _ in range(3)] == [{"weights": device_count}, {}, {}]
    assert job.values == pytest.approx(3 * NOISE, abs=1e-6)


@pytest.mark.parametrize("restart", ["optimizer", "rollback"])
def test_trained_model_rejects_weights_after_a_restart(restart):
    job = Job()
    for _ in range(20):
        job.run_attempt([0.1 * delta for delta in HONEST_DELTAS])
    if restart == "rollback":
        job.roll_back(job.latest)
    else:
        job.config = structs.replace(job.config, optimizer=AdamConfig())
    job.run_attempt([0.1 * delta for delta in HONEST_DELTAS])
    deltas = [0.1 * delta for delta in HONEST_DELTAS[:26]] + 12 * [job.values]
    assert [job.run_attempt(deltas) for _ in range(3)] == 3 * [{"weights": 12}]


def test_pretrained_model_rejects_weights_in_its_first_steps():
    job = Job(100 * RANDOM_MODEL)
    job.run_attempt(HONEST_DELTAS)
    assert [job.run_attempt(38 * [job.values]) for _ in range(3)] == 3 * [{"weights": 38}]


def test_rollback_to_zero_makes_the_model_young_again():
    job = Job(np.zeros(VALUE_COUNT, np.float32), quorum=3)
    for _ in range(20):
        job.run_attempt(3 * [NOISE])
    job.roll_back(job.initial)
    job.run_attempt(3 * [NOISE])
    assert (job.latest.record.version, job.manifest.model_age) == (22, 1)


def test_repeated_model_keeps_its_age():
    """As in successive restores."""
    job = Job(np.zeros(VALUE_COUNT, np.float32), quorum=3)
    job.run_attempt(3 * [NOISE])
    for _ in range(20):
        job.roll_back(job.latest)
    assert (job.latest.record.version, job.manifest.model_age) == (21, 1)


def test_relaxed_round_does_not_make_weights_ordinary():
    job = Job()
    job.run_attempt(HONEST_DELTAS)
    deltas = HONEST_DELTAS[:26] + 12 * [job.values]
    assert [job.run_attempt(deltas) for _ in range(2)] == [{"weights": 12}, {}]
    assert job.run_attempt(HONEST_DELTAS[:26] + 12 * [job.values]) == {"weights": 12}


def test_young_model_rejects_the_weights_of_a_new_build():
    job = Job()
    job.run_attempt(HONEST_DELTAS, 1, 38 * ["1"])
    arguments = HONEST_DELTAS[:26] + 12 * [job.values], 1, 26 * ["1"] + 12 * ["2"]
    assert [job.run_attempt(*arguments) for _ in range(3)] == 3 * [{"weights": 12}]


def test_rollback_to_the_model_of_a_young_source_keeps_training():
    job = Job(quorum=3, source=SourceConfig("trial", 1))
    model = {"w": NOISE.astype(np.float32)}
    job.latest = initial = create_initial_version("job", job.config, model, model_age=1)
    for _ in ("first rounds", "rounds after a rollback"):
        assert [job.run_attempt(3 * [NOISE]) for _ in range(3)] == [{"weights": 3}, {}, {}]
        job.roll_back(initial)


def test_fleet_that_sends_weights_from_the_start_never_changes_the_model():
    job = Job(quorum=3)
    assert [job.run_attempt(3 * [RANDOM_MODEL]) for _ in range(3)] == 3 * [{"weights": 3}]


def test_verdict_in_a_private_job_does_not_depend_on_other_devices():
    job = Job(privacy=PrivacyConfig(1000, 1e-6, 2), clip_norm=1.0)
    for _ in range(2):
        faulty_deltas = [create_delta(job.values) for create_delta, _ in FAULTS.values()]
        assert job.run_attempt(HONEST_DELTAS + faulty_deltas) == {"weights": 1}
        assert job.manifest.plan.outlier_rule.limits is None
        assert not job.manifest.plan.is_normalized


def replace_first(entries, **changes):
    return [structs.replace(entries[0], **changes), *entries[1:]]


@pytest.mark.parametrize(
    ("get_changes", "message"),
    [
        (lambda m: {"updates": replace_first(m.updates, density=0.8)}, "is an outlier"),
        (lambda m: {"outliers": replace_first(m.outliers, density=0.3)}, "the rejection of"),
        (lambda m: {"outliers": 2 * m.outliers}, "a device is repeated"),
        (lambda m: {"plan": structs.replace(m.plan, outlier_rule=None)}, "the plan does not"),
    ],
)
def test_verification_checks_the_rule_and_every_verdict(get_changes, message):
    job = Job()
    job.run_attempt(HONEST_DELTAS)
    parent = job.latest
    job.run_attempt([*HONEST_DELTAS, NOISE])
    content = encode_manifest(structs.replace(job.manifest, **get_changes(job.manifest)))
    record = structs.replace(job.latest.record, manifest_digest=compute_digest(content))
    with pytest.raises(VerificationError, match=message):
        verify_version(record, parent.record, parent.blobs | {record.manifest_digest: content})


@pytest.mark.parametrize("encoding", ["float32", "float16", "int8", "int4"])
def test_measurements_equal_those_of_the_decoded_values(encoding):
    generator = np.random.default_rng(2)
    model = {str(size): generator.standard_normal(size, np.float32) for size in (7, 1500, 3001)}
    body = encode_quantized({name: 1.1 * tensor for name, tensor in model.items()}, encoding)
    base, values = flatten_tensors(model), flatten_tensors(decode_quantized(body))
    delta = UpdateParser(get_schema(model)).parse_update(memoryview(body))
    norm, base_norm = np.linalg.norm([values, base], axis=1).tolist()
    expected = norm, np.abs(values).sum() / norm / values.size**0.5, values @ base / base_norm**2
    measured = measure_update(delta, BaseVector(base, base_norm))
    assert measured[:3] == pytest.approx(expected, abs=1e-3)


@given(st.lists(st.builds(OutlierCount, st.text("abc"), st.just("norm"), st.integers(1, 9))))
def test_merged_counts_are_bounded_complete_and_independent_of_order(counts):
    merged = merge_outlier_counts(counts)
    assert len(merged) <= MAX_APP_VERSION_COUNT + 1
    assert sum_outlier_counts(merged) == sum_outlier_counts(counts)
    assert merged == merge_outlier_counts(counts[::-1])


def test_metric_labels_are_bounded_until_they_expire():
    metrics = OutlierMetrics()
    labels = {metrics.assign_label(str(index), now=index) for index in range(1000)}
    assert labels == {*map(str, range(MAX_LABEL_COUNT)), "other"}
    assert metrics.assign_label("new", now=LABEL_EXPIRY_SECONDS) == "new"


def test_rollback_to_a_young_version_with_a_high_number_accepts_honest_updates():
    job = Job(np.zeros(VALUE_COUNT, np.float32), quorum=3)
    for _ in range(20):
        job.run_attempt(3 * [NOISE])
    job.roll_back(job.initial)
    job.run_attempt(3 * [NOISE])
    young = job.latest
    for _ in range(3):
        job.run_attempt(3 * [NOISE])
    job.roll_back(young)
    assert [job.run_attempt(3 * [NOISE]) for _ in range(3)] == [{"weights": 3}, {}, {}]


@mark_known_bug("flipped-updates-are-accepted")
def test_flipped_update_is_rejected():
    job = Job()
    job.run_attempt(HONEST_DELTAS)
    rejections = job.run_attempt([*HONEST_DELTAS, -HONEST_DELTAS[0]])
    with expect_bug():
        assert rejections.total() == 1
