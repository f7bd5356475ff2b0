# Operator commands, integer tensors and device metrics

## Who writes an operator's change

A pause, an update or a rollback changes the job record, which until then only the leader wrote.

| Option | For | Against |
|---|---|---|
| Forward the request to the leader | One writer | A second hop with its own unknown outcome, and no answer during an election |
| Store a request that the leader carries out later | One writer of rounds | The command returns before it has an effect. After `stop` returned, a sealed round could still publish. |
| **Any coordinator writes the job record, comparing its old value** | Takes effect before the reply; needs no leader | Competes with the leader's writes |

The leader's every transaction already compared the whole job record, so the third option needed no
new fence. A stop or a rollback deletes the gate in the same transaction, which fences the shards as a
seal does. It added one transition, draining to abandoned.

A retried rollback would publish twice, and a delayed retry of `pause` would undo a later `resume`.
Making the client name the new version number was the first idea; it fails whenever a round publishes
between the client's read and its request. The record instead keeps the last 8 idempotency keys.

400 seeded schedules run an operator (pause, update, rollback) together with the usual faults, and
check that each acknowledged rollback appears exactly once, and that no round's settings change while
it is active. They found nothing. The integration test did: after `max_version` was raised, an
aggregator with a snapshot a few milliseconds old still answered `job_finished`, which is final. That
refusal had been safe only while "finished" could not be undone. It now follows a fresh read.

## What a rollback restores

Restoring the old optimizer state too was rejected: it is kept only for the last 100 versions, so a
rollback would behave in two ways. Keeping the present state was rejected because its momentum holds
the updates that the operator wants to remove. The optimizer restarts, with its step count, which
therefore moved from "the version number" into the manifest (format 2). A rollback takes its parent's
round ID. A new ID would have to be one that no ticket carries, and the next round's candidates have
already been ranked under the next one.

Sums used to expire at `latest - verifiable_version_count`. Once that key could be raised, the
formula would have called deleted blobs retained, and every coordinator would have tried to fetch
them. The record now stores the bound, which only rises.

## Integer tensors

float32 cannot hold a counter of 16,777,217, so the master copy keeps the dtype. Three rules were
considered: freeze such tensors, take the maximum, or add the rounded mean delta. Freezing breaks
PyTorch's cumulative batch normalization, and a maximum is not linear, so it would escape the sum,
the checksum and clipping. With the rounded mean, the delta is float32 like any other, and the
aggregators needed no change at all.

The cost was that counters counted toward the norm, and this was first left as a documented limit.
That was a mistake, and it concerned normalization statistics even more. With a trained ResNet-18 the
updates had norms of 7,000 to 9,700, nearly all from variances. The default clip norm of 100 shrank
every update 80-fold, and the batch counters never moved.

| Fix | Result |
|---|---|
| Derive the default `clip_norm` from the statistics (65,536 there) | Nothing is clipped, but the fixed-point step becomes 6e-5, the size of a fine-tuning delta, and one device can send weights 8,000 times the usual norm |
| A second norm and scale for these tensors | Right, but every entry, the kernel and the checksum would carry two scales |
| **Multiply them by fixed powers of two before the norm, and divide the mean** | Exact, one norm as before, and no change to the kernel. It copies the body of such a model once. |

The factors follow from version 0 and are in each plan. A statistic's resolution is coarser by its
factor, so a variance near 0 could be rounded below it; such a value now stays as it was.

## Tied tensors

Detecting ties at job creation by equal content does not work: a transformer whose layers are deep
copies has equal tensors that are not tied. Nothing needs to be detected, because equal bases and
equal deltas give equal sums and equal steps. Only stochastic rounding broke that, by drawing other
random numbers for each tensor. The encoder now rounds equal tensors once.
That does not hold [in private and secure jobs](bugs/tied-embeddings-diverge.md).

## Metrics

Listing each device's metrics in the manifest would have been simplest, and would have made them
verifiable, but a loss is a statement about one user's text. Shards keep integer sums per stratum in
their checkpoints instead. A first version withheld small strata and published the overall mean, from
which a single withheld stratum follows by subtraction; hence the pooling rule.

## Command times

`python -m benchmarks.job_commands` gives these medians of three calls through `OperatorClient`, in
milliseconds, on a local cluster on an 8-vCPU AMD EPYC virtual machine. The CLI adds 0.6 to 1 s for
starting Python, and up to 1.8 s with the largest model.

| Model | `create` | `status` | `pause` | `update` | `fetch` | `rollback` | `pin` | `delete` |
|---|---|---|---|---|---|---|---|---|
| 50 KB | 54 | 9 | 26 | 40 | 19 | 53 | 32 | 26 |
| 8 MB | 231 | 11 | 26 | 53 | 73 | 120 | 34 | 37 |
| 128 MB | 3,036 | 9 | 23 | 35 | 771 | 752 | 58 | 27 |
| 50 KB, beside 100 other jobs | 48 | 8 | 20 | 30 | 18 | 43 | 30 | 22 |
