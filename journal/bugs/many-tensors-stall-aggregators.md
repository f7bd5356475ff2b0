# Uploads with many tensors blocked the aggregators of all jobs

Status: fixed

An independent tester (a model) uploaded deltas of 65,536 tensors. Shards moved although no node had failed, and a tiny job beside it had a gap of 13.5 s.

**Cause.** A header above 256 KiB, which 2,000 tensors with long names reach, was never cached, so each upload was parsed again on the event loop.

**Fix.** The cache takes any header that the job's own tensor names explain, and keeps fewer large ones. A new job also has [at most 4,096 tensors](many-tensors-stall-other-jobs.md).

**Cost.** The cache holds at least four headers, which for an existing job with the longest names exceeds its earlier 16 MiB.

**Test.** `test_header_of_many_tensors_is_parsed_once` in `tests/unit/aggregator/test_update_parser.py`.
