# `rookfl apply` deleted the version from which the same file created a job

Status: fixed

An independent tester (a model) tightened a job's `retention` and added a job whose `source` was an old version of it. The dry run passed. The real run pruned the model and then failed, as did every repetition.

**Cause.** The plan checked each write against the present state, and ordered the writes by their targeting alone.

**Fix.** The plan applies each write to a copy of the jobs, with the functions and checks of the real command. The retention policy of a new job's source is a write of its own, after all others.
The plan had also omitted three checks of a creation: a released ID, a query's spent budget and the disks' space for all new models.

**Failed attempt.** The first fix applied the policy in the plan, and refused an order in which it deleted a pending source. A second tester (a model) showed that a source job keeps publishing meanwhile:
after 120 other creations, the policy had deleted the version that was the latest in the plan.

**Cost.** A plan with new models takes a second request, which has their sizes.

**Test.** `test_job_starts_from_a_version_that_the_same_file_prunes` in `tests/integration/cli/test_apply.py`.
