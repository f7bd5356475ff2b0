# A second withdrawal serves the tensors that the first one withdrew

Status: fixed

An independent tester (a model) released A, B, and A with other metadata, and withdrew twice. Devices got A.

**Cause.** A withdrawal marked a release with the same tensors only if it would have been the fallback.

**Fix.** It marks all of them. The webhook now also names a withdrawn release that the replacement displaces from a full history.

**Limits.** The comparison covers the models that are readable within 5 s. A displaced release that differs from the withdrawn one in its metadata can still lack its event.

**Tests.** `test_second_withdrawal_skips_the_tensors_of_the_first` in `tests/integration/test_flagged_copies.py`, and `tests/unit/coordinator/test_withdrawal_events.py`.

The search for flagged copies and its tests have since been [replaced](../release-provenance.md).
