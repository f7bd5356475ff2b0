# An old progress file made a coordinator ready without an undecodable job's later blobs

Status: fixed

An independent tester (a model) suspected it from the code: a coordinator is down while a job advances, and the job's record then becomes undecodable.

**Cause.** Any `progress` file counted as the whole history.

**Fix.** The coordinator first copies the artifacts, and the versions after that file, from the directories of a majority.

**Cost.** While a majority runs 0.6.0, which refuses `ListBlobs`, an upgraded coordinator is unready until that job is repaired or deleted.

**Test.** `test_undecodable_job_is_completed_beyond_an_old_progress_file` in `tests/integration/coordinator/test_history_readiness.py`.
