# A job stayed blocked while its leader's replies from the aggregators took 1 to 6 s

Status: fixed

An independent tester (a model) found it. The round trip between the leader and the aggregators rose to 1.2 or 2.5 s, and every other link stayed fast. The job was `blocked` with "no aggregator answered" for 70 s,
and all nodes were ready. Above 2 s it was a regression of fe533f29.

**Cause.** A job's requests time out after 0.5 node timeouts, and the probe that decides on a move had 3 (1 in deead80c). Between the two, every request failed and no peer counted as unreachable.

**Fix.** Both use one constant for aggregators. A peer is still listed only after a job has failed and every probe has failed for two node timeouts, so one late reply moves nothing.
The probe counts time with `limit_wait`, and its cancellation closes no connection. A coordinator's probe keeps the transport's timeout, as the requests to it do.

**Not tried.** The requests could wait for the transport's timeout instead. The job would then keep a leader that needs seconds for each step, and a dead aggregator would hold a step for 6 s.

**Cost.** If the aggregators are that late for every coordinator, the job tries each coordinator once, and stays `blocked` as before.

**Test.** `test_job_leaves_a_leader_only_if_its_aggregators_stay_late` in `tests/state_machine/test_late_coordinators.py`.
