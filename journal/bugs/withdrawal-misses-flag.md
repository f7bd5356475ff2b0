# A withdrawal serves a flagged copy, or fails, if its search for flags fails

Status: fixed

A developer (a model) reproduced a reported lead. If one read took over 5 s, or an unrelated job had lost a flagged model with control variates, a withdrawal served a copy of a flagged model.
If an unrelated flagged job had lost a page of version records, the withdrawal failed.

**Cause.** One search covered all earlier releases. Its first failure or its timeout discarded all its results, and left a comparison of whole files, which needed every flagged job's records.

**Fix.** A withdrawal searches only until it has an unflagged fallback, and serves none whose search is incomplete. A blob that every coordinator confirms as lost omits only the comparisons that need it.
After 5 s the reply is `unavailable`, and the search continues, so the client's retry gets its result.

**Cost.** The withdrawal waits for a slow search, and fails while a blob that it needs may be only on an unreachable coordinator. The operator can still release another version.
Only a fallback that is a job's version 0 needs the blobs of other jobs.

**Limits.** The comparison of the fallback with the withdrawn tensors under other metadata still ends after 5 s.

**Tests.** The last three of `tests/integration/test_flagged_fallbacks.py`.

The search for flagged copies and its tests have since been [replaced](../release-provenance.md).
