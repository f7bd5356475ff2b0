# A refused restore left a private job's sums on every coordinator

Status: fixed

Found by an independent tester (a model).

**Cause.** The uploads precede the checks, and no tombstone covered their generation.

**Fix.** A refusal advances the tombstone's generation. The request names the generation of its uploads, so a
concurrent restore that has lost them is refused.

**Cost and limits.** An interrupted restore, and the command of 0.5.0, still leave their uploads.

**Test.** `tests/integration/cluster/backup/test_damaged_backups.py::test_refused_restore_discards_its_uploads`.
