# One request without a token replaced a model in the CDN's cache

Status: fixed

An independent tester (a model) requested a file's URL with `?tagging` from the shipped nginx files. The bucket's XML was cached under the plain URL for a day, so every device left the CDN.

**Cause.** The cache key was the path, and the bucket also got the query.

**Fix.** An origin gets only what the key has: `cdn.conf` drops the query, and `store.conf` the request's headers. Operators must copy both files again.

**Test.** `test_cdn_serves_the_file_whatever_the_bucket_answers` in `tests/integration/aggregator/test_artifact_store.py`.
