"""The rounding error of a secure sum must not move a value that no device changes."""

import importlib.metadata

import numpy as np
import pytest

from rookfl.tensors.control_variates import CONTROL_PREFIX
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.unit.core.aggregation.in_process_job import SECURE, InProcessJob

DEVICE_COUNT = 24
ADAM = {"optimizer": {"kind": "adam"}}


class SignOptimizer:
    def compute_step(self, inputs):
        return 0.01 * np.sign(inputs.mean_delta), {}


@pytest.fixture
def sign_plugin(monkeypatch):
    entry_point = importlib.metadata.EntryPoint("sign", f"{__name__}:SignOptimizer", "")
    entry_points = importlib.metadata.EntryPoints([entry_point])
    monkeypatch.setattr(importlib.metadata, "entry_points", lambda **_: entry_points)
    return {"kind": "plugin", "name": "sign"}


def create_table(shape):
    return np.random.default_rng(0).normal(0, 0.05, shape).astype(np.float32)


def create_deltas(generator, is_used, spread=1.0):
    common = generator.laplace(size=is_used.shape)
    values = common + spread * generator.laplace(size=(DEVICE_COUNT, *is_used.shape))
    return [{"w": np.float32(0.003 * item * is_used)} for item in values]


@pytest.mark.parametrize("kind", ["adam", "yogi", "adaptive", "plugin"])
def test_unused_rows_stay_equal(kind, sign_plugin):
    generator, table = np.random.default_rng(1), create_table((256, 32))
    optimizer = sign_plugin if kind == "plugin" else {"kind": kind}
    job = InProcessJob({"w": table}, DEVICE_COUNT, optimizer=optimizer, **SECURE)
    is_used = np.indices(table.shape)[0] >= 192
    for _ in range(4):
        job.publish_round(create_deltas(generator, is_used), [4] * DEVICE_COUNT)
    np.testing.assert_array_equal((job.model["w"] != table).any(axis=1), is_used[:, 0])


@pytest.mark.parametrize("seed", range(40))
def test_only_changed_values_take_a_step(seed, sign_plugin):
    generator = np.random.default_rng(seed)
    table = create_table([(100, 7), (2048, 32), (1500, 33)][seed % 3])
    settings = {
        "secure_aggregation": {"slice_count": int(generator.choice([1, 2, 4]))},
        "adaptive_clipping": bool(generator.integers(2)),
        "reject_outliers": False,
        "max_example_count": int(generator.choice([1, 4, 200])),
        "clip_norm": float(generator.choice([0.01, 1])),
    }
    job = InProcessJob({"w": table}, DEVICE_COUNT, optimizer=sign_plugin, **settings)
    used_count, spread = generator.choice([3, 30, table.size // 2]), generator.integers(2)
    for _ in range(2):
        base = job.model["w"]
        is_used = generator.permutation(table.size).reshape(table.shape) < used_count
        job.publish_round(create_deltas(generator, is_used, spread), [200] * DEVICE_COUNT)
        is_changed = job.model["w"] != base
        assert not is_changed[~is_used].any()
        assert is_changed[is_used].mean() > 0.99


def test_small_deltas_take_the_step_of_a_plain_job():
    table = create_table((256, 32))
    row_factors = np.broadcast_to(np.geomspace(1, 0.01, 256)[:, None], table.shape)
    deltas, steps = create_deltas(np.random.default_rng(1), row_factors), []
    for settings in ({}, SECURE):
        job = InProcessJob({"w": table}, DEVICE_COUNT, **ADAM, **settings)
        job.publish_round(deltas, [4] * DEVICE_COUNT)
        steps.append(job.model["w"] - table)
    assert np.isclose(*steps, rtol=0.01).mean() > 0.99


def compute_plain_and_secure_steps(factors):
    """Return the changes of a tensor whose deltas are `factors` times those of another."""
    generator, steps = np.random.default_rng(1), []
    model = {"large": create_table((128, 64)), "w": create_table(factors.shape)}
    deltas = create_deltas(generator, factors)
    for delta, large in zip(deltas, create_deltas(generator, np.ones((128, 64))), strict=True):
        delta["large"] = large["w"]
    for settings in ({}, SECURE):
        job = InProcessJob(model, DEVICE_COUNT, **ADAM, **settings)
        for _ in range(3):
            job.publish_round(deltas, [4] * DEVICE_COUNT)
        steps.append(job.model["w"] - model["w"])
    return steps


@pytest.mark.parametrize("ratio", [3e-5, 1e-5])
@pytest.mark.parametrize("shape", [(256, 256), (64, 64, 3, 3)], ids=["matrix", "convolution"])
def test_tensor_with_small_deltas_follows_a_plain_job(shape, ratio):
    rows, columns = np.indices(shape)[:2]
    is_used = (rows >= 16) & (columns >= 2)
    plain, secure = compute_plain_and_secure_steps(ratio * is_used)
    assert not secure[~is_used].any()
    assert (secure[is_used] != 0).mean() > 0.99
    assert np.corrcoef(plain[is_used], secure[is_used])[0, 1] > 0.8


@pytest.mark.parametrize(("ratio", "max_error_share"), [(1e-2, 0.005), (1e-3, 0.05), (1e-4, 0.4)])
@pytest.mark.parametrize("shape", [(256,), (256, 256)], ids=["vector", "masked_matrix"])
def test_share_of_lost_or_moved_values_is_bounded_by_the_size_of_the_deltas(
    shape, ratio, max_error_share
):
    is_used = np.random.default_rng(2).random(shape) < 0.5
    plain, secure = compute_plain_and_secure_steps(ratio * is_used)
    assert ((plain != 0) == is_used).mean() > 0.99
    assert (secure[is_used] == 0).mean() <= max_error_share
    assert (secure[~is_used] != 0).mean() <= max_error_share


def test_constant_buffer_without_an_exact_sum_stays_equal():
    model = {"w": create_table((16, 8)), "buffer": np.triu(create_table((520, 512)))}
    job = InProcessJob(model, DEVICE_COUNT, averaged_tensors=["buffer"], **SECURE)
    deltas = create_deltas(np.random.default_rng(1), np.ones((16, 8)))
    zeros = {"buffer": np.zeros_like(model["buffer"])}
    assert not job.publish_round([delta | zeros for delta in deltas], [4] * DEVICE_COUNT).exact
    np.testing.assert_array_equal(job.model["buffer"], model["buffer"])


@pytest.mark.parametrize("spread", [0, 1])
def test_rotation_error_of_a_small_tensor_does_not_reach_a_constant_buffer(spread):
    model = {"w": np.zeros(128, np.float32), "x_buffer": np.zeros((600, 512), np.float32)}
    job = InProcessJob(model, DEVICE_COUNT, averaged_tensors=["x_buffer"], **SECURE)
    deltas = create_deltas(np.random.default_rng(1), np.ones(128), spread)
    assert not job.publish_round([model | delta for delta in deltas], [4] * DEVICE_COUNT).exact
    assert job.model["w"].all()
    assert not job.model["x_buffer"].any()


def test_large_statistic_without_an_exact_sum_takes_its_mean_delta():
    model = {"w": np.zeros(128, np.float32), "x_buffer": np.zeros((600, 512), np.float32)}
    job = InProcessJob(model, DEVICE_COUNT, averaged_tensors=["x_buffer"], **SECURE)
    change = create_table((600, 512))
    deltas = create_deltas(np.random.default_rng(1), np.ones(128))
    job.publish_round([delta | {"x_buffer": change} for delta in deltas], [4] * DEVICE_COUNT)
    np.testing.assert_allclose(job.model["x_buffer"], change, rtol=0.01, atol=1e-4)


def test_controls_of_unused_rows_stay_zero():
    table, name = create_table((64, 8)), CONTROL_PREFIX + "w"
    job = InProcessJob({"w": table}, DEVICE_COUNT, control_variates=True, **ADAM, **SECURE)
    is_used = np.indices(table.shape)[0] >= 32
    deltas = create_deltas(np.random.default_rng(1), is_used)
    job.publish_round([delta | {name: -10 * delta["w"]} for delta in deltas], [4] * DEVICE_COUNT)
    np.testing.assert_array_equal(job.model[name].any(axis=1), is_used[:, 0])


def train_copies(optimizer, slice_count):
    """Return the model in which `a` and `b` are one shared layer, and `_clone` started equal."""
    generator, table = np.random.default_rng(1), create_table((64, 32))
    # With the bias, a slice of 4 or 8 has no room to give `a` and `b` the same stride.
    bias = {"bias": np.zeros(5, np.float32)}
    model = dict.fromkeys(["a", "b", "_clone"], table) | bias
    settings = {"optimizer": optimizer, "secure_aggregation": {"slice_count": slice_count}}
    job, is_used = InProcessJob(model, DEVICE_COUNT, **settings), np.ones(table.shape)
    for _ in range(4):
        pairs = zip(*(create_deltas(generator, is_used) for _ in range(2)), strict=True)
        deltas = [
            {"a": x["w"], "b": x["w"], "_clone": x["w"] + 0.01 * y["w"]} | bias for x, y in pairs
        ]
        job.publish_round(deltas, [4] * DEVICE_COUNT)
    return job.model


@pytest.mark.parametrize("slice_count", [1, 2, 4, 8])
@pytest.mark.parametrize("kind", ["adam", "adaptive", "average"])
def test_shared_layer_stays_equal_and_its_clone_diverges(kind, slice_count):
    model = train_copies({"kind": kind}, slice_count)
    np.testing.assert_array_equal(model["a"], model["b"])
    assert (model["a"] != model["_clone"]).mean() > 0.9


@pytest.mark.parametrize("ratio", [5e-6, 7e-6, 1e-5, 1.4e-5])
def test_equal_tensors_with_small_deltas_are_merged_only_if_shared(ratio):
    generator, zeros = np.random.default_rng(1), np.zeros((256, 256), np.float32)
    model = dict.fromkeys(["a", "b", "clone", "large"], zeros)
    job = InProcessJob(model, DEVICE_COUNT, **ADAM, **SECURE)
    shared, clone, large = np.float32(generator.normal(0, 0.001, (3, *zeros.shape)))
    delta = {"a": ratio * shared, "b": ratio * shared, "clone": ratio * clone, "large": large}
    job.publish_round([delta] * DEVICE_COUNT, [4] * DEVICE_COUNT)
    np.testing.assert_array_equal(job.model["a"], job.model["b"])
    assert abs((np.sign(job.model["a"]) * np.sign(clone)).mean()) < 0.02


@pytest.mark.parametrize("seed", range(30))
def test_shared_layer_stays_equal_for_any_sparsity_and_word_size(seed):
    generator = np.random.default_rng(seed)
    table = create_table([(5,), (100, 7), (1500, 33)][seed % 3])
    settings = {
        "secure_aggregation": {"slice_count": int(generator.choice([1, 2, 4]))},
        "adaptive_clipping": bool(generator.integers(2)),
        "clip_norm": float(generator.choice([0.001, 1])),
    }
    job = InProcessJob(dict.fromkeys("ab", table), DEVICE_COUNT, **ADAM, **settings)
    used_count = generator.choice([1, 3, 30, table.size])
    is_used = generator.permutation(table.size).reshape(table.shape) < used_count
    deltas = create_deltas(generator, is_used, generator.integers(2))
    job.publish_round([dict.fromkeys("ab", item["w"]) for item in deltas], [4] * DEVICE_COUNT)
    np.testing.assert_array_equal(job.model["a"], job.model["b"])


@mark_known_bug("secure-noise-filter-freezes-small-deltas")
@pytest.mark.parametrize("shape", [(256,), (256, 256)], ids=["vector", "masked_matrix"])
def test_small_deltas_are_distinguished_from_zeros(shape):
    is_used = np.random.default_rng(2).random(shape) < 0.5
    plain, secure = compute_plain_and_secure_steps(1e-5 * is_used)
    assert ((plain != 0) == is_used).mean() > 0.99
    with expect_bug():
        assert ((secure != 0) == is_used).mean() > 0.99
