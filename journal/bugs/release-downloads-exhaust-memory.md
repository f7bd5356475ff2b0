# Slow downloads of releases exhausted an aggregator's memory

Status: fixed

An independent tester (a model) started 40 downloads a second, at 2 Mbit/s, of the releases of 24 finished jobs. One aggregator reached 5 GB in 20 s, for 0.2 GB of files.
Three artifacts of 160 MiB did the same.

**Cause.** The files did not fit the caches. Each miss fetched a new copy, which its response kept until the last byte.

**Fix.** Responses share one copy for each digest, through a weak reference that lasts as long as the last of them. A fetch uses that copy too, so the misses no longer load the coordinators.
This covers models, artifacts, quantized copies and differences, whichever cache they came from. Larger caches would only move the threshold, and a limit on downloads would refuse phones for no reason.

**Cost.** None measured. The tester's load now peaks at 0.74 GB after 1,600 downloads. Memory still grows with the distinct files that are being downloaded, by up to twice their size.

**Test.** `test_slow_downloads_share_files_that_the_cache_has_evicted` in `tests/integration/aggregator/test_mobile_clients.py`.
