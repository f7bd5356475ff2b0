"""The Python client against clients/secure_vectors.json."""

import msgspec
import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rookfl.client.secure.history import ReportHistory
from rookfl.core.masking.descriptor import Attempt, Descriptor, MaskingError
from rookfl.core.masking.endorsements import ListedUpdate
from rookfl.core.secure.encoding import UnusableUpdateError
from rookfl.protocol.secure.reports import create_report
from testkit.secure_vectors import HOLDERS, encode_vector_update
from tests.unit.protocol.secure_vectors import VECTORS, check_report


def parametrize_vectors(section):
    return pytest.mark.parametrize("vector", VECTORS[section], ids=lambda vector: vector["name"])


def is_accepted(check, argument):
    try:
        check(argument)
    except MaskingError:
        return False
    return True


@parametrize_vectors("descriptors")
def test_descriptor_verdicts(vector):
    pinned_keys = [{bytes.fromhex(holder["signing_key"])} for holder in VECTORS["holders"]]
    descriptor = msgspec.convert(vector["descriptor"], Descriptor)
    assert is_accepted(descriptor.verify_keys, pinned_keys) == vector["is_valid"]


def test_history_verdicts():
    history = ReportHistory()
    for step in VECTORS["history"]:
        descriptor = HOLDERS.create_descriptor(Attempt(**step["attempt"]), step["counts"])
        assert is_accepted(history.record_attempt, descriptor) == step["is_allowed"], step


@parametrize_vectors("encodings")
def test_encoded_words(vector):
    if vector["abort_cause"]:
        with pytest.raises(UnusableUpdateError) as caught:
            encode_vector_update(vector)
        assert caught.value.cause == vector["abort_cause"] == vector["name"]
        return
    weight, body, tail = encode_vector_update(vector)
    assert weight == vector["weight"]
    assert np.abs(body - vector["unrounded"]).max() < 1.01
    actual = {str(index): word for index, word in enumerate(tail.tolist()) if word}
    assert actual == pytest.approx(vector["tail"], rel=1e-5)


@parametrize_vectors("reports")
def test_report_bytes(vector):
    (device,) = VECTORS["devices"]
    descriptor = msgspec.convert(vector["descriptor"], Descriptor)
    assert descriptor.digest.hex() == vector["descriptor_digest"]
    content = create_report(
        descriptor,
        ListedUpdate(vector["update_id"], vector["slice_index"], vector["weight"]),
        np.array(vector["values"], int),
        np.array(vector["tail"]),
        device["token"],
        Ed25519PrivateKey.from_private_bytes(bytes.fromhex(device["private_key"])),
        list(map(bytes.fromhex, vector["seeds"])),
    )
    check_report(vector, content)
