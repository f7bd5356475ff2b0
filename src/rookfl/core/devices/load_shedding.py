"""Lowers the check-in rate after an overload by cancelling most slots (journal/admission.md)."""

import math

from rookfl.core.devices.selection import compute_pseudonym, get_adjacent_slots

# A device keeps one of this many consecutive slots.
SLOT_STRIDE = 4

# No round has this ID, so the hash is independent of every rank.
_PHASE_ROUND_ID = -1


def get_retained_slots(
    job_key: bytes, device_id: str, period_seconds: float, now: float, thinned_until: float
) -> tuple[float, float]:
    """Like `get_adjacent_slots`, without the slots before `thinned_until` that are cancelled.

    A longer retry window alone would favour devices that ignore it. Since `thinned_until` only
    grows, a slot that one reply skips can never count later.
    """
    last_slot, next_slot = get_adjacent_slots(job_key, device_id, period_seconds, now)
    if last_slot >= thinned_until:
        return last_slot, next_slot
    phase = compute_pseudonym(job_key, _PHASE_ROUND_ID, device_id)[0]

    def is_cancelled(slot: float) -> bool:
        return slot < thinned_until and (int(slot // period_seconds) + phase) % SLOT_STRIDE != 0

    while is_cancelled(last_slot):
        earlier_time = math.nextafter(last_slot, -math.inf)
        last_slot, _ = get_adjacent_slots(job_key, device_id, period_seconds, earlier_time)
    while is_cancelled(next_slot):
        _, next_slot = get_adjacent_slots(job_key, device_id, period_seconds, next_slot)
    return last_slot, next_slot
