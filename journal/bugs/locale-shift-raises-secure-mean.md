# A large shift between locales raises a secure job's mean and pauses it

Status: open

A developer (a model) found it while [fixing the test of the tail](locale-shift-pauses-secure-job.md). It was reproduced in a unit test, and not on a cluster.
A locale with a tenfold loss rose from 3% to 50% of the reports, and no locale's loss changed. The guard fired in the third such round. With 50% from the start, it did not.

**Cause.** A secure round has [one histogram for all locales](secure-sums-have-no-subgroups.md), so the guard cannot hold their mix constant.
Its mean omits the worst quarter of the reports, and rises once the locales with a higher loss exceed that share.

**Proposed fix.** None was tried. A discount for the shift, as in the test of the tail, would hide harm to the whole fleet.
A masked histogram for each large locale would let the guard compare each with its own past. That changes the secure protocol in all three clients, and needs a minimum group size so that no sum reveals a device.

**Test.** The expected failure `test_shift_of_half_of_the_reports_to_a_locale_with_a_higher_loss_is_no_regression` in `tests/unit/test_guard_secure.py`.
