# After a short pause, devices slept five times as long as the job could afford

Status: fixed

A developer (a model) found it in the logs of [a fault test on busy cores](fault-test-stalls-on-busy-cores.md). A job with 84 devices and a cohort of 40 was
paused for 6 s. Its devices were told to return in up to 139 s, where a period of 19 s was right. Its next invitation came 43 s after the resumption,
28 s of them with a leader, and had 28 devices.

**Cause.** The leader estimated the fleet as the slots per second times the present period. Until an aggregator has read an increase, its devices
show slots of the earlier period, four a second each. The leader took each for a further device, and so increased the period again. Sleeping devices
cannot be recalled. The error grew with the time of a transaction:

| Added to each transaction, s | Period on the virtual clock, s | With the fix |
|---|---|---|
| 0 | 17.5 | 16.4 |
| 0.2 | 32.9 | 17.2 |
| 0.4 | 43.6 | 17.5 |
| 0.6 | 84.4 | 18.1 |

**Fix.** Before an increase, the leader counts the distinct devices in the aggregators' census, which no delay changes, and limits its estimate to that.
The count is exact below 1,024 devices. A fleet of under 1,000 is no longer extrapolated.

**Cost.** One request to each aggregator per increase, and more check-ins while a fleet of under 1,000 grows. The limit applies once every node has format 5.
The census also counts the devices that left in the last 20 to 40 minutes, so it limits less where devices never return.

**Test.** `test_cohort_is_invited_within_a_deadline_after_a_short_pause`.
