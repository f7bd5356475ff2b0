# Proxies, hosts and ordinary input

Each fault here was found by running 0.3.0 behind a proxy, on another Python, or with another JSON
library. The rejected options were judged by reading; none was timed.

## Idle connections

An aggregator closed an idle connection after 10 s, and nginx pools one for 60 s. A request that
crossed the close got 502.

| Option | Result |
|---|---|
| 75 s for every connection | Phones that connect directly would hold up to 7.5 times the descriptors. |
| 75 s after a `Forwarded` or `Via` header | A proxy need not send either. |
| 75 s while at most 4,096 are idle and half of the connection limit is free, else 10 s | Chosen. A pool above that size still has the race. |

## Half-close

A FIN cancelled the handler, so `printf ... | nc -N` got no reply (RFC 9112, section 9.6). Ignoring the
FIN would keep a departed phone's check-in held. The server cannot tell the two cases apart without
writing, so it now sends the response's first byte, which is always `H`. A closed socket answers with a
reset, and that cancels the handler.

Two first attempts failed their tests:

- A FIN during the TLS handshake stayed fatal until the task resumed after the key exchange. A fast
  client's request and FIN arrived before that. The handshake thread now changes the event mask.
- On the coordinator, aiohttp has no current request between the queue and the handler, which is where
  the FIN arrived. The method is now recorded when the head is parsed.

A coordinator answers only read-only requests after a FIN, and only without TLS, where asyncio supports
it. A command whose client has timed out should not run when a paused coordinator resumes.

## Clients

- Every error response without a rookfl body is retryable. A list of statuses would miss some proxy's,
  and the cost is that a wrong URL fails after the retry timeout instead of at once.
- aiohttp's `trust_env` makes two thread calls per request, and raises if `.netrc` matches a request that
  has a bearer token. The transport asks `urllib` once per origin instead.
- `DeviceClient` runs its event loop on a second thread and passes `train` back to the calling one, which
  keeps thread-local state and Ctrl-C.

## Input

msgspec prints `[...]` for a dictionary key. A second validator would duplicate its rules, so the error
path bisects the dictionary for the shortest prefix that reproduces the message.

Typer 0.16.0 with Click 8.5.1 runs a command whose argument is missing; 0.17.5 reports it. The other
lowest versions run a round. conda-forge's Python 3.15.1 lacks `TCP_NOTSENT_LOWAT` and `memfd_create`, so
the first is a constant and the second is called through libc.
