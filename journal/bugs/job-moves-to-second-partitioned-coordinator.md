# A job moved from one partitioned coordinator to another, and waited again

Status: fixed

An independent tester (a model) saw a wait of 26 s once, with five coordinators of which two had no peer traffic. It reproduced on the virtual clock.

**Cause.** A coordinator probed its peers only while a job of its own was slow. The second one had none, so it looked fit, and needed another 16 s to report its partition.
A healthy successor could still wait 10 s for it, because its hedge counted the time that the first leader had spent on the round.

**Fix.** Every coordinator probes the others as soon as one reports an unreachable coordinator, so the second move follows after 6 s instead of 16. A leader asks the peers that it cannot reach last.
Its hedge counts at most one node timeout from before its own request.

**Cost.** Four probes per coordinator every 2 s, while such a report lasts.

**Not landed.** Probing while any round has been closed for 10 s made all reports arrive together, and saved those 6 s too. It also probes in every overload. Its messages changed the random draws of
`test_job_gets_other_aggregators_if_no_coordinator_reaches_its_own`, which then failed. That scenario took 147 to 174 s on three seeds with that rule, and 155 to 166 s without it, against its limit of 166 s.

**Test.** `test_second_coordinator_without_its_peers_delays_the_job_by_one_probe` in `tests/state_machine/test_job_leaders.py`.
