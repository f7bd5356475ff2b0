# A volume that is reverted by less than half a second is trusted

Status: open

This remains from [reverted-volume-stops-cluster](reverted-volume-stops-cluster.md). A volume's snapshot is taken, the member acknowledges a write, and the coordinator stops,
all between two counters, which are 0.5 s apart. The volume is then reverted without a reboot, while the only other member with that write is down. The write is lost. If it published a version,
the number is reused. The returning member's log has then diverged, and the cluster may need a [salvage](../../docs/runbook.md).

| Attempt | Result |
|---|---|
| A counter in the host's memory | It reduced the window from any length to 0.5 s. |
| A shorter interval | It only narrows the window, and each counter costs three fsyncs. Not built. |
| The mount's ID in the disk's identity | The kernel reuses the ID in `mountinfo`. The unique one differs in each mount namespace, so every restart under the shipped systemd unit would count as a reboot. Not built. |
| Ask all witnesses at every start | It closes the window, but two crashed processes of three could not restart without the third, which breaks a promise after plain crashes. Not built. |

The next attempt would advance the counters of a majority between a publication's commit and its first read. That puts a round trip and three fsyncs on every round's critical path.

A virtual machine that is reverted together with its memory looks like a paused one to itself and to a peer that was down. [No rule can tell them apart](old-disk-of-release-0-5-is-trusted.md).

**Test.** `test_volume_that_is_reverted_within_one_counter_interval_waits` in `tests/integration/etcd_supervisor/test_etcd_disk_faults.py` is expected to fail.
