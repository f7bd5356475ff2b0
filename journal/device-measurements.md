# What a device measures, and what the SDK may assume of its training function

## Problem

The weights and the time budget need each invited device's link speeds, training speed and amount of
text, also from devices that later vanish. A phone takes part rarely, so
"the last round" is usually missing. Programs written for 0.4.0 must keep working.

## The link

| Option | Why not, or why |
|---|---|
| Report when the prefetch is complete | A slow phone needs 17 s for 2 MB. Those that vanish meanwhile are the ones that the weights must know. |
| One GET, with a check-in beside it | HTTP/1.1 needs a second connection, and the handshake is most of a check-in's cost. |
| A first range of 128 KiB | The small preset's copy has 45 KB, so a run that is paced as for 8 MB would have no early report. |
| **A first range of a sixteenth, at most 128 KiB** | It is the same for the 8 MB model, and scales with an emulated one. |

The speed test sends half as many bytes: 3% of the download. At 5 Mbit/s it takes 0.1 s, about one
round trip, so the latency must be subtracted. The time to the first range's headers can include a
handshake: with 80 ms, TLS and 1 Mbit/s that would overstate the speed by 45% (computed). So an empty
POST precedes the test, and the shorter latency counts. A floor of an eighth of the elapsed time keeps a
body that arrives with its headers from looking infinitely fast.

The test comes before the first report. Otherwise the devices that vanish would have no upload speed,
the budget would assume a quarter of their download speed, and these slow guesses would set its tail.

A cohort tests at once, and a server's delay then looks like a slow link. On a machine with a load of
57 on 32 cores, a tenth of 2,046 tests gave under 0.14 of the true speed, while the downloads, which are
timed from their headers, gave 0.84. Late reports correct a budget that is too short, but nothing corrects
one that is too long. A delay can only lower a result, so a device whose upload seems under a third of
its download tests again, up to three times, and reports the highest. A floor relative to the download
was the alternative, and would make every really asymmetric link late. The gain was not measured: the
overload did not recur.

A prefetch does not raise `highest_version` and is not checked against it. An evaluation's first file
can be an old version, and nothing is trained on unless an assignment names its digest.

### Without the speed test's requests

The download speed already comes from the prefetch. The test costs two requests and 64 kB, which were 4.5% of a round's phone bytes and 1.6% of an
aggregator's main thread, without the parsing of heads. No replacement was as accurate, so both requests stay.

| Option | Result |
|---|---|
| The first range's latency, instead of the empty request | 6,151 simulated phones recorded both, on an overloaded machine. The upload speed came out over 1.25 times higher for 60% of them, and 4.6 times at the 90th percentile. |
| The same, less the server's wait in `Server-Timing` | 55%, and 4.4 times. The header is computed before the response waits for its turn, and a handshake is not in it. A CDN's latency is another server's. |
| The empty request only if that latency exceeds a third of the test | 22% of the phones skip it, with errors up to 32%. That saves about 0.2 CPU-seconds per 6,000, and the errors go to the slowest phones, which set the budget. |
| The server times the body | Not built. It needs no latency, but a buffering proxy or a busy phone process would falsify it. |
| The last round's upload | Not built. A phone takes part about once a day, often on another network. |
| A fixed ratio to the download speed | Not built. It would fit the simulator, whose two directions share one quality, and no real asymmetric link. |

An error here is upward, which makes a phone late, and the repetition catches only results that are too low.

## Training speed and text

Timing the app's function on the prefetched model was the first plan, as a default. It breaks a function
that consumes its examples, advances a privacy accountant or keeps personal layers, as Flower clients
do. A call with `is_evaluation` is within the contract of 0.4.0, but the function may then skip the
training, and the speed would be too high, which is the harmful direction. So the trial is an option.
It uses the full settings, because one step would mostly time the set-up.

A known speed does not show that a function obeys `max_step_count`: 0.4.0's quickstart read a key of its
own. The server waits for such a device as for an old client, and it still gains the measured link.

| Who says that a function follows the plan | Verdict |
|---|---|
| The app, with `follows_plan` | The first design. No unchanged program got short rounds, not even the tutorial's function. |
| The PyTorch and Flower adapters | Not built. Neither has the training loop, so neither knows. |
| Two timed calls with different plans | Not built. It needs a trial, and a short call mostly times the set-up. |
| `settings` records which keys are looked up | Chosen. The timed call shows both at once. The job must set both keys, because an app's own default batch size would falsify the speed. |

A copy of `settings` hides the lookups, which errs toward waiting. A function that looks up both keys and
ignores them is left to the late reports. `follows_plan` overrides the detection either way.

`check_in` and `wait_for_assignment` ask for invitations only on request, as they do for evaluations. A
program of 0.4.0 that examines the reply knows three types, and would take a fourth for an assignment.

A `PersistentDevice` with a daily byte limit prefetches only if two rounds' bytes are left. With a limit
of one round, an outdated prefetch would otherwise keep it from ever uploading.

## Not measured

TCP slow start on a real path makes the first range understate a fast link. The final report covers the
whole file, so a device that vanishes early may be in a slower class than its equal that stays.
