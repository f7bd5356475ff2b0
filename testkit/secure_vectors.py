"""Prints clients/secure_vectors.json. Reports and rotated values come from `reference.reports`."""

import json

import msgspec
import numpy as np
from msgspec.structs import replace

from rookfl.core.masking.descriptor import WORD_BITS
from rookfl.core.records.outliers import OutlierLimits, OutlierRule
from rookfl.core.secure.encoding import UnusableUpdateError, encode_update
from rookfl.core.secure.slices import Segment
from rookfl.protocol.device import SecureAssignment
from testkit.masking import ATTEMPT, HolderKeys, create_parameters
from testkit.reference import reports

HOLDERS = HolderKeys("vectors")
DEVICE = {"private_key": "d0" * 32, "token": "header.claims.signature"}


def encode_vector_update(vector):
    secure = msgspec.convert(vector["secure"], SecureAssignment)
    base, delta = (
        {name: np.array(values, np.float32) for name, values in vector[key].items()}
        for key in ("base", "delta")
    )
    return encode_update(
        secure.descriptor,
        base,
        delta,
        slice_index=secure.slice_index,
        correction=secure.correction,
        example_count=vector["example_count"],
        metrics={n: np.nan if v is None else v for n, v in vector["metrics"].items()},
        generator=np.random.default_rng(),
    )


def create_report_vector(bits, value_count=128, counts=(0, 0, 2**40, 0)):
    generator = np.random.default_rng(bits)
    descriptor = HOLDERS.create_descriptor(
        counts=counts, bits=bits, value_count=value_count, plan='{"name":"größe"}'
    )
    vector = {
        "name": f"{value_count} values of {bits} bits",
        "descriptor": msgspec.to_builtins(descriptor),
        "update_id": generator.bytes(16).hex(),
        "slice_index": 2,
        "weight": 2**33 + 5,
        "seeds": [generator.bytes(32).hex() for _ in range(2)],
        "ephemeral_keys": [generator.bytes(32).hex() for _ in descriptor.attempt_keys],
        "values": generator.integers(-(2 ** (bits - 1)), 2 ** (bits - 1), value_count).tolist(),
        "tail": [-1, 0, 2**45 + 1],
    }
    digest = reports.compute_descriptor_digest(vector["descriptor"])
    report = reports.create_report(vector, DEVICE)
    return vector | {"descriptor_digest": digest.hex(), "report": report.hex()}


def create_encoding_vector(name, delta_kind="sparse", metrics=None, slice_index=0, **changes):
    generator = np.random.default_rng(1)
    sizes = {"b": 230, "a": 40, "größe": 30}
    base = {key: generator.integers(-64, 64, size) / 8 for key, size in sizes.items()}
    sparse = {key: (generator.integers(-8, 8, size) / 8) ** 3 for key, size in sizes.items()}
    delta = {
        "sparse": sparse,
        "zero": {key: 0 * values for key, values in base.items()},
        "base": base,
        "signs": {key: np.sign(values) / 4 for key, values in base.items()},
    }[delta_kind]
    count = sum(size for key, size in sizes.items() if key not in changes.get("frozen_tensors", ()))
    descriptor = HOLDERS.create_training_descriptor(create_parameters(count, **changes))
    vector = {
        "name": name,
        "secure": msgspec.to_builtins(SecureAssignment(descriptor, slice_index, 2)),
        "base": {key: values.tolist() for key, values in base.items()},
        "delta": {key: values.tolist() for key, values in delta.items()},
        "example_count": 9,
        "metrics": metrics or {},
    }
    try:
        update = encode_vector_update(vector)
    except UnusableUpdateError as error:
        return vector | {"abort_cause": error.cause}
    tail = {str(index): word for index, word in enumerate(update.tail.tolist()) if word}
    vector |= {"abort_cause": None, "weight": update.weight, "tail": tail}
    return vector | {"unrounded": reports.compute_unrounded_values(vector).round(2).tolist()}


def list_encoding_vectors():
    rule = OutlierRule("none", OutlierLimits(20.0, 0.9, 1.0, ""), False, 1.0)
    low_rule = replace(rule, limits=replace(rule.limits, max_norm=2.0))
    ranges = {"loss": (0.0, 64.0), "accuracy": (-1.0, 1.0), "absent": (0.0, 1.0), "nan": (0.0, 1.0)}
    # Each value is the lower bound of a bin, so the tail has no random word.
    metrics = {"loss": 2.5, "accuracy": 1.0, "nan": None}
    segments = Segment(40, 1), Segment(230, 4), Segment(30, 2)
    return [
        create_encoding_vector("two windows", outlier_rule=rule),
        create_encoding_vector("one window", slice_count=3, slice_index=2, rotation_seed=2**40),
        create_encoding_vector("mixed strides", slice_count=4, slice_index=3, segments=segments),
        create_encoding_vector("clipped", slice_count=2, slice_index=1, clip_norm=0.5),
        create_encoding_vector("normalized", is_normalized=True),
        create_encoding_vector("summed norm", is_normalized=True, max_summed_norm=100.0),
        create_encoding_vector("private", slice_count=2, clip_norm=2.0, is_private=True),
        create_encoding_vector("tensor rules", tensor_scales={"a": 4.0}, frozen_tensors=("größe",)),
        create_encoding_vector("zero", "zero", is_normalized=True, metrics={"loss": 101.0}),
        create_encoding_vector("metrics", metrics=metrics, metric_ranges=ranges),
        create_encoding_vector("relaxed", "base", outlier_rule=replace(rule, relaxation="all")),
        create_encoding_vector("weights", "base", outlier_rule=rule),
        create_encoding_vector("density", "signs", outlier_rule=rule),
        create_encoding_vector("norm", outlier_rule=low_rule),
    ]


def list_descriptor_vectors():
    valid = HOLDERS.create_descriptor()
    first, second, third, fourth = valid.attempt_keys
    keys = {
        "valid: four holders": valid.attempt_keys,
        "valid: three holders": (first, third, fourth),
        "two holders": (first, third),
        "repeated holder": (first, first, third),
        "descending holders": (third, second, first),
        "unpinned holder": (first, second, HolderKeys().create_descriptor().attempt_keys[2]),
        "changed count": (first, second, replace(third, endorsement_count=1)),
        "changed key": (first, second, replace(third, encryption_key=fourth.encryption_key)),
    }
    descriptors = {name: replace(valid, attempt_keys=value) for name, value in keys.items()}
    descriptors["changed round"] = replace(valid, attempt=replace(ATTEMPT, round_id=8))
    return [
        {
            "name": name,
            "descriptor": msgspec.to_builtins(item),
            "is_valid": name.startswith("valid"),
        }
        for name, item in descriptors.items()
    ]


def list_history_steps():
    """One device gets these in order, and reports whenever it may. A null holder is absent."""
    steps = [
        ({}, [9, 0, 0, None], True),
        ({}, [None, 0, 0, 4], True),
        ({}, [9, 1, 0, 4], False),
        ({}, [8, 0, 0, None], False),
        ({}, [9, 0, 0, 5], False),
        ({}, [9, 0, 0, 4], True),
        ({"base_digest": "00" * 32}, [9, 0, 0, 4], False),
        ({"base_version": 4}, [9, 0, 0, 4], False),
        ({"job_id": "emoji"}, [2, 2, 2, 2], True),
        ({}, [9, 1, 0, 4], False),
        ({"base_version": 6}, [3, 3, 3, 3], True),
    ]
    return [
        {
            "attempt": msgspec.to_builtins(replace(ATTEMPT, **changes)),
            "counts": counts,
            "is_allowed": is_allowed,
        }
        for changes, counts, is_allowed in steps
    ]


def main():
    three_holders = create_report_vector(8, value_count=64, counts=(0, None, 1, 0))
    sections = {
        "devices": [DEVICE],
        "holders": [
            {"signing_key": public.hex(), "decryption_key": private.private_bytes_raw().hex()}
            for public, private in zip(HOLDERS.public_keys, HOLDERS.decryption_keys, strict=True)
        ],
        "descriptors": list_descriptor_vectors(),
        "history": list_history_steps(),
        "encodings": list_encoding_vectors(),
        "reports": [*map(create_report_vector, WORD_BITS), three_holders],
    }
    parts = [
        f'"{name}": [\n' + ",\n".join(json.dumps(i, separators=(",", ":")) for i in items) + "\n]"
        for name, items in sections.items()
    ]
    print("{\n" + ",\n".join(parts) + "\n}")


if __name__ == "__main__":
    main()
