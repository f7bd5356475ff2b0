# The code against its libraries and specifications

The tests exercise what their authors expected of a library. This review read the servers, the
storage layer, the SDK's transport and the privacy code for what they assume, and then ran each
doubtful assumption at its limit. The machine was heavily loaded, so times are upper bounds.

## Mismatches

| Assumption | What happens | Found by | Fix |
|---|---|---|---|
| etcd returns any range | The gateway of 3.4.16, the build that a coordinator installs, refuses a reply above 4 MiB (etcd issue 14997; pull request 13100 lifted the limit in later 3.4 releases). A version takes 433 bytes, so from about 9,700 versions a restarted coordinator would never become ready, and backup and salvage would fail. | Reading 30,000 version records; 3,000 took 0.16 s | Pages of 1,000 versions |
| The state stays small | One reply holds every job record, and a job cannot be deleted. Past 4 MiB no node could read the state again. | The same limit; 100 new jobs take 143 kB | Creation is refused at 3 MiB, or 384 ordinary jobs |
| aiohttp's `iter_chunks` ends | Empty bodies share one reader, whose iterator ends only the first time. The second 204, 304 or reply to HEAD made the SDK loop without yielding, so no timeout fired. The peer listener had the same loop. | A new test of HEAD that hung | Stop at `at_eof` |
| A peer request's timeout grows with its size | `sock_read` starts when the request is written, and so also limits the wait for the reply. A blob whose digest and fsync took over 6 s could never be published. | aiohttp's source, then a peer that answers late | A blob's read timeout grows too |
| msgspec 0.19 is enough | Before 0.21 its errors are not `ValueError`s, so a half-copied key file raised through. In 0.19 a decoded `memoryview` has the length of the whole message. | The tests on the lowest allowed versions | `msgspec>=0.21` |
| `int` accepts what llhttp accepts | A `Content-Length` with 5,000 leading zeros raised. Any client could write a traceback to the log. | 27 malformed or unusual requests | Strip the zeros |
| Replies follow RFC 9110 | A 401 had no `WWW-Authenticate`, HEAD honoured `Range`, and `If-None-Match: *` was ignored. | Reading | All three |
| Numba can always cache | With a read-only installation and home directory, a node fails at import. The SDK does not import Numba. | Unwritable cache paths | The manual names `NUMBA_CACHE_DIR`, which the systemd units already set |

Two guesses were wrong. The gateway was thought to have no reply limit, as in current etcd; the
experiment was meant to measure time. The SDK's loop was first blamed on a 502 with
`Content-Length: 0`, but that test passed without the fix: aiohttp's C parser gives such a response
its own reader. A regression test counts only once it has failed.

## Left open

- **A 256 MiB model stalled the event loops** ([checkpoints.md](checkpoints.md) and
  [publication.md](publication.md) have the later changes). Encoding a checkpoint took 0.7 CPU-seconds, and adding
  one 1.4. With six nodes on four contended cores that exceeded the 2 s node timeout: one run had 15
  false aggregator failures in 80 s, and another 4 leader changes in one round. Both runs published two versions
  and rolled back. The leader also fetches all checkpoints at once, 512 MiB each.

These come from reading, and were not reproduced:

- A draining aggregator waits until all its shards are idle at once, and meanwhile gets shards of new
  rounds. With several busy jobs it may wait until it is killed, which is an ordinary failover.
- An aggregator caches 8 models and 16 quantized copies for all jobs together. More active jobs
  than that make it fetch and quantize repeatedly.
- async-lru 2.5 cancels a load when its last waiter leaves. A load that outlasts the 8 s hold limit
  starts again unless requests overlap or the aggregator owns a shard.
- Shard heads share the 4 MiB reply, and only 1 MiB is left for them beside a full set of jobs. A
  head with 256 strata takes up to 11 kB.
- `iat` and `nbf` have no leeway, as in PyJWT. If the issuer's clock is ahead, a new token is refused.
- Allowed or harmless departures from HTTP: 404 instead of 405, no `Content-Range` in a 416, no
  check of `Host`, and a refusal of a gzip body with several members.

## No mismatch

| Subject | Check |
|---|---|
| Request framing | Duplicate and conflicting lengths, folded lines, bare line feeds and bad chunks are refused by httptools 0.7.1 and 0.9.0 |
| etcd's 128 operations | By count: opening a round takes at most 69, and a restore 102 |
| Publication | 1,528 random rounds with empty, scalar, integer, subnormal and huge tensors, extreme settings, changes of optimizer, privacy and every encoding. Each was verified or abandoned with a reason; none raised an error that would end a leader. |
| DP-FTRL sensitivity | The strategy matrix, recovered from `correlate_noise` for 12 rounds, was searched over every participation pattern and separation. The largest relative difference from `compute_squared_sensitivity` was 2e-16. |
| OpenDP's epsilon | For four budgets, the exact delta of a continuous Gaussian at the chosen multiplier was 0.12 to 0.22 of the configured delta |
| The noise's range | The most extreme allowed configuration reaches 0.67 of `MAX_STANDARD_DEVIATION` |
| The discrete Gaussian sampler | Its acceptance probabilities, derived again from the code |
| Nonces | By reading: a spill file's AES-GCM key and a sum's ChaCha20 key each produce one stream |
| Tokens | By reading: the signature is checked first, only HS256 is accepted, and `crit` is refused |
| Other lower bounds | The unit tests, and the integration tests of rounds, HTTP, commands and privacy, on the lowest release of each dependency. One test's input needs a newer safetensors, for complex64. |

## Not checked

The RFCs and the privacy papers were not at hand, so the checks against them rest on recall and on
the computations above. Also not checked: etcd 3.5 and 3.6, a full etcd quota and defragmentation,
learner promotion and TLS beyond reading, equal bits on another processor architecture, the dashboard,
the simulator, and the PyTorch and Flower adapters.

## Second review: the changes after commit 1f876d7

It covered pyOpenSSL, the upload pool and its spill, shared timeouts, the sliced reduction, the frozen
accumulator and the model relay. Neither fault appears with the locked dependencies on a Python that
is built from source, which is where the tests had run.

| Assumption | What happens | Found by | Fix |
|---|---|---|---|
| `SSLContext.minimum_version` is a protocol version | Debian 12's Python 3.11.2 returns `MINIMUM_SUPPORTED`, which is -2. pyOpenSSL refuses it, so no aggregator with TLS could start after the manual's installation on that system. | The TLS tests on that interpreter | At least TLS 1.2 |
| A TLS error concerns one connection | pyOpenSSL raises `SysCallError` without clearing the thread's error queue. With cryptography 45.0.7 (OpenSSL 3.5.2), one failed write ended another, healthy connection. With 51.0.1 (OpenSSL 4.1.1) it did not. | pyOpenSSL's `_raise_ssl_error`, then a test on the lowest allowed versions | Clear the queue after each error |

The second fix calls `ERR_clear_error` through the binding that pyOpenSSL itself uses, because
`OpenSSL.SSL` does not export it. A higher minimum version was the alternative, but a build of
`cryptography` can link any OpenSSL.

Debian's Python also has a longer cipher list, with CBC-SHA suites and RSA key exchange, and the
listener follows it. One test had assumed the shorter list.

| No mismatch | Check |
|---|---|
| Pool, spill and resumption | 1,000 uploads of up to 1.5 MB into a 6 MiB pool with shortened timeouts, half with TLS, and a fifth of the requests with gzip: about 700 cuts, 650 resumptions and 900 moves to disk. Every body was intact, also after 8 later ones had been received, and the pool ended empty. Run on the lowest and the locked pyOpenSSL. |
| Write retries | In the same runs, every completed slow download of 5 MiB was intact |
| Key files | An RSA key in PKCS #1 form and a chain, in one file with CRLF, on TLS 1.2 and 1.3. Now a test. |
| Other interpreters | The tests of HTTP, TLS, transfers, timeouts and rounds on Python 3.13.0 and on Debian's 3.11.2 |
| The systemd units | `systemd-analyze syscall-filter` lists `memfd_create`, `madvise`, `sendfile` and `setpriority` under `@system-service` |
| Reduction, frozen sum, relay | By reading. The accumulator encodes its entries before it yields, and no flush can run while it is frozen. async-lru's `cache_invalidate` does not cancel a running load. |
| Configuration files | 151 variants of a job file, two scenarios, both node files and an inventory. None caused a crash or was misread. An empty job or scenario file means the defaults. |
| The manual | On a clean clone: `make demo`, and the command blocks of the README, tutorial, SDK, simulator and jobs pages. The `rookfl` commands of the deployment and the runbook ran on loopback addresses, with TLS and Debian's Python. |

Not checked: aarch64, Python 3.12, and the commands that need `ssh`, `rsync` or a running systemd.
