# An aggregator never repaired a release's object that the store could not read

Status: fixed

An independent tester (a model) read this in the code. A test with one flipped bit on the disk of SeaweedFS confirmed it.

**Cause.** The failed read counted as an outage, and ended each pass before the repair of this object and of the later ones.

**Fix.** An object that [counts as damaged](../object-store.md#absent-damaged-or-unreachable) is written again, like one with wrong bytes.

**Cost and limits.** An aggregator reads a release's object once, and again when its listing changes. Damage after that is found only at its next start.

**Test.** `test_damaged_release_is_repaired_and_only_old_own_objects_without_a_release_expire` in `tests/integration/aggregator/test_artifact_store.py`.
