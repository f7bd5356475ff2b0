# The leadership kept moving between equally busy coordinators

Status: fixed

In a run of the fault test on busy cores, 10 of 16 changes of leader were handovers for a commit time of 50 to 93 ms. Each successor became as slow.

**Cause.** The round trip in the commit time was an HTTP request, timed on the event loop that only the leader keeps busy.

**Fix.** It is the kernel's measurement of a TCP handshake.

**Cost.** A leader no longer hands over for a lack of CPU time alone. A TCP proxy on the node's own host hides the link's delay.

**Test.** `test_commit_time_excludes_event_loop_delay` in `tests/integration/coordinator/leader/test_leadership_balancer.py`.
