"""The groups to which the invited devices of an evaluation belong.

A stratum is too coarse for this: it has no app version, and a cohort merges rare strata.
"""

import zlib
from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from rookfl.core.config import JobConfig
from rookfl.core.devices.locales import get_language
from rookfl.core.devices.selection import Candidate, split_stratum
from rookfl.core.records.evaluation import POOLED_STRATUM
from rookfl.core.records.outliers import UNKNOWN_APP_VERSION
from rookfl.core.records.quality import JOB_DIMENSION, LOCALE_DIMENSION

# One value per invited device, in the cohort's order.
Mask = NDArray[np.bool_]

# Devices declare the values, and the largest cohort must fit in one etcd value.
_MAX_LOCALE_COUNT = 255
_MAX_VALUE_COUNT = 31


class Dimension(Struct, frozen=True, array_like=True):
    """A partition of the invited devices. Each byte of `content` is an index into `values`."""

    values: list[str]
    content: bytes

    @property
    def indices(self) -> NDArray[np.uint8]:
        return np.frombuffer(self.content, np.uint8)

    def create_masks(self) -> dict[str, Mask]:
        return {value: self.indices == index for index, value in enumerate(self.values)}


def create_dimensions(
    config: JobConfig, job_id: str, members: Sequence[Candidate]
) -> dict[str, Dimension]:
    return {
        name: _create_dimension(
            column, _MAX_LOCALE_COUNT if name == LOCALE_DIMENSION else _MAX_VALUE_COUNT
        )
        for name, column in create_columns(config, job_id, members).items()
    }


def create_columns(
    config: JobConfig, job_id: str, members: Sequence[Candidate]
) -> dict[str, Sequence[str]]:
    """Return each member's value, by dimension."""
    locales, link_classes, *attributes = zip(
        *(_split_padded(member.stratum, config) for member in members), strict=True
    )
    columns: dict[str, Sequence[str]] = {
        LOCALE_DIMENSION: locales,
        "language": [get_language(locale) for locale in locales],
        JOB_DIMENSION: [member.routed_job_id or job_id for member in members],
        "app_version": [member.app_version or UNKNOWN_APP_VERSION for member in members],
        "link_class": link_classes,
    }
    for name, column in zip(config.stratum_attributes, attributes, strict=True):
        columns[f"attributes.{name}"] = column
    return columns


def encode_dimensions(dimensions: dict[str, Dimension]) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(dimensions))


def decode_dimensions(content: bytes) -> dict[str, Dimension]:
    return msgspec.msgpack.decode(zlib.decompress(content), type=dict[str, Dimension])


def _split_padded(stratum: str, config: JobConfig) -> list[str]:
    """A device may have checked in before `stratum_attributes` changed."""
    size = 2 + len(config.stratum_attributes)
    return (split_stratum(stratum) + [""] * size)[:size]


def _create_dimension(column: Sequence[str], max_value_count: int) -> Dimension:
    common = dict(Counter(column).most_common(max_value_count))
    names = [value if value in common else POOLED_STRATUM for value in column]
    indices = {name: index for index, name in enumerate(sorted(set(names)))}
    return Dimension(list(indices), bytes(indices[name] for name in names))
