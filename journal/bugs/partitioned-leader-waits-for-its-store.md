# A leader that reached no other coordinator kept its jobs for 25 s

Status: fixed

A state-machine test failed for one of eight seeds of its scenario, and five more of ten ended within 2 s of its limit. The leader wrote heartbeats, but no other coordinator got its requests.

**Cause.** Only a failed step started the probes that move a job. The store of a version failed after three timeouts of 6 s in a row, and the first probe took another.

**Fix.** A step that has lasted five node timeouts starts the probes of the coordinators too. The job moves after 16 s. The evidence for a move is unchanged. A slow step starts no probe of an aggregator, whose timeout an overload can exceed.

The new leader then waited up to 10 s for the old one, which is [fixed too](store-waits-for-lost-followers.md).

**Test.** `test_leader_that_reaches_no_coordinator_is_replaced_before_its_store_fails` in `tests/state_machine/test_isolation.py`.
