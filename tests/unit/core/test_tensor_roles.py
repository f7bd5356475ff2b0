"""How roles are resolved, and what each role does in a publication."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import structs

from rookfl.aggregator.uploads.parser import UpdateParser
from rookfl.core.aggregation.kernels import compute_norm
from rookfl.core.config import AdamConfig, AverageConfig, JobConfig
from rookfl.core.records.manifest import decode_manifest, encode_manifest
from rookfl.core.records.migrations import upgrade_config
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.core.tensor_roles import (
    list_role_warnings,
    list_unlisted_average_warnings,
    resolve_roles,
)
from rookfl.core.versions.publication import create_initial_version
from rookfl.core.versions.verification import VerificationError, verify_version
from rookfl.protocol.encodings import decode_quantized, encode_quantized
from rookfl.simulator.devices.synthetic_deltas import SyntheticBodies, SyntheticDeltas
from rookfl.tensors import InvalidModelError, compute_digest, decode_tensors, get_schema
from rookfl.tensors.role_inference import ROLES_KEY, encode_roles
from testkit.formats import downgrade_config
from tests.unit.core.builders import publish_updates

MASK = [[0, -np.inf], [-0.25, 0]]
VARIANCE_AND_SCALE_NAMES = [
    "bn.running_var",
    "bn/moving_variance:0",
    "layer-1/moving_variance/.ATTRIBUTES/VARIABLE_VALUE",
    "batch_stats/BatchNorm_0/var",
    "bn.var.value",
    "bn._variance",
    "batch_norm2d_0.w_2",
    "batch_norm/~/var_ema/average",
    "fc.weight_fake_quant.scale",
    "layers/batch_normalization_2/vars/3",
    "quantizer.ema_cluster_size",
    "normalization_1/variance",
]
UNCLEAR_NAMES = [
    "adapter.0.scale",
    "flow.log_scale",
    "head.output_scale",
    "fc.weight_scale",
    "quantile_head.scales",
    "policy.std",
    "posterior.mean",
    "prior.var",
    "clip.max_val",
    "gate.mask",
    "encoder.pe",
]


def create_config(**settings):
    return JobConfig(cohort_size=1, **{"optimizer": AverageConfig()} | settings)


def create_model(values):
    return {name: np.array(value, np.float32) for name, value in values.items()}


def publish_delta(parent, delta, config=None):
    """Return the verified publication after one flat `delta`, and its values."""
    child = publish_updates(parent, [(np.array(delta), 1)], config)
    assert verify_version(child.record, parent.record, parent.blobs | child.blobs).is_rederived
    model = decode_tensors(child.blobs[child.record.model_digest])
    return child, {name: tensor.tolist() for name, tensor in model.items()}


@pytest.mark.parametrize("name", VARIANCE_AND_SCALE_NAMES)
def test_variance_or_scale_takes_the_mean_delta_unless_it_becomes_invalid(name):
    first = create_initial_version(
        "job", JobConfig(cohort_size=1), create_model({name: [0.01] * 2})
    )
    assert publish_delta(first, [-0.004, -0.02])[1][name] == pytest.approx([0.006, 0.01], rel=1e-4)


@pytest.mark.parametrize(
    "name", ["params/LayerNorm_0/scale", "bn1.scale", "log_var", "fc_var.weight", "mask_token"]
)
def test_parameter_with_a_similar_name_is_trained_and_may_become_negative(name):
    config, model = create_config(), create_model({name: [1]})
    assert resolve_roles(config, model, {}) == {name: "trained"}
    assert publish_delta(create_initial_version("job", config, model), [-3])[1] == {name: [-2]}


@pytest.mark.parametrize("name", UNCLEAR_NAMES)
@pytest.mark.parametrize("config", [JobConfig(cohort_size=1), create_config()])
def test_unclear_name_does_not_change_a_step(name, config):
    values = []
    for tensor_name in (name, "w"):
        first = create_initial_version("job", config, create_model({tensor_name: [-0.5, 0, 1e-3]}))
        values.append(publish_delta(first, [-0.25] * 3)[1][tensor_name])
    assert values[0] == values[1]
    assert max(values[0]) < 0


@pytest.mark.parametrize("name", [*UNCLEAR_NAMES, *VARIANCE_AND_SCALE_NAMES])
def test_averaged_tensor_with_a_negative_value_has_no_bound(name):
    config = create_config(averaged_tensors=(name,))
    first = create_initial_version("job", config, create_model({name: [-0.5, 0]}))
    assert publish_delta(first, [-0.25] * 2)[1] == {name: [-0.75, -0.25]}


@pytest.mark.parametrize("sibling", ["fc.weight", "fc.weight_zero_point"])
def test_scale_beside_an_integer_weight_or_a_zero_point_stays_positive(sibling):
    model = create_model({"fc.weight_scale": [0.5, 0.5]}) | {sibling: np.zeros(0, np.int8)}
    first = create_initial_version("job", JobConfig(cohort_size=1), model)
    assert publish_delta(first, [-0.25, -1])[1]["fc.weight_scale"] == [0.25, 0.5]


def test_explicit_averaged_tensors_reports_the_statistics_that_it_omits():
    model = create_model({"a.running_mean": [0], "b.running_mean": [0], "w": [0]})
    [warning] = list_unlisted_average_warnings(JobConfig(averaged_tensors=("a.*",)), model, {})
    assert warning.startswith("'b.running_mean': averaged although")


@pytest.mark.parametrize(
    ("name", "values", "expected_role"),
    [
        ("attention.bias", MASK, "frozen"),
        ("attention.bias", [[0, -1e4], [-0.25, 0]], "frozen"),
        ("attention.bias", [[np.tri(4)]], "frozen"),
        ("encoder.pe", [1, 0.01], "trained"),
        ("input.std", [3], "trained"),
    ],
)
def test_guessed_role_is_reported_unless_it_is_set(name, values, expected_role):
    model = create_model({name: values, "w": [0], "running_var": [1]})
    assert resolve_roles(JobConfig(), model, {})[name] == expected_role
    [warning] = list_role_warnings(JobConfig(), model, {})
    assert warning.startswith(f"{name!r}: possibly")
    assert list_role_warnings(JobConfig(frozen_tensors=(name,)), model, {}) == []
    assert list_role_warnings(JobConfig(), model, encode_roles({name: "frozen"})) == []


@pytest.mark.parametrize(
    ("trained", "frozen", "expected_roles"),
    [
        ((), (), ["averaged", "frozen", "trained"]),
        (("a.*",), (), ["averaged", "trained", "trained"]),
        (("a.*",), ("*",), ["averaged", "trained", "frozen"]),
        (("*",), ("a.*",), ["frozen", "frozen", "trained"]),
        (("a.running_mean",), ("b[0]",), ["trained", "frozen", "frozen"]),
    ],
)
def test_most_specific_pattern_overrides_the_recorded_role(trained, frozen, expected_roles):
    model = create_model({"a.running_mean": [0], "a.weight": [0], "b[0]": [0]})
    config = JobConfig(trained_tensors=trained, frozen_tensors=frozen)
    roles = resolve_roles(config, model, encode_roles({"a.weight": "frozen"}))
    assert list(roles.values()) == expected_roles


@pytest.mark.parametrize(
    ("config", "values", "metadata", "message"),
    [
        (JobConfig(frozen_tensors=("x*",)), {}, {}, r"matches 'x\*' of frozen_tensors"),
        (JobConfig(frozen_tensors=("*",)), {}, {}, "only frozen tensors"),
        (JobConfig(trained_tensors=("m",)), {"m": MASK}, {}, "'m' has a value that is not finite"),
        (JobConfig(), {"v": [[-np.inf, *range(99)]]}, {}, "'v' has a value that is not finite"),
        (JobConfig(), {}, {ROLES_KEY: '{"w": "fixed"}'}, "rookfl.roles is invalid"),
        (JobConfig(), {}, encode_roles({"x": "frozen"}), "lacks the tensor 'x'"),
        (JobConfig(privacy=PrivacyConfig(5, 1e-8)), {"b._mean": [0]}, {}, "'b._mean' is averaged"),
        (JobConfig(privacy=PrivacyConfig(5, 1e-8)), {"b.pe": [0]}, {}, "'b.pe' is possibly"),
    ],
)
def test_impossible_role_is_refused(config, values, metadata, message):
    with pytest.raises(InvalidModelError, match=message):
        create_initial_version("job", config, create_model({"w": [0]} | values), metadata)


def test_tensor_that_becomes_averaged_stops_dominating_the_norm():
    first = create_initial_version("job", create_config(), create_model({"s": [1e4], "w": [0]}))
    assert publish_delta(first, [8000, 0.5])[1]["w"] == pytest.approx([0.5 * 100 / 8000], rel=1e-4)
    changed = create_config(averaged_tensors=("s",))
    assert publish_delta(first, [8000, 0.5], changed)[1] == {"s": [18_000], "w": [0.5]}


def test_upgraded_job_can_average_a_statistic_and_keep_its_momentum():
    config = downgrade_config(create_config(optimizer=AverageConfig(momentum=0.5)), 2)
    model = create_model({"bn._variance": [8], "w": [8]})
    second, _ = publish_delta(create_initial_version("job", config, model), [-2, -4])
    changed = structs.replace(upgrade_config(config), averaged_tensors=("bn.*",))
    _, values = publish_delta(second, [-1, -1], changed)
    assert values == {"bn._variance": [8 - 2 - 1], "w": [8 - 4 - (1 + 0.5 * 4)]}


@given(
    st.sampled_from([2, 3]),
    st.sets(st.sampled_from([*UNCLEAR_NAMES, *VARIANCE_AND_SCALE_NAMES, "attention.bias"])),
    st.sampled_from([None, (), ("*scale",)]),
    st.booleans(),
)
def test_upgrade_keeps_every_role(format_version, names, patterns, is_private):
    privacy = PrivacyConfig(5, 1e-8) if is_private else None
    config = downgrade_config(JobConfig(privacy=privacy), format_version)
    if is_private:
        # A private job refuses a tensor that matches.
        config = structs.replace(config, averaged_tensors=())
    elif patterns is not None:
        config = structs.replace(config, averaged_tensors=patterns)
    model = create_model({name: np.tri(3) if "bias" in name else [1] for name in names})
    model["count"] = np.zeros(1, np.int64)
    assert resolve_roles(upgrade_config(config), model, {}) == resolve_roles(config, model, {})


def test_upgraded_job_no_longer_bounds_a_parameter_named_scale():
    config = downgrade_config(create_config(adaptive_clipping=False), 3)
    model = create_model({"output_scale": -0.5})
    second, values = publish_delta(create_initial_version("job", config, model), [-0.25])
    assert values == {"output_scale": 0.5}
    assert publish_delta(second, [-0.75], upgrade_config(config))[1] == {"output_scale": -0.25}


def test_unfrozen_tensor_restarts_the_optimizer():
    config = create_config(optimizer=AdamConfig(), frozen_tensors=("a",))
    first = create_initial_version("job", config, create_model({"a": [0], "b": [0]}))
    second, values = publish_delta(first, [1, 1])
    assert values["a"] == [0]
    _, next_values = publish_delta(second, [1, 1], structs.replace(config, frozen_tensors=()))
    assert next_values["a"] == pytest.approx(values["b"], rel=1e-3)


def test_control_is_frozen_with_its_tensor():
    config = create_config(control_variates=True)
    first = create_initial_version("job", config, create_model({"a": 0, "b": 0, "m": MASK}))
    _, values = publish_delta(first, [1] * 8, structs.replace(config, frozen_tensors=("a",)))
    assert values == {"a": 0, "b": 1, "m": MASK, "rookfl.control/a": 0, "rookfl.control/b": 1}


def test_verification_detects_a_plan_that_freezes_another_tensor():
    first = create_initial_version("job", create_config(), create_model({"a": 0, "b": 0}))
    second, _ = publish_delta(first, [1, 2])
    manifest = decode_manifest(second.blobs[second.record.manifest_digest])
    plan = structs.replace(manifest.plan, frozen_tensors=("a",))
    content = encode_manifest(structs.replace(manifest, plan=plan))
    record = structs.replace(second.record, manifest_digest=compute_digest(content))
    blobs = first.blobs | second.blobs | {record.manifest_digest: content}
    with pytest.raises(VerificationError, match="frozen tensors do not follow"):
        verify_version(record, first.record, blobs)


@given(st.sets(st.sampled_from("abc")), st.sets(st.sampled_from("abc")), st.booleans())
def test_parser_skips_frozen_tensors_whether_or_not_they_are_sent(frozen, omitted, is_quantized):
    delta = {name: np.full(1024, np.nan if name in frozen else 1, np.float32) for name in "abcd"}
    sent = {name: delta[name] for name in delta.keys() - (frozen & omitted)}
    body = encode_quantized(sent, "int4" if is_quantized else "float32")
    parsed = UpdateParser(get_schema(delta), {"d": 0.5}, frozen).parse_update(memoryview(body))
    assert parsed.size == 1024 * (4 - len(frozen))
    assert compute_norm(parsed) ** 2 == pytest.approx(1024 * (3 - len(frozen) + 0.5**2))


@pytest.mark.parametrize("encoding", ["float32", "int4"])
def test_synthetic_body_omits_frozen_tensors(encoding):
    deltas = SyntheticDeltas({"a": (2000,), "b": (3,), "c": (2000,), "d": (5,)}, seed=0)
    buffers = SyntheticBodies(deltas, encoding, (), ("a", "d")).get_buffers("device", 1)
    assert get_schema(decode_quantized(b"".join(buffers))) == {"b": (3,), "c": (2000,)}


def test_new_job_has_at_most_4096_tensors():
    model = {f"layer.{index}.weight": np.full((2, 2), index, np.float32) for index in range(4097)}
    with pytest.raises(InvalidModelError, match="4097 tensors; the limit of a new job is 4096"):
        create_initial_version("job", JobConfig(), model)
    model.popitem()
    assert create_initial_version("job", JobConfig(), model).record.version == 0
