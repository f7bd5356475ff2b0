# Between two rounds: two commits, and no repeated work

## Problem

With 24 full-size jobs, a round needed three commits in series after its last update: the close, the publication and the next opening. [Each took](time-breakdown.md#the-eighth-answer-the-jobs-keep-publishing)
0.2 to 0.3 s, 1.1 s at 90%, and 0.7 to 0.9 s without a region. The limit was counted as one round trip. After the region's loss, the longest waits also had seconds of work that was done twice.

**The limit is two round trips for most jobs.** Four of five coordinators are not beside etcd's leader, which makes it 0.12 to 0.21 s in these regions, and up to 0.3 s without one. So the medians without a fault were near their floor,
and only fewer commits could lower them. The tail was the loop's lag, and waits for the job's other commits: invitations and changes of the pacing.

## Changes

The figures marked "logs" are from that run's logs, which showed the cause. No full-size run measured one of these changes alone.

| Change | Evidence, and the gain alone |
|---|---|
| **The publishing transaction also opens the next round,** if its plan is ready and nothing makes it wait. Secure jobs and evaluations keep two transactions. So do private jobs: an independent tester (a model) noted that my first version sent their aggregators a plan from a version that might never be published. | See the table below |
| **A commit returns without taking the job's lock again.** It did so only to see that its change had been applied, and then waited for the next commit in the queue. | Logs: "open" at 40.2 s, an invitation at 41.0 s, and the opening's step ended only then. After a close, that delayed the sum. |
| **An early plan stays valid until a member's report changes.** It expired after 2 s, and most stores took longer. | Logs: an opening planned again for 0.8 s at 90%, and 0.5 s in the median without the region. A large cohort that is still reporting is planned again as before. |
| **A record that its store has aged gets a new time.** After 10 s the whole version was stored again, only for that time, which no blob contains. | Logs: 2.4 and 5.6 s in two of the five longest waits |
| **A shard moves only to an aggregator with a heartbeat in the last half timeout,** if there is one. | Logs: the lost region's nodes timed out over 0.8 s. Four of 24 jobs moved a shard to its last one, and again 0.4 s later. |
| **One request per node has the fleet ranks of all jobs,** and serves both the idle count and the device count. | One request per poll of the slots instead of up to two per job. The 94 a second were those of the fleet's arrival; later there were 15 to 20. |
| **A step that lasts 10 s starts the probes of the other coordinators.** They began only after a failure, and a store fails after three timeouts in a row. | Virtual clock: a leader that reaches no coordinator is replaced 16 s after the seal instead of 25 s |

`python -m experiments.control_path` has commits of 0.3 s, a store of 1.3 s, and another commit of the job every 4 s on average. It is deterministic, so each figure is one run.
Seconds from the close to the next opening, as median / 90%:

| The next cohort is invited | Before | Without the second lock | With one transaction too |
|---|---|---|---|
| 4 s ahead, as with a large model | 2.19 / 2.55 | 2.19 / 2.55 | **1.87 / 1.92** |
| At the close, as with a small one (`--lead-seconds 1 --round-count 40`) | 2.50 / 2.83 | **2.19 / 2.26** | 2.18 / 2.25 |

With real processes, it ran once (`experiments.round_gap`, 100 ms, a small model): all seven openings were in the publishing transaction, and the last version verified. Old and new were not alternated there.

At full size, in one run of 24 jobs without a fault and with other changes too, 125 of 161 openings were in the publishing transaction. From the publication to the next opening took 0 s in the median,
and at 90% 2.0, 0.9 and 0 s for 6,000, 2,000 and 600 invited.

**The one transaction gains little for a job alone.** There its files are ready only 0.3 to 0.8 s after the opening, which is why [it was not built earlier](round-gap.md#options-that-were-not-built).
In the portfolio the store outlasts the staging. The other obstacle was that etcd refuses to delete and put one key: the new heads and the fence now overwrite the old ones, and only the old plan and the surplus heads are deleted.
A pause by the guard, a command or a changed setting makes the combined change invalid, and the publication is then committed alone.

## Not built

| Option | Why not |
|---|---|
| Close the shards beside the close's commit | It would save a whole commit. But if that commit fails, the shards stay closed in an open round, and a later loss of their updates could not be repeated. It needs a rule that reopens them. |
| Send `CloseShard` early, and let the owner wait for its watch | The owner learns of the commit at about the same time as the leader, so by reasoning it gains under half a round trip. |
| A shorter wait for repeated uploads after a failover | Rounds stayed open 3 to 5 s longer than their budgets. Even so, most of those of 600 invited had 5% to 18% fewer updates than the rounds around them. The wait is not in excess. |
| Fewer loop iterations per transaction, of which there are about twelve | Three nested tasks would go, with their hedges and cancellations. A shorter iteration gains the same for every request. |

## A wrong lead

Returning coordinators logged "job has no page 0 of versions", which looked like a stale read from etcd. The read had timed out. The handler for a lost page blob then asked for that blob's key,
once etcd was back, and the page was still in etcd. It now raises the first error.
