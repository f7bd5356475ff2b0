from collections import Counter

from hypothesis import given
from hypothesis import strategies as st

from rookfl.core.devices.load_shedding import SLOT_STRIDE, get_retained_slots
from rookfl.core.devices.selection import get_adjacent_slots

KEY = b"k" * 32
PERIOD = 300.0


@given(st.text(max_size=8), st.floats(0, 1e7), st.floats(0, 5 * PERIOD), st.floats(0, 1))
def test_device_that_ignores_its_retry_window_finds_no_earlier_slot(
    device_id, now, thinned_seconds, fraction
):
    thinned_until = now + thinned_seconds
    last_slot, next_slot = get_retained_slots(KEY, device_id, PERIOD, now, thinned_until)
    assert last_slot <= now < next_slot <= now + (SLOT_STRIDE + 1) * PERIOD
    early_time = now + 0.999 * fraction * (next_slot - now)
    for later_end in (thinned_until, thinned_until + PERIOD):
        assert get_retained_slots(KEY, device_id, PERIOD, early_time, later_end)[0] <= last_slot
    assert get_retained_slots(KEY, device_id, PERIOD, next_slot, thinned_until)[0] == next_slot


def test_thinning_spreads_returns_evenly_and_then_ends():
    device_ids, start = [str(index) for index in range(8000)], 10 * PERIOD
    end = start + SLOT_STRIDE * PERIOD
    counts = Counter(
        get_retained_slots(KEY, device_id, PERIOD, start, end)[1] // PERIOD
        for device_id in device_ids
    )
    assert sorted(counts) == [10, 11, 12, 13]
    assert all(1850 < count < 2150 for count in counts.values())
    for device_id in device_ids[:100]:
        expected = get_adjacent_slots(KEY, device_id, PERIOD, end)[1]
        assert get_retained_slots(KEY, device_id, PERIOD, end, end)[1] == expected
