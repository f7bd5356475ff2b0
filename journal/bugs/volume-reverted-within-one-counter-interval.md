# A volume that was reverted by less than half a second was trusted

Status: fixed

This remained from [reverted-volume-stops-cluster](reverted-volume-stops-cluster.md), which an independent tester (a model) found. A volume's snapshot is taken, the member acknowledges a write, and the coordinator stops,
all between two counters. The volume is then reverted, while the only other member with that write is down. The write was lost.
With a real ext4 volume, and SIGSTOP of the node to widen the interval, a confirmed `job update` was undone.

**Cause.** Nothing on the disk changed between etcd's last counter and its exit. And a member that waited for its witness could still vote before that one did.

| Earlier attempt | Result |
|---|---|
| A counter in the host's memory | It reduced the window from any length to 0.5 s. |
| A shorter interval | It only narrows the window, and each counter costs three fsyncs. Not built. |
| The mount's ID in the disk's identity | The kernel reuses the ID in `mountinfo`. The unique one differs in each mount namespace, so every restart under the shipped systemd unit would count as a reboot. Not built. |
| Ask all witnesses at every start | Two crashed processes of three could not restart without the third, which breaks a promise after plain crashes. Not built. |

**Fix.** [The kernel marks the disk when etcd has exited](../etcd-exit-marker.md). A member without that mark waits for its witnesses, and lets the best logs elect the first leader.

**Cost.** One idle process per coordinator, and nothing per commit. After a power loss, one member of three starts after the election. A crash still needs only a majority.

**Test.** In `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`, `test_volume_that_is_reverted_within_one_counter_interval_waits`, `test_cluster_starts_after_power_loss_without_its_best_log`
and `test_log_position_is_the_one_that_etcd_loads`.
