# The normalized round after a rollback revealed the one unclipped device

Status: fixed

An independent tester (a model) rolled back a secure job whose `clip_norm` clipped 59 of 60 updates. The difference of two versions had a cosine of 0.99 with the other update.

Key holders [exempted a normalized round](changed-clip-norm-isolates-device.md) from the comparison of clip norms, although normalization changes only the unclipped updates.

The first fix let a normalized and a clipping round have the same list only if the clip norm was at least the third quartile of the preceding round's norms.
[A sudden rise of norms](risen-norms-isolate-unclipped-device.md) still leaked, and that entry has the current rule and its cost.

The tests are `test_normalized_round_cannot_isolate_the_unclipped_device` and `test_fleet_of_one_quorum_continues_after_a_rollback`.
