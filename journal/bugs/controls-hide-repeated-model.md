# Control variates hid from the key holders that two jobs trained one model

Status: fixed

An independent tester (a model) created two secure jobs from one file, and gave the second control variates. The difference of their first versions was the update of the one
device that the second lacked.

Holders [selected earlier lists](two-sums-of-one-model.md) by the digest of the model file, which controls and metadata change.

Coordinators now also send the digest of the model without both, and holders compare and store a list under each digest. Devices verify only the first, so
[servers that lie](crafted-secure-round.md) can still avoid the second. For such a model, a round costs one more hash of it, and two of a holder's 10,000 lists.

The test is `test_second_job_with_the_same_tensors_cannot_isolate_a_device`.
