# After a region's loss, the selectors asked the coordinators for 80 manifests a second

Status: fixed

Found in the counters of a full-size run of the portfolio. For 45 s after the loss, each surviving coordinator accepted about 20 connections a second. Handshakes were 19% of its loop, which lagged by 0.1 to 0.17 s, so every step of every job took twice as long.

**Cause.** Devices whose aggregator was lost ask a selector for their outcome. Each of 24 selectors fetched the manifest of each version that a device asked about. A busy coordinator answered after the hedge's 0.5 s,
so nearly every fetch was also sent to a second one. The loser's connection was closed, and the next handshake made that coordinator slower still.

**Fix.** A node that does not work for a job sends the pseudonym to one of the job's aggregators, chosen by the version, and gets that one entry. It fetches the manifest itself only after an error or 3 s.
A fetch of a manifest that loses its hedge runs to its end. [late-replies](../late-replies.md#the-second-count) has the counts and a fix that failed.

**Cost.** A new peer request, `FindEntry`. An aggregator of 0.6.0 refuses it, which costs a round trip. If the aggregator is silent and not yet known to be dead, the answer comes 3 s later.

**Tests.** `tests/state_machine/test_published_entries.py`.
