# A restored secure job abandoned every round, and never showed as blocked

Status: fixed

An independent tester (a model) restored a job whose devices had reported in a released sum after the backup. They all declined, and the job
stayed `running`. It took the key holders' raised counts for the first ones of its base.

Until a restored or re-created secure job has published a round, it now assumes that devices may have reports that it does not know. If
their aborts cost the quorum, it is `blocked` and names the rollback.

The test is `test_restored_job_names_the_rollback_if_devices_decline_its_base` in `tests/integration/key_holder/test_secure_rounds.py`.
