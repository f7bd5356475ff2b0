"""The slots of one steered job that devices have presented at this node."""

from collections.abc import Iterable

from rookfl.core.devices.slots import SlotReport, Slots, SlotSet

# The limit matters only while no leader asks.
_MAX_UNREPORTED_COUNT = 2**16


class SlotLog(SlotSet):
    """Contains the used slots. The leader learns them too, or another node would accept them."""

    def __init__(self) -> None:
        super().__init__()
        self._report = SlotReport()

    def add_tags(self, tags: Iterable[int], now: float) -> set[int]:
        new_tags = super().add_tags(tags, now)
        if len(self._report.used_tags) < _MAX_UNREPORTED_COUNT:
            self._report.used_tags.extend(new_tags)
        return new_tags

    def record_supply(self, slots: Slots, now: float) -> None:
        # A cancelled cohort returns at once, which would look like a larger fleet.
        is_new = slots.tag > 0 and slots.tag not in self
        if is_new and len(self._report.seen_slots) < _MAX_UNREPORTED_COUNT:
            item = now - slots.last_time, slots.period_seconds
            self._report.seen_slots.setdefault(slots.tag, item)

    def take_report(self) -> SlotReport:
        report, self._report = self._report, SlotReport()
        return report
