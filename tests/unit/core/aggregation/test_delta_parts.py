"""Controls and statistics change neither the verdict on an update nor the trained tensors' step."""

import numpy as np
import pytest
from msgspec import structs
from safetensors.numpy import load, save

from rookfl.aggregator.uploads.parser import UpdateParser
from rookfl.core.aggregation.accumulator import Accumulator, NonFiniteUpdateError
from rookfl.core.aggregation.delta_parts import omit_averaged_values
from rookfl.core.aggregation.kernels import wrap_vector
from rookfl.core.aggregation.outliers import (
    create_base_vector,
    create_outlier_rule,
    digest_training,
)
from rookfl.core.aggregation.planning import create_plan
from rookfl.core.aggregation.tensor_scales import add_tensor_rules, count_sum_values
from rookfl.core.config import JobConfig
from rookfl.core.legacy.selection import select_arithmetic
from rookfl.core.records.manifest import RoundPlan, decode_manifest
from rookfl.core.records.outliers import OutlierLimits
from rookfl.core.tensor_roles import decode_model
from rookfl.core.versions import publication
from rookfl.core.versions.verification import verify_version
from rookfl.protocol.encodings import decode_quantized, encode_quantized
from rookfl.protocol.job_config import convert_job_config
from rookfl.tensors import get_schema
from tests.unit.core.aggregation.delta_parts import (
    DEVICE_COUNT,
    MODEL,
    SHAPE,
    create_delta,
    draw_gradients,
)
from tests.unit.core.aggregation.in_process_job import SECURE, InProcessJob
from tests.unit.core.builders import STRATUM

ADAPTIVE = {"optimizer": {"kind": "adaptive"}}


class PlainJob:
    def __init__(self, **settings):
        table = {"cohort_size": DEVICE_COUNT, "quorum": 10, "optimizer": {"kind": "average"}}
        self.config = convert_job_config(table | {"control_variates": True} | settings)
        self.set_latest(publication.create_initial_version("job", self.config, MODEL))

    def set_latest(self, latest):
        self.latest, self.content = latest, latest.blobs[latest.record.model_digest]
        self.manifest = decode_manifest(latest.blobs[latest.record.manifest_digest])
        self.model = load(self.content)

    def publish_bodies(self, bodies):
        """Return the change of each tensor and the causes of the rejections, after verification."""
        config, parent, schema = self.config, self.latest, get_schema(self.model)
        base, roles = decode_model(config, self.content)
        plan = create_plan(config, self.manifest.learning_state, {STRATUM: DEVICE_COUNT})
        plan = add_tensor_rules(plan, config, base, roles)
        total = Accumulator(count_sum_values(plan, schema), create_base_vector(plan, base))
        parser = UpdateParser(schema, plan.tensor_scales, accepts_samples=True)
        for index, body in enumerate(bodies):
            fields = {"pseudonym": f"{index:032x}", "update_id": "", "stratum": STRATUM}
            delta = parser.parse_update(memoryview(body))
            total.queue_update(delta, config, plan, example_count=1, **fields)
        total.flush_updates()
        inputs = {"round_id": parent.record.round_id + 1, "config": config, "plan": plan}
        inputs |= {"entries": total.entries.values(), "outliers": total.outliers.values()}
        self.set_latest(
            select_arithmetic(self.config).derive_version(
                parent.record, parent.blobs, total=total.total, **inputs
            )
        )
        blobs = parent.blobs | self.latest.blobs
        assert verify_version(self.latest.record, parent.record, blobs).is_rederived
        changes = {name: self.model[name] - base[name] for name in base}
        return changes, [entry.cause for entry in self.manifest.outliers]

    def publish_deltas(self, deltas):
        return self.publish_bodies(map(save, deltas))


def compute_relative_error(values, expected):
    return np.linalg.norm(values - expected) / np.linalg.norm(expected)


@pytest.mark.parametrize("control_count", [0, 2, 8, 56, 64])
def test_trained_tensors_get_the_same_steps_whichever_devices_send_controls(control_count):
    job, plain_job = PlainJob(**ADAPTIVE), PlainJob(control_variates=False, **ADAPTIVE)
    for seed in range(3):
        (changes, causes), (expected, _) = (
            item.publish_deltas(
                create_delta(item.model, gradient, index < control_count)
                for index, gradient in enumerate(draw_gradients(seed))
            )
            for item in (job, plain_job)
        )
        assert causes == []
        assert compute_relative_error(changes["w"], expected["w"]) < 1e-3


@pytest.mark.parametrize(
    ("encoding", "row_fraction"), [("float32", 1), ("int8", 1), ("int8", 0.5)], ids=str
)
def test_controls_get_the_mean_of_the_uploaded_values(encoding, row_fraction):
    job, generator = PlainJob(min_row_fraction=0.25), np.random.default_rng(0)
    for seed in range(3):
        deltas = [create_delta(job.model, gradient) for gradient in draw_gradients(seed)]
        bodies = [encode_quantized(d, encoding, (), generator, row_fraction) for d in deltas]
        changes, _ = job.publish_bodies(bodies)
        decoded = list(map(decode_quantized, bodies))
        for name, change in changes.items():
            expected = np.mean([delta[name] for delta in decoded], 0)
            assert compute_relative_error(change, expected) < 0.05


def test_faulty_controls_are_clipped_or_refused():
    job, name = PlainJob(), "rookfl.control/w"
    job.publish_deltas(create_delta(job.model, gradient) for gradient in draw_gradients(0))
    deltas = [create_delta(job.model, gradient) for gradient in draw_gradients(1)]
    max_norm = max(np.linalg.norm(delta[name]) for delta in deltas)
    expected = np.mean([delta[name] for delta in deltas], 0)
    deltas[0][name] = np.full(SHAPE, 1e30, np.float32)
    changes, _ = job.publish_deltas(deltas)
    assert np.linalg.norm(changes[name] - expected) < 3 * max_norm / DEVICE_COUNT
    deltas[0][name][0, 0] = np.nan
    with pytest.raises(NonFiniteUpdateError):
        job.publish_deltas(deltas)


def test_noise_without_controls_is_rejected():
    job = PlainJob()
    job.publish_deltas(create_delta(job.model, gradient) for gradient in draw_gradients(0))
    deltas = [create_delta(job.model, gradient) for gradient in draw_gradients(1)]
    noise = np.random.default_rng(0).normal(0, 0.01, SHAPE).astype(np.float32)
    deltas[0] = create_delta(job.model, noise, has_controls=False)
    assert job.publish_deltas(deltas)[1] == ["density"]


@pytest.mark.parametrize("settings", [{}, SECURE], ids=["plain", "secure"])
@pytest.mark.parametrize("extra", ["controls", "statistics"])
def test_first_step_has_the_size_that_the_trained_deltas_justify(extra, settings):
    def measure_step(extra):
        model = MODEL | ({"bn.running_mean": np.zeros(64, np.float32)} if extra else {})
        options = ADAPTIVE | settings | {"control_variates": extra == "controls"}
        job = InProcessJob(model, DEVICE_COUNT, **options)
        # The optimizer limits the norm to what the mean delta would be as pure sampling noise.
        gradients = draw_gradients(0) + draw_gradients(1)[0]
        deltas = [create_delta(job.model, gradient) for gradient in gradients]
        for delta in deltas if extra == "statistics" else ():
            delta["bn.running_mean"] += 0.05
        job.publish_round(deltas, [1] * DEVICE_COUNT)
        return np.linalg.norm(job.model["w"] - MODEL["w"])

    # A secure round can only estimate the trained tensors' part of the norm.
    assert measure_step(extra) / measure_step(None) == pytest.approx(
        1, abs=0.25 if settings else 0.01
    )


def publish_secure_round(job, control_count, rate):
    """Return the relative errors of a trained tensor's step and of its control's."""
    base, gradients = job.model, enumerate(draw_gradients(0))
    deltas = [create_delta(base, item, index < control_count, rate) for index, item in gradients]
    job.publish_round(deltas, [1] * DEVICE_COUNT)
    return [
        compute_relative_error(job.model[key] - base[key], np.mean([d[key] for d in deltas], 0))
        for key in ("w", "rookfl.control/w")
    ]


@pytest.mark.parametrize("rate", [0.01, 1])
@pytest.mark.parametrize("control_count", [8, 56])
def test_secure_job_averages_devices_with_and_without_controls(control_count, rate):
    job = InProcessJob(MODEL, DEVICE_COUNT, control_variates=True, **SECURE)
    for _ in range(3):
        assert max(publish_secure_round(job, control_count, rate)) < 0.25


def create_secure_job():
    """Its model starts at zero, so that float32 resolves tiny steps."""
    model = {name: np.zeros_like(tensor) for name, tensor in MODEL.items()}
    return InProcessJob(model, DEVICE_COUNT, control_variates=True, **SECURE)


@pytest.mark.parametrize("rate", [1e-3, 2e-5, 1e-7])
@pytest.mark.parametrize("control_count", [2, 8, 56])
def test_secure_job_with_a_tiny_local_rate_counts_devices_with_controls(control_count, rate):
    job = create_secure_job()
    for _ in range(3):
        assert publish_secure_round(job, control_count, rate)[0] < 0.05


@pytest.mark.parametrize(("rate", "round_count"), [(1e-3, 2), (2e-5, 4), (1e-7, 8)])
def test_secure_controls_reach_the_mean_gradient_with_a_tiny_local_rate(rate, round_count):
    job = create_secure_job()
    for _ in range(round_count):
        publish_secure_round(job, DEVICE_COUNT, rate)
    assert compute_relative_error(job.model["rookfl.control/w"], draw_gradients(0).mean(0)) < 0.01


@pytest.mark.parametrize(("rate", "is_upgraded"), [(2e-4, False), (2e-5, False), (0.02, True)])
@pytest.mark.parametrize("control_count", [20, 32, 40])
def test_controls_of_some_apps_do_not_amplify_a_normalized_secure_step(
    rate, is_upgraded, control_count
):
    job = create_secure_job()
    if is_upgraded:
        job.config = structs.replace(job.config, initial_format_version=4)
    assert publish_secure_round(job, control_count, rate)[0] < 0.125
    assert job.manifest.plan.is_normalized


@pytest.mark.parametrize("rate", [0.2, 2e-3, 2e-5])
@pytest.mark.parametrize("has_controls", [False, True])
def test_spread_norms_do_not_shorten_a_step_if_all_or_no_apps_send_controls(rate, has_controls):
    job = create_secure_job()
    factors = np.geomspace(1, 10, DEVICE_COUNT, dtype=np.float32)
    gradients = np.multiply.outer(factors, draw_gradients(0)[0])
    deltas = [create_delta(job.model, gradient, has_controls, rate) for gradient in gradients]
    job.publish_round(deltas, [1] * DEVICE_COUNT)
    assert compute_relative_error(job.model["w"], -rate * np.mean(gradients, axis=0)) < 0.05


def test_unequal_step_counts_do_not_shorten_a_secure_step_if_all_apps_send_controls():
    job, gradient = create_secure_job(), draw_gradients(0)[0]
    rates = [0.16] * 20 + [0.01] * (DEVICE_COUNT - 20)
    job.publish_round([create_delta(job.model, gradient, rate=x) for x in rates], [1] * len(rates))
    assert compute_relative_error(job.model["w"], -np.mean(rates) * gradient) < 0.125


def test_secure_job_bounds_or_refuses_faulty_controls_and_gradients():
    job = InProcessJob(MODEL, DEVICE_COUNT, control_variates=True, quorum=DEVICE_COUNT, **SECURE)
    for _ in range(3):
        publish_secure_round(job, DEVICE_COUNT, 2e-5)
    name, base, gradients = "rookfl.control/w", job.model, draw_gradients(1)
    first, *others = (create_delta(base, gradient, rate=2e-5) for gradient in gradients)
    diverged = create_delta(base, 1000 * gradients[0], rate=2e-5)
    for delta in (diverged, first | {name: np.full(SHAPE, np.nan, np.float32)}):
        with pytest.raises(publication.InvalidRoundError, match="63 updates arrived"):
            job.publish_round([delta, *others], [1] * DEVICE_COUNT)
    first[name] = np.full(SHAPE, 1e30, np.float32)
    job.publish_round([first, *others], [1] * DEVICE_COUNT)
    assert np.linalg.norm(job.model[name]) < 2 * np.linalg.norm(gradients[0])


def test_limits_that_include_the_controls_do_not_apply_after_an_upgrade():
    """Format 4 stored the digest of a job without controls."""
    config = PlainJob().config
    limits = OutlierLimits(1.0, 0.1, 0.0, digest_training(config))
    assert create_outlier_rule(config, limits, DEVICE_COUNT, "none").limits
    digest = digest_training(structs.replace(config, control_variates=False))
    limits = structs.replace(limits, training_digest=digest)
    assert not create_outlier_rule(config, limits, DEVICE_COUNT, "none").limits


@pytest.mark.parametrize(("initial_format_version", "is_omitted"), [(4, False), (5, True)])
def test_upgraded_job_keeps_the_density_of_its_stored_limits(initial_format_version, is_omitted):
    config = JobConfig(initial_format_version=initial_format_version)
    plan = RoundPlan(1.0, 1.0, {}, averaged_spans=((0, 500),))
    delta = wrap_vector(np.ones(1000, np.float32))
    assert bool(omit_averaged_values(config, plan, delta, 0)) == is_omitted
