# A retried check-in is answered before its census entry has a copy

Status: fixed

An independent tester (a model) suspected it, and a developer (a model) reproduced it on the virtual clock. A crash just after that reply would hide the device from a gate.

**Cause.** Only the request that added the entry waited.

**Fix.** Each check-in of the device waits for the same confirmation, with the same deadline.

**Cost.** A retry can wait as long as the first request, at most 2 s.

**Test.** `test_retry_of_a_cancelled_check_in_waits_for_the_confirmation` in `tests/state_machine/test_census_confirmation.py`.
