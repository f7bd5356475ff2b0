# On a cold cache, the shipped CDN answered range requests with the whole file

Status: fixed

An independent tester (a model) saw it once: with a bucket that took 300 ms, 11 of 12 range requests got status 200. A phone's prefetch asks for 128 KiB first, and reports its speed only after that response.

**Cause.** It is a regression of [the fix that dropped the request's headers](query-string-replaces-cached-model.md). A request that has waited 100 ms for the cache's lock is passed on uncached, and nginx then leaves the range to the origin.

| Option | Result |
|---|---|
| `proxy_force_ranges on` | Built, and every response was right. But each such request reads the whole file from the bucket, which is 64 times the first range of an 8 MB model, just when a whole cohort misses. |
| `proxy_set_header Range` alone | Not built. It also applies to the request that fills the cache, so a part would be stored as the file, or nothing at all. |
| **A second hop through a loopback port** | The first hop removes `Range` only where it caches. The second keeps that header and no other. |

**Cost.** nginx needs port 8181 on loopback, and a miss passes through it twice. A Unix socket was rejected, because its file would keep a killed nginx from starting again.

**Test.** `test_range_is_served_while_another_request_fills_the_cache` in `tests/integration/aggregator/test_store_origin.py`, with real nginx.
