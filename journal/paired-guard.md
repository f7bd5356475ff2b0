# The regression guard on paired scores

The [earlier guard](regression-guard.md) compared the reports of one round with those of earlier rounds, which come from
other devices. It had 1,335 lines of rules for shifts, pools and units, and six open bugs. Two of them had no fix on those
reports: a new unit and real harm can send the same numbers.

Now only paired scores pause a job: one device scores two versions on the same examples. Its own level, its app's unit and
the fleet's mix all cancel. A mean only decides when to look.

## The verdict

A prototype ran both guards on synthetic fleets, which favour pairing. On three healthy shifts, the earlier guard alarmed in
60 of 60 runs and the paired one in 0 of 300. On four harms of the open bugs' kinds, the earlier one alarmed in 1 of 80 and the
paired one in all. On trained models a ratio of 1.25 gave false alarms, and 1.5 none in 360.

A group is harmed if two binomial tests reject at 1e-4, divided by the number of tests: that its much worse devices exceed its
much better ones by at most a tenth of the group, and that both are equally likely. The second needs at least 14 devices, so 10 or
more that are all much worse also suffice (a quorum, if that is smaller). The inputs are sums per group, so masked sums can supply them later.

A reference advances unless a sign test on differences of any size shows the candidate worse at 1%, or the net share exceeds a tenth.

## Who scores

Only the last option was built. The others were rejected from the code.

| Option | Why not |
|---|---|
| An evaluation round | It replaces a training round, moves two float32 models, and waits for the slowest link. One in 30 rounds is already over 3%. |
| Members of a cohort, instead of training | The round loses updates, and a cohort that equals its quorum has none to spare. Slow links cannot fetch two models within a round's budget. |
| Members, after their upload | A simulated phone takes part once per session, and so does an app that calls `run_round` once per wake-up. The cohort would also have to outlive its round. |
| **New candidates** | Chosen. They have a slot, so eagerness gains nothing, and pace steering already asks for 1.25 times the needed slots. |

A sampled candidate gets an ordinary assignment with `evaluated_models`, so installed apps need no change. Its `round_id` is the device's own
`completed_round_id`. A new ID would overwrite that field, and a member that had finished the open round would train it again. The files are the
int8 copies: a quarter of the bytes, and rounding cannot hide a factor of 1.5.

Scores are not replicated. Losing them costs only a part of a random sample, and a group with too few keeps its reference.
The leader may stop early on an alarm, but only after a whole round of sampling and with the pending devices counted as unchanged. Otherwise false reports, which need no download, would be all of the first ones.

## What the prototype lacked

Its healthy losses were flat. A real model improves, which broke three things.

- **The reference can be worse than a harmed version.** After harm at version 15, version 0 is still worse. So a rise first checks the version before it, and then compares the latest one with that.
- **A periodic check could confirm a harmed version** a round or two before its rise was complete, after which the rise compared two harmed versions. Its candidate is now the last steady version, not the latest.
- **The recent level lags a fast improvement.** On a cluster, the first version with flipped updates had 1.7 times its parent's loss, seemed steady, and was named the last good one. A steady version must also be within 1.1 times its predecessor.

A device belongs to several groups but scores one pair, so it uses the oldest of their references. The prototype ran one evaluation per reference.

A private job with `regression_guard = "alert"` runs no check. Devices would see when one starts and which reference it uses, both of which follow from metrics without noise.

## Measurements

**Time.** `experiments.guard_cost` times versions 10 to 40 of a steered job, with the real leader and aggregators on a virtual clock. Each phone leaves after one assignment.

| Invited | Seconds without the guard | With it | Phones that scored |
|---|---|---|---|
| 100 | 236.5 | 237.2 | 312 |
| 600, three seeds | 235.6, 236.3, 236.4 | 236.6, 236.6, 236.5 | 1,101 to 1,186 |
| 2,000 | 236.6 | 236.9 | 1,004 |

The first row is from a sample size of 1,000, which reached 1,700 phones at 600 invited, because pace steering supplies spare candidates. The size is now 700.
A comparison on real clusters with 300 invited was abandoned: two clusters on three busy cores took 26 to 63 s per round, with the guard or without.
So the CPU time of a check, and a cohort of 6,000, are not measured.

**Trained models.** `benchmarks.regression_guard default time-zones three-zones collapse slow-writers` ran 70 rounds with 1,000 invited. No healthy run was paused.
With 60% or all of the updates flipped from version 30 on, all ten runs were paused, at version 36 or 37. The last good version was 29 in one, and 18 or 19 in five,
where a harmed group had confirmed nothing later. In four it was 30, which has one flipped round, but which its devices still found no worse than their reference.
A tester (a model) repeated four runs. In the one that named version 30, its accuracy was 48.8, that of version 29 was 51.9, and that of the reference, 19, was 48.9.
So the verdict is no worse than the 18 or 19 of the other runs. Naming 29 would need a pair for every version, and was not built.

**Real clusters.** With the simulator's phones and 200 invited, the periodic check confirmed version 19 for all 14 groups. After a far too high learning rate from version 36 on,
the job was paused at version 45 and named 36. With 40 devices that ran the SDK of d4def0b, blocking and persistent, a tripled loss in one locale from version 6 on paused the job at 11 and named 5.

## What got worse

- A pause comes 5 to 9 rounds after the harm, not 3. Harm that no mean shows waits for the periodic check, up to 32 rounds.
- The factor is 1.5, not 1.25.
- A secure job is never paused, and its alert uses the plain mean, which false reports can move.
- Checks cost downloads, and a small job pays more: they sample up to a fifth of its candidates for 10 of 20 rounds.

## Tests

The nine unit files of the earlier guard tested its rules on reports, and are now one file of fleets whose devices score versions. It keeps
their scenarios of harm, shifts, units, noise, false reports, absence and retention, with the delays above. Tests of releases and restores
store a regression directly, because a real check takes a varying number of rounds. In the fault test, a phone of the evaluated job now completes a
guard's assignment without counting it for an evaluation round.

## One metric improves while another declines

A reference that stays, so that a slow decline accumulates, [hides harm](bugs/stale-reference-hides-harm.md) to every metric that has improved since. A device scores only one pair, so no single version serves both.

| Option, compared by reasoning | Result |
|---|---|
| Compare a rise's version directly with the one before it | Harm that no mean shows stays hidden. |
| Advance if any metric improves | A slow decline beside a falling loss would never accumulate. |
| Always advance, and keep the old version for a second check | A slow decline of the only metric would name a declined version as the last good one. |
| **Advance if a metric improves, and keep the old version as an anchor** | Chosen. Only jobs with opposite trends pay for the second check. |

A rise ends an anchor's check at once. A secure job without privacy has none, since it compares with the version before each rise.

## Harm that grows

The cases `default` and `time-zones` of `benchmarks.regression_guard`, with 60% and with all of the updates flipped from version 30 on, seed 1. Any version up to 29 is right.
Version 30 costs only 0.2 to 0.8 points, and version 31 costs 2 to 5.

| Rule for the version before a rise | Named versions |
|---|---|
| A steady round is within four times the mean change between rounds | 19, 30, 31, 30 |
| And a round that is not steady returns to the last local minimum | 31, 29, 29, 30 |
| **Three rounds earlier, if the mean rises by a tenth at least twice** | 27, 27, 28, 27 |

The first two passed their synthetic tests, and the guess behind both was wrong: no rule can find version 30 in means whose noise exceeds its effect. The third does not try, and keeps a margin.
At first that margin was unconditional. On a cluster whose loss still halved with each round, the earlier version then hid the harm, and the guard named version 8 instead of 4. It now ends at a version that is a tenth worse, and the four runs name 27, 24, 28 and 27.
The first row ran on a slightly earlier optimizer. Pairs of consecutive versions would be exact, but each is another check before the pause, and was not built.
