# Key holders forgot a sum after 10,000 others, and not the stated 20,000

Status: fixed

An independent tester (a model) had a device's second report of one model endorsed after 10,050 other sums of models with metadata.

**Cause.** The holder kept 20,000 rows, and a sum has one row for each digest of its models.

**Fix.** A second table has each sum's last row, so the holder counts sums. The rows of 0.6.0 stay for 20,000 further sums.

**Cost.** Up to twice the disk space for such models.

**Test.** `test_only_lists_beyond_the_retained_count_are_forgotten` in `tests/unit/key_holder/test_endorsement_counts.py`.
