"""The packed form of a sum."""

import numpy as np
import pytest

from rookfl.core.aggregation.packing import add_values, pack_values, slice_values

LIMITS = np.iinfo(np.int64)


def draw_values(generator, count):
    """Runs of values have each width from 0 to 64 bits."""
    shifts = np.repeat(generator.integers(0, 65, count // 100 + 1), 100)[:count]
    values = generator.integers(LIMITS.min, LIMITS.max, count, endpoint=True)
    return np.where(shifts == 64, 0, values >> np.minimum(shifts, 63))


@pytest.mark.parametrize("count", [0, 1, 63, 64, 65, 513, 100_000])
def test_values_and_their_slices_are_added_exactly(count):
    generator = np.random.default_rng(count)
    values, addend = draw_values(generator, count), draw_values(generator, count)
    content, total = pack_values(values), addend.copy()
    add_values(total, content)
    assert (total == addend + values).all()
    for start, stop in np.sort(generator.integers(0, count + 1, (50, 2))).tolist():
        part = np.zeros(stop - start, np.int64)
        add_values(part, slice_values(content, count, start, stop), start)
        assert (part == values[start:stop]).all()


def test_extreme_values_survive_an_unaligned_buffer_with_old_contents():
    values = np.array([LIMITS.min, LIMITS.max, -1, 0, 1])
    content = pack_values(values, memoryview(bytearray(b"\xff" * 1000))[3:])
    total = np.zeros(5, np.int64)
    add_values(total, content)
    assert total.tolist() == values.tolist()
    assert content == pack_values(values)


def test_size_follows_the_largest_value_of_each_block():
    values = np.repeat([0, -(2**39), 2**7], 64)
    assert len(pack_values(values)) == 8 + 8 * (0 + 40 + 9)


def test_damaged_content_is_refused_or_stays_within_the_total():
    generator = np.random.default_rng(1)
    content = bytes(pack_values(draw_values(generator, 1000)))
    for size in (0, 5, 16, len(content) - 1, len(content) + 8):
        with pytest.raises(ValueError, match="packed sum"):
            add_values(np.zeros(1000, np.int64), (content + bytes(8))[:size])
    with pytest.raises(ValueError, match="packed sum"):
        add_values(np.zeros(1, np.int64), b"\x41" + bytes(7 + 8 * 0x41))
