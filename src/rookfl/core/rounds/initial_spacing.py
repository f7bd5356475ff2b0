"""Whether version 0, which has no step, gets coarse copies (journal/first-downloads.md).

A rounded random model is only another random model. A trained one loses accuracy, and its first
round's metrics are the optimizer's and the regression guard's references, so it is not rounded.
"""

from collections.abc import Mapping
from typing import Any

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from rookfl.core.aggregation.convergence import get_work_level
from rookfl.core.optimizers.whitening import view_as_tall_matrix
from rookfl.core.records.manifest import VersionRecord, decode_manifest
from rookfl.core.rounds.downloads import VARIANT_COUNT, has_differences
from rookfl.core.settings.optimizer import AdaptiveConfig
from rookfl.tensors import Tensors, decode_tensors, is_float_tensor

# The variants' errors cancel only if each has about the same weight in the round.
_MIN_COHORT_SIZE = 100 * VARIANT_COUNT
INITIAL_SPACING = 3.0
_MAX_ROW_COUNT = 8192
_MAX_COLUMN_COUNT = 256
_STANDARD_ERROR_COUNT = 5


def set_initial_spacing(record: VersionRecord, blobs: Mapping[str, bytes]) -> VersionRecord:
    """Return the record of version 0, with a `copy_spacing` if its copies are coarse."""
    manifest = decode_manifest(blobs[record.manifest_digest])
    config = manifest.config
    is_coarse = (
        has_differences(config)
        and not config.privacy
        and config.cohort_size >= _MIN_COHORT_SIZE
        and get_work_level(config, manifest) == 0
        # The previews anticipate the first step of this optimizer.
        and isinstance(config.optimizer, AdaptiveConfig)
        and is_random_model(decode_tensors(blobs[record.model_digest]))
    )
    return structs.replace(record, copy_spacing=INITIAL_SPACING) if is_coarse else record


def is_random_model(model: Tensors) -> bool:
    """Return whether `model` has a nonzero matrix, and all of those have independent values."""
    tensors = [tensor for tensor in model.values() if is_float_tensor(tensor) and tensor.any()]
    matrices = [view_as_tall_matrix(tensor, tensor.shape) for tensor in tensors]
    matrices = [matrix for matrix in matrices if matrix.shape[1] > 1]
    return bool(matrices) and all(map(_has_uncorrelated_columns, matrices))


def _has_uncorrelated_columns(matrix: NDArray[Any]) -> bool:
    sample = matrix[:_MAX_ROW_COUNT, :_MAX_COLUMN_COUNT].astype(np.float64)
    row_count, column_count = sample.shape
    with np.errstate(all="ignore"):
        errors = sample.T @ sample / (row_count * np.mean(sample**2)) - np.eye(column_count)
    # For independent Gaussian values, the mean is 1 and the standard error 2 / column_count.
    statistic = np.sum(errors**2) * row_count / (column_count * (column_count + 1))
    return bool(statistic <= 1 + _STANDARD_ERROR_COUNT * 2 / column_count)
