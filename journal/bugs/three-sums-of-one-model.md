# Three secure sums of one model isolated a device

Status: fixed

An independent tester (a model) suspected it from the code, and a developer (a model) showed it on real key holders. One job summed 17 devices. Another job
with the same model summed 8 of them, and 8 others for a repeat of its base. The first sum minus the other two is the update of the last device.

Holders [compared only pairs of lists](two-sums-of-one-model.md), and the leader's [limit of two sums](secure-job-needs-rollback.md) counts only those of its own job.

A holder now also projects devices onto the span of the new list and the model's last 8. It checks the effective size of that combination for the 8 devices
with the highest leverage. This finds every combination that is a single device, and each refusal rests on a real combination. A small group can escape the search.

A model that already has two sums costs a holder one pass over those lists, and a small fleet more refused rounds.

The tests are `test_third_sum_of_a_model_must_not_isolate_a_device` and those in `tests/unit/test_sum_combinations.py`.
