"""The secure test vectors, and the check of a report against them."""

import json
from pathlib import Path

import msgspec

from rookfl.core.masking.descriptor import Descriptor
from rookfl.protocol.secure.masks import get_packed_size
from rookfl.protocol.secure.reports import parse_report
from testkit.secure_vectors import HOLDERS

VECTORS = json.loads((Path(__file__).parents[3] / "clients/secure_vectors.json").read_text())


def check_report(vector, content):
    descriptor = msgspec.convert(vector["descriptor"], Descriptor)
    expected_content, size = bytes.fromhex(vector["report"]), get_packed_size(descriptor)
    assert (len(content), content[-size:]) == (len(expected_content), expected_content[-size:])
    # The library draws its own ephemeral keys, so envelopes are compared by their plaintext.
    actual, expected = (parse_report(descriptor, item) for item in (content, expected_content))
    assert actual.header == expected.header
    for index in descriptor.holder_indices:
        opened = [HOLDERS.open_envelope(descriptor, item, index) for item in (actual, expected)]
        assert opened[0] == opened[1]
