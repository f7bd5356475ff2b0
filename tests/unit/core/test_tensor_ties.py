"""Which tensors a job ties, and the step that they take."""

from unittest import mock

import numpy as np
import pytest
from msgspec import structs

from rookfl.core.config import AverageConfig, JobConfig, SecureAggregationConfig
from rookfl.core.legacy.tensor_ties import find_tied_groups
from rookfl.core.optimizer_interface import ReleaseInfo
from rookfl.core.records.migrations import upgrade_config
from rookfl.core.settings.optimizer import WhitenedConfig
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.core.tensor_roles import check_roles, resolve_roles
from rookfl.core.tensor_ties import list_tied_groups
from rookfl.core.versions.model_step import apply_mean_delta
from rookfl.core.versions.publication import create_initial_version
from rookfl.core.versions.verification import verify_version
from rookfl.tensors import InvalidModelError, get_schema
from rookfl.tensors.role_inference import encode_roles
from testkit.formats import downgrade_config
from tests.unit.core.privacy.publications import get_model, publish_round

SECURE = JobConfig(
    secure_aggregation=SecureAggregationConfig(), optimizer=AverageConfig(), format_version=5
)
PRIVATE = JobConfig(
    20, quorum=20, privacy=PrivacyConfig(5, 1e-8), optimizer=WhitenedConfig(fine_tune=True)
)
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
def test_format_5_ties_an_embedding_and_an_equal_output_layer(names):
    model = dict.fromkeys(names, TABLE) | {"other": np.where(TABLE > 1, 0, TABLE)}
    assert find_groups(model) == (names,)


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
def test_format_5_does_not_tie_tensors_that_only_start_equal(model):
    assert find_groups(model) == ()


def test_plain_job_earlier_format_frozen_copy_and_adapter_file_have_no_ties():
    assert not find_groups(MODEL, JobConfig(format_version=5))
    assert not find_groups(MODEL, structs.replace(SECURE, format_version=4))
    assert not find_groups(MODEL, structs.replace(SECURE, frozen_tensors=NAMES[1:]))
    assert not find_groups(MODEL, format="pt", **encode_roles(dict.fromkeys(NAMES, "trained")))


def apply_deltas(config, model, deltas):
    roles, schema = resolve_roles(config, model, {}), get_schema(model)
    options = {"release": ReleaseInfo(0.1), "tied_groups": list_tied_groups(config, roles)}
    return apply_mean_delta(config, model, roles, {}, deltas.ravel(), schema, 1, 10, 1, **options)


def test_tied_copies_take_the_mean_of_their_deltas():
    deltas = np.random.default_rng(1).normal(size=(2, *TABLE.shape))
    config = JobConfig(optimizer=AverageConfig(), tied_tensors=(NAMES,))
    for tensor in apply_deltas(config, MODEL, deltas)[0].values():
        np.testing.assert_array_equal(tensor, np.float32(TABLE + deltas.mean(0)))


def test_private_optimizer_receives_one_copy_with_the_declared_noise():
    config = structs.replace(PRIVATE, tied_tensors=(NAMES,))
    deltas = np.random.default_rng(1).normal(0, 0.1, (2, *TABLE.shape))
    model, state = apply_deltas(config, MODEL, deltas)
    expected, expected_state = apply_deltas(config, {NAMES[0]: TABLE}, deltas.sum(0) / 2**0.5)
    np.testing.assert_equal(model, dict.fromkeys(NAMES, expected[NAMES[0]]))
    np.testing.assert_equal(state, expected_state)


def publish_rounds(version, config, round_count=2):
    for _ in range(round_count):
        size, parent = sum(tensor.size for tensor in get_model(version).values()), version
        updates = {
            f"{parent.record.version}/{index}": (np.ones(size, "f4"), 8) for index in range(20)
        }
        version = publish_round(parent, updates, config)
        assert verify_version(
            version.record, parent.record, parent.blobs | version.blobs
        ).is_rederived
    return version


@pytest.mark.parametrize(
    "names",
    [("layers.0.weight", "layers.1.weight"), ("input_embedding.weight", "output_embedding.weight")],
    ids=["layers", "embeddings"],
)
def test_copies_of_a_shared_layer_stay_equal_despite_noise(names):
    model = dict.fromkeys(names, TABLE)
    with pytest.raises(InvalidModelError, match=f"tied_tensors.*distinct_tensors.*{names[1]}"):
        create_initial_version("job", PRIVATE, model)
    for settings in ({"tied_tensors": (names[::-1],)}, {"distinct_tensors": ("*.weight",)}):
        config = structs.replace(PRIVATE, **settings)
        version = publish_rounds(create_initial_version("job", config, model), config)
        first, second = get_model(version).values()
        assert not np.array_equal(first, TABLE)
        assert np.array_equal(first, second) == ("tied_tensors" in settings)


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"tied_tensors": (("embedding.weight", "absent"),)}, "lacks the tensor 'absent'"),
        ({"tied_tensors": (NAMES, NAMES)}, "2 times"),
        ({"tied_tensors": ((*NAMES, "other"),)}, "values or roles differ"),
        ({"tied_tensors": (NAMES,), "frozen_tensors": NAMES[1:]}, "values or roles differ"),
        ({"distinct_tensors": ("absent*",)}, "no tensor matches 'absent"),
        ({"distinct_tensors": NAMES[1:]}, "1 group"),
    ],
)
def test_invalid_declaration_is_refused(settings, message):
    with pytest.raises(InvalidModelError, match=message):
        check_roles(structs.replace(PRIVATE, **settings), MODEL | {"other": -TABLE}, {})


@pytest.mark.parametrize(
    ("config", "model", "metadata"),
    [
        (JobConfig(), MODEL, {}),
        (PRIVATE, dict.fromkeys(NAMES, np.ones_like(TABLE)), {}),
        (structs.replace(PRIVATE, frozen_tensors=NAMES[1:]), MODEL, {}),
        (PRIVATE, MODEL, {"format": "pt"} | encode_roles(dict.fromkeys(NAMES, "trained"))),
    ],
    ids=["plain", "constant", "frozen", "save_module"],
)
def test_equal_tensors_that_need_no_declaration_are_separate(config, model, metadata):
    check_roles(config, model, metadata)
    assert not list_tied_groups(config, resolve_roles(config, model, metadata))


@pytest.mark.parametrize("earlier_round_count", [0, 2])
def test_upgraded_job_keeps_its_inferred_ties_until_a_declaration(earlier_round_count):
    config, model = downgrade_config(PRIVATE, 5), MODEL | {"a": -TABLE, "b": -TABLE}
    # Format 5 required no declaration.
    with mock.patch("rookfl.core.tensor_roles.check_ties"):
        version = create_initial_version("job", config, model)
    version = publish_rounds(version, config, earlier_round_count)
    config = upgrade_config(config)
    model = get_model(version := publish_rounds(version, config))
    assert np.array_equal(*map(model.get, NAMES))
    assert not np.array_equal(model["a"], model["b"])
    model = get_model(publish_rounds(version, structs.replace(config, distinct_tensors=NAMES)))
    assert not np.array_equal(*map(model.get, NAMES))
