# `job status` showed no reason while a job's rounds were abandoned again and again

Status: fixed

An independent tester (a model) found it with [an unreachable aggregator](unreachable-aggregator-is-never-detected.md). The job published nothing, and its status was `running` with an open round. Only `job list` and the dashboard said `failing`.

**Cause.** The assessment of a job's health was part of its summary, which only the list of all jobs has.

**Fix.** Every status has `failure_reason`, from the same assessment: the last two attempts were abandoned, or no aggregator is ready. `job status` and `job wait` print it, and the SDK's waits log it.
`state` stays `running`, because programs compare it, and `blocked` also means a backoff.

**Cost.** One optional field.

**Test.** `test_status_names_the_reason_while_attempts_are_abandoned` in `tests/integration/cli/test_job_commands.py`.
