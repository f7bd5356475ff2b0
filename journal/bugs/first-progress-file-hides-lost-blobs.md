# A job's first progress file could cover blobs that were lost

Status: fixed

An independent tester (a model) suspected it, and a test reproduced it. If a job's directory was lost between the check of its blobs and the write of its progress file,
the coordinator did not fetch them again until its scrub found them missing.

**Cause.** A loss was detected by a change of the previous file, and the first one has none. The write also created a missing directory.

**Fix.** The file is staged in the job's directory before the check, and renamed after it. The rename fails if the directory was lost meanwhile.

**Cost and limits.** One rename for each saved progress.

**Test.** `test_directory_that_is_lost_before_its_first_progress_is_refilled` in `tests/integration/coordinator/test_coordinator_disks.py`.
