# What the load benchmarks measure

## A saturated load

Earlier runs reported rounds of 14 to 22 s while the simulator's processes were saturated, so they measured the simulator.

| Signal | Verdict |
|---|---|
| CPU time over wall time | A process that waits for a core looks idle. |
| The lateness of a timer in each process | It needs a change to the simulator, so d4def0b could not be compared. An assignment's burst is also late, although the phones' clocks omit it. |
| **Running plus waiting time, from `schedstat`** | Kept. A run is invalid if the mean over the processes exceeds 0.9 in any 10 s. |

The exit code still shows only whether every version was verified, because the benchmarks' tests run on busy machines.

## `production`

`arrival_cpu_seconds` is the mean of the rounds between the third version and the last phone's arrival. Each role's time includes
the children of its processes. The CDN's time and connections are reported apart, and the floor includes them.

By default each phone has the slots of an earlier day, as most phones of a running job would. `--new-phones` is the fleet of d4def0b's benchmark, so a comparison must state both.
`time_to_target` has new phones by default, because its clock starts with the job, whose slots no real phone could have.

A scaled-down run is representative only with the full-size uploads. With a cohort of 500 and the defaults of d4def0b, a phone uploaded six
times the bytes, and rounds took 20 s.

## `storm`

The earlier benchmark, last at b2e5b644, timed one round's uploads beside raw check-ins. It could not show steering, and had no
departure. Now two simulations share one population, and one of them starts late and is cancelled. Its phones close their connections.

`departure_seconds` is the longest of the next five waits. The first wait alone is short, since that round's updates have already arrived.

## `portfolio`

- **Delay.** The test kernel has no netem. A TCP proxy would end the connections, and so hide the congestion window and the kernel's
  round-trip estimate, which the health checks read. The regions' packets instead pass a TUN device with segmentation offload. A delay of
  60 ms measured 60.9 to 65.0 ms, and 50 MB on a new connection took 1.6 s. The delaying process counts as load.
- **The reference.** One job of each size runs alone, since 24 would take 50 minutes. A round's work grows with the version number, so
  every job is timed at the same numbers.
- **Times** are the cluster's. The operator's own failover would add seconds to the region's loss.
- Each language has its own entry job, so routing is not measured.

## `first_contacts`

Its phones have a fixed rate and do not retry, so a refusal cannot lower the offered load. They share one source address, as in `storm`.
Only the earlier `storm` gave each phone its own, on which an aggregator's priority of handshakes depends. Selectors do not use that priority.

## Full-size runs of `time_to_target`

Each is `--seed 7` on an idle 32-core machine, and was verified. The last four alternated. **They show no gain,** since the ranges overlap and every run of the new code was invalid.
All precede the simulator's [own source addresses](simulator-cost.md#source-ports).

| Commit | Phones | Seconds | Rounds | First opening, s | Phone GB | Failed check-ins |
|---|---|---|---|---|---|---|
| ec48c0b9 | New, no selectors | 382 | 37 | 11.6 | 423 | 15,534 |
| d4def0b, beside contention on the host | New | 296 | 32 | 12.0 | 353 | 0 |
| f6a4faac | Stored slots, 4 selectors | 292 | 35 | 6.1 | 390 | 18,567 |
| d4def0b | New | 266 | 31 | 11.0 | 341 | 0 |
| f6a4faac | Stored slots, 4 selectors | 236 | 29 | 6.2 | 315 | 17,596 |

Version 5 was open for 11 s at f6a4faac and 6.9 s at d4def0b, although its budget is shorter. So the arrival's overload cancels what the early rounds should gain.
Stored slots favour f6a4faac, because no real phone has those of a new job. The benchmark has used new phones since.
