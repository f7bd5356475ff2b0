"""Which jobs train coarse copies of version 0, and the sizes of those copies."""

import numpy as np
import pytest
from msgspec import UNSET

from rookfl.aggregator.downloads.difference_encoder import encode_difference
from rookfl.copies import ModelStep
from rookfl.core.config import JobConfig
from rookfl.core.rounds.downloads import (
    FAR_PREVIEW,
    INITIAL_SPACING,
    NEAR_PREVIEW,
    VARIANT_COUNT,
    Grid,
)
from rookfl.core.rounds.initial_spacing import is_random_model, set_initial_spacing
from rookfl.core.settings.optimizer import AverageConfig
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.core.versions.publication import create_initial_version
from rookfl.protocol.encodings import decode_quantized
from rookfl.tensors import encode_tensors

SHAPE = 1024, 128


def create_model(matrix=None):
    matrix = np.random.default_rng(0).normal(0, 0.02, SHAPE) if matrix is None else matrix
    return {
        "weight": matrix.astype(np.float32),
        "adapter": np.zeros((64, 64), np.float32),
        "gain": np.ones(2048, np.float32),
    }


def get_spacing(model, **settings):
    publication = create_initial_version("job", JobConfig(**settings), model)
    return set_initial_spacing(publication.record, publication.blobs).copy_spacing


@pytest.mark.parametrize("shape", [SHAPE, (8, 24), (64, 32, 3, 3), (20000, 300)])
def test_usual_initializations_are_random(shape):
    generator = np.random.default_rng(1)
    assert is_random_model(create_model(generator.normal(0, 1e-3, shape)))
    assert is_random_model(create_model(generator.uniform(-1, 1, shape)))


def test_model_with_one_trained_matrix_is_not_random():
    generator, model = np.random.default_rng(1), create_model()
    # A change of rank 2, with a ninth of the matrix's variance.
    change = generator.normal(size=(SHAPE[0], 2)) @ generator.normal(0, 0.005, (2, SHAPE[1]))
    assert not is_random_model(model | {"trained": (model["weight"] + change).astype(np.float32)})
    assert not is_random_model(create_model(np.ones(SHAPE)))
    assert not is_random_model(create_model(np.full(SHAPE, -np.inf)))
    assert not is_random_model(create_model(generator.normal(size=4096)))


@pytest.mark.parametrize(
    "settings",
    [
        {"cohort_size": 200, "quorum": 100},
        {"download_differences": False},
        {"short_round_count": 0},
        {"optimizer": AverageConfig()},
        {"privacy": PrivacyConfig(epsilon=8.0, delta=1e-6)},
    ],
)
def test_version_0_stays_plain_unless_every_condition_holds(settings):
    assert get_spacing(create_model()) == INITIAL_SPACING
    assert get_spacing(create_model(), **settings) is UNSET


def test_copies_of_version_0_are_small_and_their_errors_cancel():
    model = create_model()
    step = ModelStep(JobConfig(), encode_tensors(model), None)
    grids = [Grid(INITIAL_SPACING, variant=index) for index in range(VARIANT_COUNT)]
    files = [step.encode_copy(grid) for grid in (*grids, NEAR_PREVIEW, FAR_PREVIEW)]
    bits = [8 * len(encode_difference(file)) / model["weight"].size for file in files]
    assert bits == pytest.approx([2.5] * VARIANT_COUNT + [2.8, 1.3], abs=0.25)
    copies = [decode_quantized(file) for file in files[:VARIANT_COUNT]]
    mean = np.mean([copy["weight"] for copy in copies], axis=0)
    assert (mean - model["weight"]).std() < 0.08 * model["weight"].std()
    for name in ("adapter", "gain"):
        assert all(np.array_equal(copy[name], model[name]) for copy in copies)
