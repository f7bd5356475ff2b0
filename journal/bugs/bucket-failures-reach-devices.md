# Some failures of the bucket did not lead to the aggregators

Status: fixed

An independent tester (a model) saw a bucket's 304, 418 and 204 reach a device, which then avoids the CDN for 10 minutes. It also read that nginx resolves the bucket's name only at its start. A test of every status found more.

| Failure | Cause | Fix in `store.conf` |
|---|---|---|
| An unusual status | [The list](stalled-store-outlasts-device-timeout.md) had only the likely ones | It has 300 to 599, except 499, which nginx does not accept. |
| 408 or 444 | nginx closes the client's connection if it intercepts these, although 408 was listed | [The second hop](cold-cdn-ignores-ranges.md) takes that close, and the first sees a 502. |
| An empty 204 with `Cache-Control` | That header overrode `proxy_cache_valid`, so the empty response was cached | Only a 200 is cached. Ignoring the header did that too, but [a file's own lifetime](stored-files-lack-cache-control.md) then had no effect. |
| The bucket's addresses change, or its DNS fails | nginx kept the first addresses, and did not start without any | A `resolver` follows the TTL, and a failure leads to the aggregators within 1 s. |

The variable in `proxy_pass` is inserted without escaping, so the location accepts only the characters of a file's name.

**What nginx cannot do.** It intercepts no status below 300, and cannot change the origin once it has sent a response's head. So a 204, a 499 or a cut body still reaches that device, which continues at an aggregator, as the [protocol](../../docs/protocol.md#cdn) says. None of them is cached.

**Cost.** Operators must put their nameserver into the file. nginx refuses to start with the placeholder.

**Test.** `tests/integration/aggregator/test_store_origin.py`, with real nginx and a DNS server of its own.
