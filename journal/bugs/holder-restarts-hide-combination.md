# Key holders that were down in turn released four sums that isolated a device

Status: fixed

An independent tester (a model) trained one model in three jobs, with another key holder stopped during each. A fourth job summed their devices and one more, which revealed its update.

A holder [searches only the lists that it has endorsed](three-sums-of-one-model.md). The one holder with all of them refused, and three signatures outvoted it.

One such refusal in the dry run now abandons the round. A coordinator waits up to 1 s for the fourth holder's answer, which is the cost if that holder hangs.
If it is down or slower, or [the servers ignore it](crafted-secure-round.md), the quorum guarantees the search only for three sums.

The test is `test_only_holder_with_every_earlier_list_is_not_outvoted`.
