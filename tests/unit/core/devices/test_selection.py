from collections import Counter

from hypothesis import given
from hypothesis import strategies as st

from rookfl.core.devices import selection

KEY = b"k" * 32


def create_candidates(device_count, round_id=1):
    return {
        selection.compute_pseudonym(KEY, round_id, str(index)): f"en/{index % 4}"
        for index in range(device_count)
    }


@given(st.integers(1, 60), st.integers(1, 60), st.randoms())
def test_cohort_is_the_lowest_pseudonyms_in_any_arrival_order(device_count, cohort_size, rng):
    candidates = create_candidates(device_count)
    arrivals = rng.sample(list(candidates.items()), device_count)
    members = selection.select_cohort(dict(arrivals), cohort_size).decode_members()
    assert members == dict(sorted(candidates.items())[:cohort_size])


def test_every_device_is_equally_likely_to_be_invited():
    counts = Counter()
    for round_id in range(2000):
        candidates = create_candidates(20, round_id)
        members = selection.select_cohort(candidates, 5).decode_members()
        counts.update(index for index, pseudonym in enumerate(candidates) if pseudonym in members)
    # 43.8 is the 99.9th percentile of the chi-squared distribution with 19 degrees of freedom.
    assert sum((counts[index] - 500) ** 2 / 500 for index in range(20)) < 43.8


def test_rare_locales_share_one_stratum_per_link_class():
    candidates = {
        pseudonym: "en/0" if index % 2 else f"rare-{index}/2"
        for index, pseudonym in enumerate(create_candidates(2000))
    }
    counts = Counter(selection.select_cohort(candidates, 2000).decode_members().values())
    assert len(counts) <= selection.MAX_STRATUM_COUNT
    assert counts["en/0"] == 1000
    assert counts["*/2"] > 700


@given(st.text(), st.floats(0.1, 1e4), st.floats(0, 1e8), st.floats(0, 0.99))
def test_slots_do_not_depend_on_when_the_device_asks(device_id, period, now, fraction):
    last_slot, next_slot = selection.get_adjacent_slots(KEY, device_id, period, now)
    assert last_slot <= now < next_slot <= last_slot + 2.001 * period
    later = now + fraction * (next_slot - now)
    assert selection.get_adjacent_slots(KEY, device_id, period, later) == (last_slot, next_slot)


def test_slots_spread_check_ins_evenly_over_the_period():
    slots = [selection.get_adjacent_slots(KEY, str(i), 300, 600)[1] for i in range(30_000)]
    counts = Counter(int(slot - 600) // 30 for slot in slots)
    assert all(2800 < counts[index] < 3200 for index in range(10))
