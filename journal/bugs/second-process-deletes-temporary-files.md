# A second process deleted a coordinator's temporary files

Status: fixed

An independent tester (a model) found it by reading. A coordinator that was started twice failed to bind its ports, but had by
then made the first one's blob writes fail.

**Cause.** Nothing locked the data directory.

**Fix.** A coordinator locks it before it deletes anything, and otherwise exits with an error.

**Cost.** None.

**Test.** `test_second_process_leaves_the_data_directory_alone` in `tests/integration/coordinator/test_coordinator_disks.py`.
