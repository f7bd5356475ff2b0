"""The noise, the sensitivity bound, the accounting and the refusals of a private job."""

import itertools
import math
from statistics import NormalDist

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import structs

from rookfl import tensors
from rookfl.aggregator.uploads.parser import UpdateParser
from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.aggregation.planning import create_plan
from rookfl.core.aggregation.tensor_scales import add_tensor_rules
from rookfl.core.devices.selection import compute_pseudonym
from rookfl.core.privacy import accounting, correlation, mechanism, noise
from rookfl.core.privacy.plan import compute_max_contribution
from rookfl.core.records.manifest import (
    LearningState,
    StratumHistory,
    encode_manifest,
)
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.core.tensor_roles import decode_model
from rookfl.core.versions.publication import (
    InvalidRoundError,
    create_initial_version,
)
from rookfl.core.versions.verification import VerificationError, verify_version
from rookfl.protocol.job_config import convert_job_config
from rookfl.system.serialization.config_files import ConfigError
from tests.unit.core.privacy.publications import BUDGET, KEY, get_manifest, get_model, publish_round

SIZE = 20_000
MODEL = {"weight": np.zeros(SIZE, np.float32)}
property_settings = settings(max_examples=60)


def create_config(privacy=None, **changes):
    table = {"cohort_size": 4, "quorum": 2, "clip_norm": 3.0, "optimizer": {"kind": "average"}}
    return convert_job_config(table | {"privacy": BUDGET | (privacy or {})} | changes)


def publish_zeros(parent, device_ids):
    return publish_round(parent, dict.fromkeys(device_ids, (0, 1)))


def assert_chi_squared(counts, probabilities):
    expected = counts.sum() * np.asarray(probabilities)
    statistic, freedom = ((counts - expected) ** 2 / expected).sum(), len(counts) - 1
    assert statistic < freedom + 5 * math.sqrt(2 * freedom)


@pytest.mark.parametrize("deviation", [1, 2, 5])
def test_small_noise_has_the_discrete_gaussian_probabilities(deviation):
    samples = noise.sample_discrete_gaussian(KEY, deviation, 1_000_000)
    values, limit = np.arange(-40 * deviation, 40 * deviation + 1), 4 * deviation
    densities = np.exp(-((values / deviation) ** 2) / 2)
    probabilities = np.bincount(values.clip(-limit, limit) + limit, densities / densities.sum())
    assert_chi_squared(np.bincount(samples.clip(-limit, limit) + limit), probabilities)


@pytest.mark.parametrize("deviation", [2**37 + 1, 3 * 10**12, noise.MAX_STANDARD_DEVIATION])
def test_large_noise_is_normal_and_independent_with_uniform_low_bits(deviation):
    samples = noise.sample_discrete_gaussian(KEY, deviation, 1_000_000)
    edges = np.linspace(-4, 4, 81)
    probabilities = np.diff([0, *map(NormalDist().cdf, edges), 1])
    assert_chi_squared(np.bincount(edges.searchsorted(samples / deviation)), probabilities)
    assert_chi_squared(np.bincount(samples % 256), np.full(256, 1 / 256))
    assert abs(np.corrcoef(samples[1:], samples[:-1])[0, 1]) < 5 / math.sqrt(samples.size)


def test_noise_depends_on_the_key_alone(monkeypatch):
    expected = noise.sample_discrete_gaussian(KEY, 10**9, 5000)
    # Stored versions verify only while the sampler gives these values.
    assert expected[:3].tolist() == [-579646790, 616897260, 1644642066]
    monkeypatch.setattr(noise, "_CHUNK_SIZE", 100)
    assert np.array_equal(noise.sample_discrete_gaussian(KEY, 10**9, 5000), expected)
    assert not np.any(noise.sample_discrete_gaussian(bytes(32), 10**9, 5000) == expected)


def test_largest_configurable_noise_fits_the_sampler():
    privacy = {"epsilon": 0.1, "delta": 1e-20, "round_count": 10_000, "min_separation": 1}
    config = create_config(privacy, max_example_count=64)
    multiplier = accounting.open_account(config.privacy).noise_multiplier
    deviation = mechanism.compute_standard_deviation(config, multiplier, 48_000_000)
    assert deviation <= noise.MAX_STANDARD_DEVIATION


def test_noise_key_changes_with_each_input():
    inputs = itertools.product(["secret", "other"], [1, 2], [["a", "b"], ["a", "c"]])
    assert len({mechanism.derive_noise_key(*arguments) for arguments in inputs}) == 8


def test_epsilon_matches_the_figure_published_for_gboard():
    # Google Research gives rho = 0.81 and epsilon = 8.9 at delta = 1e-10 for its Spanish model.
    assert round(accounting.compute_epsilon(1, math.sqrt(2 * 0.81), 1e-10), 1) == 8.9


@pytest.mark.parametrize(
    ("epsilon", "delta", "separation"),
    [(5, 1e-8, None), (0.1, 1e-20, 1), (1, 1e-5, 7), (1000, 1e-3, None)],
)
def test_last_round_spends_the_budget_and_no_more(epsilon, delta, separation):
    config = PrivacyConfig(epsilon, delta, 40, separation)
    account = accounting.open_account(config)
    spent = [accounting.charge_rounds(config, account, n).spent_epsilon for n in range(1, 41)]
    assert spent == sorted(spent)
    assert 0.99 * epsilon < spent[-1] <= epsilon
    # The exact delta of a Gaussian mechanism (Balle and Wang) is a check that needs no library.
    shift = math.sqrt(correlation.compute_squared_sensitivity(40, config.separation))
    shift /= account.noise_multiplier
    assert (
        math.erfc((epsilon / shift - shift / 2) / math.sqrt(2)) / 2
        - math.exp(min(epsilon, 700)) * math.erfc((epsilon / shift + shift / 2) / math.sqrt(2)) / 2
        <= delta
    )


@property_settings
@given(st.integers(1, 10), st.integers(1, 10))
def test_sensitivity_is_the_maximum_over_all_participation_patterns(round_count, separation):
    strategy = np.eye(round_count) + sum(
        np.eye(round_count, k=-lag) * 0.5 * 0.875 ** (lag - 1) for lag in range(1, round_count)
    )
    norms = [
        np.sum((strategy @ pattern) ** 2)
        for pattern in itertools.product([0, 1], repeat=round_count)
        if np.all(np.diff(np.flatnonzero(pattern)) >= separation)
    ]
    sensitivity = correlation.compute_squared_sensitivity(round_count, separation)
    assert sensitivity == pytest.approx(max(norms))


def test_hiding_a_contribution_shifts_the_independent_noise_by_the_accounted_amount():
    """Solve for the independent noise that gives the same releases without the contribution."""
    generator, contribution = np.random.default_rng(1), 10**6
    buffer = other_buffer = np.zeros(1000, np.int64)
    for index in range(60):
        independent = generator.integers(-(10**9), 10**9, 1000)
        first, buffer = correlation.correlate_noise(independent, buffer)
        offset, _ = correlation.correlate_noise(0 * independent, other_buffer)
        other = first + (contribution if index == 0 else 0) - offset
        _, other_buffer = correlation.correlate_noise(other, other_buffer)
        squares = [correlation.compute_squared_sensitivity(n, 60) for n in (index, index + 1)]
        expected = contribution * math.sqrt(squares[1] - squares[0])
        assert np.abs(other - independent - expected).max() < correlation.MAX_ROUNDING_ERROR


@property_settings
@given(
    magnitude=st.sampled_from([1e-40, 1e-3, 0.3, 1, 1e4, 1e37]),
    clip_norm=st.floats(1e-12, 1e12),
    size=st.sampled_from([1, 3, 4097]),
    example_count=st.integers(1, 2**31),
    completed=st.floats(0, 100),
    stratum=st.sampled_from(["fast/3", "slow/0"]),
)
def test_no_update_exceeds_the_sensitivity_bound(
    magnitude, clip_norm, size, example_count, completed, stratum
):
    config = create_config(clip_norm=clip_norm)
    histories = {"fast/3": StratumHistory(100, 95, 10), "slow/0": StratumHistory(100, completed, 9)}
    plan = create_plan(config, LearningState(1e-12, histories), {"fast/3": 3, "slow/0": 1})
    delta = (magnitude * np.random.default_rng(size).uniform(-1, 1, size)).astype(np.float32)
    accumulator = Accumulator(size)
    accumulator.add_update(
        delta,
        config,
        plan,
        pseudonym="",
        update_id="",
        stratum=stratum,
        example_count=example_count,
    )
    assert math.hypot(*accumulator.total.tolist()) <= compute_max_contribution(config, size)


def test_one_device_moves_the_model_by_at_most_the_unit_of_the_noise():
    initial = create_initial_version("job", create_config(), MODEL)
    without = publish_round(initial, {"a": (0.01, 3), "b": (0, 1)})
    with_device = publish_round(initial, {"a": (0.01, 3), "b": (1e9, 10**6)})
    # The clip norm is 3 and the quorum is 2. The example count changes no denominator.
    difference = get_model(with_device)["weight"] - get_model(without)["weight"]
    assert np.linalg.norm(difference) == pytest.approx(3 / 2, rel=1e-3)
    expected_deviation = initial.record.privacy.noise_multiplier * 3 / 2
    assert get_model(without)["weight"].std() == pytest.approx(expected_deviation, rel=0.02)


def test_default_optimizer_sees_no_example_count_or_update_count():
    table = {"cohort_size": 4, "quorum": 2, "privacy": BUDGET}
    config = convert_job_config(table | {"optimizer": {"kind": "whitened", "fine_tune": True}})
    initial = create_initial_version("job", config, {"weight": np.ones((8, 8), np.float32)})
    first = publish_round(initial, {"a": (1, 8), "b": (0, 1)})
    second = publish_round(initial, {"a": (1, 8), "b": (0, 8), "c": (0, 5)})
    assert first.record.model_digest == second.record.model_digest != initial.record.model_digest


def test_later_noise_cancels_earlier_noise():
    version = create_initial_version("job", create_config(), MODEL)
    deviation = version.record.privacy.noise_multiplier * 3 / 2
    for index in range(16):
        version = publish_zeros(version, [f"a{index}", f"b{index}"])
    # The prefix sums of the inverse of C start at 1 and approach 1 / 5 by a factor of 3 / 8.
    expected = deviation * math.hypot(*(0.2 + 0.8 * 0.375**index for index in range(16)))
    assert get_model(version)["weight"].std() == pytest.approx(expected, rel=0.02)


def test_integer_and_frozen_tensors_get_no_noise():
    model = {"mask": np.array([True, False] * 9), "ids": np.arange(9), "weight": np.ones(2, "f")}
    model |= {"base.weight": np.ones(2, "f"), "base.running_var": np.ones(2, "f")}
    config = create_config({"frozen_tensors": ["base.*"]}, clip_norm=100.0)
    initial = create_initial_version("job", config, model)
    published = get_model(publish_zeros(initial, "ab"))
    assert [name for name in model if not np.array_equal(published[name], model[name])] == [
        "weight"
    ]
    with pytest.raises(tensors.InvalidModelError, match=r"no tensor matches 'base\.\*'"):
        create_initial_version("job", config, MODEL)


def test_frozen_and_integer_tensors_take_no_share_of_the_clip_norm():
    config = create_config({"frozen_tensors": ["*running_var"]})
    model = {"count": np.arange(1), "running_var": np.ones(1, "f"), "weight": np.ones(2, "f")}
    initial = create_initial_version("job", config, model)
    plan = create_plan(config, get_manifest(initial).learning_state, {"en/0": 4})
    base, roles = decode_model(config, initial.blobs[initial.record.model_digest])
    plan = add_tensor_rules(plan, config, base, roles)
    delta = {"count": [40], "running_var": [8000], "weight": [30, 40]}
    body = tensors.encode_tensors({name: np.float32(values) for name, values in delta.items()})
    parser = UpdateParser(tensors.get_schema(model), plan.tensor_scales, plan.frozen_tensors)
    accumulator = Accumulator(2)
    fields = {"pseudonym": "a", "update_id": "a", "stratum": "en/0", "example_count": 1}
    accumulator.queue_update(parser.parse_update(memoryview(body)), config, plan, **fields)
    accumulator.flush_updates()
    mean = accumulator.total / (accumulator.entries["a"].weight * plan.unit_scale)
    assert mean.tolist() == pytest.approx([1.8, 2.4])


def test_plans_of_a_job_from_release_0_2_0_stay_verifiable():
    state = LearningState(3.0, tensor_scales={"running_var": 2.0**-10})
    assert create_plan(create_config(), state, {"en/0": 4}).tensor_scales == {}


@property_settings
@given(st.integers(1, 5), st.lists(st.sets(st.sampled_from("abcdefgh")), max_size=10))
def test_exactly_the_recent_participants_are_excluded(separation, rounds):
    participants = mechanism.decode_state(None).participants
    for index, device_ids in enumerate(rounds):
        pseudonyms = {name: compute_pseudonym(KEY, index, name, True) for name in "abcdefgh"}
        recent = set().union(*rounds[max(0, index - separation + 1) : index])
        excluded = participants.find_excluded(pseudonyms.values())
        assert set(itertools.compress(pseudonyms, excluded)) == recent
        participants = participants.add_round([pseudonyms[n] for n in device_ids], separation)


def test_publication_refuses_an_early_return_and_a_round_beyond_the_budget():
    config = create_config({"round_count": 3, "min_separation": 2})
    first = publish_zeros(create_initial_version("job", config, MODEL), "ab")
    with pytest.raises(InvalidRoundError, match=r"1 updates violate privacy.min_separation \(2\)"):
        publish_zeros(first, "bc")
    last = publish_zeros(publish_zeros(first, "cd"), "ab")
    with pytest.raises(InvalidRoundError, match="all 3 private rounds are spent"):
        publish_zeros(last, "ef")


@pytest.mark.parametrize(
    "changes", [{"spent_epsilon": 0.5}, {"spent_round_count": 0}, {"noise_multiplier": 9.0}]
)
def test_verification_detects_a_false_account(changes):
    initial = create_initial_version("job", create_config(), MODEL)
    first = publish_zeros(initial, "ab")
    blobs = initial.blobs | first.blobs
    assert verify_version(first.record, initial.record, blobs).is_rederived
    account = structs.replace(first.record.privacy, **changes)
    content = encode_manifest(structs.replace(get_manifest(first), privacy=account))
    digest = tensors.compute_digest(content)
    record = structs.replace(first.record, privacy=account, manifest_digest=digest)
    with pytest.raises(VerificationError, match="privacy account"):
        verify_version(record, initial.record, blobs | {digest: content})


def test_budget_alone_selects_the_private_defaults():
    config = convert_job_config({"privacy": BUDGET | {"round_count": 77}})
    assert not config.adaptive_clipping
    assert (config.optimizer.decay_rounds, config.privacy.separation) == (77, 77)
    table = {"privacy": BUDGET, "optimizer": {"kind": "whitened", "learning_rate": 0.1}}
    optimizer = convert_job_config(table).optimizer
    assert (optimizer.learning_rate, optimizer.decay_rounds) == (0.1, 200)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"adaptive_clipping": True}, "would reveal the norms"),
        ({"control_variates": True}, "control_variates must be false"),
        ({"max_example_count": 65}, "the limit with privacy is 64"),
        ({"optimizer": {"kind": "adaptive"}}, "correlated noise"),
        ({"optimizer": {"kind": "adam"}}, "clip_norm is required"),
        ({"privacy": BUDGET | {"delta": 0.5}}, r"privacy.delta"),
        ({"privacy": BUDGET | {"epsilon": math.nan}}, r"privacy.epsilon"),
        ({"privacy": {"epsilon": 1}}, "missing required field `delta`"),
        ({"privacy": BUDGET | {"seed": 1}}, "unknown field `seed`"),
        ({"privacy": BUDGET | {"round_count": 5000}}, "times max_cohort_size"),
    ],
)
def test_configuration_is_refused_with_the_reason(changes, message):
    with pytest.raises(ConfigError, match=message):
        convert_job_config({"privacy": BUDGET} | changes)


def test_model_with_batch_statistics_is_refused():
    with pytest.raises(tensors.InvalidModelError, match="layer or group normalization"):
        create_initial_version("job", create_config(), {"bn.running_var": np.ones(2, np.float32)})


def test_lower_clip_norm_does_not_suppress_later_steps():
    """The upgrade lowers the clip norm of a job that release 0.3.0's SDK has created."""
    config = convert_job_config({"cohort_size": 4, "quorum": 2, "privacy": BUDGET})
    model = {"weight": np.random.default_rng(0).normal(size=(30, 20)).astype(np.float32)}

    def measure_last_step(initial_clip_norm):
        initial_config = structs.replace(config, clip_norm=initial_clip_norm)
        latest = publish_zeros(create_initial_version("job", initial_config, model), "ab")
        for index in range(20):
            updates = dict.fromkeys([f"a{index}", f"b{index}"], (1, 1))
            parent, latest = latest, publish_round(latest, updates, config)
        return np.linalg.norm(get_model(latest)["weight"] - get_model(parent)["weight"])

    assert measure_last_step(100.0) == pytest.approx(measure_last_step(config.clip_norm), rel=0.01)
