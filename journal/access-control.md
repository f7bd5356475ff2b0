# Named operators and the audit log

## Problem

Everyone shared `operator.token`, and a change left only "configuration updated" in one node's log.
Commands for releases and evaluations were being added, and none of them could be allowed to forget its
entry.

## Where an entry is made

| Option | Result |
|---|---|
| Each command writes its entry | Not built. Creation, commands, deletion, restores and node removal commit in five places, and a new place would be unaudited by default. |
| The middleware writes an entry after the reply | Not built. A crash between the two writes loses the entry, and a retry repeats it. |
| A context variable intercepts `ClusterView.commit` | Built, and wrong |
| The same interceptor, registered for the request's task | Chosen |

A transaction already holds the old value of what it compares and the new value of what it writes, so
the interceptor derives the entry from those. The entry is exactly as idempotent as the command.

The context variable passed the tests of retries and of a failover. The benchmark's count of entries
then failed. If the leader itself served `job create`, the commit's snapshot listener started the job's
supervisor task, which inherited the context. The leader's own writes were then logged as `job.create`:
five entries after one round. A test now creates a job through each coordinator.

The head of the log is under `state/`, so a command needs no further read. Comparing it orders all
operators' changes, which also stops a request that was authenticated before a revocation.

## Bounds

A ring would lose entries unasked, and would let a trainer erase the record with harmless commands. A
full log therefore refuses changes, with a reserve for administrators, and archiving always works.

## Tokens

Tokens have 256 random bits, so a slow password hash would add nothing. The client generates the token,
because a server that stores only the hash cannot repeat a lost reply. Checking the local snapshot
would cost no request, but an isolated coordinator would accept a revoked token. The price of the
linearizable read is that named tokens do not work without an etcd majority.

## Exports

The coordinator extracts the metrics, so that a client downloads no manifest. Events go through
`tensorboard.summary.Writer`, an extra because it brings gRPC. `job wait` had Rich's estimate, which looks
at the last 30 seconds, less than many rounds last. It now uses the status's median time per version.

## Measurements

`python -m benchmarks.access`, one run on a local cluster on a busy 32-core machine. Commands were not
timed without the log.

| Operation | Milliseconds |
|---|---|
| `get_job`, shared and named token (medians of 100) | 8.7, 12.5 |
| `resume_job` with its entry, shared and named token (medians of 1,000) | 23.8, 31.7 |
| Listing 20 and 2,002 entries | 16, 315 |
| Saving and pruning about 2,000 entries | 344, 38 |
| The metrics of 110 versions of one update each | 172 |
| Writing 220 and 22,000 events | 45, 1,795 |
