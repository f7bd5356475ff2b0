"""Four key holders' keys in memory, for tests of devices and reports that need no cluster."""

from rookfl.core.masking.descriptor import Attempt, Descriptor
from rookfl.core.secure.parameters import EncodingParameters, create_descriptor
from rookfl.core.secure.slices import Segment
from rookfl.protocol.secure import envelopes, masks
from rookfl.simulator.virtual.holders import VirtualHolders

ATTEMPT = Attempt("keyboard", 7, 5, "9f" * 32)


def create_parameters(parameter_count, **changes):
    fields = {
        "slice_count": 1,
        "bit_count": 16,
        "scale": 100.0,
        "rotation_seed": 1,
        "clip_norm": 10.0,
        "is_normalized": False,
        "is_private": False,
        "max_example_count": 4,
        "max_weight": 12,
        "outlier_rule": None,
        "tensor_scales": {},
        "frozen_tensors": (),
        "metric_ranges": {"loss": (0.0, 100.0)},
        "training": {},
    }
    segments = (Segment(parameter_count, changes.get("slice_count", 1)),)
    return EncodingParameters(**{"segments": segments} | fields | changes)


class HolderKeys(VirtualHolders):
    def create_descriptor(self, attempt=ATTEMPT, counts=(0, 0, 0, 0), **changes):
        keys = self.create_attempt_keys(attempt, counts)
        fields = {"slice_count": 3, "value_count": 128, "bits": 12, "tail_count": 3, "plan": "{}"}
        return Descriptor(attempt, keys, **fields | changes)

    def create_training_descriptor(self, parameters, attempt=ATTEMPT, counts=(0, 0, 0, 0)):
        keys = self.create_attempt_keys(attempt, counts)
        return create_descriptor(parameters, attempt, keys)

    def open_envelope(self, descriptor, report, index):
        arguments = report.header, report.envelopes[index], index, self.decryption_keys[index]
        return envelopes.open_envelope(descriptor, *arguments)

    def unmask_report(self, descriptor, report):
        """Return the signed words and tail, as only holders of both pairs together can."""
        seeds = {i // 2: self.open_envelope(descriptor, report, i).seed for i in report.envelopes}
        first, second = (masks.expand_mask(descriptor, seed).values for seed in seeds.values())
        words, tail = report.masked.values
        half = 2 ** (descriptor.bits - 1)
        words = ((words - first.words - second.words).astype(int) + half) % (2 * half) - half
        return words, (tail - first.tail - second.tail).view("<i8")
