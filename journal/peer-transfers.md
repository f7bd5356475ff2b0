# Cold connections in the sum

## Problem

Across regions the sum took 1.2 s in the median, 0.4 s at best and 2.5 s in round 1, against a floor of 0.35 s. [round-costs](round-costs.md#from-the-close-to-the-next-assignment) found no cause.

I aligned the machines' samples at each close. Nearly all bytes moved within 0.75 s, and then the links and the event loops were idle. All three coordinators finished within about 0.1 s of each other,
so they waited for the same few slices. Aggregators also opened some connections in every round. **So neither the bytes nor the CPU time were the cause,** which I had assumed too.

## Cause

- Linux starts a connection with a receive window of 64 KiB, and grows it only while data arrives. A slice of 400 KB then needs three or four round trips.
- aiohttp uses a pool's connections in turn. Eight of them had sent the parts of a checkpoint and received nothing, so some slice nearly always got a cold one.
- A publication cancels the last replicas, which closes their connections. The pool therefore never became warm.

`experiments.round_gap` emulates TCP's windows per request, and could not show this. With real TCP and three aggregators, the sum took 0.42 s.
`experiments.peer_transfers` has the pattern of twelve, with the nodes' own transport, no TLS and no other work. It reproduced the delay.

## Options

Seconds for the slowest coordinator's sum, with regions 60, 100 and 150 ms apart, BBR, and the test cluster's MTU of 60,000. One run of 12 rounds each:

| Change | Round 1 | Median |
|---|---|---|
| None | 1.37 | 0.90 |
| A separate pool for slices and model parts | 1.35 | 0.37 |
| An initial receive window of 2 MiB | 0.46 | 0.43 |
| **Both** | 0.47 | 0.34 |

Alternated three times with 8 rounds, the medians were 0.90, 0.90 and 0.90 s before, and 0.33, 0.34 and 0.34 s with both.
With an MTU of 1,500, one run each had 1.44 and 0.63 s. Round 1 took 2.1 s in both, since the sender's congestion window is then the limit.
CUBIC was not measured, because the network namespaces may not select it. It restarts after a pause unless `tcp_slow_start_after_idle` is 0.

`SO_RCVBUF` would disable the buffer's automatic tuning, and many kernels limit it to 208 KiB. Raising `SO_RCVLOWAT` once before `connect` grows the buffer without either.
Only Linux 7.3 was tested. If another kernel ignores it, the separate pool still has most of the gain.

A sum per region or narrower integers were not built, because the sum is now at its floor in this experiment. TLS and the event loops' other work come on top.
Separate machines later had stragglers that this experiment lacks, and [a sum per region was built](round-bytes.md).
