# A trainer computed one device's metric in a secure job

Status: fixed

An independent tester (a model) unmasked the stored sum, whose tail has the metrics that the manifest omits for too few devices. The sum's
checksum covers those words, so they cannot be removed. A secure job's sums and optimizer states now need the administrator role, as a
private job's do. Only an administrator can therefore re-derive its versions.

The test is `test_only_an_administrator_reads_a_sum` in `tests/integration/key_holder/test_secure_rounds.py`.
