# Simulator

## Problem

The simulator stands in for 800,000 available phones out of 40 million, on at most 1,000 processes.
It must load the servers as phones would (real sockets, slow transfers, silent disconnects), train a
real model, and lose phones in a way that biases a naive average. Figures below are from a 32-core
Linux machine that ran other loads at the same time, so times are upper bounds.

## Phones are derived, not stored

A phone is a function of (seed, device ID), and its speeds and faults in a round a function of
(seed, device ID, round ID). Each seeds a `random.Random` with a string. Deriving a phone takes
15 µs, little next to the 4 to 5 ms of simulator CPU time that one invited phone costs in all. The
profile of that time is flat: HTTP client code, training (0.7 ms) and token signing lead it.

Available phones are slots in a timer heap, and only a phone with a request in flight has a task.
Slot `s` draws device indices congruent to `s`, so processes and machines need no coordination to
avoid running one phone twice. A phone that goes silent returns its slot at once and keeps only its
socket; otherwise silent phones would shrink the next cohort.

With 1,000 processes and the default scenario, a 55 s run made 130,804 check-ins with no failure,
and completed one round of 6,000 assignments with 3,528 accepted updates.

## Link speeds instead of a completion time

The prototype drew one completion time per phone. Paced transfers need speeds, so upload speed is
`5 × exp(1.12 q)` Mbit/s, which puts the prototype's quality bounds on the protocol's link classes.
Over 60,000 phones, 59.8% finish: from 100% in the best-connected dialect to 16% in the worst. With
an 8 MB model the finishers' median time is 18 s, the 3,000th of 3,600 arrives at 55 s, and the 99th
percentile is 142 s. The prototype had 61 s and 132 s.

In-process runs with the `core` weighting and optimizer, one seed each, accuracy of the last version:

| Rounds | Close at | Warm-up, decay | Dropout correction | Mean | Worst dialect |
|---|---|---|---|---|---|
| 100 | all finishers | 5, 80 | on | 57.5 | 52.1 |
| 100 | 3,456 | 5, 80 | on | 57.3 | 52.5 |
| 100 | 3,000 | 5, 80 | off | 54.4 | 38.3 |
| 30 | all finishers | 5, 30 | on | 53.8 | 46.1 |
| 30 | 3,456 | 5, 30 | on | 53.7 | 45.4 |
| 30 | 3,456 | 5, 40 | on | 54.8 | 47.1 |
| 30 | 3,456 | 3, 36 | on | 53.9 | 47.4 |
| 10 | 3,456 | 1, 10 | on | 34.4 | 23.3 |
| 10 | 3,456 | 3, 10 | on | 39.6 | 30.6 |
| 10 | 3,456 | 3, 15 | on | 42.0 | 30.2 |

Closing at 3,456 costs nothing measurable, and makes the demo independent of the machine's speed, so
the demo uses it. Decay that ends with the run was the first guess and wastes the last rounds; the
demo decays over 1.5 times its length. The uncorrected arm, which keeps capped weights and clipping,
is only 3.1 points behind, against 5.5 in the prototype. It is a weak negative control on this
language seed.

## Memory

Workers are forked from a fork server that has loaded the modules, with OpenBLAS limited to one
thread before it loads. Fifty workers with 8,000 slots each had a proportional set size of 1.0 GB.

With the 8 MB model, each phone first kept its own partial download. The workers' summed peak was
6.6 GB for 600 invited phones, which extrapolates to 66 GB at full size. Phones now receive and hash
their own bytes but keep views of one buffer per process, and the same run peaks at 3.4 GB. Trained
deltas in slow uploads cannot be shared. Synthetic deltas are views of one random buffer (9 µs each,
against 0.5 ms for an 8 MB copy). A window at a hashed offset alone would repeat for about 6 pairs of
3,600 phones, so each delta also has 8 values of its own.

Raising the garbage collector's thresholds saved 16% of the CPU time in one run. It was not adopted:
it would delay freeing any 8 MB body that a reference cycle holds.

## Failures

- The SDK asks for the status instead of sending a body once the deadline has passed, so a late phone
  that merely slept would never test the server. The delay is in the transport wrapper instead.
- With an unpaced job, rejected phones first polled at the selection window's rate. Servers now hold
  such check-ins until the next selection.
- On two cores shared with another load, no round opened for three minutes. A held check-in returns
  after 5 s, and the phone stayed a candidate for only 2 s more. Starved phones took longer to come
  back, so too few were present at any one moment.
  The 2 s are now `node_timeout_seconds`, which the demo raises on small machines. The demo then
  published a round on one shared core, in 161 s.
