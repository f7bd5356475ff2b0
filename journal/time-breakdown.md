# Where the main job's time goes

## The question for separate machines

At baa528ed, `benchmarks.production --no-slow-node` on one idle 32-core machine had rounds of about 20 s while the fleet arrived, and
every earlier full-size run was invalid. Servers and phones share those cores, and loopback has no delay. So one machine cannot tell
**which part of a full-size round is the servers' work, which is the distance between regions, and which is the simulator.**
A run with phones that are not saturated, real 8 MB training and the target's three regions can.

The smallest cluster for that has the five coordinators, the six aggregator machines that carry the load, and enough cores for 3,600 real
trainings within a round. 80 cores [were saturated](main-job.md#where-the-open-time-goes), so it has 112.
