"""A device's part in an evaluation round: its training function measures each model."""

import logging
from collections.abc import Sequence
from dataclasses import replace

import msgspec
import numpy as np

from rookfl.client.results import UNSAFE_ASSIGNMENT, DeviceRefusalError
from rookfl.client.training import (
    TrainingFunction,
    TrainingResult,
    Update,
    call_training_function,
    check_result,
    select_metrics,
)
from rookfl.core.masking.descriptor import MaskingError
from rookfl.core.secure.scores import encode_score_words
from rookfl.protocol.device import Assignment, Scores

_logger = logging.getLogger(__name__)


async def compute_scores(
    train: TrainingFunction, model_contents: Sequence[bytes], assignment: Assignment
) -> Update | None:
    """Return None if `train` declines every model. One that it fails on has no metrics."""
    results = []
    for content in model_contents:
        try:
            returned = await call_training_function(train, content, assignment)
        except Exception:
            # The operator must learn of a model that does not load, and training must go on.
            _logger.exception("job %s: cannot evaluate a model", assignment.job_id)
            returned = TrainingResult({}, 1)
        if result := check_result(returned):
            # The next call of `train` may modify the same mapping, or an array in it.
            result = replace(result, metrics=select_metrics(result.metrics, assignment))
        results.append(result)
    return encode_scores(results, assignment)


def encode_scores(returned: Sequence[object], assignment: Assignment) -> Update | None:
    """Return the upload for what a training function returned for each evaluated model."""
    checked = [check_result(result) for result in returned]
    if not any(checked):
        return None
    # An abort would hide that the device can use only one of the models.
    results = [result or TrainingResult({}, 1) for result in checked]
    scores = Scores([{**select_metrics(result.metrics, assignment)} for result in results])
    if secure := assignment.secure:
        try:
            arguments = secure.descriptor, secure.correction, scores.metrics
            words = encode_score_words(*arguments, np.random.default_rng())
        except MaskingError as error:
            raise DeviceRefusalError(UNSAFE_ASSIGNMENT, str(error)) from error
        # The example count would multiply the weight.
        return Update(b"", 1, words=words)
    example_count = max(int(result.example_count) for result in results)
    return Update(msgspec.json.encode(scores), example_count)
