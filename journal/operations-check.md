# Independent check of state, storage and upgrades

Incremental state reads, job isolation, retention, deletion and the job upgrade had their authors'
tests, but no long random fault run and no review by anyone else.

## What was checked

| Promise | Check | Result |
|---|---|---|
| Promises 1 to 4 of `docs/guarantees.md`, receipts, refusals, commands and privacy budgets | `tests.robustness`, seeds 8100 to 8109 for 300 s at `c2e7f9b`: 262 faults, 857 versions | Two seeds failed (fault 1). No update was lost. |
| Only an operator deletes a model or manifest; pins, archives and backups hold | Four clusters with four jobs each ran random rounds, rollbacks, pins, prunes, policies, archives, backups, expiries, 29 restores and 5 recreations for 120 s. 41 faults killed one or all nodes, or wiped a disk. Models were compared with expected values, and finally each disk with its job records. | One job met fault 2. For the other 15, no disk had a missing or an extra blob. |
| Nodes upgrade in any order | Default, private, Adam and paused jobs of 0.3.0, with its SDK. Rollbacks, backups and a restore ran in the mixed cluster. | All 96 versions were re-derived. Pins, policies, intervals and deletion were refused until the last upgrade. |
| Every stored configuration upgrades | About 10,000 random configurations from 0.3.0's constructor | Fault 3. 23 did not decode, but 0.3.0's server refuses those too. |
| Bounded state | 330 jobs with 13 kB of tensor patterns, then a kill of every node | The cluster reopened and published. |
| Isolated jobs | A file in place of one job's next version directory, on every coordinator | Only that job was blocked. The term did not change, and the round published afterwards. |
| Records can grow | Unknown fields at three depths of a job record; a corrupt record | The fields survived a round. Other jobs continued, but see fault 8. |
| Exactly once | A rollback repeated after 140 commands | No second effect |
| The privacy floor | An unset, float or lower `quorum`; a lower `goal_count` or metric group | Refused |
| Cost does not grow with age | Step 1,000,000 of four optimizers on 300 tensors | At most 23 ms, against 19 ms at step 2 |

All but the first row were one-off scripts. Accuracy, full disks outside the fault test, NOSPACE, the
etcd downgrade, two failure domains and the certificate metric were not tried again.
Defragmentation and the change log were read, and no fault was found.

## Faults

1. **A NaN in a frozen tensor was accepted** (P3, seeds 8102 and 8107, once each in a private job). The
   history holds no bodies, so the cause was inferred from the phones' code and the parser. No model was
   affected. The parser skipped these values on purpose, because an earlier SDK computes NaN as the delta
   of a mask with −inf. Relaxing the checker would count a device whose training is broken. The parser now
   checks a frozen tensor if the update has it and its base is finite.
2. **A restored job's devices got a final `job_finished`.** An aggregator answered from a snapshot in which
   the job was stopped, which was safe before jobs could be deleted. It now reads the job first.
3. **The upgrade could waste most of a private job's budget.** It lowers the `clip_norm` of a job from
   0.3.0's SDK from 100 to 1e-6, and kept second moments that were 1e16 times too large. On a synthetic
   matrix the step's norm fell from 4.7 to 0.0001 and took 140 rounds to recover; the default budget is
   200. A restart of the optimizer would repeat its large early steps on a trained model, so the second
   moments are rescaled instead. A higher norm needs nothing, since larger values replace them at once.
4. **`backup expire` could delete the only copy of archived manifests**: those of another job with the
   same ID in that directory. It now deletes only digests that the backup's own records name.
5. **A restore uploaded every saved model, and the policy then deleted them.** Frequent backups hold
   nearly every model, so they could not fit the disks that the policy was meant for. The client now
   applies the policy first, and `--pin` brings a chosen model back. Dropping the policy on restore
   would fill the same disks.
6. **A restore sent all version records in one request and wrote them to etcd.** They now go to blobs
   in pages of 100, and etcd gets one digest per page. 790,000 synthetic records with archived manifests
   took 141 s on 4 vCPUs. etcd stayed at 46 MiB, and another job's slowest check-in and upload took
   0.7 s. The old path was not run at this size. Unarchived manifests still cost one request each.
7. **Restoring one backup twice could spend a privacy budget twice.** The tombstone identified a job by
   its salt, which each restore replaces. For a private job it now uses the first salt.
8. **`backup create` omitted a job with an undecodable record, and succeeded.** It now saves the other
   jobs, names that one and exits with 1.

Faults 4 to 7 were found by reading. Each of the eight has a regression test.

## After the fixes

The same seeds had 267 faults and 867 versions with fixes 1 to 7. A first check reported P1 everywhere,
because the machines had an outdated copy of the reference optimizer. With the matching one, the same
histories had one violation.

In seed 8105, no round of one job published for 44.8 s; the limit of P18 is 35 s. Rollbacks abandoned
rounds 63 and 64 after 13.3 and 7.8 s, before their 15 s deadline. Round 65 published 0.3 s after its
deadline. The checker excuses pauses but not attempts that a rollback abandons, so it seems wrong here.

## Left

- Deleting a job deletes its idempotency keys. A `stop` that was repeated after a deletion and a new
  creation stopped the new job.

## The progress violation of seed 8105

Two rollbacks abandoned consecutive attempts, after 13.3 s and 7.8 s, and the job published no round for
44.8 s against a limit of 35 s. A rollback is documented to abandon the active round, so the checker was
wrong: it excused pauses but not this. It now subtracts the duration of exactly those attempts, up to
their deadlines. It does not restart the clock as it does for a pause, which would hide a slow failover
on either side of the rollback. The gap of that run is then 23.7 s.

## Second check

Another reviewer repeated the check once releases, evaluations, targeting and the audit log existed.
Each seed ran for 300 s. No update was lost, and no attempt within the failure model.

| Seeds | Code | Faults | Versions | Violations |
|---|---|---|---|---|
| 9100 to 9105 | `f7d4f3d` | 153 | 472 | P18 in 9100, 9101 and 9102: no publication for 62 to 111 s |
| The same | `01450fc` | 146 | 466 | 0 |
| 8105 | `01450fc` | 26 | 97 | 0 |
| 9200 to 9209 | `01450fc` | 264 | 873 | 0 |

Three faults were fixed, each with a regression test:

1. **The regression guard paused healthy jobs**, which caused these violations. It took
   [sampling noise](regression-guard.md) for a regression. The test's workload is unchanged.
2. **Removing a coordinator could leave a version on one disk** ([details](coordinator-changes.md)).
3. **`backup salvage` saved nothing if one job was undecodable**, and stopped at the first incomplete
   job. It now saves the others, names those and exits with 1.

### Coordinator changes and operator commands under crashes

A one-off script ran 12 deployments of 3 to 5 coordinators for 150 s each. 50 devices trained an entry
job and two arms. 233 crashes of one or all nodes overlapped 40 additions, 47 removals, 31 moves with the
disk and 27 without. It had no partitions, and no second disk was lost during a change.

| Checked | Result |
|---|---|
| 904 versions | Each was re-derived, listed its round's receipts, and was finally on every coordinator. 16 rounds with receipts did not publish; their causes were not examined. |
| 420 gates | All 210 better versions were released, and all 210 worse ones refused. No read of a release was stale. |
| 2,381 revocations | The next command was always refused, as was each command of a viewer. |
| 8,171 audit entries | No gap, and as many as acknowledged commands |
| Arms | In two runs, some devices of the arms trained the entry job's first round. They checked in right after the arms' creation, and routing uses an aggregator's last snapshot. |

Two runs were repeated, because the script read a node file while `deployment generate` rewrote it.
That write is not atomic.

### Changed tests

- The exemption of rollbacks from P18 was too wide. It trusted the server's abandon reason, and lasted
  until a client saw the abandonment, so it could hide a stall after the rollback. It now needs a
  recorded rollback to that version, and ends at its reply. Seed 8105 is still excused for 21.0 s.
- `test_rejoin_resumes_after_crash` still requires the crash, now only of the rejoining member.
- The cases for host names and coordinator changes follow the intended behaviour. The inventory's
  refusals of two removals at once, and of one of two coordinators, had no test and now have one.
- The corpus test's cohort of 80 keeps every assertion and the goal of 20 updates.
- A comparison of each test function's assertions with those of 0.3.0 found none lost without an
  intended change. Two tests of the server-rendered chart were deleted with that chart.
