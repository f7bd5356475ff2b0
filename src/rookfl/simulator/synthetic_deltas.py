"""Cheap, distinct and reproducible deltas for any tensor schema."""

import hashlib

import numpy as np

from rookfl.core.tensors import FloatVector, Schema, Tensors, count_parameters, split_vector

_STANDARD_DEVIATION = 1e-3
_OFFSET_COUNT = 2**20
_PREFIX_LENGTH = 8


class SyntheticDeltas:
    """Each delta is a short prefix of its own, then a window into one shared random buffer."""

    def __init__(self, schema: Schema, seed: int) -> None:
        self.schema = schema
        self._seed = seed
        self._parameter_count = count_parameters(schema)
        self._buffer = np.random.default_rng(seed).standard_normal(
            self._parameter_count + _OFFSET_COUNT, np.float32
        )
        self._buffer *= _STANDARD_DEVIATION
        self._buffer.flags.writeable = False

    def get_segments(self, device_id: str, round_id: int) -> tuple[FloatVector, FloatVector]:
        """Return the flat delta as two consecutive segments, without copying the second."""
        digest = hashlib.blake2b(f"{self._seed}/{round_id}/{device_id}".encode()).digest()
        offset, *indices = np.frombuffer(digest, "<u4") % _OFFSET_COUNT
        # About 6 pairs among 3,600 devices share an offset, so the window alone is not distinct.
        prefix = self._buffer[indices[: min(_PREFIX_LENGTH, self._parameter_count)]]
        return prefix, self._buffer[offset + len(prefix) : offset + self._parameter_count]

    def create_vector(self, device_id: str, round_id: int) -> FloatVector:
        """Return the flat delta, with the tensors in ascending order of name."""
        return np.concatenate(self.get_segments(device_id, round_id))

    def create_tensors(self, device_id: str, round_id: int) -> Tensors:
        return split_vector(self.create_vector(device_id, round_id), self.schema)
