# A routed device could get a scoring assignment of its entry job

Status: fixed

A tester (a model) created an arm during a check of its entry job's regression guard. In virtual time, 6 of 30 devices of the arm then
got the entry job's scoring assignment from an aggregator that had not read the arm yet. For a secure arm, those scores are unmasked.

**Cause.** An aggregator routes from its last snapshot. A training assignment repeats the routing after its linearizable read, and a scoring assignment did not.

**Fix.** Both repeat it, and answer `pending` if the device's job is another one. The read precedes the sampling, so a routed device uses none of the check's sample.

The test is `test_device_does_not_score_its_entry_job_after_an_arm_is_created`.
