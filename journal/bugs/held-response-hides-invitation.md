# A device that was stopped after a prefetch gets no invitation to its next round

Status: open

Found by an independent tester (a model).

**Trigger.** A call of `PersistentDevice` or of the Kotlin client ends between the prefetch and the assignment, and the device checks in again several versions later. Its held check-in returns only the assignment, so it prefetches nothing. On 2 Mbit/s, the tester's device had 1.6 s for a download of 2 MB, and its update was refused with `stale_base`.

**Cause.** The stored `ready` and `prefetched_digest` name no round, and the aggregator treats any digest as a completed prefetch. `_has_news` in `aggregator/checkin/holds.py` then withholds the invitation whose `round_id` would make the device clear both.

No fix has been tried yet.

**Test:** `test_device_with_the_prefetch_of_an_earlier_round_gets_its_invitation` in `tests/state_machine/test_held_check_ins.py`, an expected failure.
