# The dashboard showed a private job's strata to viewers

Status: fixed

An independent tester (a model) saw them in the evaluation round of a plain entry job, which had invited the private job's devices. The page
tested only whether its own job was private. Below the trainer role, it now shows an evaluation round's strata only once the result
records that no such device was invited.

The test is `test_strata_of_an_evaluation_follow_the_jobs_of_its_devices` in `tests/integration/protocol/test_disclosure.py`.
