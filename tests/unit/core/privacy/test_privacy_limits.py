"""What servers, viewers and devices can still do, although the threat model should exclude it."""

import numpy as np
import pytest
from msgspec import structs

from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.records.manifest import UpdateEntry
from rookfl.core.secure.tail import TAIL_UNIT, split_tail
from rookfl.protocol.disclosure import can_disclose
from rookfl.simulator.virtual.flat_updates import encode_vector
from testkit.known_bugs import expect_bug, mark_known_bug
from testkit.masking import create_parameters
from tests.unit.core.aggregation.sampled_updates import CONFIG, PLAN, encode_update, parse_update


@mark_known_bug("crafted-secure-round")
def test_narrow_metric_range_does_not_reveal_a_device():
    ranges = {"loss": (6.5, 7.5)}
    parameters = create_parameters(64, metric_ranges=ranges, max_weight=256)
    generator, zeros = np.random.default_rng(0), np.zeros(64, np.float32)
    tails = [
        encode_vector(parameters, zeros, zeros, 0, 100 + index, {"loss": index}, generator).tail
        for index in range(150)
    ]
    totals = split_tail(sum(tails).tolist(), ranges).metrics["loss"]
    weight, loss = 256 * totals.weight / TAIL_UNIT, 6.5 + totals.total / totals.weight
    with expect_bug():
        assert (weight, loss) != (100 + 7, 7)


def measure_added_norm(min_row_fraction, fraction):
    """Return what a huge sample adds to the sum, in multiples of the clip norm."""
    tensor = np.full((6400, 24), 1e6, np.float32)
    config = structs.replace(CONFIG, min_row_fraction=min_row_fraction)
    update = parse_update(encode_update({"w": tensor}, fraction), {"w": tensor.shape})
    accumulator = Accumulator(tensor.size)
    fields = {"pseudonym": "a", "update_id": "", "stratum": "en/0", "example_count": 3}
    accumulator.queue_update(update, config, PLAN, **fields)
    accumulator.flush_updates()
    added = accumulator.total / accumulator.entries["a"].weight / PLAN.unit_scale
    return np.linalg.norm(added) / PLAN.clip_norm


@mark_known_bug("sampled-rows-exceed-clip-norm")
def test_sampled_rows_stay_within_the_clip_norm():
    ratio = measure_added_norm("auto", 1 / 16)
    with expect_bug():
        assert ratio <= 1.001


@pytest.mark.parametrize(("min_row_fraction", "bound"), [("auto", 5), (1 / 4, 2.5), (1 / 64, 10)])
@pytest.mark.parametrize("fraction", [1 / 2, 1 / 16, 1 / 64])
def test_sampled_rows_stay_within_their_multiple_of_the_clip_norm(
    min_row_fraction, bound, fraction
):
    ratio = measure_added_norm(min_row_fraction, fraction)
    assert 0.99 * min(bound, fraction**-0.5) <= ratio <= 1.001 * bound


def test_viewer_cannot_read_direction_classes():
    is_listed = "direction_class" in UpdateEntry.__struct_fields__
    assert not (is_listed and can_disclose("manifests", "viewer", is_private=False))
