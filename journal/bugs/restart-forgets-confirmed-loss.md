# A coordinator that restarts during an outage stays unready if a blob is lost everywhere

Status: fixed

This remained from [lost-blob-makes-survivors-unready](lost-blob-makes-survivors-unready.md), which an independent tester (a model) found.

**Cause.** Only the process remembered that every coordinator had confirmed the loss. After a restart it needed the answer of the one that was down.
A lost page of version records also needed a listing from every coordinator, at each start.

**Fix.** The job's `progress` file has its confirmed losses, and the lost pages whose blobs this disk has copied from every coordinator. For such a page, a majority's listings suffice.

**Cost.** Two fields in that file, which 0.6.0 ignores. It is written every 10 s, and is valid only for its disk until a reboot. A copied, reverted or rebooted disk still asks every coordinator.

**Test.** `test_confirmed_loss_leaves_the_survivors_of_an_outage_ready` in `tests/state_machine/test_damaged_disks.py`.
