# One device's requests hid an aggregator that the others could not reach

Status: fixed

A developer (a model) reproduced this lead on the virtual clock. One device reached a shard's owner every 2 s. The shard never moved, and its other devices got no receipt.

**Cause.** Any request with a valid ticket discarded the evidence, ended the `unreachable` state and reset its backoff.

**Fix.** Heartbeats also report how many devices a peer has redirected in 5 s. A request has those effects only if half as many devices have arrived in 20 s.

**Cost and limits.** A heartbeat has up to 8 more numbers. A minority that cannot reach an owner does not set it aside while the others keep arriving.

**Test.** `test_one_device_that_reaches_an_aggregator_does_not_hide_the_others` in `tests/state_machine/test_unreachable_nodes.py`.
