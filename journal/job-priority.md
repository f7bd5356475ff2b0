# Priority when cores are short: wait between rounds

## Problem

With saturated nodes, all jobs' rounds slowed down alike, and an operator could not protect the main language.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Serve a higher priority's sockets first | The others' devices miss their deadline, the slow ones first. That wastes their bytes and biases the model. |
| A priority queue for the optimizer | It covers a seventh of the CPU time. |
| Smaller cohorts | It changes the job's statistics, and a private job's noise. |
| **Delay the next opening** | Every round is as it would have been, and only their rate falls. |

## The rule

A node reports `is_saturated` if, for 8 s, its event loop ran or waited for a core over 80% of the time, or its process used that
share of its cores. After each round the leader checks whether such a node also works for a job that has rounds and a higher priority.
If so, a pressure rises by 1/4, and otherwise it falls by 1/8. At full pressure the job has a round open for its priority's fraction
of the highest one. The delay is at most 30 s, so no job starves. Equal priorities, the default, never wait.

**First version: a competitor had to have a live round at that moment.** A job between two selections has none. It now counts
if it had one during the delayed job's last round.

**Wrong guess:** half the priority would give half the rounds. On the virtual clock it gave 9 against 11, because the delay overlaps
the selection, during which the job was idle anyway. The rule divides the time with an open round, which is what costs CPU time.

It was tested only on the virtual clock, with the flag set by the test. The gain for the higher priority on saturated cores is not measured.
