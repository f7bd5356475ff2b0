# Files in the artifact store had no Cache-Control

Status: fixed

An independent tester (a model) set up a CDN that caches by `Cache-Control`, as the manual allows. All 10 requests for one model reached the bucket.

**Cause.** S3 sends only the header that was stored with an object.

**Fix.** Aggregators store the one that they send themselves. An object that 0.6.0 has written lacks it until its file is released again.

**Test.** `test_cdn_serves_the_file_whatever_the_bucket_answers` in `tests/integration/aggregator/test_artifact_store.py`.
