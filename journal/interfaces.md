# Three interfaces for scale: the check-in decision, a job's assignment, and artifacts

Stateless selectors, a leader per job and an object store each need one place to change. There was none:
the check-in rules had three copies (the fast rejection, a loop of 38 branches, and the comparison of
several jobs), every writer and collector read the cluster's leader or filtered the live nodes itself,
and the caches called peers while two services built URLs. No feature was added.

## `decide_check_in`

It maps a job, a request, a `DeviceState`, a `RequestState` and the time to one of 11 actions. Missing state
is an action too (`READ_JOB`, `LOAD_COHORTS`), so the handler is a loop: gather, decide, perform.

- **Values, not callbacks.** Lazy lookups would hide a node's state behind the function. The handler instead
  skips what no rule reads: everything for an excluded device, and the guard's sample for one without a slot.
- **Three rejections.** `EXCLUDE` has its own retry window, `DEFER` adds the slot to the steered supply, and
  `REJECT` does neither. With one action, the callers would repeat the conditions.
- **Not in it:** routing, which chooses the job first; `get_delay`, which reads the candidate pool and which a
  stateless selector must replace; and whether an invitee is held, which depends on recording its report.

The tests passed with a version that behaved differently. What showed it was a log of every reply (time,
device, type, round, retry window) in the state-machine tests, which are deterministic, before and after.
That version stopped at a device's cohort, and answered without waiting for a later round's cohort to load.
Of the 58 tests compared afterwards, 57 have equal logs (105,533 replies). In the other, a job finishes while a check-in loads a cohort, and the device
gets `job_finished` after a linearizable read, where it got `pending` and then `job_finished`.

CPU microseconds of a rejection, without HTTP, in the cases of `python -m experiments.rejection_cost`. Separate
processes varied by 40% on the loaded machine, so both handlers alternated in one. Each is the median of 600
passes over 50 devices, in three runs.

| Job | Before | After |
|---|---|---|
| Fixed period | 32.4, 34.1, 33.8 | 29.8, 31.5, 31.3 |
| Steered, two live rounds | 57.9, 62.7, 60.3 | 57.2, 62.4, 60.1 |
| Device not targeted | 20.2, 21.3, 20.3 | 18.4, 19.6, 18.5 |

The interface itself costs time: the steered case was 6% slower, even with `Target` as a struct and a cached
job key. A struct for `Slots` and fewer repeated lookups left 1%, and reusing a slot's digest removed that.

## `JobAssignment`

`Snapshot.get_job_assignment` returns a job's leader, its fence and its live
aggregators. `call_aggregators` takes the job from the request's `job_id`, so no caller can name another.
A state-machine test removes one aggregator from a job, which then gets no shard, checkpoint or request of it.

Jobs have since got [their own leaders](control-plane.md) and aggregators. The election, the weights of the
aggregators and `ListSampledJobs` are still for the whole cluster.

## `ArtifactStore`

It is small, because today it has two duties: fetching a file by digest from the coordinators or a relay, and
formatting every download URL. It has no `put`: each aggregator derives previews and differences itself, and the
coordinators store versions through their replicator. It is a class and no protocol, since it has one implementation.
