# Control variates hide that a model is a copy of a flagged one

Status: fixed

An independent tester (a model) exported a flagged version, created a job with `control_variates = true` from it, and released its version 0 without a gate.
Copies were found by the digests of the stored files, which include the controls. The reverse, a file exported from such a job, had the same fault.

The digests of the files without controls are now compared too.

Cost: an ungated release or rollout of a version 0 reads one flagged model of each other job with control variates, and all of them if the sizes match.
It fails while one of them is unavailable. A [withdrawal](withdrawal-misses-flag.md) omits those that are lost.
A flagged model with controls that has been pruned cannot be compared.

`tests/integration/test_flagged_copies.py` shows each combination.

The search for flagged copies and its tests have since been [replaced](../release-provenance.md).
