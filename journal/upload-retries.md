# Retried and concurrent uploads, and invalid metric values

## A refusal that was not conclusive

The protocol says that after a 409 or 422 no earlier attempt is counted, and the SDK reports `refused` on
that basis. The server checked the base, the example count and the URL's round before it looked at the
ticket, on any node. A counted update that was resent with a wrong base therefore got 409. A second case
showed on reading: an earlier request that was still in transfer could be counted after the refusal.

| Option | Result |
|---|---|
| Weaken the sentence to four codes | 0.3.0's SDK would still draw the wrong conclusion |
| Check the base after the ticket | Leaves the example count, the round and the request in transfer |
| **Confirm every 409 and 422 at the shard's owner** | One rule for all codes |

`confirm_refusal` reads etcd, returns the receipt if the update ID is counted, and otherwise discards that
ID's partial bodies. The cost is that a node which does not own the shard now redirects a defective upload,
and that without an etcd majority the reply is 503. A request that the network delays beyond the refusal
can still count, and the protocol says so. Excluding it would need a commit for every refusal.

## Two slow uploads that evicted each other

A request from byte 0 discarded the ticket's partial body. Its victim retried as documented and discarded
the new one, until the deadline.

| Option | Why not |
|---|---|
| The newer request waits while the older makes progress | Reads wait for batches of 64 KiB or more, so a slow link looks silent for seconds. A phone that changed networks would wait as long. |
| Keep the stored bytes for an equal update ID | Does nothing for two IDs |
| One body per request | Up to 8 bodies per device on disk |
| **Three bodies; a fourth request replaces the third** | Chosen. The two oldest requests are never evicted. |

A request that resumes a body still interrupts the one before it, but only after that one has stored a
byte. Otherwise two resumptions could alternate within one read batch and store nothing.

## Metric values

An accuracy of 12.5 (percent) was published as 1.0, and a NaN loss vanished in the SDK.

- Refusing the upload makes the error obvious, but a wrong unit in a metric would stop training.
- Clamping with a count still publishes a plausible wrong number.
- **Chosen:** the mean omits the value, and the manifest counts it. The mean is then biased toward the
  range, so `job status` and `job metrics` print the count beside it.

JSON has no NaN, so the SDK sends `null`. 0.3.0's aggregators refuse that, so it does so only for the names
in `metric_ranges`, which a job in format 2 leaves empty.
