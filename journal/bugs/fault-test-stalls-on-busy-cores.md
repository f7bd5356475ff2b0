# The fault test's seed 9415 publishes nothing for too long on busy cores

Status: open

The fault test reported "P18: no publication for 45.0 s" on six shared cores. Further runs:

| Source | Cores | Versions | P18 violations | Attempts abandoned within the failure model | Handovers for a slow commit |
|---|---|---|---|---|---|
| 0.5.0 | 5 | 117 | 0 | 0 | Not counted |
| 0.5.0 | 3, shared with four test workers for most of the run | 20 | 15 | 36 | 10 |
| a040acc | 3, shared with a second cluster and two test workers for half of the run | 29 | 11 | 24 | 3 |
| cbc8523 | 3, on a machine with a load average of 83 to 178 | 27 | 13 | 24 | 0 |
| 080c555 | 3 | 20 | 13 | Not recorded | 0 |
| 809ada6 | 3 | 20 | 11 | 28 | Not counted |

No update was lost in the last four. The reported run's logs were not available, so the causes below are those of the runs on three cores, which were more starved.

**The test's phones get too little CPU time.** Linux's `sched_autogroup` gives each node's session one share, and all seven load processes one together.
Each of those ran for 7% to 14% of the time, and waited for a core for the rest. Phones began to upload 12 s or more into many rounds of 15 s, while a sampled commit took 0.4 s.
The one P11 at 809ada6 had this cause: phones that began in time sent their last byte 9 to 11 s later, after the deadline. Seed 7101 failed in the same way.
The cohort's growth after such a round adds to the load. No server can count an update that was not sent.

**The leadership moved between busy coordinators, which is fixed.** This part was the product's. A heartbeat waited behind a commit, so a busy leader counted three late heartbeats as outages,
and handed over as `flapping`. Heartbeats now have [their own lane](../control-plane.md), and `test_leader_with_slow_commits_is_not_flapping` passes.

**The seed still fails on three busy cores.** With that fix, at load averages of 50 to 100, it had 9 violations of P18 and 20 versions. With spaced reads too, it had 11 and 21.
Neither run lost an update, and the second had no handover. Rounds ran to their deadline with 0 to 19 updates, while the commits of the first run's last 12 closes took at most 0.43 s.
The nine nodes took 13% to 19% of a core each, and the five etcd members 12% to 19%, which left under 10% to each load process.
A coordinator's profile has no large item: the test's operator requests 13%, other TLS handshakes 10%, pings 8%, and the state 11%.

Two other seeds exceeded the limit of 35 s on shared cores, at the default duration. Their logs show a sum of waits, and no single stall:

| Seed | Gap, s | Parts |
|---|---|---|
| 9301 | 39.9 | After a kill of all nodes: 11 s until a leader, 8 s until an invitation, 3 s until the opening, and 17 s for a round that ran to its deadline |
| 9303 | 47.2 | A secure job after a resumption: 21 s of selection, 10 s for an attempt that a rollback cancelled (mostly excused), and 16 s for the next |

In that selection, `privacy.min_separation` excluded 20 of the first 39 candidates, and the leader failed. A new leader also
[restarted `selection_timeout_seconds`](new-leader-restarts-selection-timeout.md), which did not decide this run.

Seed 9415 failed again at d80aec4, on six cores of a machine with a load average of 130. Its gap of 50.3 s after a kill of all nodes was a sum too: 10 s until a leader,
5 s until the opening, about 13 s for an attempt that a rollback cancelled (excused), 4 s until the next opening, 14 s for a round that ran to its deadline, and 4 s for the publication.
The leader was cut off in both attempts. No [outdated write](leader-queues-outdated-writes.md) shows in that gap.
About 2 s of the first election were probably [the delay of a compiling coordinator](compiling-coordinator-leads.md). Its removal was not tried:
after a restart of all nodes, only that delay keeps a coordinator with an empty Numba cache from leading, which would cost 30 s.

**With cheaper coordination it still fails.** Two runs on three cores of a slower, shared machine lost no update:

| Change | Versions | Violations | Cores of the coordinators, aggregators, etcd and load |
|---|---|---|---|
| [Kept connections](../poll-channels.md), and reads spaced by their callers | 53 | 5 of P18, 1 of P11 | 0.78, 0.64, 0.56, 0.87 |
| Also poll channels. Another benchmark used these cores for the first minutes. | 44 | 9 of P18 | 0.75, 0.56, 0.50, 0.75 |

The readers ask for about 400 reads a second, and a starved run achieved under half of those, so they take most of any CPU time that the servers give up. A third of the load's time is its TLS handshakes.
In the P11, a secure round had 18 of 20 updates after two aggregators lost their disks 10 s into it. One timely phone's two status requests timed out; whether the phone or the server was late is not known.

**With [the tolerance of late replies](../late-replies.md) it still fails.** One run at 77aff7f2, on three cores of a machine with a load average of 40 to 85, had 38 versions, 10 violations of P18, one of P11, and no lost update.
One leader handed over, as `flapping`. 19 attempts were abandoned within the failure model, and the logs' reason is a missed quorum.
In the P11, both owners of a secure round lost their disks 7.5 s into it. Their shards moved at 10 s, and of 23 phones that had begun in time, 14 were counted at the deadline.

So the product's part is that a failover's seconds, and an upload's restart from its first byte, count against a fixed deadline. **Next:** move a round's deadline by the time that a shard had no owner.
Devices are told the deadline in their assignment, and time their retries by it, so all three clients would have to learn the new one. That was not tried. It would not help the rounds without a fault, whose phones lack CPU time.
It would also change a promise that this test checks: only a restart of every node postpones a deadline, and no later arrival counts. Within that promise, no faster failover passes the expected failure,
whose uploads of 8 s lose their bytes 7.5 s before the deadline. Only replicating partial uploads would.

Seed 27113 on four cores, with [one commit less per round](../control-path.md), was stopped after 8 minutes and not checked. It had 23 abandoned attempts, all but one for a missed quorum, and its load processes got a tenth of a core each.

**Three more seeds failed on starved cores, and one also had a P13.** Each was repeated once, on four cores of a machine with a load average of 80 to 125:

| Seed | First run | Repeated |
|---|---|---|
| 6417, with `--large-model` and `close.toml` | 3 of P18 and one P13 | No violation, 44 versions |
| 9731, with `--small-model` and three coordinators | 3 of P18 | No violation, 24 versions |
| 7312 | One P18, with a patch that derived each version twice | No violation, 46 versions, without the patch |

Those runs show only that the failures are not in the seeds. So I ran 6417 again, and moved it to two cores at its first fault. It had 7 violations of P18, no lost update, and a P13 of 22.7 s without a blob.
**That P13 was the starved client's.** In those seconds, the large job's load process started 118 operator requests instead of about 660, and 11 succeeded.
The other two jobs' processes read 430 blobs from the same coordinators, with gaps of at most 1.2 s. The first run's history was not kept, so the same cause there is an inference.

**Fixed on the way.** [The leadership moved between equal coordinators](leadership-moves-between-busy-coordinators.md), and
[a late fourth key](distant-key-holder-is-omitted.md) made one holder's crash cost an attempt. Neither is confirmed as the reported run's cause.
[Slow commits made devices sleep too long after a pause](slow-commits-lengthen-check-in-period.md), which cost a job in `short.toml` 28 s after the restart of all nodes.
[etcd's leadership was offered to a failed leader](etcd-leadership-moves-to-failed-leader.md). Before these two fixes, `short.toml` and `key_holders.toml` each passed once on three cores.
In that run of `short.toml`, a leader came 11 s after the kill: 4 s until the processes had started, 3 s until etcd answered, and 4 s for the failure detector and the election.
At 6f90d41, `short.toml` failed its one run on three cores with a gap of 36.9 s after that restart. It was again a sum: 11 s until a leader, 4 s until an invitation,
4 s until the opening, and 18 s for a round that ran to its deadline.

Two false reports of the checker were repaired. It drew updates of private jobs without the required `fine_tune` (C4).
It also judged a refused download by the phone's latest offer, and not by the offer of that file, whose round had ended (P13).

**Tests.** `test_uploads_that_began_in_time_survive_their_aggregator` in `tests/state_machine/test_slow_failover.py` is the expected failure for the P11, and passes without its fault.
The whole case is `python -m tests.robustness --seed 9415 --duration 300` on three cores, which takes 7 minutes.
