"""Honest devices whose deltas are far larger than the others' keep their weight."""

import math

import numpy as np
import pytest
from msgspec import structs

from rookfl.core.aggregation.precision import list_precision_warnings
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.unit.core.aggregation.in_process_job import SECURE, InProcessJob
from tests.unit.core.aggregation.test_outliers import HONEST_DELTAS, MAX_HONEST_NORM, Job

FEATURE_COUNT, EXAMPLE_COUNT = 32, 64
# A secure round knows a norm only to within an eighth.
MAX_ERROR = 0.15
plain_and_secure = pytest.mark.parametrize("settings", [{}, SECURE], ids=["plain", "secure"])


def create_job(device_count, **settings):
    return InProcessJob({"w": np.zeros(FEATURE_COUNT + 1, np.float32)}, device_count, **settings)


def publish_minority_round(job, generator, minority_count, majority_norm, name="w"):
    """Return the step's error, over the part of the mean that the minority's norms of 1 give."""
    count, base = job.config.cohort_size, job.model[name]
    deltas = generator.normal(1, 1, (count, base.size))
    deltas[:minority_count] = -1
    deltas /= np.linalg.norm(deltas, axis=1, keepdims=True)
    deltas[minority_count:] *= (
        majority_norm * generator.lognormal(0, 0.3, (count, 1))[minority_count:]
    )
    others = {key: np.zeros_like(tensor) + 1e-3 for key, tensor in job.model.items()}
    job.publish_round([others | {name: np.float32(delta)} for delta in deltas], [8] * count)
    assert not list_precision_warnings(job.manifest)
    error = np.linalg.norm(job.model[name] - base - deltas.mean(axis=0))
    return error * count / max(1, minority_count)


@plain_and_secure
@pytest.mark.parametrize("seed", range(12))
def test_minority_counts_in_full_until_it_balances_the_majority(seed, settings):
    generator = np.random.default_rng(seed)
    share = (0.002, 0.1)[seed] if seed < 2 else 0.002 * 50 ** generator.random()
    minority_count = math.ceil(share * generator.integers(20, 300))
    job = create_job(round(minority_count / share), **settings)
    # The first round is normalized.
    publish_minority_round(job, generator, minority_count, 0.3)
    for majority_norm in [*np.geomspace(0.2, share, 4), share]:
        assert publish_minority_round(job, generator, minority_count, majority_norm) < MAX_ERROR
    # A round without the minority lowers the clip norm only a little.
    publish_minority_round(job, generator, 0, share)
    assert publish_minority_round(job, generator, minority_count, share) < 0.4


@plain_and_secure
@pytest.mark.parametrize("restart", ["rollback", "training"])
def test_minority_is_not_rejected_after_the_limits_restart(restart, settings):
    job, generator = create_job(200, **settings), np.random.default_rng(0)
    for majority_norm in 0.3, 0.01:
        publish_minority_round(job, generator, 2, majority_norm)
    if restart == "rollback":
        job.roll_back()
    else:
        job.config = structs.replace(job.config, training={"learning_rate": 0.2})
    publish_minority_round(job, generator, 2, 0.01)
    assert publish_minority_round(job, generator, 2, 0.01) < MAX_ERROR


def test_controls_of_a_minority_count_in_full():
    job, generator = create_job(100, control_variates=True), np.random.default_rng(0)
    errors = [publish_minority_round(job, generator, 5, 0.05, "rookfl.control/w") for _ in "12"]
    assert errors[-1] < 0.01


@plain_and_secure
def test_without_the_outlier_rule_a_minority_of_any_size_counts_from_the_start(settings):
    job = create_job(500, reject_outliers=False, **settings)
    errors = [publish_minority_round(job, np.random.default_rng(n), 1, 0.002) for n in range(2)]
    assert errors[-1] < MAX_ERROR


@mark_known_bug("tiny-minority-of-trained-model-is-rejected")
@pytest.mark.parametrize("minority_count", [1, 38], ids=["at_the_optimum", "new_class"])
def test_minority_that_exceeds_the_first_norm_limit_is_counted(minority_count):
    job, deltas = Job(cohort_size=190), [delta / 100 for delta in 5 * HONEST_DELTAS]
    # One such delta balances the others, as at a trained model's optimum.
    deltas[:minority_count] = minority_count * [-np.sum(deltas[1:], axis=0)]
    job.run_attempt(deltas)
    causes = job.run_attempt(deltas)
    with expect_bug():
        assert not causes


def test_rollback_to_version_0_discards_the_first_norm_limit():
    job = Job()
    job.run_attempt([1000 * delta for delta in HONEST_DELTAS])
    job.roll_back(job.initial)
    job.run_attempt(HONEST_DELTAS)
    assert job.run_attempt([*HONEST_DELTAS, 100 * HONEST_DELTAS[0]]) == {"norm": 1}


@pytest.mark.parametrize(
    ("broken_count", "factor", "reject_outliers"),
    [(1, 1e6, False), (2, 1e3, False), (2, 40, True), (8, 15, True), (8, 40, True)],
)
def test_broken_devices_add_a_bounded_part_to_the_mean(broken_count, factor, reject_outliers):
    job = Job(reject_outliers=reject_outliers)
    job.run_attempt(HONEST_DELTAS)
    deltas = HONEST_DELTAS[broken_count:] + broken_count * [factor * HONEST_DELTAS[0]]
    # In their first round, nothing has raised the clip norm.
    for max_ratio in 1, 3, 3:
        base = job.values
        job.run_attempt(deltas)
        assert np.linalg.norm(job.values - base) < max_ratio * MAX_HONEST_NORM


def test_accepted_part_of_a_broken_build_does_not_raise_the_clip_norm_to_the_limit():
    job = Job(cohort_size=200)
    deltas = 5 * HONEST_DELTAS + [factor * HONEST_DELTAS[0] for factor in [45] + 9 * [100]]
    for _ in range(3):
        job.run_attempt(deltas)
        assert job.manifest.learning_state.norm_bounds.clip_margin < 12 * MAX_HONEST_NORM


def test_clip_norm_covers_a_minority_while_a_broken_build_is_rejected():
    job, deltas = Job(quorum=10), [*HONEST_DELTAS[:20], -10 * HONEST_DELTAS[0]]
    job.run_attempt(deltas)
    for _ in range(8):
        assert job.run_attempt(deltas + 10 * [1000 * HONEST_DELTAS[0]]) == {"norm": 10}
        assert job.manifest.plan.clip_norm > 0.95 * np.linalg.norm(deltas[-1])


def train_rare_class(share, cohort_size, round_count, is_pretrained, **settings):
    """Return the balanced accuracy of a logistic regression, less that of centralized training."""
    generator = np.random.default_rng(1)
    direction = np.append(np.full(FEATURE_COUNT, 4 / math.sqrt(FEATURE_COUNT)), 0)

    def draw_features(labels):
        features = generator.normal(size=(*labels.shape, FEATURE_COUNT + 1))
        features[..., -1] = 1
        return features + labels[..., None] * direction

    test_labels = np.arange(10_000) % 2
    test_features = draw_features(test_labels)
    # The best classifier for two Gaussians. Half of a minority device's examples are positive.
    best = direction.copy()
    best[-1] = math.log(share / (2 - share)) - direction @ direction / 2
    model = {"w": np.float32(is_pretrained * best)}
    job, accuracies = InProcessJob(model, cohort_size, **settings), []
    for _ in range(round_count):
        labels = np.outer(generator.random(cohort_size) < share, np.arange(EXAMPLE_COUNT) % 2)
        features = draw_features(labels)
        errors = labels - (1 + np.tanh(features @ job.model["w"] / 2)) / 2
        deltas = np.float32(0.4 * np.mean(errors[..., None] * features, axis=1))
        job.publish_round([{"w": delta} for delta in deltas], [EXAMPLE_COUNT] * cohort_size)
        accuracies.append(np.mean((test_features @ job.model["w"] > 0) == test_labels))
    return 100 * (np.mean(accuracies[-5:]) - np.mean((test_features @ best > 0) == test_labels))


@plain_and_secure
def test_default_job_keeps_a_rare_class(settings):
    assert train_rare_class(0.05, 120, 40, True, optimizer={}, **settings) > -1


@plain_and_secure
@pytest.mark.parametrize("share", [0.02, 0.1])
def test_default_job_learns_a_rare_class_as_one_without_clipping_does(share, settings):
    arguments, unclipped = (share, 300, 40, False), {"adaptive_clipping": False}
    expected = train_rare_class(*arguments, optimizer={}, reject_outliers=False, **unclipped)
    assert train_rare_class(*arguments, optimizer={}, **settings) > expected - 1.5 > -15


@mark_known_bug("class-of-few-rounds-is-lost")
def test_default_job_keeps_a_class_that_most_rounds_lack():
    arguments, settings = (0.005, 60, 40, True), {"reject_outliers": False}
    assert train_rare_class(*arguments, adaptive_clipping=False, **settings) > -3
    gap = train_rare_class(*arguments, optimizer={}, **settings)
    with expect_bug():
        assert gap > -3


@pytest.mark.parametrize("broken_count", [12, 24])
def test_broken_build_below_the_first_norm_limit_sets_no_clip_norm(broken_count):
    job, deltas = Job(), [0.01 * delta for delta in HONEST_DELTAS]
    job.run_attempt(HONEST_DELTAS)
    job.run_attempt(deltas)
    clip_norms = []
    for _ in range(4):
        job.run_attempt(deltas[broken_count:] + HONEST_DELTAS[:broken_count])
        clip_norms.append(job.manifest.plan.clip_norm)
    assert clip_norms == sorted(clip_norms, reverse=True)


def test_lower_rate_lowers_the_minimum_of_the_norm_limit():
    job, deltas = Job(), [0.1 * delta for delta in HONEST_DELTAS]
    job.run_attempt(HONEST_DELTAS)
    job.config = structs.replace(job.config, training={"learning_rate": 0.01})
    job.run_attempt(deltas)
    assert job.run_attempt([*deltas, 100 * deltas[0]]) == {"norm": 1}


def test_higher_rate_raises_the_minimum_of_the_norm_limit():
    job, deltas = Job(), [HONEST_DELTAS[0], *(0.01 * delta for delta in HONEST_DELTAS)]
    job.run_attempt([0.2 * delta for delta in HONEST_DELTAS])
    assert not job.run_attempt(deltas)
    job.config = structs.replace(job.config, training={"learning_rate": 10.0})
    assert [job.run_attempt([10 * delta for delta in deltas]) for _ in range(2)] == [{}, {}]


def test_fault_in_the_first_round_does_not_set_the_minimum_of_the_norm_limit():
    job, deltas = Job(), [delta / 100 for delta in HONEST_DELTAS]
    job.run_attempt(deltas[:20] + HONEST_DELTAS[20:])
    job.run_attempt(deltas)
    assert job.run_attempt([*deltas, HONEST_DELTAS[0]]) == {"norm": 1}
