# A slow group of under 5% of the phones was never counted

Status: fixed

An independent tester (a model) gave 4% of the phones rural links and three dialects of their own. They reported that they needed 70 s
of the 150 s deadline. Rounds closed after 16 s, and the model stayed 4.5 points behind centralized training, and 17 on those dialects.

## Cause

The budget ignored every time above 2.5 times the 95th percentile as a straggler's, however many devices had it. At full work
a device also had to upload its whole delta. The arrivals of apps that follow no plan had the same limit.

## Fix

Stragglers are now defined by their number: the slowest 0.5%, and at least 8. As the work level rises to 1, the budget grows until all others
fit a minimal update, if the deadline allows one. The least row fraction falls until their uploads fit, so the round need not wait for whole deltas.
The close for apps without a plan covers the same share of their arrivals. No stored format changes.

## Cost

On the virtual clock, that population's converged rounds last 22 s. Short rounds omit the group [until version 30](late-slow-minority-learns-slowly.md).
Over 0.5% of a cohort that falsely report slow links now lengthen converged rounds, at most to the deadline. Before, that took 1% in one stratum.
Confirming reports by late arrivals was not built: a group that gives up when it sees the round closed would never be confirmed.

`tests/unit/core/rounds/test_slow_groups.py` shows the bug, and that a few stragglers change nothing.
