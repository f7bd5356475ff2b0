"""Descriptors, masks, envelopes, the report's parser and endorsements."""

import random
import zlib

import msgspec
import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from rookfl.core.masking import endorsements
from rookfl.core.masking.descriptor import WORD_BITS, Descriptor, MaskingError
from rookfl.core.masking.endorsements import ListedUpdate
from rookfl.protocol.errors import RefusalError
from rookfl.protocol.secure import envelopes, masks
from rookfl.protocol.secure.reports import create_report, get_report_size, parse_report
from rookfl.tensors import encode_tensors
from rookfl.tensors.keystream import expand_key
from testkit.masking import ATTEMPT, HolderKeys

HOLDERS = HolderKeys()
PINNED_KEYS = [{key} for key in HOLDERS.public_keys]
DESCRIPTOR = HOLDERS.create_descriptor()
DEVICE_KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
UPDATE = ListedUpdate("c1" * 16, 2, 9216)


def create_content(descriptor=DESCRIPTOR, values=None, tail=None, update=UPDATE):
    values = np.zeros(descriptor.value_count, int) if values is None else values
    tail = np.zeros(descriptor.tail_count, int) if tail is None else tail
    return create_report(descriptor, update, values, tail, "a.b.c", DEVICE_KEY)


def is_accepted(descriptor, content):
    """Apply the checks of an aggregator and of every key holder."""
    try:
        report = parse_report(descriptor, content)
        residuals = {}
        for index in descriptor.holder_indices:
            opened = HOLDERS.open_envelope(descriptor, report, index)
            device_key = DEVICE_KEY.public_key().public_bytes_raw()
            envelopes.verify_device_signature(descriptor, report.header, opened, device_key)
            mask = masks.expand_mask(descriptor, opened.seed)
            residuals[index // 2] = masks.compute_residual(descriptor, mask)
    except (RefusalError, MaskingError):
        return False
    expected = masks.add_residuals(descriptor, residuals.values())
    return masks.compute_residual(descriptor, report.masked) == expected


def test_keystream_starts_with_the_aes_256_encryption_of_zero():
    assert expand_key(bytes(32), 4, "<u4").tobytes().hex() == "dc95c078a2408989ad48a21492842087"


@pytest.mark.parametrize("bits", WORD_BITS)
@pytest.mark.parametrize("value_count", [64, 192])
def test_both_seeds_recover_every_word(bits, value_count):
    descriptor = HOLDERS.create_descriptor(
        counts=(0, None, 0, 0), bits=bits, value_count=value_count
    )
    values = np.random.default_rng(bits).integers(-(2 ** (bits - 1)), 2 ** (bits - 1), value_count)
    tail = np.array([-(2**63), -1, 2**63 - 1])
    content = create_content(descriptor, values, tail)
    assert is_accepted(descriptor, content)
    report = parse_report(descriptor, content)
    assert (report.header.update, list(report.envelopes)) == (UPDATE, [0, 2, 3])
    assert len(content) == get_report_size(descriptor, len(report.envelopes[0]))
    actual_values, actual_tail = HOLDERS.unmask_report(descriptor, report)
    assert (actual_values.tolist(), actual_tail.tolist()) == (values.tolist(), tail.tolist())


def test_zeros_are_uniform_after_one_mask_is_removed():
    descriptor = HOLDERS.create_descriptor(value_count=2**16, bits=8)
    report = parse_report(descriptor, create_content(descriptor))
    for index in range(4):
        mask = masks.expand_mask(descriptor, HOLDERS.open_envelope(descriptor, report, index).seed)
        counts = np.bincount((report.masked.values.words - mask.values.words) % 256, minlength=256)
        # The chi-squared statistic has a mean of 255 and a standard deviation of 23.
        assert np.sum((counts - 256) ** 2) / 256 < 450


@pytest.mark.parametrize("bits", [9, 12, 16])
def test_a_flip_of_one_bit_of_any_byte_is_refused(bits):
    descriptor = HOLDERS.create_descriptor(bits=bits)
    content, generator = create_content(descriptor), random.Random(bits)
    for offset in range(len(content)):
        changed = bytearray(content)
        changed[offset] ^= 1 << generator.randrange(8)
        assert not is_accepted(descriptor, changed), offset


def test_a_changed_header_or_envelope_with_a_correct_crc_is_refused():
    content = create_content()
    end = len(content) - masks.get_packed_size(DESCRIPTOR) - 4
    for offset in range(0, end, 3):
        prefix = bytearray(content[:end])
        prefix[offset] ^= 1
        changed = prefix + zlib.crc32(prefix).to_bytes(4, "little") + content[end + 4 :]
        assert not is_accepted(DESCRIPTOR, changed), offset


def test_every_other_length_names_its_cause():
    content = create_content()
    for size in range(len(content)):
        with pytest.raises(RefusalError, match="truncated_body"):
            parse_report(DESCRIPTOR, content[:size])
    with pytest.raises(RefusalError, match="oversized_body"):
        parse_report(DESCRIPTOR, content + b"\0")
    with pytest.raises(RefusalError, match="not a masked report"):
        parse_report(DESCRIPTOR, encode_tensors({"a": np.zeros(3, np.float32)}))


def test_random_edits_are_refused_without_another_exception():
    content, generator = create_content(), random.Random(0)
    for _ in range(2000):
        changed = bytearray(content)
        start = generator.randrange(generator.choice([110, len(content)]))
        size = generator.choice([1, 2, 8, 200])
        changed[start : start + size] = generator.choice(
            [b"", bytes(size), b"\xff" * size, generator.randbytes(size), bytes(2 * size)]
        )
        assert is_accepted(DESCRIPTOR, changed) == (changed == content)


@pytest.mark.parametrize("changes", [{"slice_index": 3}, {"weight": 0}, {"weight": 2**53}])
def test_a_header_outside_its_limits_is_refused(changes):
    with pytest.raises(RefusalError, match=next(iter(changes))):
        parse_report(DESCRIPTOR, create_content(update=UPDATE._replace(**changes)))


@pytest.mark.parametrize(
    "changes",
    [
        {"plan": "{ }"},
        {"slice_count": 4},
        {"counts": (0, 0, 0, 1)},
        {"attempt": replace(ATTEMPT, round_id=8)},
    ],
)
def test_a_report_is_valid_for_one_descriptor(changes):
    assert not is_accepted(HOLDERS.create_descriptor(**changes), create_content())


def test_an_envelope_must_hold_the_committed_seed_and_the_devices_signature():
    report = parse_report(DESCRIPTOR, create_content())
    content = HOLDERS.open_envelope(DESCRIPTOR, report, 1)
    with pytest.raises(MaskingError, match="signature of the device"):
        envelopes.verify_device_signature(
            DESCRIPTOR, report.header, content, HOLDERS.public_keys[0]
        )
    message = envelopes.compute_report_message(DESCRIPTOR, report.header)
    content = content._replace(seed=bytes(32))
    report.envelopes[1] = envelopes.seal_envelope(DESCRIPTOR.attempt_keys[1], message, content)
    with pytest.raises(MaskingError, match="differs from its commitment"):
        HOLDERS.open_envelope(DESCRIPTOR, report, 1)


def test_a_descriptor_keeps_its_digest_in_json():
    decoded = msgspec.json.decode(msgspec.json.encode(DESCRIPTOR), type=Descriptor)
    decoded.verify_keys(PINNED_KEYS)
    assert decoded.digest == DESCRIPTOR.digest


def test_descriptors_with_too_few_or_foreign_keys_are_refused():
    first, second, third, fourth = DESCRIPTOR.attempt_keys
    foreign = HolderKeys("other").create_descriptor().attempt_keys[3]
    for keys, message in [
        ((first, third), "at least 3"),
        ((first, first, third), "ascending"),
        ((second, first, third), "ascending"),
        ((first, second, foreign), "not pinned"),
        ((first, second, replace(fourth, holder_index=2)), "not pinned"),
        ((first, second, replace(second, holder_index=2)), "same signing_key"),
        ((first, second, replace(third, endorsement_count=1)), "signature"),
        ((first, second, replace(third, encryption_key=foreign.encryption_key)), "signature"),
    ]:
        with pytest.raises(MaskingError, match=message):
            replace(DESCRIPTOR, attempt_keys=keys).verify_keys(PINNED_KEYS)
    with pytest.raises(MaskingError, match="signature"):
        replace(DESCRIPTOR, attempt=replace(ATTEMPT, base_version=6)).verify_keys(None)


def test_endorsements_need_three_of_the_attempts_holders_on_one_list():
    descriptor = HOLDERS.create_descriptor(counts=(0, 0, 0, None))

    def compute_message(headers):
        updates = [header.update for header in headers]
        digest = endorsements.compute_header_digest(headers)
        return endorsements.compute_endorsement_message(descriptor, updates, digest)

    # These differ only in their seeds.
    first, second, third = (parse_report(DESCRIPTOR, create_content()).header for _ in range(3))
    message = compute_message([first, second])
    signatures = {index: key.sign(message) for index, key in enumerate(HOLDERS.signing_keys)}
    endorsements.verify_endorsements(descriptor, compute_message([second, first]), signatures)
    for headers in [first], [first, third], [first, second, second]:
        with pytest.raises(MaskingError, match="signature"):
            endorsements.verify_endorsements(descriptor, compute_message(headers), signatures)
    del signatures[0]
    with pytest.raises(MaskingError, match="2 of the attempt's key holders"):
        endorsements.verify_endorsements(descriptor, message, signatures)
