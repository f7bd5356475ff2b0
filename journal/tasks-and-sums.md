# Tasks and sum protocols

## Problem

A round trains or evaluates, and its sum is plain or masked. Each step of the leader and the aggregator tested those modes itself:
`RoundOpener` tested for an evaluation 8 times, and an upload passed 8 tests in its handler and its shard. Evaluations on masked sums,
and queries, would each have added a branch to most of them.

## Design

The aggregator and the coordinator may not import each other, so each interface has a half in both.

| | Aggregator | Leader |
|---|---|---|
| `Task` | `tasks.py`: validates and accumulates a report | `task.py`: plans and finalizes a round |
| `SumProtocol` | `sum_protocols.py`: the assignment, the body's size, registration, aborts | `sum_protocols.py`: keys, shortages, lost holders. `sum_readers.py`: the closed sum, on every coordinator |
| Selected in | `RoundCache`, once per round | `JobDriver`, at each step. `VersionDeriver` selects the reader. |

A protocol wraps a task. `PlainSum` passes a report to the task. `MaskedSum` uses only the task's plan and device classes, because
the device has applied the rules. The leader's `MaskedSum` does not know the task. Validation returns a function that adds the report,
so the addition stays synchronous, and a shard has one `add_update` instead of three methods.

These options were rejected without being built:

- **One class per interface in `core`.** Finalizing and registering need etcd and the key holders, and `core` has no I/O.
- **One class per pair of modes.** Three tasks and two protocols would need six.
- **A `has_noise` attribute.** It would rename the two tests of `is_private` in the leader's publication, and delete neither.

## Measurements

A mode check is an operand of a condition that names the evaluation, the secure or private setting, or the descriptor.
They were counted in the syntax trees, and include the selections themselves.

| | Before | After |
|---|---|---|
| Leader: opening, budgets, key requests, preparation, derivation, publishing, and the new files | 23 | 7 |
| Aggregator: round cache, replies, uploads, shards, and the new files | 19 | 7 |
| All of `coordinator/leader` and `aggregator` | 76 | 48 |

The source grew by 422 lines, which are mostly imports, constructors and abstract methods.

The upload path was timed as the median CPU time of `UpdateService._receive_update` in `tests/state_machine/test_commit_rate.py`,
whose plain updates are tiny, so that the dispatch has its largest share. Masked uploads were not timed.

| Method | Result |
|---|---|
| 10 alternating runs on a machine with a load near 90 | 227 to 397 µs before, 256 to 457 µs after. This looked like a loss of 18% in the median. |
| 8 pairs that ran at the same time on one core, 933 uploads each | -2.2% to +3.2%, mean +0.4% |
| Bytecodes per upload | 4,208 before, 4,262 after |

The crash point `add_masked_update` now wraps `Shard.add_update`, which is the same position in a secure round.

## Not ported

- **Noise.** `derive_version` still adds it by `config.privacy`, and has its own branches for masked sums. `allows_early_derivation`
  and the staging of a model test `is_private`. Noise should become a part of `SumProtocol` when the key holders add it.
- **Evaluations work only with `PlainSum`.** Scores are stored by device and weighted at the close, so they are not a sum yet.
  They need a vector, a descriptor from the task (`derive_descriptor` describes a model), and a `SumReader` that does not
  return the arguments of `derive_version`. `RoundUnmasker` does not depend on the task.
- **Selection and check-ins** have most of the remaining checks: 13 in the leader, and 19 in `aggregator/checkin`.
- **Records.** A round names its task by `evaluation_id`, and the transitions in `core/rounds` test it. A third task needs a stored kind.
- **`Accumulator`** still has fields for scores and sealed seeds, because they are in the checkpoint format.
