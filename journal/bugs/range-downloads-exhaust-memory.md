# Downloads with a bounded range still exhausted an aggregator's memory

Status: fixed

An independent tester (a model) repeated the load of [the earlier bug](release-downloads-exhaust-memory.md) with ranges that end before the last byte: 5.02 GB after 800 downloads, for 0.2 GB of files.

**Cause.** Only the callback that counts a download referenced the shared copy, and such a range has no callback. The weak entry vanished, while the response kept the bytes.

**Fix.** Every response references the owner of its body in a field of its own.

**Cost.** None.

**Test.** `test_slow_downloads_share_files_that_the_cache_has_evicted` in `tests/integration/aggregator/test_mobile_clients.py`.
