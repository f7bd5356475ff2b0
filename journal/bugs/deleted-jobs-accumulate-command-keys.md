# The idempotency keys of deleted jobs accumulated without a limit

Status: fixed

A developer (a model) reproduced this lead on the virtual clock, with one job ID that was created and deleted repeatedly.

**Cause.** The leader expired old keys after every 64 commands of a job. A deletion reset that count and kept the keys.

**Fix.** A deletion starts an expiry too, so a job ID keeps the records of its last 4,096 commands.

**Cost and limits.** A deletion reads the list of keys. Those records, and the fingerprints of older keys, stay for good:
no key may take effect twice on a job ID, and a key has no age.

**Test.** `test_keys_of_jobs_that_are_deleted_after_few_commands_expire` in `tests/state_machine/test_idempotency.py`.
