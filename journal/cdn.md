# Encrypted files on any CDN

## Problem

`download_url` replaced the origin of every file's URL. The CDN then received each device's token, and had to check it with a request
to an aggregator, or anyone with a digest could read the model. Few CDNs can do that, and the request is most of a small download's cost.

Clients also took the CDN for an aggregator. Its `Retry-After: 120` delayed their retry at the healthy aggregators past the deadline.
A CDN that dropped the token relayed a 401, which all three clients took as final. Both bugs have one cause, so the CDN now has its own code path.

## Design

A file's `url` always names an aggregator. A new field, `cdn`, has a second URL and a key.

| Choice | Reason | Rejected |
|---|---|---|
| AES-128-CTR, with a key from the cluster key and the file's digest | Every aggregator produces the same bytes without storing any. `Range` works. Python, the JVM and WebCrypto have it. | AES-GCM: a range cannot be decrypted with the usual interfaces, and the digest already authenticates the file. |
| The client stores and hashes the decrypted bytes | An aggregator can continue a download that the CDN cut, and a reply needs no second digest, so nothing is encrypted before the CDN asks. | A digest of the ciphertext |
| The name is the job, the derivation and the digest under AES-SIV | The origin needs no token and no table, and refuses a forged name before it reads any state. | The digest in the path: with any device's token it gives the file, even with `serves_latest = false`. Signed URLs: each CDN has its own scheme. |
| One attempt, then the aggregators, and no CDN for 10 minutes | The prefetch finds the failure, so the difference at the opening does not pay for it again. `PersistentDevice` and Kotlin store the time. | Retries at the CDN; following its redirects |
| Installed apps download from the aggregators | They send the token to every URL, and have both bugs above. | Keeping the CDN in `url` for them |

The last row costs an operator who already has a CDN the traffic of old apps, which the changelog says.

Concurrent responses of the origin share one ciphertext, which is freed with the last of them. Otherwise slow requests without a token would each hold a copy.

## Before the publication

The origin serves the ciphertext of a staged version, and the file's owner downloads each difference through the CDN once it has derived it.
The first phones then find it cached, at least at that edge. nginx needs this: a request that waits for its cache lock checks it only every 500 ms, so `cdn.conf` also gives up the lock after 100 ms.
`ArtifactStore.distribute_file` also uploads to the [artifact store](artifact-store.md).

Not built: phones that download the ciphertext during the publication, and get only the key with the assignment. In `experiments.round_gap` on busy cores, storing and committing
a version took 0.35 s, and fetching the model and deriving its files took 0.28 s of the same time. A further check-in would cost more than the rest.

## Tests

`tests/integration/aggregator/test_cdn.py` runs rounds and a release through nginx with TLS. It replaces a cached file by an older one, flips a bit in one, and freezes the workers.
The conformance kit's eight `cdn` scenarios add a 401, a redirect, `Retry-After`, a stall, a cut and an ignored `Range`, for all three clients. The JavaScript client of d4def0b passes the kit without the CDN.

## Limits

- A CDN that trickles bytes looks like a slow link. [artifact-store](artifact-store.md#a-slow-cdn) has the rate below which clients leave it.
- A phone needs a second connection, and a third if 8 s pass before the opening. That is two round trips for a fast phone, which has time. A slow one has just fetched its catch-up.
- The gain in CPU time was not measured on idle cores. Two runs with 600 invited verified their versions, but their load was saturated. [The profile](derived-files.md#cpu-time) suggests 6 to 14 s per 6,000.
