# After one flipped bit in a job's `progress` file, a coordinator was ready without the versions that it had missed

Status: fixed

A developer (a model) found this while looking for the mistake of [the damaged counter](damaged-counter-stops-healthy-member.md) in other files.

**Cause.** The file had no checksum. With a raised `version_count`, a restart skipped those versions and left them to the scrub.

**Fix.** The file has a checksum. If that does not match, the coordinator checks every version, which is the only cost.

**Test.** `test_damaged_progress_does_not_hide_a_missing_version` in `tests/integration/coordinator/test_coordinator_disks.py`.
