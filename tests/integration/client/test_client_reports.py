"""The Kotlin and JavaScript clients' masked reports, against Python's encoder and parser."""

import json
import math
from pathlib import Path

import msgspec
import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from rookfl.core.aggregation.tensor_scales import list_exact_indices
from rookfl.core.masking.descriptor import WORD_BITS
from rookfl.core.records.manifest import ExactValues
from rookfl.core.records.outliers import OutlierLimits, OutlierRule
from rookfl.core.secure.encoding import compute_max_body_norm, encode_update
from rookfl.core.secure.parameters import decode_parameters
from rookfl.core.secure.slices import Segment
from rookfl.core.secure.tail import count_tail_words, decode_limbs, split_tail
from rookfl.protocol.secure import envelopes, masks
from rookfl.protocol.secure.reports import parse_report
from rookfl.simulator.virtual.flat_updates import flatten_update
from rookfl.tensors import encode_tensors
from testkit.masking import ATTEMPT, HolderKeys, create_parameters
from tests.integration.client.device_programs import read_output_lines
from tests.programs import build_kotlin_client, require_program
from tests.unit.protocol.secure_vectors import VECTORS, check_report

HOLDERS = HolderKeys()
DEVICE_KEY = Ed25519PrivateKey.generate()
RANDOM = np.random.default_rng(0)
# The last two names sort differently by UTF-16 units and by code points.
SHAPES = {"weight": (301, 41), "scalar": (), "empty": (0, 3), "\uff21": (130,), "\U0001d400": (7,)}
BASE = {name: RANDOM.normal(size=shape).astype("f4") for name, shape in SHAPES.items()}
BASE["counter"] = np.array([3, -4], np.int16)
DELTA = {name: np.array(RANDOM.laplace(0, 0.01, shape), "f4") for name, shape in SHAPES.items()}
DELTA["counter"] = np.array([1, 0], np.int16)
PARAMETER_COUNT = sum(tensor.size for tensor in BASE.values())
# The first and the last have no value of the last slice.
SEGMENT_LENGTHS = (2, 301, PARAMETER_COUNT - 443, 137, 3)
METRIC_RANGES = dict.fromkeys(["loss", "absent", "nan", "high", "maximum"], (-4.0, 12.0))
# Each valid value is on a bin's bound, so no rounding is random.
METRICS = {"loss": 1.0, "nan": math.nan, "high": 13.0, "maximum": 12.0}
RULE = OutlierRule("none", OutlierLimits(5.0, 0.75, 1.0, ""), False, 1.0)
UNSAFE = {"code": "unsafe_assignment"}


class MidpointGenerator:
    def random(self, size=(), dtype=float):
        return np.full(size, 0.5, dtype)


def create_descriptor(attempt=ATTEMPT, counts=(0, 0, 0, 0), holders=HOLDERS, **changes):
    count = PARAMETER_COUNT - sum(BASE[name].size for name in changes.get("frozen_tensors", ()))
    parameters = create_parameters(count, metric_ranges=METRIC_RANGES, **changes)
    return holders.create_training_descriptor(parameters, attempt, counts)


def create_case(descriptor, delta=DELTA, attempt=None, is_pinned=True, device=None, **secure):
    attempt = attempt or descriptor.attempt
    secure = {"descriptor": descriptor, "correction": 2} | secure
    assignment = {"job_id": attempt.job_id, "round_id": attempt.round_id}
    assignment["model"] = {"version": attempt.base_version, "digest": attempt.base_digest}
    if descriptor:
        plan = json.loads(descriptor.plan)
        assignment |= {key: plan[key] for key in ("training", "frozen_tensors")}
        assignment["secure"] = {"slice_index": descriptor.slice_count - 1} | secure
    holder_keys = [key.hex() for key in HOLDERS.public_keys] if is_pinned else None
    return {"assignment": assignment, "holder_keys": holder_keys, "delta": delta, "device": device}


@pytest.fixture(params=["javascript", "kotlin"])
def run_cases(request, tmp_path):
    if request.param == "kotlin":
        command = [*build_kotlin_client(), "rookfl.CreateReportsKt"]
    else:
        command = [require_program("node"), Path(__file__).with_name("create_reports.mjs")]
    base_file = tmp_path / "base"

    def run_client(cases, base=BASE):
        base_file.write_bytes(encode_tensors(base))
        for index, case in enumerate(item for item in cases if "delta" in item):
            directory = tmp_path / str(case["device"] or index)
            directory.mkdir(exist_ok=True)
            (directory / "secure.key").write_bytes(DEVICE_KEY.private_bytes_raw())
            trained_file, delta = tmp_path / f"trained-{index}", case.pop("delta")
            trained = {name: np.asarray(base[name] + delta[name]) for name in base}
            trained_file.write_bytes(encode_tensors(trained))
            case |= {"base_file": base_file, "trained_file": trained_file, "directory": directory}
            case |= {"metrics": METRICS, "example_count": 10}
        (tmp_path / "cases").write_bytes(msgspec.json.encode(cases, enc_hook=str))
        return list(map(json.loads, read_output_lines(*command, tmp_path / "cases")))

    return run_client


def open_report(descriptor, result):
    report = parse_report(descriptor, bytes.fromhex(result["report"]))
    residuals = {}
    for index in descriptor.holder_indices:
        content = HOLDERS.open_envelope(descriptor, report, index)
        public_key = DEVICE_KEY.public_key().public_bytes_raw()
        envelopes.verify_device_signature(descriptor, report.header, content, public_key)
        assert content.token == "token"
        mask = masks.expand_mask(descriptor, content.seed)
        residuals[content.seed] = masks.compute_residual(descriptor, mask)
    residual = masks.compute_residual(descriptor, report.masked)
    assert residual == masks.add_residuals(descriptor, residuals.values())
    return report.header.update, *HOLDERS.unmask_report(descriptor, report)


def test_reports_match_the_vectors(run_cases):
    vectors = VECTORS["reports"]
    results = run_cases([vector | VECTORS["devices"][0] for vector in vectors])
    for vector, result in zip(vectors, results, strict=True):
        check_report(vector, bytes.fromhex(result["report"]))


def test_report_unmasks_to_the_words_of_the_python_encoder(run_cases):
    variants = [{"bit_count": bits, "scale": 2.0 ** (bits - 12) * 500} for bits in WORD_BITS[:-1]]
    variants += [
        {"bit_count": 32, "scale": 1e6},
        {"slice_count": 3, "counts": (0, None, 2**53, 7), "rotation_seed": 2**53},
        {"slice_count": 200},
        {"slice_count": 4, "segments": tuple(map(Segment, SEGMENT_LENGTHS, (4, 1, 4, 2, 4)))},
        {"clip_norm": 0.5, "outlier_rule": RULE},
        {"is_normalized": True},
        {"exact": ExactValues(((0, 40), (70, 300)), 1e6), "tensor_scales": {"counter": 0.5}},
        {"is_private": True, "slice_count": 3, "clip_norm": 0.5},
        {"tensor_scales": {"counter": 0.1, "weight": 3.0}, "frozen_tensors": ("scalar",)},
        {"tensor_scales": {"counter": 100.0, "\uff21": 0.5}, "has_trained_density": True},
    ]
    pairs = [(create_descriptor(**changes), DELTA) for changes in variants]
    pairs.append((create_descriptor(is_normalized=True), {k: 0 * v for k, v in DELTA.items()}))
    pairs.append((create_descriptor(outlier_rule=replace(RULE, relaxation="all")), BASE))
    results = run_cases([create_case(*pair) for pair in pairs])

    for (descriptor, delta), result in zip(pairs, results, strict=True):
        update, words, tail = open_report(descriptor, result)
        slice_index = descriptor.slice_count - 1
        expected = encode_update(
            descriptor,
            BASE,
            {name: BASE[name] + delta[name] - BASE[name] for name in BASE},
            slice_index=slice_index,
            correction=2,
            example_count=10,
            metrics=METRICS,
            generator=MidpointGenerator(),
        )
        assert (update.slice_index, update.weight) == (slice_index, 8)
        errors = words - expected.body
        assert np.abs(errors).max() <= 1, descriptor.plan
        assert abs(errors.mean()) < 3 / math.sqrt(errors.size)
        assert tail[0] == pytest.approx(expected.tail[0], rel=1e-6)
        count = count_tail_words(len(METRIC_RANGES))
        assert tail[1:count].tolist() == expected.tail[1:count].tolist()
        assert tail.size == expected.tail.size
        if (parameters := decode_parameters(descriptor)).exact:
            check_limbs(parameters, tail[count:], expected.tail[count:])


def test_report_has_the_weighted_norm_and_a_bounded_random_metric_weight(run_cases):
    exact, norm = ExactValues(((0, 4),), 9.0), math.hypot(*map(np.linalg.norm, DELTA.values()))
    variants = [(0.5, 0, 1 / 16), (100.0, 2**40, 1), *[(100.0, 1024, 1 / 4)] * 40]
    changes = {"is_normalized": True, "exact": exact, "has_metric_factors": True}
    descriptors = {x: create_descriptor(max_summed_norm=x, **changes) for x in (0.5, 100.0)}
    cases = [create_case(descriptors[limit], metric_factor=x) for limit, x, _ in variants]
    ratios = []
    for (limit, _, fraction), result in zip(variants, run_cases(cases), strict=True):
        tail = open_report(descriptors[limit], result)[2].tolist()
        assert tail[-1] == pytest.approx(2**46 * 8 / 12 * min(1, norm / limit), rel=1e-5)
        loss, maximum = map(split_tail(tail, METRIC_RANGES).metrics.get, ("loss", "maximum"))
        assert loss.total == pytest.approx(loss.weight * 5 / 16, abs=0.5)
        assert maximum.weight == loss.weight
        ratios.append(loss.weight / (tail[0] * fraction))
    assert 0.7999 < min(ratios) < 0.9 < max(ratios) < 1.0001


def check_limbs(parameters, limbs, expected_limbs):
    """`expected_limbs` has no dither, and that of `limbs` must fill its documented range."""
    indices, unit = list_exact_indices(parameters.exact), 8 / 12 / parameters.exact.clip_norm
    values, expected = decode_limbs(limbs) / unit, decode_limbs(expected_limbs) / unit
    assert not values[expected == 0].any()
    magnitudes = np.abs(flatten_update(parameters, BASE)[indices]) + np.abs(expected)
    noise = ((values - expected) / (2**-24 * magnitudes))[expected != 0]
    assert -1.001 < noise.min() < -0.5
    assert 0.5 < noise.max() < 1.001


def test_dither_of_a_large_counter_covers_one_count(run_cases):
    descriptor = create_descriptor(
        exact=ExactValues(((0, 2),), 8.0), tensor_scales={"counter": 2**-24}
    )
    base = BASE | {"counter": np.array([10**12, -(10**9)])}
    cases = [create_case(descriptor, DELTA | {"counter": np.array([5, 5])}) for _ in range(30)]
    limbs = [open_report(descriptor, result)[2][-4:] for result in run_cases(cases, base)]
    counts = decode_limbs(np.concatenate(limbs)) * 12 * 2**24
    assert 4.499 < counts.min() < 4.75
    assert 5.25 < counts.max() < 5.501


def test_values_below_one_word_survive_on_average(run_cases):
    fine, coarse = create_descriptor(scale=1000.0), create_descriptor(scale=1.0)
    results = run_cases([create_case(fine), create_case(coarse)])
    expected, words = open_report(fine, results[0])[1] / 1000, open_report(coarse, results[1])[1]
    assert words @ expected / (expected @ expected) == pytest.approx(1, abs=0.2)


def test_private_report_never_exceeds_the_norm_bound(run_cases):
    # Without the bound, about one rounding in seven exceeds it.
    descriptor = create_descriptor(is_private=True, is_normalized=True, max_weight=8, scale=5.0)
    max_norm = compute_max_body_norm(decode_parameters(descriptor))
    for result in run_cases([create_case(descriptor) for _ in range(30)]):
        assert np.linalg.norm(open_report(descriptor, result)[1]) <= max_norm


def test_faulty_delta_is_refused_with_its_cause(run_cases):
    noise = DELTA | {"weight": 0.03 * np.sign(DELTA["weight"])}
    large = {name: 10 * tensor for name, tensor in DELTA.items()}
    deltas = [BASE, noise, large, DELTA | {"scalar": np.float32("nan")}]
    results = run_cases([create_case(create_descriptor(outlier_rule=RULE), d) for d in deltas])
    expected = [{"code": "outlier_update", "cause": c} for c in ("weights", "density", "norm")]
    assert results == [*expected, {"code": "non_finite_update", "cause": "non_finite_update"}]


def test_unsafe_assignment_is_refused(run_cases):
    valid, other = create_descriptor(), create_descriptor(holders=HolderKeys("other"))
    first, second, *rest = valid.attempt_keys
    key_lists = [
        (first, second),
        (first, first, second),
        (second, first, *rest),
        (replace(first, endorsement_count=1), second, *rest),
        (replace(first, encryption_key=second.encryption_key), second, *rest),
        (other.attempt_keys[0], second, *rest),
    ]
    changes = [{"attempt_keys": keys} for keys in key_lists]
    changes += [{"value_count": 64}, {"tail_count": 1}, {"bits": 8}]
    changes.append({"plan": valid.plan.replace("{", '{"later_field":1,', 1)})
    cases = [create_case(replace(valid, **change)) for change in changes]
    cases.append(create_case(create_descriptor(segments=(Segment(PARAMETER_COUNT - 1, 1),))))
    for change in ({"job_id": "a"}, {"round_id": 1}, {"base_version": 1}, {"base_digest": "0"}):
        cases.append(create_case(valid, attempt=replace(ATTEMPT, **change)))
    cases += [create_case(valid, slice_index=1), create_case(valid, correction=4)]
    cases.append(create_case(None, attempt=ATTEMPT))
    cases.append(create_case(valid))
    cases[-1]["assignment"]["evaluated_models"] = [cases[-1]["assignment"]["model"]]
    unpinned = [create_case(item, attempt=ATTEMPT, is_pinned=False) for item in (None, other)]
    *results, plain, masked = run_cases([*cases, *unpinned])
    assert results == [UNSAFE] * len(cases)
    assert plain == {"report": ""} and masked["report"]


def test_settings_must_be_those_of_the_descriptor(run_cases):
    training = {"learning_rate": 1.0, "max_step_count": 8, "name": "a"}
    changes = [
        ({"training": training | {"learning_rate": 1, "max_step_count": 9, "batch_size": 1}}, True),
        ({"training": training | {"learning_rate": 0.0}}, False),
        ({"training": training | {"max_step_count": 0}}, False),
        ({"training": training | {"batch_size": "1"}}, False),
        ({"training": training | {"epoch_count": 1}}, False),
        ({"training": {}}, False),
        ({"frozen_tensors": ["weight"]}, False),
    ]
    cases = [create_case(create_descriptor(training=training)) for _ in changes]
    for case, (change, _) in zip(cases, changes, strict=True):
        case["assignment"] |= change
    assert [result != UNSAFE for result in run_cases(cases)] == [item[1] for item in changes]


def test_words_of_a_large_weight_keep_their_low_bits(run_cases):
    descriptor = create_descriptor(scale=1e6, max_weight=2**40)
    (result,) = run_cases([create_case(descriptor, correction=2**32)])
    assert (open_report(descriptor, result)[1] % 2).mean() > 0.4


@pytest.mark.parametrize("run_cases", ["javascript"], indirect=True)
def test_text_with_the_hash_of_base_version_does_not_bypass_the_history(run_cases):
    cases = [create_case(create_descriptor(counts=[count] * 4), device="a") for count in (0, 1)]
    assignment = cases[1]["assignment"] = msgspec.to_builtins(cases[1]["assignment"])
    text = ATTEMPT.base_version.to_bytes(8, "little").decode()
    assignment["model"]["version"] = text
    assignment["secure"]["descriptor"]["attempt"]["base_version"] = text
    assert [result == UNSAFE for result in run_cases(cases)] == [False, True]


def test_device_reports_again_on_a_base_only_if_no_list_was_endorsed(run_cases):
    later = replace(ATTEMPT, base_version=6)
    steps = [
        (ATTEMPT, (0, 9, 0, None), True),
        (replace(ATTEMPT, round_id=8), (None, 9, 0, 5), True),
        (ATTEMPT, (1, 9, 0, None), False),
        (ATTEMPT, (0, 9, None, 6), False),
        (ATTEMPT, (0, 8, 0, 5), False),
        (replace(ATTEMPT, base_digest="00" * 32), (0, 9, 0, 5), False),
        (replace(ATTEMPT, job_id="other"), (1, 1, 1, 1), True),
        (later, (1, 1, 1, 1), True),
        (ATTEMPT, (0, 9, 0, 5), False),
    ]
    results = run_cases([create_case(create_descriptor(*step[:2]), device="a") for step in steps])
    assert [result != UNSAFE for result in results] == [step[2] for step in steps]
