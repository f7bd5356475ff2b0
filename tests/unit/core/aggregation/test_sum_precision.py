"""Published steps against a float64 weighted mean, in plain and secure rounds."""

import numpy as np
import pytest
from msgspec import structs

from rookfl.core.aggregation.precision import (
    find_precision_violation,
    list_precision_warnings,
)
from rookfl.core.optimizers.rate_control import is_chance_level
from rookfl.core.rounds.blocking import JobBlockedError
from rookfl.core.versions import publication
from rookfl.protocol.job_config import convert_job_config
from rookfl.tensors import decode_tensors
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.unit.core.aggregation.in_process_job import SECURE, SECURE_AVERAGE, InProcessJob

AVERAGED_NAMES = "bn.running_mean", "bn.running_var", "rotary.inv_freq", "token_count"


def compute_clipped_mean(deltas, weights, scales, clip_norm):
    deltas = [{name: values.astype(float) for name, values in d.items()} for d in deltas]
    norms = [np.sqrt(sum(((d[n] * scales.get(n, 1)) ** 2).sum() for n in d)) for d in deltas]
    factors = np.minimum(1, clip_norm / np.array(norms)) * weights / np.sum(weights)
    return {n: sum(f * d[n] for f, d in zip(factors, deltas, strict=True)) for n in deltas[0]}


def create_model(generator):
    shape = [(4, 300), (300, 4), (40, 40), (2,)][generator.integers(4)]
    variances = 10.0 ** generator.uniform(*sorted(generator.uniform(-6, 10, 2)), 32)
    model = {
        "weight": generator.normal(0, 10.0 ** generator.uniform(-4, 0), shape),
        "bn.running_mean": generator.normal(0, np.sqrt(variances)),
        "bn.running_var": variances,
        "rotary.inv_freq": np.geomspace(1, 1e-5, 16),
    }
    model = {name: values.astype(np.float32) for name, values in model.items()}
    return model | {"token_count": np.zeros(1, np.int64)}


def create_delta(generator, model, deviation):
    variances = model["bn.running_var"]
    delta = {
        "weight": generator.laplace(0, deviation * generator.uniform(1, 9), model["weight"].shape),
        "bn.running_mean": generator.normal(0, 0.1 * np.sqrt(variances)),
        "bn.running_var": variances * generator.uniform(-0.1, 0.1, variances.shape),
        "rotary.inv_freq": np.zeros(16),
        "token_count": generator.integers(1, 10**6, 1),
    }
    return {name: values.astype(np.float32) for name, values in delta.items()}


@pytest.mark.parametrize("settings", [{}, SECURE], ids=["plain", "secure"])
@pytest.mark.parametrize("seed", range(25))
def test_each_tensor_gets_the_weighted_mean(settings, seed):
    generator = np.random.default_rng(seed)
    device_count, deviation = int(generator.choice([6, 24, 60])), 10.0 ** generator.uniform(-3, -1)
    limit = int(generator.choice([1, 4, 50]))
    job = InProcessJob(create_model(generator), device_count, max_example_count=limit, **settings)
    for event in ["create", "none", "rollback", "none", "update", "none"]:
        if event == "rollback":
            job.roll_back()
        elif event == "update":
            job.config = structs.replace(job.config, max_example_count=2, training={"rate": 2})
        base, count = job.model, generator.integers(job.config.quorum, device_count + 1)
        deltas = [create_delta(generator, base, deviation) for _ in range(count)]
        example_counts = generator.integers(1, 30, count).tolist()
        plan = job.publish_round(deltas, example_counts)

        weights = np.minimum(example_counts, job.config.max_example_count)
        clip_norm = job.config.clip_norm if plan.is_normalized else plan.clip_norm
        mean = compute_clipped_mean(deltas, weights, plan.tensor_scales, clip_norm)
        counter_error = 2.0**-24 if plan.secure else 0
        for name in AVERAGED_NAMES:
            tolerance = (
                {"atol": 0.501, "rtol": counter_error} if name == "token_count" else {"rtol": 1e-5}
            )
            np.testing.assert_allclose(job.model[name], base[name] + mean[name], **tolerance)
        assert plan.is_normalized == (event != "none" and (device_count >= 20 or bool(settings)))
        if not plan.is_normalized:
            expected = base["weight"] + mean["weight"]
            error = np.linalg.norm(job.model["weight"] - expected)
            assert error < 0.01 * np.linalg.norm(mean["weight"]) + 1e-7 * np.linalg.norm(expected)


def test_upgraded_secure_job_averages_statistics_exactly():
    variances = np.geomspace(1e-6, 1e6, 64, dtype=np.float32)
    job = InProcessJob({"w": np.zeros(2, np.float32), "bn.running_var": variances}, 2, **SECURE)
    job.config = structs.replace(job.config, initial_format_version=4)
    job.publish_round([{"w": np.float32([1, 2]), "bn.running_var": variances / 8}] * 2, [1, 3])
    np.testing.assert_allclose(job.model["bn.running_var"], 1.125 * variances, rtol=1e-5)


def test_large_counter_does_not_clip_the_update():
    job = InProcessJob({"w": np.zeros(2, np.float32), "count": np.zeros(1, np.int64)}, 2)
    job.publish_round([{"w": np.float32([1, 2]), "count": np.float32([5e6])}] * 2, [1, 3])
    assert (job.model["w"].tolist(), job.model["count"].tolist()) == ([1, 2], [5_000_000])


@pytest.mark.parametrize("count", [2**23, 10**9, -(10**15)])
def test_secure_job_adds_the_mean_to_a_large_counter(count):
    job = InProcessJob({"w": np.zeros(2, np.float32), "count": np.full(8, count)}, 6, **SECURE)
    job.publish_round([{"w": np.float32([1, 2]), "count": np.full(8, 5, np.float32)}] * 6, [1] * 6)
    assert job.model["count"].tolist() == [count + 5] * 8


def test_outlier_of_a_normalized_round_does_not_corrupt_statistics():
    job = InProcessJob({"w": np.zeros(1, np.float32), "bn.running_var": np.float32([1])}, 24)
    sizes = [0.01] * 23 + [1e4]
    job.publish_round([dict.fromkeys(job.model, np.float32([x])) for x in sizes], [1] * 24)
    assert job.model["bn.running_var"] == 1


@pytest.mark.parametrize("residual", [2e-4, 1e-4, 5e-5])
def test_dropout_after_cancelling_deltas_does_not_overflow_a_secure_sum(residual):
    job = InProcessJob({"w": np.zeros(2, np.float32)}, 8, **SECURE)
    for mean in [*(max(8.0**-index, residual) for index in range(8))]:
        deltas = [{"w": np.float32([0.1 * ((-1) ** index + mean), 0])} for index in range(8)]
        job.publish_round(deltas, [4] * 8)
    base = job.model["w"]
    job.publish_round(deltas[:7], [4] * 7)
    assert job.model["w"] - base == pytest.approx([0.1 * (1 / 7 + residual), 0], abs=1e-5)


@pytest.mark.parametrize("settings", [{"clip_norm": 0.002}, {"max_example_count": 1000}])
def test_changed_setting_does_not_overflow_a_secure_sum(settings):
    job = InProcessJob({"w": np.zeros(1024, np.float32)}, 24, **SECURE, **settings)
    delta = np.random.default_rng(0).laplace(0, 0.01, 1024).astype(np.float32)
    for _ in range(3):
        job.publish_round([{"w": delta}] * 24, [5] * 24)
    job.config = structs.replace(job.config, clip_norm=100.0, max_example_count=4)
    base = job.model["w"]
    job.publish_round([{"w": delta}] * 24, [5] * 24)
    assert np.linalg.norm(job.model["w"] - base - delta) < 1e-3 * np.linalg.norm(delta)


def check_mean_step(job, norms, example_count):
    generator, base = np.random.default_rng(job.manifest.round_id), job.model["w"]
    values = generator.laplace(size=base.size) + generator.laplace(size=(len(norms), base.size))
    values *= (norms / np.linalg.norm(values, axis=1))[:, None]
    deltas = [{"w": row} for row in values.astype(np.float32)]
    plan, mean = job.publish_round(deltas, [example_count] * len(norms)), values.mean(axis=0)
    assert np.linalg.norm(job.model["w"] - base - mean) < 0.01 * np.linalg.norm(mean)
    return plan


def create_average_job(device_count=24, **settings):
    model = {"w": np.zeros(1024, np.float32)}
    return InProcessJob(model, device_count, **SECURE_AVERAGE | settings)


@pytest.mark.parametrize("max_example_count", [1000, 10_000])
def test_fixed_clip_norm_far_above_the_norms_is_refused_until_it_is_lowered(max_example_count):
    job = create_average_job(100, quorum=50, max_example_count=max_example_count)
    reason = find_precision_violation(job.config)
    assert "set adaptive_clipping = true" in reason
    # A stored job has not passed that check.
    with pytest.raises(JobBlockedError, match="lower clip_norm to"):
        check_mean_step(job, np.full(100, 0.1), 1)
    job.config = structs.replace(job.config, clip_norm=float(reason.split()[-1]))
    assert find_precision_violation(job.config) is None
    check_mean_step(job, np.full(100, 0.1), 1)


def test_job_is_blocked_before_a_fixed_clip_norm_becomes_too_coarse():
    job, blocked_count = create_average_job(clip_norm=2.0), 0
    for index in range(14):
        norms = np.full(24, 2.0**-index)
        try:
            check_mean_step(job, norms, 2)
        except JobBlockedError as error:
            job.config = structs.replace(job.config, clip_norm=float(str(error).split()[-1]))
            blocked_count += 1
            check_mean_step(job, norms, 2)
    assert blocked_count >= 2


@pytest.mark.parametrize("slice_count", [1, 2])
@pytest.mark.parametrize("norm", np.geomspace(1e-7, 0.1, 13))
@pytest.mark.parametrize(
    ("is_adaptive", "earlier_count"), [(False, 0), (False, 1), (True, 2)], ids=str
)
def test_version_with_an_error_over_one_percent_has_a_warning(
    is_adaptive, earlier_count, norm, slice_count
):
    settings = {"adaptive_clipping": is_adaptive, "max_example_count": 8, "clip_norm": 50.0}
    job = create_average_job(**settings, secure_aggregation={"slice_count": slice_count})
    values = np.random.default_rng(0).laplace(size=1024)
    values /= np.linalg.norm(values)
    for sign in [1, -1][:earlier_count]:
        job.publish_round([{"w": np.float32(sign * values)}] * 24, [1] * 24)
        assert not list_precision_warnings(job.manifest)
    base = job.model["w"]

    job.publish_round([{"w": np.float32(norm * values)}] * 24, [1] * 24)

    error = np.linalg.norm(job.model["w"] - base - norm * values) / norm
    assert error > 0.003 if list_precision_warnings(job.manifest) else error < 0.01


@pytest.mark.parametrize("device_count", [3, 24])
@pytest.mark.parametrize("norm", [1e-5, 1e-3, 10])
def test_adaptive_clip_norm_resolves_a_round_without_measured_norms(device_count, norm):
    job = create_average_job(device_count, adaptive_clipping=True)
    assert check_mean_step(job, np.full(device_count, norm), 1).is_normalized
    assert not check_mean_step(job, np.full(device_count, norm / 2), 1).is_normalized
    job.config = structs.replace(job.config, training={"learning_rate": 0.001})
    assert check_mean_step(job, np.full(device_count, norm / 100), 1).is_normalized
    job.roll_back()
    assert check_mean_step(job, np.full(device_count, norm), 1).is_normalized


@pytest.mark.parametrize("seed", range(40))
def test_accepted_settings_publish_every_sum_within_the_error_bound(seed):
    generator = np.random.default_rng(seed)
    count, sigma = int(generator.choice([6, 24, 100])), generator.choice([0.5, 1.5, 3])
    while True:
        job = create_average_job(
            count,
            adaptive_clipping=bool(generator.integers(2)),
            max_example_count=int(generator.choice([4, 64, 1000, 10_000])),
            clip_norm=float(generator.choice([0.01, 1, 100])),
        )
        if not find_precision_violation(job.config):
            break
    for index in range(4):
        norms = 0.001 * generator.lognormal(0, sigma, generator.integers(count // 2, count))
        values = generator.laplace(size=(norms.size, 1024))
        deltas = [
            {"w": np.float32(x * n / np.linalg.norm(x))} for x, n in zip(values, norms, strict=True)
        ]
        base, measured_norm = job.model["w"], job.manifest.learning_state.clip_norm
        try:
            plan = job.publish_round(deltas, [1] * norms.size)
        except JobBlockedError:
            assert index > 0
            assert not job.config.adaptive_clipping
            return
        if not plan.is_normalized:
            mean = compute_clipped_mean(deltas, np.ones(norms.size), {}, plan.clip_norm)["w"]
            norm = min(plan.clip_norm, measured_norm if index else 0.1)
            assert np.linalg.norm(job.model["w"] - base - mean) < 0.01 * norm


@pytest.mark.parametrize("cohort_size", [1, 2, 19, 600, 6000, 65_536])
@pytest.mark.parametrize("privacy", [None, {"epsilon": 5, "delta": 1e-8, "min_separation": 1}])
def test_default_secure_settings_are_accepted(cohort_size, privacy):
    table = {"cohort_size": cohort_size, **SECURE} | ({"privacy": privacy} if privacy else {})
    assert find_precision_violation(convert_job_config(table)) is None


@pytest.mark.parametrize("settings", [{}, {"adaptive_clipping": False}, SECURE], ids=str)
def test_example_count_limit_that_erases_deltas_is_a_violation(settings):
    config = convert_job_config({"correct_dropout": False, "max_example_count": 500, **settings})
    assert find_precision_violation(config) is None
    reason = find_precision_violation(structs.replace(config, max_example_count=10**8))
    assert "max_example_count" in reason


@pytest.mark.parametrize("has_rollback", [False, True])
@pytest.mark.parametrize("device_count", [10, 24])
@pytest.mark.parametrize(("accuracy", "loss"), [(0.002, 6.2), (1e-5, 11.5), (0, 9.0), (0.3, 3.0)])
def test_secure_job_detects_an_untrained_start(has_rollback, device_count, accuracy, loss):
    values = np.random.default_rng(0).normal(0, 0.3, (1 + device_count, 100, 16)).astype("f4")
    settings = SECURE | {"optimizer": {"kind": "adaptive"}, "max_example_count": 50}
    job = InProcessJob({"w": values[0]}, device_count, **settings)
    if has_rollback:
        job.roll_back()
    deltas = [{"w": 0.01 * item} for item in values[1:]]
    job.publish_round(deltas, [1] * device_count, {"accuracy": accuracy, "loss": loss})
    state = decode_tensors(job.latest.blobs[job.latest.record.optimizer_digest])
    assert is_chance_level({"accuracy": state["rate"][4], "loss": state["rate"][3]}) == (loss > 4)


def test_trained_tensor_that_resembles_a_mask_stays_trained():
    job = InProcessJob({"weight": np.zeros((1, 2), np.float32)}, 2, clip_norm=2.0**20)
    for _ in range(3):
        job.publish_round([{"weight": np.float32([[8, -16_384]])}] * 2, [1, 3])
    assert job.model["weight"].tolist() == [[3 * 8, 3 * -16_384]]


@pytest.mark.parametrize("norm", [1e-6, 1, 1.24, 500])
def test_normalized_secure_round_restores_the_step_length(norm):
    job = InProcessJob({"w": np.zeros(1, np.float32)}, 24, **SECURE)
    job.publish_round([{"w": np.float32([norm])}] * 24, [4] * 24)
    assert job.model["w"][0] == pytest.approx(min(norm, job.config.clip_norm), rel=1e-4)


def compare_normalized_steps(norms, example_counts):
    """Return a secure job's first step over a plain job's."""
    jobs = [InProcessJob({"w": np.zeros(1, np.float32)}, len(norms), **x) for x in (SECURE, {})]
    for job in jobs:
        deltas = [{"w": np.float32([norm])} for norm in norms]
        assert job.publish_round(deltas, example_counts).is_normalized
    return jobs[0].model["w"][0] / jobs[1].model["w"][0]


@pytest.mark.parametrize("seed", range(10))
def test_normalized_secure_step_is_the_plain_one_if_norms_grow_with_weights(seed):
    generator = np.random.default_rng(seed)
    counts = generator.integers(1, 5, generator.choice([24, 200]))
    norms = counts * generator.uniform(1, 1.5, counts.size) * 10 ** generator.uniform(-4, 1)
    norms[:2] = 0
    assert compare_normalized_steps(norms, counts.tolist()) == pytest.approx(1, abs=1e-4)


@pytest.mark.parametrize("faulty_norm", [5, 30, 1e6])
def test_heavy_faulty_device_does_not_set_a_normalized_secure_step(faulty_norm):
    ratio = compare_normalized_steps([*np.linspace(1, 1.25, 23), faulty_norm], [1] * 23 + [4])
    assert ratio == pytest.approx(1, abs=0.02)


@pytest.mark.parametrize("faulty_count", [2, 6, 12, 40])
@pytest.mark.parametrize("faulty_norm", [5, 11, 50])
@pytest.mark.parametrize(("example_count", "faulty_example_count"), [(1, 4), (4, 1)])
def test_faulty_devices_with_other_weights_do_not_change_a_normalized_secure_step(
    faulty_count, faulty_norm, example_count, faulty_example_count
):
    norms = [1.1] * 200 + [faulty_norm] * faulty_count
    counts = [example_count] * 200 + [faulty_example_count] * faulty_count
    # The middle of the ordinary norms' bin is 2.3% above them.
    assert compare_normalized_steps(norms, counts) == pytest.approx(1, abs=0.023)


@pytest.mark.parametrize("seed", range(30))
def test_sum_of_norms_never_makes_a_normalized_secure_step_less_precise(seed, monkeypatch):
    generator = np.random.default_rng(seed)
    counts, faulty_count = np.sort(generator.integers(1, 5, 60)), generator.integers(1, 9)
    counts = [counts, counts[::-1], generator.permutation(counts)][seed % 3]
    norms = generator.uniform(1, 1.3, 60) * counts ** generator.uniform(-0.4, 0.4)
    norms[:faulty_count] *= 10 ** generator.uniform(1, 2.5, faulty_count)
    norms[generator.integers(60, size=seed % 4)] = 0
    error = abs(compare_normalized_steps(norms, counts.tolist()) - 1)
    monkeypatch.setattr(publication, "compute_norm_correction", lambda *_: 1.0)
    assert error <= abs(compare_normalized_steps(norms, counts.tolist()) - 1) + 1e-4


def test_normalized_secure_round_with_equal_weights_subtracts_a_faulty_norm():
    assert compare_normalized_steps([1] * 23 + [1e6], [4] * 24) == pytest.approx(1, abs=1e-4)


@pytest.mark.parametrize("norm", np.geomspace(1, 2, 9))
def test_faulty_device_changes_a_normalized_secure_step_by_at_most_an_eighth(norm):
    ratio = compare_normalized_steps([norm] * 23 + [1e6], [1, 4, 2] * 8)
    assert ratio == pytest.approx(1, abs=0.1251)


@mark_known_bug("secure-sums-have-no-subgroups")
def test_normalized_secure_round_with_a_faulty_device_restores_the_step_length():
    ratio = compare_normalized_steps([1] * 23 + [1e6], [1, 4, 2] * 8)
    with expect_bug():
        assert ratio == pytest.approx(1, abs=0.01)
