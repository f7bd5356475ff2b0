# A coordinator that still had to compile could take the leadership

Status: fixed

A documented limit: with an empty Numba cache, such a leader published nothing for about 30 s, although another coordinator could have.

**Cause.** Elections and handovers ignored the compilation.

**Fix.** A compiling coordinator waits one node timeout before it claims a vacant leadership, and reports no commit time, so no leader hands over to it.

**Cost.** If all coordinators compile, the election is up to one node timeout later.

**Test.** `test_compiling_coordinator_leads_only_if_no_other_can` in `tests/state_machine/test_unreachable_nodes.py`.
