"""Which tensors a private or secure job ties, and the step that they take."""

import numpy as np
import pytest
from msgspec import structs

from rookfl.core.config import AverageConfig, JobConfig, SecureAggregationConfig
from rookfl.core.optimizer_interface import ReleaseInfo
from rookfl.core.settings.optimizer import WhitenedConfig
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.core.tensor_roles import list_role_warnings, resolve_roles
from rookfl.core.tensor_ties import find_tied_groups
from rookfl.core.versions.model_step import apply_mean_delta
from rookfl.tensors import get_schema
from rookfl.tensors.role_inference import encode_roles
from testkit.known_bugs import expect_bug, mark_known_bug

SECURE = JobConfig(secure_aggregation=SecureAggregationConfig(), optimizer=AverageConfig())
TABLE = np.random.default_rng(0).normal(size=(16, 8)).astype(np.float32)
NAMES = ("embedding.weight", "output.weight")
MODEL = dict.fromkeys(NAMES, TABLE)


def find_groups(model, config=SECURE, **metadata):
    return find_tied_groups(config, model, metadata, resolve_roles(config, model, metadata))


@pytest.mark.parametrize(
    "names",
    [
        NAMES,
        ("decoder.weight", "encoder.weight"),
        ("lm_head.weight", "transformer.wte.weight"),
        ("bert.embeddings.word_embeddings.weight", "cls.predictions.decoder.weight"),
        ("embed_out.weight", "gpt_neox.embed_in.weight"),
        ("decoder.embed_tokens.weight", "lm_head.weight", "shared.weight"),
    ],
)
def test_embedding_and_equal_output_layer_are_tied(names):
    model = dict.fromkeys(names, TABLE) | {"other": np.where(TABLE > 1, 0, TABLE)}
    assert find_groups(model) == (names,)
    assert "one tied weight" in list_role_warnings(SECURE, model, {})[-1]


@pytest.mark.parametrize(
    "model",
    [
        dict.fromkeys(["encoder.layers.0.linear.weight", "encoder.layers.1.linear.weight"], TABLE),
        dict.fromkeys(["source_embedding.weight", "target_embedding.weight"], TABLE),
        dict.fromkeys(NAMES, 0 * TABLE),
        dict.fromkeys(NAMES, TABLE[:0]),
    ],
    ids=["cloned_layers", "cloned_embeddings", "zeros", "empty"],
)
def test_tensors_that_only_start_equal_are_not_tied(model):
    assert find_groups(model) == ()


def test_plain_job_earlier_format_frozen_copy_and_adapter_file_have_no_ties():
    assert not find_groups(MODEL, JobConfig())
    assert not find_groups(MODEL, structs.replace(SECURE, format_version=4))
    assert not find_groups(MODEL, structs.replace(SECURE, frozen_tensors=NAMES[1:]))
    assert not find_groups(MODEL, format="pt", **encode_roles(dict.fromkeys(NAMES, "trained")))


def apply_deltas(config, model, deltas):
    roles, schema = resolve_roles(config, model, {}), get_schema(model)
    options = {"release": ReleaseInfo(0.1), "tied_groups": find_groups(model, config)}
    return apply_mean_delta(config, model, roles, {}, deltas.ravel(), schema, 1, 10, 1, **options)


def test_tied_copies_take_the_mean_of_their_deltas():
    deltas = np.random.default_rng(1).normal(size=(2, *TABLE.shape))
    for tensor in apply_deltas(SECURE, MODEL, deltas)[0].values():
        np.testing.assert_array_equal(tensor, np.float32(TABLE + deltas.mean(0)))


def test_private_optimizer_receives_one_copy_with_the_declared_noise():
    config = JobConfig(privacy=PrivacyConfig(5, 1e-8), optimizer=WhitenedConfig(fine_tune=True))
    deltas = np.random.default_rng(1).normal(0, 0.1, (2, *TABLE.shape))
    model, state = apply_deltas(config, MODEL, deltas)
    expected, expected_state = apply_deltas(config, {NAMES[0]: TABLE}, deltas.sum(0) / 2**0.5)
    np.testing.assert_equal(model, dict.fromkeys(NAMES, expected[NAMES[0]]))
    np.testing.assert_equal(state, expected_state)


@mark_known_bug("shared-layers-diverge")
@pytest.mark.parametrize(
    "names",
    [("layers.0.weight", "layers.1.weight"), ("input_embedding.weight", "output_embedding.weight")],
    ids=["layers", "embeddings"],
)
def test_copies_of_a_shared_layer_stay_equal_despite_noise(names):
    model = dict.fromkeys(names, TABLE)
    deltas = np.random.default_rng(1).normal(1, 0.01, (2, *TABLE.shape))
    config = JobConfig(privacy=PrivacyConfig(5, 1e-8), optimizer=WhitenedConfig(fine_tune=True))
    first, second = apply_deltas(config, model, deltas)[0].values()
    with expect_bug():
        np.testing.assert_array_equal(first, second)
