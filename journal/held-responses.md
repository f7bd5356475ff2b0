# One held response instead of polling

## Problem

A candidate or a member sent a check-in every 4 s, because a client's read timeout is about 10 s. Check-ins were 16% of a round's
server time, at 4.8 per invited phone. A member that left stayed "present" for 12 s after its last poll.
[An earlier try](multi-job-check-in.md#longer-holds-not-built) with holds of 7.5 s saved 1%, and noticed a dead node later.

## The design

The rejections are by reasoning, or by a prototype on the same HTTP server.

| Decision | Rejected, and why |
|---|---|
| One ordinary JSON response, preceded by white space, that ends at the next event | A stream of events or a WebSocket: reports and uploads would need a second connection, and a handshake costs as much as 100 member-seconds. Every JSON parser skips the white space. |
| The head waits for the first keepalive | Sending it at once: most check-ins are answered within milliseconds, and their errors keep their status. |
| A later error is its usual body, under status 200 | `pending`, so that the next request gets the error: "the leader does not reach this aggregator" needs a hold to arise, and would never be delivered. |
| One timer writes all keepalives to the sockets | Waking each handler's task, which is most of the cost of a poll. |
| The server repeats the unchanged handler while its reply has no news | A second state machine for held requests. |
| A request is decided again after 15 s, or at once after an event of the node | Every 4 s. That remains for jobs without a live round, and for candidates of several jobs, which may have to move. |
| The device states the longest hold | A flag: a scheduler's call has a time limit of its own. |

Keepalives come every 3.5 s, so a silent node is still suspected after 4.25 s. A keepalive that is unacknowledged for 12 s ends the
connection, and a close ends it at once. Either lowers the cohort's `present_count`.

## Members of a cancelled cohort

Their slots were used, so they were sent away for a whole period, although they were connected and had prefetched. When half of a
fleet left, all three invited cohorts were lost. The cancellation now counts as a slot for each member that has checked in. Its
report and its file stay valid, because an invitation without a new file is no news.

Wrong at first: those slots counted as supply. In a real run the cancellation of 209 members raised the period from 1,317 to 3,954 s.

## A proxy that buffers

The conformance kit's proxy read each reply whole, and so would some real ones. The client then sees no byte for 12 s, and backs off
as in an overload. The head has `X-Accel-Buffering: no`, a request in HTTP/1.0 is not held, and a client that has had a timeout asks for no
hold until its wait ends.

## Measurement

`python -m experiments.held_cost` keeps 2,000 members waiting at one TLS server. Three runs each, on a busy machine and under a profiler:

| | Server CPU per member and second, µs |
|---|---|
| Polling | 80, 63, 57 |
| Held, with a new request every 33 s | 24, 22, 25 |
