# What the fixes since 0.5.0 cost

Each [bug's file](README.md#fixed-bugs) has its own cost in availability, bytes or accuracy. These runs measure their sum. Nothing was tuned for them.
The two commits ran alternately on an otherwise idle machine with 32 AMD EPYC cores.

## Time to target

`python -m benchmarks.time_to_target`. Every run was verified and abandoned no round.

| Commit | Seconds | Rounds | Seconds per round | Phone GB |
|---|---|---|---|---|
| 1cf5af5 | 319, 217, 235 | 30, 26, 29 | 10.25, 7.93, 7.74 | 326, 282, 318 |
| 91b1a7c | 229, 254, 226 | 27, 30, 27 | 8.06, 8.10, 7.96 | 292, 330, 292 |

In the first run of 1cf5af5, the machine waited 370 CPU-seconds for its host, against at most 10 in the others. The medians differ by less than the runs of one commit.

The benchmark ends near version 30, where rounds begin to wait for slow groups. In the one longer run of 91b1a7c, versions 32 to 34 were open for 9.7, 9.8 and 19.5 s,
against under 8 s with 1cf5af5.
