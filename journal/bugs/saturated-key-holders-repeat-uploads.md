# A burst beyond the key holders' rate makes devices upload their reports again

Status: open

A developer (a model) saw it in [a full-size query](../queries.md): 39,000 phones uploaded at once, and each holder registered about 900 reports a second.
With 1,500 invited and throttled holders, no update counted for 21 s, and an answer of 97 KB cost 383 KB. It costs time and bytes, and no report is counted wrongly.

**Cause.** A report waits for its registration for three node timeouts, however steadily the holders work through the queue before it. The aggregator then answers `unavailable` and drops the body.
At 900 a second and the default of 6 s, that needs a backlog of about 5,400 reports.

**What is fixed.** A query's assignments are spread over time, and a shard no longer fails while the holders make progress. A training round is not spread.
Its devices finish at different times, and a cohort of 6,000 at 40% dropout has fewer reports than that. One of 65,536 with a small model can exceed it.

| Option | Result |
|---|---|
| Wait while the queue advances | Built: a loop that restarts the timeout whenever `registration_count` has risen. It passes the test. But a device gives up after 12 s without a response, so the tolerated backlog only doubles, and a report that the full queue has dropped would wait for as long as others succeed. Removed. |
| Spread a training round's assignments too | Not built. The time budget counts from the opening, and would have to follow each assignment. |
| Keep the body, and hold the response as for a check-in | Not built. It needs a change of the protocol, and would not help installed apps. |

**Test.** `tests/integration/key_holder/test_holder_saturation.py` is an expected failure. It shows the timeout on real holders whose requests are delayed, and no run shows a training round of that size.
