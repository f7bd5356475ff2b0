"""What servers, viewers and devices can still do, although the threat model should exclude it."""

import numpy as np

from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.devices.slots import Pacing, PeriodDecrease, find_steered_slots
from rookfl.core.records.manifest import UpdateEntry
from rookfl.core.secure.encoding import encode_vector
from rookfl.core.secure.tail import TAIL_UNIT, split_tail
from rookfl.protocol.disclosure import can_disclose
from testkit.known_bugs import expect_bug, mark_known_bug
from testkit.masking import create_parameters
from tests.unit.test_sampling import PLAN, encode_update, queue_update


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


@mark_known_bug("sampled-rows-exceed-clip-norm")
def test_sampled_rows_stay_within_the_clip_norm():
    tensor = np.full((600, 24), 1e6, np.float32)
    accumulator = Accumulator(tensor.size)
    queue_update(accumulator, encode_update({"w": tensor}), schema={"w": tensor.shape})
    accumulator.flush_updates()
    added = accumulator.total / accumulator.entries["a"].weight / PLAN.unit_scale
    with expect_bug():
        assert np.linalg.norm(added) <= 1.001 * PLAN.clip_norm


@mark_known_bug("viewer-reads-direction-class")
def test_viewer_cannot_read_direction_classes():
    is_listed = "direction_class" in UpdateEntry.__struct_fields__
    with expect_bug():
        assert not (is_listed and can_disclose("manifests", "viewer", is_private=False))


@mark_known_bug("polling-gains-invitations")
def test_polling_device_gets_no_slot_that_a_sleeping_one_misses():
    pacing, extra_count = Pacing(10, (PeriodDecrease(0, 1000),)), 0
    for device_id in map(str, range(100)):
        wake_time = find_steered_slots(b"job key", device_id, Pacing(1000), 0).next_time
        extra_count += find_steered_slots(b"job key", device_id, pacing, 0).next_time < wake_time
    with expect_bug():
        assert extra_count == 0
