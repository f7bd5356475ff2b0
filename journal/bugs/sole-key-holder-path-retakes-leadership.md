# The only coordinator with three key holders kept leading without aggregators

Status: fixed

An independent tester (a model) found [an earlier fix](partitioned-coordinator-retakes-leadership.md) incomplete. Two coordinators lacked two key holders, and the third reached no aggregator.
It led 89% of the time, and a plain job published 6 versions in 40 s instead of 42.

**Cause.** After a resignation, a coordinator stopped reporting that it reaches four holders, but not that it reaches three.

**Fix.** It reports neither. Secure jobs may depend on it, so it also probes its peers. The 10 minutes restart while its partition lasts, and end once every live node answers.

**Cost.** One request to each node per node timeout in that time.

**Test.** `test_partitioned_coordinator_with_the_key_holders_leads_only_after_its_recovery`.
