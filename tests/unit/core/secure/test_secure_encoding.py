"""A secure round from the devices' encoder to `verify_version`, against exact means."""

import math
import random

import msgspec
import numpy as np
import pytest
from msgspec import structs

from rookfl import tensors
from rookfl.core.aggregation import planning
from rookfl.core.aggregation.outliers import choose_relaxation
from rookfl.core.aggregation.tensor_scales import add_tensor_rules
from rookfl.core.legacy.selection import select_arithmetic
from rookfl.core.masking.descriptor import MaskingError
from rookfl.core.masking.policy import HolderPolicy, sum_weights
from rookfl.core.privacy.rules import find_forbidden_change
from rookfl.core.records.manifest import ExactValues, decode_manifest, encode_manifest
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.secure import encoding, rotation, slices, sums
from rookfl.core.secure.parameters import decode_parameters
from rookfl.core.secure.tail import NORM_BINS, decode_limbs, split_tail
from rookfl.core.tensor_roles import decode_model
from rookfl.core.versions import publication
from rookfl.core.versions.verification import VerificationError, verify_version
from rookfl.protocol.encodings import estimate_transfer_sizes
from rookfl.protocol.job_config import convert_job_config
from rookfl.simulator.virtual.flat_updates import encode_vector
from rookfl.simulator.virtual.masking import VirtualMaskedSum
from testkit.masking import create_parameters

VALUE_COUNT = 3001
SCHEMA = {"a": (7,), "b": (50, 49), "c": (0,), "d": (544,)}
DEVICE_COUNT = 60
PRIVATE = {"privacy": {"epsilon": 1000, "delta": 1e-5, "min_separation": 1}, "clip_norm": 1.0}


class SecureJob:
    """Its optimizer adds the mean delta to the model."""

    def __init__(self, secure=None, **table):
        table = {"cohort_size": DEVICE_COUNT, "optimizer": {"kind": "average"}} | table
        self.config = convert_job_config(table | {"secure_aggregation": secure or {}})
        self.generator = np.random.default_rng(1)
        self.round_id, self.last_round = 0, None
        model = tensors.split_vector(self.generator.normal(size=VALUE_COUNT).astype("f4"), SCHEMA)
        self.set_latest(publication.create_initial_version("job", self.config, model))

    def set_latest(self, latest):
        self.latest = latest
        self.manifest = decode_manifest(latest.blobs[latest.record.manifest_digest])
        self.model, self.roles = decode_model(self.config, latest.blobs[latest.record.model_digest])

    @property
    def vector(self):
        return tensors.flatten_tensors(self.model)

    def draw_deltas(self, norm=1.0):
        """They are heavy-tailed, and agree on one direction."""
        common = np.random.default_rng(2).laplace(size=VALUE_COUNT) ** 3
        deltas = common + 0.1 * self.generator.laplace(size=(DEVICE_COUNT, VALUE_COUNT)) ** 3
        return (norm * deltas / np.linalg.norm(deltas, axis=1, keepdims=True)).astype(np.float32)

    def sum_deltas(self, deltas, metrics=None):
        self.round_id += 1
        config, state = self.config, self.manifest.learning_state
        relaxation = choose_relaxation(config, self.manifest, self.last_round)
        plan = planning.create_plan(config, state, {"en/0": DEVICE_COUNT}, relaxation)
        self.plan = add_tensor_rules(plan, config, self.model, self.roles)
        arguments = config, self.plan, self.manifest, self.model, self.round_id, self.generator
        masked = VirtualMaskedSum(*arguments)
        for index, delta in enumerate(deltas):
            pseudonym = f"{self.round_id * DEVICE_COUNT + index:032x}"
            values = metrics[index] if metrics else None
            masked.add_delta(pseudonym, pseudonym, delta, "en/0", 1 + index % 4, values)
        return masked

    def publish(self, masked):
        """Return the step of the model."""
        unmasking, self.parent, base = masked.create_unmasking(), self.latest, self.vector
        self.last_round = None
        try:
            self.set_latest(
                select_arithmetic(self.config).derive_version(
                    self.parent.record,
                    self.parent.blobs,
                    round_id=self.round_id,
                    config=self.config,
                    plan=self.plan,
                    total=masked.total,
                    entries=masked.entries.values(),
                    outliers=masked.outliers.values(),
                    noise_key=bytes(32),
                    unmasking=unmasking,
                )
            )
        except publication.InvalidRoundError as error:
            self.last_round = Round(self.round_id, Phase.ABANDONED, 0, abandon_reason=str(error))
            raise
        self.verify(self.manifest)
        return self.vector - base

    def run_round(self, deltas, metrics=None):
        return self.publish(self.sum_deltas(deltas, metrics))

    def verify(self, manifest):
        content = encode_manifest(manifest)
        record = structs.replace(
            self.latest.record, manifest_digest=tensors.compute_digest(content)
        )
        blobs = self.parent.blobs | self.latest.blobs | {record.manifest_digest: content}
        assert verify_version(record, self.parent.record, blobs).is_rederived


def compute_error(step, deltas):
    expected = np.average(deltas, axis=0, weights=1 + np.arange(len(deltas)) % 4)
    return np.linalg.norm(step - expected) / np.linalg.norm(expected)


@pytest.mark.parametrize("length", [1, 2, 64, 192, 1024, 4160, 70_016])
def test_rotation_is_inverted_and_spreads_one_value(length):
    values = np.zeros(length, np.float32)
    values[length // 3] = 1e6
    rotated = values.copy()
    rotation.rotate_values(rotated, seed=5)
    assert np.linalg.norm(rotated) == pytest.approx(1e6, rel=1e-4)
    assert np.abs(rotated).max() < 6e6 / math.sqrt(rotation.get_window_length(length))
    restored = rotation.unrotate_words(np.rint(rotated).astype(np.int64), seed=5)
    assert np.linalg.norm(restored - values) < math.sqrt(length) + 1


def test_each_norm_is_within_its_bin():
    generator = random.Random(1)
    for value in (2 ** generator.uniform(-45, 39) for _ in range(1000)):
        index = NORM_BINS.find_bin(value)
        assert NORM_BINS.get_lower_bound(index) <= value < NORM_BINS.get_lower_bound(index + 1)
    assert NORM_BINS.find_bin(1e38) == NORM_BINS.bin_count - 1


@pytest.mark.parametrize("bit_count", [24, 32])
def test_masks_of_any_value_cancel(bit_count):
    job = SecureJob({"slice_count": 3}, adaptive_clipping=bit_count < 32)
    masked = job.sum_deltas(job.draw_deltas())
    assert masked.descriptor.bits == bit_count
    zeros = masked.create_unmasking().mask_sums
    expected = sums.remove_masks(masked.descriptor, masked.total, zeros)
    words = job.generator.integers(2**32, size=zeros.words.shape, dtype=np.uint32)
    tails = job.generator.integers(2**64, size=zeros.tails.shape, dtype=np.uint64)
    for index in range(3):
        masked.add_words(index, words[index] & 2**bit_count - 1, tails[index])
    actual = sums.remove_masks(masked.descriptor, masked.total, sums.MaskSums(words, tails))
    assert all(map(np.array_equal, actual, expected))


@pytest.mark.parametrize("norm", [1e-4, 1, 30])
@pytest.mark.parametrize(
    "table", [{}, {"adaptive_clipping": False}, {"reject_outliers": False}], ids=str
)
def test_step_is_the_weighted_mean_for_any_magnitude(norm, table):
    job = SecureJob(clip_norm=1.0 if "adaptive_clipping" in table and norm < 1 else 100.0, **table)
    # The first round restores the magnitude from a bin of a quarter of an octave.
    for max_error in 0.13, 0.02, 0.02:
        deltas = job.draw_deltas(norm)
        assert compute_error(job.run_round(deltas), deltas) < max_error + 0.02
    assert not job.plan.is_normalized
    assert {(entry.norm, entry.density) for entry in job.manifest.updates} == {(0, 0)}


def test_slices_cover_each_value_equally_often_within_their_size():
    generator = random.Random(1)
    for _ in range(200):
        lengths = [int(10 ** generator.uniform(0, 4)) for _ in range(generator.randint(1, 9))]
        slice_count = generator.randint(1, 8)
        segments = slices.plan_segments(lengths, slice_count, is_private=False)
        counts, body_length = np.zeros(sum(lengths)), slices.get_body_length(segments)
        for index in range(slice_count):
            for source, target in slices.iterate_spans(segments, index):
                counts[source] += source.step
                assert counts[source].size == len(range(body_length)[target])
        assert set(counts) == {slice_count}
        fraction = 1 if slice_count == 1 else min(0.5, 2 / slice_count)
        assert body_length <= fraction * sum(lengths) + len(lengths) + 64


def test_small_tensors_are_in_every_slice_unless_the_job_is_private():
    lengths = [16_384, 3584, 229_376, 512, 1_835_008]
    assert [item.stride for item in slices.plan_segments(lengths, 4, False)] == [1, 1, 1, 1, 4]
    assert {item.stride for item in slices.plan_segments(lengths, 4, True)} == {4}


@pytest.mark.parametrize("slice_count", [2, 3, 4, 6, 8])
def test_sliced_step_is_near_the_weighted_mean(slice_count):
    job = SecureJob({"slice_count": slice_count})
    job.run_round(job.draw_deltas())
    deltas = job.draw_deltas()
    assert compute_error(job.run_round(deltas), deltas) < 0.06


@pytest.mark.parametrize("norm", [0, 1e-20])
def test_negligible_deltas_leave_the_model_unchanged(norm):
    job = SecureJob()
    for _ in range(2):
        assert not job.run_round(job.draw_deltas(norm)).any()


def test_scale_follows_a_rising_clip_norm():
    job = SecureJob({"bit_count": 12}, reject_outliers=False)
    for norm in 0.01, 0.01, 1:
        job.run_round(job.draw_deltas(norm))
    deltas = job.draw_deltas(1)
    assert compute_error(job.run_round(deltas), deltas) < 0.04


def test_small_job_has_room_for_any_clipped_updates():
    job = SecureJob()
    for _ in range(2):
        job.run_round(job.generator.permuted(job.draw_deltas(), axis=1))
    deltas = job.draw_deltas()
    assert compute_error(job.run_round(deltas), deltas) < 0.02


def test_device_refuses_a_faulty_delta():
    job = SecureJob()
    job.run_round(job.draw_deltas())
    deltas = job.draw_deltas()
    deltas[-1, 5], deltas[-2, 5] = np.nan, np.inf
    deltas[-3] += job.vector
    deltas[-4] *= 1e30
    deltas[-5] *= 100
    deltas[-6] = job.generator.normal(0, 0.02, VALUE_COUNT)
    assert compute_error(job.run_round(deltas), deltas[:-6]) < 0.03
    assert [entry.cause for entry in job.manifest.outliers] == [
        "density",
        "norm",
        "norm",
        "weights",
    ]
    assert len(job.manifest.updates) == DEVICE_COUNT - 6


@pytest.mark.parametrize("tail_index", [0, 1, 2, 340, -1, -2, -71])
def test_impossible_tail_is_refused(tail_index):
    job = SecureJob()
    masked = job.sum_deltas(job.draw_deltas())
    tail = np.zeros(masked.descriptor.tail_count, np.int64)
    # The last word is a sum of norms, whose unit is 2^46.
    tail[tail_index] = 2**60 if tail_index == -1 else 2**50
    masked.add_words(0, np.zeros(masked.descriptor.value_count, np.int64), tail)
    with pytest.raises(publication.InvalidRoundError, match="invalid statistics"):
        job.publish(masked)


def test_metrics_are_weighted_means_of_the_valid_values():
    job = SecureJob()
    losses = job.generator.uniform(2, 4, DEVICE_COUNT - 2)
    job.run_round(job.draw_deltas(), [{"loss": x} for x in [*losses, math.nan]] + [{}])
    [(name, summary)] = job.manifest.evaluation.items()
    assert (name, summary.device_count) == ("loss", len(losses))
    assert summary.mean == pytest.approx(np.average(losses, weights=1 + np.arange(58) % 4))
    assert job.manifest.invalid_metric_counts == {"loss": 1}


def test_manifest_omits_a_metric_of_too_few_devices():
    job = SecureJob()
    job.run_round(job.draw_deltas(), [{"loss": 3}, {"loss": math.nan}] + [{}] * (DEVICE_COUNT - 2))
    totals = split_tail(job.manifest.secure.tail, job.config.metrics).metrics["loss"]
    assert (totals.valid_count, totals.weight, totals.total, sum(totals.bin_counts)) == (0, 0, 0, 0)
    assert job.manifest.invalid_metric_counts == {"loss": 1}


def test_verification_detects_a_changed_manifest():
    job = SecureJob()
    job.run_round(job.draw_deltas(), [{"loss": 3}] * DEVICE_COUNT)
    manifest, secure = job.manifest, job.manifest.secure
    renamed = structs.replace(manifest.updates[0], update_id="f" * 32)
    signatures = {index: secure.signatures[index] for index in (0, 1)}
    tail = [secure.tail[0] - 1, *secure.tail[1:]]
    for changes, message in [
        ({"updates": [renamed, *manifest.updates[1:]]}, "signature of key holder 0"),
        ({"secure": structs.replace(secure, signatures=signatures)}, "2 of the attempt's key"),
        ({"secure": structs.replace(secure, tail=tail)}, "differ from those of the unmasked sum"),
        ({"secure": msgspec.UNSET}, "secure_aggregation setting"),
        ({"evaluation": {}}, "the metrics do not follow"),
    ]:
        with pytest.raises(VerificationError, match=message):
            job.verify(structs.replace(manifest, **changes))


def test_private_scale_ignores_the_data_and_bounds_each_contribution():
    plans = []
    for norm in 0.01, 1000:
        job = SecureJob({"slice_count": 2}, **PRIVATE)
        job.run_round(job.draw_deltas(norm))
        parameters = job.sum_deltas([]).parameters
        plans.append(job.plan)
    assert plans[0] == plans[1]
    base, bound = job.vector, encoding.compute_max_body_norm(parameters)
    for delta in job.draw_deltas(1e6):
        arguments = base, delta, 1, parameters.max_weight, {}, job.generator
        assert 0.99 * bound < np.linalg.norm(encode_vector(parameters, *arguments).body) <= bound


def measure_private_step(slice_count, initial_format_version):
    steps = []
    for value in 0, 0.01:
        job = SecureJob({"slice_count": slice_count}, **PRIVATE, quorum=DEVICE_COUNT)
        job.config = structs.replace(job.config, initial_format_version=initial_format_version)
        job.set_latest(publication.create_initial_version("job", job.config, job.model))
        steps.append(job.run_round(np.full((DEVICE_COUNT, VALUE_COUNT), value, np.float32)))
    # Both rounds have the same noise.
    return steps[1] - steps[0]


def test_upgraded_private_job_has_the_step_of_a_new_one():
    step, expected = (measure_private_step(2, version).mean() for version in (4, 5))
    assert step == pytest.approx(expected, rel=0.01)


@pytest.mark.parametrize("slice_count", [2, 4])
@pytest.mark.parametrize("initial_format_version", [4, 5])
def test_private_step_is_independent_of_the_slice_count(slice_count, initial_format_version):
    step = measure_private_step(slice_count, initial_format_version)
    assert step.mean() == pytest.approx(0.01 * 2.5 / 4, rel=0.01)


def test_private_step_follows_the_mean():
    job = SecureJob(**PRIVATE, quorum=DEVICE_COUNT)
    deltas = job.draw_deltas(0.5)
    step, mean = job.run_round(deltas), deltas.mean(axis=0)
    # The mean example count is 2.5, and the denominator assumes 4.
    assert step @ mean / (mean @ mean) == pytest.approx(2.5 / 4, rel=0.05)


def test_inconsistent_descriptor_is_refused():
    descriptor = SecureJob().sum_deltas([]).descriptor
    for changes in {"bits": 8}, {"value_count": 64}, {"plan": "{}"}, {"plan": "["}:
        with pytest.raises(MaskingError, match="plan"):
            decode_parameters(structs.replace(descriptor, **changes))


def test_budget_knows_the_masked_size_and_samples_no_rows():
    config = convert_job_config({"secure_aggregation": {}})
    content = tensors.encode_tensors({"w": np.zeros(2**21, np.float32)})
    assert estimate_transfer_sizes(config, content)[1] == pytest.approx(3 * 2**20, rel=0.01)
    assert config.row_fraction_limit == 1


def test_table_is_fixed_at_creation():
    plain, secure = convert_job_config({}), convert_job_config({"secure_aggregation": {}})
    assert "secure_aggregation" in find_forbidden_change(secure, plain)
    assert "secure_aggregation" in find_forbidden_change(plain, secure)


def test_unequal_weights_do_not_isolate_a_device(monkeypatch):
    parameters = create_parameters(4096, scale=1000.0, clip_norm=1000.0, max_weight=2**42)
    generator = np.random.default_rng(0)
    deltas = generator.standard_normal((150, 4096), np.float32)
    weights = [1] + [2**42] * 149
    assert HolderPolicy().find_slice_violation(sum_weights(weights)) is None

    def compute_correlation():
        bodies = [
            encode_vector(parameters, 0 * delta, delta, 0, weight, {}, generator).body
            for delta, weight in zip(deltas, weights, strict=True)
        ]
        words = sum(bodies).astype(np.int16).astype(np.int64)
        return np.corrcoef(rotation.unrotate_words(words, 1), deltas[0])[0, 1]

    assert abs(compute_correlation()) < 0.06
    monkeypatch.setattr(encoding, "MAX_WORD_RMS", math.inf)
    assert compute_correlation() > 0.999


def test_crafted_weights_do_not_isolate_a_device_in_the_exact_sum(monkeypatch):
    exact = ExactValues(((0, 4096),), 128.0)
    parameters = create_parameters(4096, max_weight=2**31, exact=exact)
    generator, base = np.random.default_rng(0), np.ones(4096, np.float32)
    deltas = base + generator.uniform(0, 0.5, (150, 4096)).astype(np.float32) - base
    weights = [1] + [2**24] * 149

    def compute_correlation():
        tails = [
            encode_vector(parameters, base, delta, 0, weight, {}, generator).tail
            for delta, weight in zip(deltas, weights, strict=True)
        ]
        total = decode_limbs(sum(tails)[-2 * 4096 :]) * 2**31 * 128
        # Each other device adds a multiple of 2**24 times the precision of its base, 2**-23.
        return np.corrcoef(total % 2, deltas[0])[0, 1]

    assert abs(compute_correlation()) < 0.06
    heavier = structs.replace(parameters, max_weight=2**33)
    with pytest.raises(MaskingError, match="max_weight"):
        encode_vector(heavier, base, deltas[0], 0, 1, {}, generator)
    monkeypatch.setattr(encoding, "_DITHER_FRACTION", 0)
    assert compute_correlation() > 0.999
