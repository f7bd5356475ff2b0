# A key holder showed as ready while it refused every private round

Status: fixed

An independent tester (a model) saw this twice: a holder with a new database could not copy two budget ledgers, and only its own log said so. `node list`, the dashboard and the alerts showed four ready holders, so an operator could restart a second one.

**Cause.** A coordinator started the copies and ignored their results.

**Fix.** A coordinator's status request waits up to 2 seconds for the copies. Until the holder has two ledgers it is not ready, and its problem names the holders that did not answer.

**Cost.** Such a holder also raises `RookflKeyHolderNotReady` in a cluster without a private job, although it serves the secure ones.
Its own `/health/ready`, which `cluster status` and `node wait` read, still succeeds. A load balancer would otherwise withhold the requests that bring the ledgers.

**Test.** `test_attempt_waits_for_two_ledgers_of_several_pages` in `tests/integration/key_holder/test_ledger_relay.py`.
