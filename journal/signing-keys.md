# Signing keys: their cost and their rotation

## Cost

Profiles of an aggregator put PyJWT at 8% to 17% of its CPU, and every check-in verifies a device
token. At 28 µs or more each, 20,000 check-ins a second spend more than half a core on that alone.

`python -m experiments.token_verification` verifies 20,000 distinct tokens with each library,
alternately, five times:

| Verifier | CPU µs per token, on a busy machine |
|---|---|
| PyJWT 2.16 | 27.7 to 43.2 |
| joserfc 1.8 | 22.3 to 39.6 |
| python-jose 3.5 | 20.7 to 35.4 |
| oxyjwt 0.9 (Rust) | 3.1 to 5.1 |
| `hmac` and msgspec | 4.0 to 6.5 |

On a quiet 32-core EPYC machine, the same loop over 100,000 tokens, before and after the change,
alternately, three runs each, gave 42.9 µs (41.8 to 46.6) and 4.2 µs (4.1 to 4.9).

A cache of verified tokens was not tried: a phone checks in minutes apart and at any aggregator, so
nearly every token is new.

I expected a Rust library to be far ahead of anything in Python. It is about 1 µs ahead, because the
work is three C calls either way: HMAC, base64 and a typed JSON decode. The pure Python libraries
lose their time in generality (algorithm registries, option merging, `datetime`). oxyjwt is at 0.9,
and 1 µs does not justify a young native dependency in the authentication path. So `protocol/jws.py`
implements the one algorithm that we accept, on `hmac` and msgspec. It checks the signature before it
parses anything, and never lets the header choose the algorithm. PyJWT remains the tests' reference:
a property test requires both to give the same verdict on generated claims and headers. Two
differences are intended: a `sub` with a lone surrogate, which is not valid Unicode, is refused, and
`nbf` and `iat` may be five minutes ahead, because a fast clock at the issuer caused final refusals.

The plan was a binary ticket (MessagePack and a truncated HMAC). I dropped it before building it. A
ticket is verified a few times per invited phone, about 100 times a second, so the few microseconds
left cannot matter. And during a rolling upgrade, an old shard owner would have refused the new format
with a permanent error, discarding a trained update. Tickets stay JWS, through the same code, with a
key ID in the header.

## Rotation

One `cluster.key` used to key pseudonyms, tickets and the peer token. Changing it changes every
pseudonym and shard, so none of the three could rotate, and a coordinator held a key that links
devices across rounds. Tickets and peers now have their own files. Without the file, a node derives
the released value, so old and new nodes interoperate.

| Where the keys live | Verdict |
|---|---|
| In etcd, rotated by one transaction | No copying, but every node could read every secret, and so could every etcd snapshot |
| Several lines in one file | The docs tell backends to use the whole text of `device.key`, and `openssl rand -base64 64` writes two lines |
| `NAME.next` and `NAME.previous` | Activation changes three files, and a copy between two of them refuses valid requests. Retirement is a deletion, which a plain `rsync` does not carry. |
| `NAME` and `NAME.accepted` | Chosen. Each step rewrites exactly one file per node. |

A ring rereads its files on use, at most once a second. That needs no task and no signal, and the
same code serves every process. An unreadable file keeps the loaded keys.

The dangerous mistake is a step that overtakes a host: activating a peer token that one node has not
received cuts that node off. So `activate` and `retire` ask every registered node for the IDs of its
loaded keys. The CA's rotation uses the same three steps and the same check, with restarts.

After `retire ticket.key`, an old ticket can [only read its receipt](bugs/retired-ticket-key-hides-receipt.md),
and its upload gets `invalid_ticket`. So the command refuses for an hour after the
activation, and then waits for the active rounds.
