"""The slots that a phone has kept since a check-in on an earlier day."""

from dataclasses import dataclass, field

from msgspec import structs

from rookfl.client.slots import SlotState
from rookfl.core.devices.slots import derive_slot_key, get_wake_period

_AGE_SECONDS = 86_400.0


@dataclass(frozen=True)
class StoredSlots:
    """With these, no phone is new to the job. `period_seconds` is the job's on that earlier day."""

    # A phone gets only its own key from it.
    job_key: bytes = field(repr=False)
    period_seconds: float

    def create_state(self, device_id: str, template: SlotState) -> SlotState:
        """`template` is another phone's, and gives only the cluster's clock and URLs."""
        (schedule,) = template.schedules
        schedule = structs.replace(
            schedule,
            key=derive_slot_key(self.job_key, device_id).hex(),
            period_seconds=self.period_seconds,
            wake_period_seconds=get_wake_period(self.period_seconds, has_cdn=True),
            time=schedule.time - _AGE_SECONDS,
            next_slot_time=schedule.time - _AGE_SECONDS,
        )
        return SlotState(template.job_ids, template.entry_url, (schedule,), template.clock_offset)
