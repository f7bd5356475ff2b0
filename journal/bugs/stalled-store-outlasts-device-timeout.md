# A stalled or refusing bucket made devices leave the CDN

Status: fixed

An independent tester (a model) paused a bucket whose name had eight addresses, as S3's has. nginx sent nothing within the device's 3 s. It also passed on a status 400, which S3 sends for an anonymous read under SSE-KMS.

**Cause.** The timeout of 1 s applied to each address in turn, and only seven statuses led to the aggregators.

**Fix.** `store.conf` tries one address, and lists every status of a redirect or an error, since nginx has no wildcard.

**Cost.** One failed address of the bucket sends that miss to an aggregator.

**Test.** `test_cdn_serves_the_file_whatever_the_bucket_answers` in `tests/integration/aggregator/test_artifact_store.py`. Its bucket has eight addresses.
