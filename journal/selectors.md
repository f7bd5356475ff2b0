# Selectors: aggregators that work for no job

## Problem

A first contact costs a TLS handshake, and shared an event loop with uploads. Before the handshake only its address tells an invited phone from
a storm, so [no order of handshakes](bugs/storm-delays-invited-devices.md) could protect one behind the same address translator.

## The design

Phones that are not yet wanted connect to other processes. A selector is the aggregator's program under another role. Since [jobs have their own aggregators](job-aggregators.md),
an aggregator already rejects the devices of a foreign job and redirects its candidates, and a selector is foreign to every job.

| Decision | Rejected, and why |
|---|---|
| The same program | A smaller one: it would repeat routing, targeting, several jobs per check-in and the fleet sample. |
| It registers in etcd | An unknown process: a gate must know every node that has seen check-ins, or it would miss the devices that never reach an aggregator. |
| It loads the cohorts | Only slots: a member whose aggregator has failed comes back through an entry URL, and its slot is used. |
| It redirects a device that has a slot | Holding candidates: the member's connection would be at the wrong node for its download and upload. |
| A phone that has waited for its slot goes straight to an aggregator, and one with a past slot to a selector | All through selectors: two handshakes per invitation. All direct: 30% of a storm with stored slots would reach the aggregators. |
| It accepts the excess and closes it after 2.5 s, before any handshake | Leaving it to the kernel, as an aggregator does: a client then tries every URL, and backs off from 5 s instead of 120 s. |

The health checks and the leader's probes ignore selectors, so an overloaded one makes no other node look impaired.
A node of d4def0b cannot decode the role, so a selector registers only once every node is upgraded.

A storm reaches the aggregators only as candidates, which [the lifetime of slots](own-slots.md#the-controller) bounds.
Apps that have aggregators as their entry URLs are not protected, until those names point to selectors.

## Measurement

One run on separate machines had 800,000 new phones arrive in 60 s, with 12 selectors. Rounds took 9.2 to 11.8 s against 10.4 before, and the selectors refused 28% of the storm's check-ins.
After [the departure](closing-from-arrivals.md#departures), two versions were 31.2 s apart, against a target of 30. Without a storm, 15 of 1,125,000 check-ins failed while the fleet arrived.

`benchmarks.storm` needs about 10 minutes at full size, and more than 32 cores.
Two runs with 200 invited, 20,000 phones and one selector saturated their four cores. They had 1.24 and 95 s, and after further changes 2.62 and 20 s. The 2.62 came from a cohort that was cancelled needlessly.

## Installed apps and faults

330 devices knew only two selectors, and a job invited 20 every 2 s, with a period of 17 s. One run of 170 s:

| Devices | Rounds per device |
|---|---|
| 130 with the SDK of d4def0b | 4.99 |
| 130 with held responses and stored slots | 5.24 |
| 70 that poll every 2 s with a new token | 5.10 |

No release read through a selector was stale, also right after a pause. A selector that was killed or paused for 18 s left gaps of at most 2.8 s between versions.
For an aggregator they were 17.0 and 16.5 s, which is a round's deadline, at idle priority on a saturated machine and with `close_tail_fraction = 0`. That was not traced. A second run at normal priority had 3.3 and 3.1 s.

The fault test's `selectors.toml` kills, pauses, isolates and wipes selectors, alone and with other nodes. One run with `--job-count 1 --seed 8` had no violation, and at most 8.8 s between versions.

Two limits were found by reading. `outages` names no selector, so a request to a paused one waits for the client's timeout. And a stored `url` outlived a change of
the entry URLs, so a punctual device stayed at an earlier cluster. The three clients now store one entry URL with their slots, and discard them once it is gone.
