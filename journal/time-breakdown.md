# Where the main job's time goes

## The question for separate machines

At baa528ed, `benchmarks.production --no-slow-node` on one idle 32-core machine had rounds of about 20 s while the fleet arrived, and
every earlier full-size run was invalid. Servers and phones share those cores, and loopback has no delay. So one machine cannot tell
**which part of a full-size round is the servers' work, which is the distance between regions, and which is the simulator.**
A run with phones that are not saturated, real 8 MB training and the target's three regions can.

The smallest cluster for that has the five coordinators, the six aggregator machines that carry the load, and enough cores for 3,600 real
trainings within a round. 80 cores [were saturated](main-job.md#where-the-open-time-goes), so it has 112.

## Method

| Machines (AMD EPYC VMs; the hosts took 11% to 21% of their time) | Processes |
|---|---|
| 5 of 4 cores, in three regions that are 60, 100 and 150 ms apart | A coordinator and an etcd member each |
| 6 of 8 cores, two per region | 2 aggregators and 2 selectors each |
| 14 of 8 cores, 80 ms from every region, with 0.5% loss each way | 8 simulator processes each: 800,000 new phones within 300 s, seed 7, real training of the 8 MB preset |

[`hosts`](../benchmarks/time_to_target/hosts.py) has the steps, and `python -m benchmarks.time_to_target.phases` makes the tables from the nodes' logs, the phones' traces and samples of `/proc`.
The traffic ran through tunnels that use the machines' cores. Each run followed a discarded one that compiled the kernels.

## The first run

One verified run at 4c75a787 took **252 s**: 11.4 s and 20 rounds of 12.0 s. **The limit for these 20 rounds is 111 s,** so it took 2.3 times that.

The limit is 7.5 s [before round 1](main-job.md#each-remaining-second-against-its-floor), and 5.2 s per round. Of those, 3.9 s are measured: the time in which 97% of the counted phones
download, train and upload on their own links. The rest is calculated: five round trips of a phone (0.4 s), three commits (0.2 s), a sum to a second region and then to the
leader (0.35 s), the optimizer (0.1 s), and the model to the farthest region with its encoding (0.25 s).

Seconds from a round's opening, as medians over rounds 5 to 20:

| Phase | Who | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| First assignment | 12 aggregators | 0.16 | 0.64 | 0.71 | 0.07 |
| Assigned | 3,600 counted phones | 0.30 | 0.92 | 2.76 | 1.84 |
| Downloaded | | 1.98 | 2.89 | 5.71 | 2.82 |
| Trained | | 3.86 | 4.82 | 6.92 | 2.10 |
| Uploaded | | 4.64 | 5.64 | 7.58 | 1.94 |
| Closed | The leader | | | 8.24 | |
| Last checkpoint committed | 12 aggregators | 9.00 | 9.93 | 10.32 | 0.39 |
| Version derived | 3 coordinators | 10.89 | 10.91 | 10.91 | 0 |
| Published; the next round is open | The leader | | | 11.56; 11.84 | |
| The next copies are ready | 12 aggregators | 11.71 | 12.36 | 12.42 | 0.06 |

| Request: seconds to the response's head, less the phone's own link | Median | Slowest 1% |
|---|---|---|
| Check-in, with its handshake and any hold | 0.42 | 4.69 |
| Download of a difference or a whole preview | 0.58 | 2.38 |
| Speed test | 0.13 | 0.90 |
| Upload, until its receipt | 2.78 | 5.60 |

From the opening until 90% have uploaded:

| Who | Computing | Sending | Disk | Waiting, and for what |
|---|---|---|---|---|
| A counted phone, of 4.4 s | 1.4 s | 0.8 s | | 2.2 s: 0.5 for its assignment, 1.3 for its download, 0.3 for a simulator's core and 0.2 in its upload |
| An aggregator's event loop | 60% | 11% in the kernel | 0 | 2% for a core, and 26% for phones |
| An aggregator machine | 45% of its cores | 258 MB/s | 0 | It has only four event loops. |
| A selector | 38% | 5% in the kernel | 0 | 53% for phones |
| A coordinator; its etcd member | 19%; 15% | 4%; 11% in the kernel | 32% busy | For the round |

**Why the last were last.** The last tenth of the phones had *faster* links than the others (39 against 30 Mbit/s), and 0.3 s more of their own work. They waited 3.0 s for servers and network
instead of 1.7. One machine in the farthest region, which was assigned 0.5 s later, had a fifth of its phones among them. The last aggregators were waiting for another region to store their checkpoint:
that took 0.8 s in the median, and up to 2.6 s.

**So the round mostly waits, and the coordination must change before the CPU time matters:**

| Seconds per round above the limit | Cause |
|---|---|
| 2.7 | From the close to the next opening, which takes 3.6 s: replication, the sum, the optimizer, the store and two commits run one after another. |
| 2.2 | The close comes that long after 97% have uploaded, and usually after the last upload. |
| 1.7 | The assignment and the download wait, at the burst of each opening. |

The servers used 203 CPU-seconds per round on these machines, of which 63 were the selectors' and 16 etcd's. A wrong guess was that slow phones make the tail.

## The second question

The close, the checkpoints, the downloads and the optimizer have changed since. **Did the waits across regions go, and what is largest now?** Loopback has none of them.
The same machines answer two questions that saturate one: whether a second fleet of 800,000 that arrives within 60 s delays the rounds, which needs five more simulator machines,
and whether the 8 MB LSTM reaches its target, which needs about 300 CPU-seconds of training per round.

## The second run

One verified run at d2808329, on other machines of the same types, took **159 s**: 11.4 s and 16 rounds of 9.2 s. Its limit is 88 s: the phones' own 97th percentile was 3.7 s.

| Phase, in rounds 3 to 16 | Half | 90% | Last | Long tail |
|---|---|---|---|---|
| Assigned | 0.50 | 1.32 | 3.16 | 1.84 |
| Downloaded | 1.78 | 2.48 | 5.19 | 2.71 |
| Uploaded | 3.76 | 4.46 | 6.23 | 1.77 |
| Closed | | | 6.92 | |
| Last checkpoint committed | 7.42 | 8.12 | 8.30 | 0.18 |
| Version derived | 8.71 | 8.78 | 8.83 | 0.05 |
| The next round is open | | | 9.38 | |

The last tenth now had slower links (20 against 32 Mbit/s). 3,000 phones had uploaded at 4.3 s, but the leader saw that quorum committed only at 6.0 s. The servers used 141 CPU-seconds per round.

**A run before it was lost to my own setup, which found a bug.** I added the network's delay after the nodes had started. The aggregators took the lasting rise of their round trips for a queue,
limited prefetches to 2 MB/s, and so got no ready reports. Round 1 opened after 37 s, and round 4 had no budget and took 79 s. A route change would do the same ([link-pings](link-pings.md)).

**The storm** was in the second half of that run, at 71e39f76, and was not verified. 800,000 new phones arrived within 60 s, and left at once 30 s later. Rounds took 9.5 to 12.3 s, against 8.5 to 11.2 in the ten before.
272,000 of the new fleet's 980,000 check-ins failed, since the 12 selectors refused their handshakes. After the departure one attempt was abandoned with 1,818 updates, and two versions were 31.2 s apart.

**The 8 MB LSTM** ran once at d2808329 with the [earlier scenario](large-lstm.md#the-runs), and was not verified. It had 13.1 at version 10 (120 s), 14.6 at 20 (223 s) and 15.5 at 32 (382 s), where I stopped it.
The target is 15.9, so **it misses 360 s.** An earlier build had 15.1 at version 20 and 15.7 at 32, after 508 s: today's shorter rounds are worth less each.

## The third question

On 32 cores, 24 jobs with a sixth of their cohorts already fill the machine, since servers and phones share it. **Does the whole target hold: 39,000 invited, nine aggregator machines and the loss of a region?**
That needs the target's machines, with coordinators of 8 cores, and 22 more simulator machines for the 23 other languages.

## The third run: overload collapses

One run at f0af6e8b had 24 jobs and 2.2 million new phones within 300 s, on nine aggregator machines with four aggregators and two selectors each. **It collapsed.** I stopped it after 215 s, before the loss of a region.

| | |
|---|---|
| Versions; abandoned attempts | 21; 16 |
| The main job | 4 versions, at 64, 107, 139 and 171 s. Alone, on the second run's machines, its fourth came at 46 s. |
| Failed check-ins, on five sampled simulators | 33% to 61% |
| An aggregator machine | 70% busy in the mean, and three at 100%. It moved 130 MB/s. |
| Its selectors; its network tunnel, which has one thread | About 90% of a core each; 85% to 99% |

These machines cannot carry the target: at the second run's 141 CPU-seconds per 6,000 invitations, rounds of 9 s need 100 cores of their 72. That explains rounds of twice the length, but not
jobs without any version. Rounds waited for their whole deadline, cohorts that had left were opened, and equally loaded nodes set themselves aside.

## The fourth question

Each run above was a single one, on its own machines, and none ran d4def0b. One machine's rounds are limited by its simulator. **Is the time to target half of d4def0b's, across regions and on the same machines?**
That needs the first run's cluster, with both builds in turn. d4def0b has no selectors, and gets three aggregators per machine.

## Against d4def0b: 0.69 of its time

Both builds ran in turn on one set of machines, with seed 7. The new one is 405d184d. The bytes are those of the phone machines' interfaces.

| In this order | Seconds | Rounds | Seconds per round | Phone GB | Server CPU-seconds per round | Verified |
|---|---|---|---|---|---|---|
| d4def0b | 251 | 19 | 12.5 | 194 | 225 | Yes |
| **New** | **174** | 18 | 8.9 | 152 | 141 | Yes. The phones started about 3 s after the clock. |
| d4def0b | 252 | 19 | 12.5 | 193 | 230 | Yes |
| **New** | **198** | 18 | 10.4 | 151 | 163 | No: the verification read 4 MB/s, and timed out |
| d4def0b | 232 | 18 | 12.1 | 183 | 220 | No: I stopped the verification |
| **New** | **171** | 17 | 9.4 | 141 | 147 | Yes |

The medians are **0.69 of the time, 0.78 of the bytes and 0.65 of the CPU time per round.** The goals were 0.5, 0.7 and a third. In the slowest new run, the hosts took over twice as much of the servers' time as in the first.
d4def0b also needs only 18 or 19 rounds on this preset, so nearly all of the gain is the rounds' length. The second run's 16 rounds did not recur.

On one idle 32-core machine, `benchmarks.time_to_target --seed 7 --process-count 22` took 304, 256 and 261 s at d4def0b, with its patch, and 193, 228 and 208 s at 405d184d, alternated: **0.80.**
The rounds were 32, 30 and 30 against 27, 31 and 29, and the bytes 331 against 286 GB in the median. All six were verified, but the new ones are invalid, since their simulator was saturated.

The first new run took 174 s, against a limit of 87 s: 7.5 s and 18 rounds of 4.4 s, of which 3.1 s are the phones' own. Medians of its rounds 3 to 18:

| Phase | Half | 90% | Last | Long tail |
|---|---|---|---|---|
| Assigned | 0.45 | 1.22 | 3.22 | 2.00 |
| Downloaded | 1.80 | 2.69 | 5.25 | 2.56 |
| Uploaded | 3.32 | 4.06 | 6.07 | 2.01 |
| Closed | | | 6.22 | |
| Last checkpoint committed | 7.12 | 7.69 | 8.03 | 0.34 |
| Version derived | 7.97 | 8.14 | 8.18 | 0.04 |
| The next round is open | | | 8.80 | |

Until 90% had uploaded, an aggregator's loop ran for 76% of the time, and its machine was 45% busy at 361 MB/s. A check-in took 0.57 s in the median and 4.8 s at the 99th percentile, a download's head 0.41 and 2.6 s, and a receipt 2.3 and 4.8 s.
The last tenth of the phones had slower links (21 against 32 Mbit/s), but only 0.2 s more work of their own, and 1 s more of waiting.

### What stands in the way

| Seconds per round | Measurement | What it needs |
|---|---|---|
| 2.1 | 3,000 phones have uploaded at 3.8 s, and the leader sees them committed at 5.9 s. | A close on received counts, which needs rounds that can reopen when a region is lost |
| 1.7 | The close to the opening takes 2.6 s against 0.9. A checkpoint takes 0.6 s to another region, and up to 2.4 s; the sum takes 1.2 s. | Fewer than 12 dense sums of 10 MB across regions, such as one per machine or region |
| 0.9 | A download waits that long at each opening, while a machine has only two aggregator loops. | More loops per job or a CDN, without more checkpoints |

## The fifth question

The third run never reached the loss of a region, and its nine machines lacked both cores and tunnel capacity. The [reactions to overload](overload-control.md) have changed since.
The portfolio needs about 45 cores at a third of its size, so one machine cannot tell: **do 24 full-size jobs publish, what does a region's loss cost them, and what is the main job's time to target beside the others?**
One tunnel carries about 300 MB/s and a round of all jobs has 55 GB, so the smallest cluster for rounds near 10 s has 18 aggregator machines. They get 6 cores, and the selectors get nine machines of 4.
That is twice the target's 72 cores. The main job trains on 14 machines as before, and 22 of 4 cores simulate the other jobs' phones.

## The fifth run: the coordinators pass the jobs around

One run at 6843ffa2 had 24 jobs that started 3 s apart, and 2.45 million new phones. The region with most leaders was cut off after 394 s. It is invalid, since simulators of the small jobs were saturated.
A first start was lost to my own setup, which lacked etcd's binary.

| | |
|---|---|
| Versions in 520 s; abandoned attempts | About 300; 3, of which 2 followed the loss |
| Verified | The 84 versions of the eight largest other jobs. The rest were not reached within 120 s. |
| Seconds per round, of 6,000, 2,000 and 600 invited | 42 to 47, 26 to 52, and 18 to 37 |
| The main job | 10 versions and 51.9% in 428 s, so about four times its round alone. It did not reach the target. |
| The region's loss | Every job published again. Nine had three more versions in time, with delays of 9 to 47 s. All stalled together for 50 s, while the three remaining coordinators lost etcd in turn. |
| An aggregator; a selector; a coordinator | 60% to 107% of a core and up to 1.8 GB; 70%; 1.5 cores and 3 GB |
| Medians of a sum, a step, the store and a commit | 1.9, 0.8, 1.3 and 0.7 s, and twice to four times that at the 90th percentile |

So it slows down, and no longer collapses. The leaderships moved 101 times, and [gathered on one coordinator](overload-control.md#coordinators).

## The sixth question

Coordinators on one machine share their cores with everything else, so it cannot show their feedback apart from starvation. **Do the leaderships now stay spread, and what do the rounds and the region's loss then cost?**
The machines are the fifth run's, with 6 cores where 4 were saturated, and a third aggregator and a fourth selector on each.

## The sixth run: faster, until the region is lost

One run at 82db65cd, with the fifth run's schedule. **No version was verified,** since no job's verification finished within the 120 s that all shared. The hosts took up to half of the farthest coordinator's time.

| | Fifth run | Sixth run |
|---|---|---|
| Seconds per round, of 6,000, 2,000 and 600 invited | 42 to 47, 26 to 52, 18 to 37 | 22 to 27, 19 to 31, 19 to 26 |
| Most jobs on one coordinator before the loss, sampled | 18 | 9 |
| The main job's first 14 versions | Not reached | 242 s, at 11 to 19 s each after the first |
| Abandoned attempts | 3 | 0 |
| After the region's loss | A common stall of 50 s | **Two versions in two minutes** |

The machines differed, so the gain is not the change's alone. The main job passed its target at version 18, after 474 s and the loss, and was not followed further.
After the loss every commit needed the farthest coordinator. The other two's loops rose from 60% to 95% while their traffic fell, and every job waited for the storage of its sealed round.

## The seventh question

Rounds now [close on received updates](regional-rounds.md) and the sum has [warm connections](peer-transfers.md), but the optimizer lost a rule that saved rounds. Loopback shows neither wait. **What is the time to target against d4def0b now?**
That needs the fourth question's machines and processes, with both builds in turn.

## Against d4def0b again: 0.64 of its time

Both builds ran in turn on one set of machines, with seed 7, after a discarded run of each. The new one is 9ce836d4. The hosts took 6 to 10 of the servers' 68 cores.

| In this order | Seconds | Rounds | Seconds per round | Phone GB | Server CPU-seconds per round | Verified |
|---|---|---|---|---|---|---|
| d4def0b | 266 | 20 | About 12.6 | 204 | 219 | No: I stopped the verification |
| **New** | **168** | 19 | 8.3 | 174 | 136 | Yes |
| d4def0b | 262 | 18 | 13.7 | 185 | 251 | Yes |
| **New** | **154** | 18 | 7.9 | 160 | 136 | Yes |
| d4def0b | 241 | 19 | 12.0 | 194 | 218 | Yes |
| **New** | **179** | 19 | 8.8 | 170 | 142 | Yes |

The medians are **0.64 of the time, 0.88 of the bytes and 0.62 of the CPU time per round.** All three goals are missed. Against the fourth question's runs, on other machines, a round is about 1 s shorter,
and the target needs one round more, probably for the [rule that diverged](bugs/value-powers-make-bigram-diverge.md). The bytes per round rose from 8.4 to 9.0 GB, which I did not examine.

On one idle 32-core machine, `benchmarks.time_to_target --seed 7 --process-count 22` took 295, 320 and 278 s at d4def0b with its patch, and 231, 223 and 230 s at c5525920, alternated: **0.78.**
The rounds were 33, 35 and 33 against 32, 31 and 31, and the bytes 367 against 312 GB in the median. All six were verified. The new ones are invalid, since their simulator was saturated,
and had 4,756 to 13,265 failed check-ins where d4def0b had none, which I did not examine.

The second new run on separate machines took 154 s, against a limit of 87 s. Medians of its rounds 3 to 18:

| Phase | Half | 90% | Last | Long tail |
|---|---|---|---|---|
| Assigned | 0.37 | 1.36 | 3.44 | 2.08 |
| Downloaded | 1.86 | 2.78 | 5.36 | 2.58 |
| Uploaded | 3.54 | 4.33 | 6.14 | 1.81 |
| Closed | | | 6.13 | |
| Last checkpoint committed | 7.05 | 7.27 | 7.43 | 0.16 |
| Version derived | 7.38 | 7.47 | 7.50 | 0.03 |
| The next round is open | | | 7.93 | |

**The close to the opening fell from 2.6 to 1.8 s, but the close came no sooner.** The estimate of 7.2 s per round assumed that the committed quorum had held the close back. The plan does too: its budget was 5.1 s, and its close 5.8 s.

### What stands in the way now

| Seconds per round | Measurement | What it needs |
|---|---|---|
| 1.4 | A counted phone works for 1.55 s and waits for 1.4 s, of which 1.1 s are its download. The slowest tenth waits 2.4 s, and the plan follows those arrivals. | Downloads that do not share twelve loops with the assignments, or more aggregators per job |
| 1.8 | The close comes that long after 90% have uploaded. | Less waiting for the slow links, as above. An earlier close would drop their dialects. |
| 0.9 | The close to the opening, against 0.9 s: 0.2 s to close the shards, 0.5 for the sum, 0.35 for the step, 0.3 for the store and two commits. | A sum that is mostly sent before the close |

The first two overlap. Half of d4def0b's time needs rounds of 6.3 s.

## The eighth question

At deead80c the full portfolio [stalled after a region's loss](bugs/portfolio-collapses-under-overload.md), and about 30% of each surviving coordinator's loop was TLS handshakes.
A sixth of the cohorts did not stall, and two attempts on one machine gave at most 17 new connections a second. So only the full size can tell **which requests open those connections,
and whether the jobs keep publishing once late replies cost neither connections nor leaderships.** The smallest cluster for that is the sixth run's servers, and 45 machines of 3 cores for the phones.

## The eighth answer: the jobs keep publishing

[late-replies](late-replies.md) has the count, the changes and three runs. The last, at 77aff7f2, was verified, with each job on its own machine in 130 s. Seconds over all 24 jobs, as median / 90% / worst:

| Phase | No fault (123 versions) | Region lost (163) | Limit |
|---|---|---|---|
| A round of 6,000 invited | 13.9 / 15.8 / 17.9 | 17.5 / 28.6 / 30.4 | 4.4 |
| A round of 600 invited | 16.4 / 20.3 / 24.1 | 21.3 / 30.6 / 42.1 | Its budget of about 12, and 0.9 |
| Opening to close | 11.9 / 12.6 / 18.0 | 12.3 / 15.2 / 20.0 | |
| The close's commit | 0.2 / 1.1 / 3.0 | 0.7 / 1.9 / 6.2 | One round trip |
| The sum | 0.9 / 2.0 / 3.8 | 1.4 / 3.0 / 15.8 | 0.35 |
| The optimizer, with its queue | 0.6 / 1.1 / 2.2 | 0.8 / 1.3 / 2.7 | 0.1 |
| The store on a majority | 1.3 / 3.0 / 4.5 | 2.5 / 6.5 / 15.7 | |
| The publication's commit | 0.3 / 0.9 / 1.7 | 0.9 / 2.6 / 5.4 | One round trip |
| The next plan; the opening's commit | 0.0; 0.3 / 1.1 / 4.4 | 0.5; 0.8 / 2.3 / 4.3 | One round trip |

| A coordinator | No fault | Region lost |
|---|---|---|
| Its event loop on a core; its process, in cores | 46% to 58%; 1.4 to 1.8 | 53% to 54%; 1.9 to 2.0 |
| Its machine idle; waiting for the disk | 48% to 68%; 1% | 58% to 63%; 1% |

The last jobs were last because their rounds stayed open 3 to 10 s longer for repeated uploads, and then closed together, while one survivor still fetched their parents.
The floor of the added wait is about 8 s: 3.5 s until the loss is detected and the jobs have moved, and a third of a round for the repeated uploads. The best job had that.

## The ninth question

Since deead80c, the bug fixes have changed the rounds, the first download and the coordinators. Loopback has neither the regions nor enough cores for the phones, so it cannot tell
**what the fixes cost the main job, what a phone waits for between the opening and the end of its download, and what the leader waits for between 90% of the uploads and the close.**
That needs the machines of [the method](#method), with one run of each build, and profiles of a few nodes.

## The ninth answer: the fixes cost 22 s, all at the start

One verified run of each, with seed 41, on one set of machines whose hosts took 1% to 7% of their time. c7f64379 has the fixes, and none of the later speed work.

| | Seconds | Round 1 opens | Version 3 | The next 15 rounds | Phone GB | Server CPU-seconds per round |
|---|---|---|---|---|---|---|
| deead80c | 158 | 10.2 | 32.4 | 125.7 | 159 | 145 |
| c7f64379 | 180 | 27.4 | 57.0 | 123.5 | 194 | 167 |

The cause is the [precise version 0](bugs/trained-model-gets-coarse-first-copy.md), which three cohorts prefetch at once. The later rounds are as long as before.

| Wait | What it was for, at c7f64379 |
|---|---|
| 1.0 s in a download | The files were ready 0.3 to 0.8 s after the opening. Each machine then sent 1 GB within 2.5 s, at up to 620 MB/s of the 700 that it can. |
| 1.7 s from 90% of the uploads to the close | The plan's budget of 5.5 s, which follows earlier arrivals and so contains the first wait. In 13 of 20 rounds the quorum or the usual updates came after it. The leader's loop was 11% busy. |
| 2.0 s from the close to the next opening | The sum took 0.95 s, the optimizer 0.34, the store 0.24, the shards' close 0.22 and three commits 0.25. |

I had expected a queue in the tunnels, but pings rose only from 85 to 100 ms. The earlier remedy, more loops per job, was also mostly wrong: they were 62% to 75% busy for most of that burst.

## The tenth question

The optimizer now runs in a worker process, and the sums cross the regions once per region. A sixth of the cohorts does not load the coordinators, and the full size needs ten times one machine's cores.
**What do the two changes gain beside 23 other jobs, and which step is the longest now?** That needs the eighth question's machines, with a fourth core for the phones, for one run without a fault.

**The times of that run, at 0955097a, are void:** two coordinators lost 45% of their time to their hosts. Six rounds of 6,000 had 8.3 s from the close to the next opening, and the store was the longest step, with 3.1 s.
All 132 versions were verified. A coordinator and its worker had 3.03 GB without a fault, and 72 of 95 rounds were sealed before their publication.

## The eleventh question

An open round's devices are now served before the next cohorts, and the first round competes with fewer of them. Loopback has no link that fills.
**Did the wait for the download and the late first round go?** That needs the ninth question's machines, for one run.

One verified run at 4d6f1036, with seed 41 and 4% to 7% of steal time, took **147 s:** 27.3 s and 17 rounds of 7.1 s. The download's wait fell to 0.57 s, and the close to the opening to 1.4 s.
Round 1 opened no sooner, and [round 2 waited 7 s](opening-order.md#the-second-round) on idle links.

## The twelfth question

The runs above were single ones, on different machines. **Against deead80c on the same machines, how long do the main job and the portfolio's rounds now take, and what does a region's loss cost?**
That needs the ninth and the tenth question's machines, with both builds in turn.

## Against deead80c: the portfolio's gap is halved, and the main job has about paid for the fixes

The new build is 57d3ae00. Both benchmarks ran side by side on separate machines, with fresh data for each run, after a short discarded run of each build. Steal is the share of time that the hosts took.

| Target | deead80c | New | Goal | |
|---|---|---|---|---|
| The main job's seconds to target | 168, 164, 165 | 166, 156, 164 | 130 | **Missed** |
| A job of 6,000 beside 23 others, from its close to the next opening: median | 9.6, 11.5, 11.0 | 5.5, 5.6, 5.3 | 2 | **Missed** |
| The same at 90% | 17.7, 18.2, 17.2 | 8.6, 14.9, 8.8 | 4 | **Missed** |
| That job's round over the main job's alone, by the medians | 2.1 | 1.8 | 1.25 | **Missed** |
| The longest wait that a region's loss added to a job | Waits of 37 to 114 s | 48 s; 16 s for the median job | 15 | **Missed** |
| Attempts lost in that run; versions verified | 0; all | 0; all 441 | 0; all | Met |
| Elections with and without the loss | 9; 4 | 1; 0 | 1; 0 | Met |
| Most jobs on one of the three survivors | 24 | 9 | 10 | Met |
| A coordinator's peak memory through the loss | 4.7 GB | 3.03 GB | 3 | **Missed** narrowly |

The last five rows of deead80c are [an independent tester's run](bugs/portfolio-collapses-under-overload.md) on other machines, and those of the new build are one run.

### The main job

Seed 58, on which nothing was tuned. Every version of all six runs was verified, and no attempt was abandoned.

| In this order | Seconds | Round 1 opens | Rounds | Seconds per round | Close to opening | Phone GB | Server CPU-seconds per round | Steal of the aggregators, % |
|---|---|---|---|---|---|---|---|---|
| deead80c | 168 | 10.8 | 19 | 8.3 | 2.4 | 169 | 131 | 16 |
| **New** | **166** | 27.0 | 18 | 7.7 | 1.9 | 184 | 135 | 17 |
| deead80c | 164 | 10.2 | 19 | 8.1 | 2.2 | 171 | 128 | 12 |
| **New** | **156** | 27.6 | 18 | 7.1 | 1.5 | 184 | 126 | 10 |
| deead80c | 165 | 9.9 | 19 | 8.1 | 2.2 | 169 | 121 | 11 |
| **New** | **164** | 27.1 | 19 | 7.2 | 1.7 | 197 | 124 | 8 |

**The medians are equal within the noise, and the new build sends 9% more bytes.** Its rounds are 0.9 s shorter, which returns the 17 s that [the fixes](#the-ninth-answer-the-fixes-cost-22-s-all-at-the-start) add before round 1.
The 147 s of the eleventh question had another seed, one round less and better machines. Round 2 no longer waits: version 2 came 5 to 7 s after version 1.

The limit is 87 s as counted [above](#against-d4def0b-069-of-its-time), or about 104 s with the 17 s in which a phone of 1 Mbit/s fetches the precise version 0.
The second pair, in seconds from the opening, as half / 90% / last, and as medians over the rounds from the third:

| Phase | deead80c | New | Long tail, new |
|---|---|---|---|
| Assigned | 0.38 / 1.39 / 3.79 | 0.52 / 1.28 / 3.46 | 2.18 |
| Downloaded | 2.08 / 3.21 / 5.59 | 1.53 / 2.59 / 4.92 | 2.33 |
| Uploaded | 3.67 / 4.56 / 5.89 | 3.51 / 4.18 / 5.90 | 1.72 |
| Closed | 5.95 | 6.04 | |
| Version derived | 7.45 / 7.61 / 7.66 | 7.07 / 7.14 / 7.16 | 0.02 |
| The next round is open | 8.13 | 7.46 | |

| Until 90% have uploaded, or per request | deead80c | New |
|---|---|---|
| One of the first 90% of the phones: its own transfers and training; waiting, after its assignment | 1.7 s; 1.3 s | 1.7 s; 1.0 s |
| An aggregator's loop on a core; its machine's CPU, traffic and disk | 79%; 46%, 422 MB/s, 0 | 78%; 46%, 392 MB/s, 0 |
| A coordinator's loop; its disk | 13%; 6% | 13%; 6% |
| A check-in; a download's head, as median / slowest 1% | 0.60 / 5.1 s; 0.39 / 3.2 s | 0.64 / 5.1 s; 0.25 / 2.5 s |
| An upload's receipt | 3.3 / 5.1 s | **4.5 / 6.4 s,** since most now follow the publication |

The last tenth of the phones had slower links (22 against 32 Mbit/s), 0.5 s more work of their own, and 0.7 s more of waiting.

### The portfolio

Each run had 200 s without a fault, during the fleet's arrival. A job's rounds count from its second, and the rates from second 90. No attempt was abandoned.
**All six are invalid,** since 14 to 24 of the 45 phone machines had a saturated process at some time, even with 4 cores. Every version of the new runs was verified, and none of the old.

| In this order | Rounds of 6,000 | Close to opening: median / 90% | The round | Versions a minute | Elections | Coordinator, GB | Phone MB per update | Steal of the coordinators: mean; worst, % |
|---|---|---|---|---|---|---|---|---|
| deead80c | 12 | 9.6 / 17.7 | 16.0 / 24.0 | 65 | 1 | 3.2 | 2.5 | 15; 25 |
| **New** | 19 | **5.5 / 8.6** | 12.7 / 17.4 | 87 | 0 | 2.7 | 2.6 | 12; 20 |
| deead80c | 11 | 11.5 / 18.2 | 17.2 / 26.6 | 64 | 3 | 3.5 | 2.8 | 11; 28 |
| **New** | 15 | **5.6 / 14.9** | 13.2 / 26.6 | 83 | 0 | 2.6 | 2.7 | 13; 23 |
| deead80c | 10 | 11.0 / 17.2 | 18.3 / 27.0 | 67 | 0 | 3.6 | 2.6 | 7; 14 |
| **New** | 17 | **5.3 / 8.8** | 13.2 / 22.1 | 90 | 0 | 2.6 | 2.6 | 6; 11 |

A coordinator's memory is the peak proportional set size of all its processes but etcd, sampled every 5 s. The largest aggregator had 1.4 to 1.6 GB with deead80c, and 1.5 to 2.0 GB now.
The jobs of 6,000 had their first version after 89 to 108 s with deead80c, and after 97 to 121 s now.

**The runs of one job alone on these machines are void.** They were the first after each build's start, their simulators were saturated, and they had only three or four versions, 10 to 20 s apart.
The ratio above therefore uses the main job's round on its own machines, which has real training and fewer aggregators.

The first pair. The phones are those of one job of 6,000, over 3 and 8 rounds, in seconds from the opening as half / 90% / last. The steps are those of all three, as median / 90%.

| Phase | deead80c | New | Limit |
|---|---|---|---|
| Assigned | 0.3 / 0.7 / 3.0 | 0.6 / 1.4 / 3.7 | |
| Downloaded | 2.0 / 3.5 / 5.8 | 1.0 / 2.2 / 4.9 | |
| Uploaded | 2.8 / 4.1 / 6.0 | 3.1 / 4.0 / 5.2 | |
| Closed | 6.0 | 5.3 | 3.5 |
| The close's commit; the shards' close | 0.5 / 2.0; 0.4 / 0.9 | 0.2 / 0.4; 0.3 / 0.6 | 0.9 for this row and all below |
| The sum | 1.4 / 4.5 | 0.9 / 2.1 | 0.35 |
| The optimizer, with its queue | 0.8 / 1.4 | 0.8 / 1.4 | 0.1 |
| **The store on a majority** | 3.2 / 9.2 | **1.9 / 4.4** | |
| The publication's commit | 1.2 / 2.6 | 0.6 / 1.4 | |
| From the publication to the opening | 1.5 / 3.8 | 0.0 / 2.0. The publication's transaction opened 125 of all jobs' 161 rounds. | |

| Means, or per request | deead80c | New |
|---|---|---|
| A coordinator's machine: CPU; disk busy; traffic | 33%; 16%; 77 MB/s | 40%; 17%; 99 MB/s |
| Its loop: on a core; lag | 52%; 70 ms | 66%; 35 ms |
| Per version: traffic of all five; writes of each | 360 MB; 47 MB | 342 MB; 49 MB |
| An aggregator's loop; its machine's CPU and traffic | 61%; 49%, 176 MB/s | 72%; 57%, 251 MB/s |
| A download's head; an upload's receipt, as median / slowest 1% | 0.32 / 2.3 s; 3.5 / 6.2 s | 0.09 / 1.2 s; 4.0 / 7.7 s |

The last phones had slower links and 0.5 s more work. The slowest rounds mostly waited for the coordinators. In the second new run, **etcd's leadership had to be moved back twice without a fault,**
the coordinators lost their etcd majority for 2 to 7 s at a time for 25 s, and commits took up to 10 s. A coordinator had 27% of steal then, but I did not establish the cause.
In the third, rounds stayed open for up to 24 s while aggregators missed heartbeats and 28 shards moved, against at most 2 with deead80c and 7 and 16 in the other new runs. Their loops are busier now, at 72% against 62%.

### The loss of a region

The third new run went on. After 199 s, the region with two coordinators and the cluster's leader was cut off for 150 s. I followed the catch-up for 31 s, which is not to its end. The coordinators' steal was at most 9%.

| Median / 90% / worst | No fault (109 s) | Region lost (150 s) | After its return (31 s) |
|---|---|---|---|
| Versions a minute | 90 | 74 | 64 |
| A round of 6,000 | 13.2 / 22.1 / 29.7 | 14.0 / 29.7 / 63.1 | 14.8 / 18.3 / 18.3 |
| Its close to the next opening | 5.3 / 8.8 / 9.6 | 7.3 / 15.1 / 57.8 | 7.9 / 10.1 / 10.3 |
| Its store | 1.2 / 3.4 / 5.3 | 1.3 / 5.9 / 38.8 | 2.0 / 3.9 / 4.1 |
| A coordinator's peak, GB | 2.62 | 3.03 | 2.97 |
| An aggregator's peak, GB | 2.0 | 2.1 | 2.1 |

The jobs' longest waits were 8 to 27 s above their usual rounds, **and 48 s for one,** against a floor of about 8 s. Ten of the 24 were within 15 s. That is no better than the 8 to 24 s [at 77aff7f2](#the-eighth-answer-the-jobs-keep-publishing).
The new leader took over after 7 s. For the next minute the survivors' loops lagged by 35 to 155 ms in the mean, against 24 ms before.

**The worst job waited 39 s for one store.** The loss came between its close and its publication. Two survivors derived the version again, and the third, which every majority then needs, logged no derivation.
No log says what that store waited for, and I did not reproduce it.

### What stands in the way of these targets

| Seconds | Measurement | What it needs |
|---|---|---|
| 17, once | Round 1 opens at 27 s. The links are full from 8 to 27 s with 63 GB for three cohorts, and the slowest phones need that long anyway. | A small first copy that is safe for a trained model too |
| 1.9 per round | The close follows 90% of the uploads by that long. Downloads end 0.6 s sooner than before, but the budget stayed at 5.1 s, and the close at 6.0 s. | A plan that turns shorter waits into shorter rounds, without dropping the slow links' dialects |
| 0.6 per round | The close to the opening takes 1.5 s against 0.9: the optimizer 0.45, the sum 0.3, the shards' close 0.24 and the store 0.18. | [A faster step](round-bytes.md#what-remains) |
| 1.9 in the portfolio | The store. Each coordinator still fetches 27 MB/s of blobs on its loop, at 0.9 s per blob, and writes 49 MB per version. | Blobs outside the loop, or fewer of them. [A process for transfers](worker-process.md) was tried on one machine only. |
| Up to 40 after a loss | The waits above their floor. The survivors' loops lag while they take over the lost jobs, and every store needs all three. | The cause of the long store first, and then the row above |
| 1.7 in the portfolio | The sum and the optimizer take twice as long as alone. Each coordinator also sends 150 polls a second, and even those take 0.16 s. | Fewer polls, and a second worker |

130 s needs rounds of 5.7 s after today's start, or of 6.6 s after deead80c's.

## The thirteenth question

The logs of that loss showed [two floods and a repeated transfer](late-replies.md#the-second-count), which are now fixed. A sixth of the cohorts has neither, and one machine cannot run 95 nodes with 39,000 invited.
**With these fixes, how long do the 24 jobs wait after the loss of the region with two coordinators, and what for?** That needs the portfolio's machines: one shorter run with profiles, and a whole one that is verified.
[The answer](#the-thirteenth-and-fifteenth-answers-the-known-causes-are-gone-and-the-wait-is-not-shorter) follows the fifteenth question.

## The fourteenth question

No secure job has run with 6,000 invited and a model of 8 MB, and one machine lacks the cores to mask 3,600 such updates beside the servers. **Does it publish, and how long are its rounds?**
That needs the main job's machines, and four more for the key holders.

**It publishes.** One run of c453adf8 (seed 58, four key holders of 8 cores, no fault) had five versions in 258 s, with 3,368 to 3,614 updates each and no abandoned attempt. All five were verified.
The rounds took 47, 56, 65, 31 and 31 s, against about 7 s without masks, and the accuracy reached 49.6%. The run ended before the target, and it was the build's first on those machines.

Each round was open for its budget of 25 to 61 s. From the close to the publication took 4.4 to 6.0 s, of which the sum's summary and unmasking were 0.8 to 2.4 s.
The three key holders whose samples I read used 0.4 cores and 0.3 GB, and an aggregator's machine 3.3 of its 8 cores. So the plan's budget set the pace, and no machine. I did not examine why it first grew.

## The fifteenth question

The verified run of the thirteenth question had two elections and 3.8 GB, and I found [a cause](bugs/impaired-coordinator-wins-election.md) [for each](bugs/failed-request-keeps-its-blobs.md). **Does the code with those fixes meet these two targets?** That needs the same machines once more.

## The thirteenth and fifteenth answers: the known causes are gone, and the wait is not shorter

Each column is one run on other machines, with the region of the cluster's leader cut off. **The differences between their waits are smaller than those between their machines, so they show neither a gain nor a loss.**
All are invalid. In the new ones, 19 to 26 of the 45 phone machines had a saturated process. None of the new builds had a discarded run. No attempt was abandoned.

| | 57d3ae00 | First fixes, profiled | All but two fixes | With those two | Target |
|---|---|---|---|---|---|
| Seconds of load without the region | 150 | 80 | 150 | 148 | |
| The worst steal of a survivor in 15 s of that, % | 22 | 15 | 40 | 45 | |
| Each job's longest wait above its median round, s | 8 to 47 | 10 to 30 | 9 to 38 | **10 to 44** | 15 |
| The median job; jobs within 15 s | 16; 11 | 16; 11 | 21; 4 | **17.5; 11** | |
| The longest store of a job of 6,000, s | 38.8 | 8.0 | 12.2 | **8.2** | |
| Shards that moved before the loss | 28 | 4 | 4 | **10** | |
| Aggregators that called themselves `flapping` | 10 | 1 | 3 | 4 | |
| Elections before the loss; after it | 0; 1 | 0; 1 | 0; 2 | **0; 1** | 0; 1 |
| Most jobs on one survivor | 9 | 9 | 15 | **9** | 10 |
| A coordinator with its worker, GB | 3.03 | 3.04 | 3.76 | **3.76** | 3 |
| Verified versions | All 441 | Not tried | All 350 | **All 408** | All |

- The second column has the first fix of [the manifests](late-replies.md#the-second-count), which failed, and the scans' pages. Its load ended with the partition still in force.
- The third lost the middle region, so its survivors were 100 ms apart instead of 150. A coordinator lagged by 0.1 to 0.2 s already before the loss.
- The fourth is f8d7fb8b. Its fault came 30 s later than planned, so its load ended before the region returned, and the catch-up ran without load.
- The first column is counted again by this table's rule, which differs by up to 1 s per job from the table above.

**Where a job's wait goes,** from the fourth run's logs. A usual round is open for 6 to 12 s, and published 3 s after its close.

| Seconds after the loss | What happens | Avoidable? |
|---|---|---|
| 0 to 4 | etcd elects a leader, and the first transactions time out. | About 2 s, with a shorter timeout |
| 4 to 7 | The survivors see no heartbeats for 2 s, and elect a leader. | No |
| 7 to 20 | Shards move, and a third of the phones repeat their downloads or uploads. Most open rounds close from 12 to 20 s. | Only by closing with fewer updates |
| Then 4 to 21 s more | **All those rounds now close together,** and each needs all three survivors, which publish about one version a second. The queue of 24 takes about 20 s. | With more capacity per coordinator |

So the floor of 8 s holds only for the first jobs of that queue. The last ones cannot meet 15 s unless three coordinators publish about three times as fast, which is speed work and no bug.
The worst waits came later, in rounds whose quorum took 30 to 45 s. In the third run the two that I followed had a shard on a machine with 45% to 50% of steal, which the cluster does not set aside. In the fourth I did not follow them.

**Memory.** In both of the last runs, the peak was that of a survivor with a short lag, whose peers were slow. It keeps each derived version until they have theirs, which would explain up to 1 GB. That is reasoned and not measured.
Removing [the reference cycle](bugs/failed-request-keeps-its-blobs.md) did not lower the peak, so that guess was wrong. On the virtual clock, with a slow follower and a lost region, the new code retained no more versions or sums than the old.
