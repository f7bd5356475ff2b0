# The Kotlin client

No phone runs the Python SDK. A phone's process is also killed at any time, so the client is a function
from stored state to stored state, and not a loop.

## Stored state

`state.json` is replaced atomically after a check-in, after training and at the outcome. A download is
appended to a file named after its digest, so the file's length is the resume offset and needs no
record. The update ID is stored only after the body is synchronized. The other order could join two
stochastic encodings under one ID. A resumed round first asks for its status: that prevents training for
an ended round, and replaces a deadline that a changed wall clock has made wrong.

Cancellation sends no abort. An abort would close the round sooner, but it needs the network after the
app has asked to stop, and it discards the training of a phone that is plugged in again.

A time slot lasts seconds, and WorkManager promises only an earliest start. Returning the slot's time
would make every late call a rejection. The returned time is `maxWaitMillis` early instead. The default
of 2 minutes is a guess; no phone was measured. A day starts at a device's first use, because at UTC
midnight every limited device would return at once.

## Memory

The smallest `-Xmx`, in steps of 2 MiB, that completes a round of an 8 MiB model with the serial collector:

| The delta's base is read | 1 tensor | 8 tensors |
|---|---|---|
| One tensor at a time (48253c9) | 30 MiB | 16 MiB |
| In blocks of 128 values | 18 MiB | 14 MiB |

The first design was expected to need two copies, or about 20 MiB. The likely cause of the rest is that
both arrays must fit in the old generation, which is two thirds of the heap. The calling thread's CPU time
per warm round was 164 and 157 ms in float32, and 130 and 114 ms with int8 and int4. Each is one run's
median at a load average near 70 on 32 cores, so the differences are noise.

`PersistentDevice` reuses the Python SDK's `compute_update`, and so misses the goal of four copies. Its
peak under `tracemalloc`, with the download, is 5.0 times the model in float32 and 4.5 with int8 and int4.

## Toolchain

The tests use conda-forge's `kotlinc` and Debian's JAR files, and cache the build by the digest of the
sources. Installing and compiling took 31 s. Maven Central was not reachable, so the Gradle file is
untested. It names OkHttp 3.13.1, the version that the sources are compiled against.

## Conformance

The JavaScript tests inject faults by replacing `fetch`, which no other client can reuse. The kit puts a
proxy before each aggregator and rewrites the URLs in replies, so it needs only a command line. Its
first run failed all three clients with the same error of 0.0053: the test's delta had a norm just above
the default `clip_norm`. A check that tied tensors stay equal then failed the JavaScript client in all
three integer encodings. The Kotlin client had the same fault: only the Python encoder had the rule, and
the protocol's text did not. Both now use the same random numbers for every tensor of an update. Each
value stays unbiased and devices stay independent, and no delta has to be kept for a comparison.

The vectors were computed from the protocol's text, without the project's encoder. Integer vectors use
only values that are exactly on a code, because stochastic rounding has no other fixed result. The
rounding itself is checked statistically in the `int2` scenario.
