# Start-up after a restart of all nodes

The short fault run restarts 3 coordinators and 4 aggregators together. On 2 cores of a busy machine,
reads resumed after 15.0 and 15.2 s, against a limit of 15 s.

All figures are from 2 pinned cores of a shared 32-core machine. Its other load changed the CPU time
of the same work by a factor of two, so the variants alternate. The 15 s did not recur on 2 cores: the
old code took 5.9 to 11.7 s to serve a blob. On 1 core it took 12.9 and 22.2 s.

## Where the time went

Seconds from the restart, under the short fault run's load, three restarts each:

| Event | Before | After |
|---|---|---|
| All processes are started | 0.2–0.3 | 0.2–0.3 |
| The last node has finished its imports | 6.4–6.9 | 4.2–5.1 |
| First etcd transaction (before: cache load, witness, etcd start, election) | 8.8–9.8 | 4.9–7.1 |
| A leader, after the failure detector has classified every node | 9.6–10.1 | 6.4–8.2 |
| First read of the latest version | 8.9–10.0 | 5.4–7.4 |
| First blob, which is requested once a second | 9.9–10.8 | 7.2–8.6 |
| Every `/health/ready` succeeds | 10.4–11.2 | 11.9–16.0 |

The restart is bound by CPU, not by the witness or the failure detector. Of about 21 CPU seconds
before, the nodes took 16, etcd 2 and the clients' retries 3 to 4. A coordinator's 1.12 CPU seconds,
at a quiet moment:

| Step | CPU seconds |
|---|---|
| Interpreter | 0.01 |
| NumPy | 0.12 |
| Numba: import, and load of the cached loops | 0.20 and 0.33 |
| aiohttp, half of it to read the system's CA certificates | 0.15 |
| rookfl with its bytecode compilation, and the other libraries | 0.31 |

With an empty cache, compiling the loops takes 20 CPU seconds.

## Options

Each by itself: CPU seconds until one node listens, as the median and range of 7 starts on the busy
machine.

| Change | Coordinator | Aggregator | Kept |
|---|---|---|---|
| None | 1.98 (1.68–2.11) | 1.59 (1.39–1.71) | |
| No garbage collection during imports | 1.71 (1.62–1.86) | 1.47 (1.21–1.70) | Yes |
| Bytecode written by `make install` | 1.77 (1.52–1.84) | 1.46 (1.39–1.60) | Yes |
| One OpenBLAS thread | 1.71 (1.68–1.85) | 1.56 (1.38–1.71) | As a shorter spin |
| Cache load without Numba's `refresh` of its registries | 1.76 (1.72–1.98) | 1.47 (1.32–1.68) | No: patches a private method |
| A coordinator loads Numba in a thread, once it serves | 1.07 (0.98–1.23) | 1.61 (1.49–1.75) | Yes |
| The first three and the last | 0.72 (0.68–0.86) | 1.19 (1.06–1.35) | |

`OPENBLAS_THREAD_TIMEOUT=20` saves as much as one thread does, and leaves optimizer plugins their
threads. NumPy's import takes 0.14–0.15 CPU seconds with it, 0.10–0.16 with one thread, and 0.23–0.27
by default. Only local clusters set it, because their nodes share cores.

In whole restarts, none of the first four showed above the noise by itself. Seconds to the first blob,
in four passes during which the machine's load rose:

| Change | Passes |
|---|---|
| None | 5.9, 6.9, 7.3, 11.2 |
| Garbage collection | 5.5, 7.6, 6.6, 10.8 |
| Bytecode | 5.6, 5.9, 7.6, 9.2 |
| OpenBLAS | 6.1, 7.4, 7.9, 11.8 |
| No `refresh` | 6.8, 5.6, 8.2, 10.4 |
| The etcd member starts during the cache load | 6.7, 6.1, 7.3, 10.2 |
| All five | 5.1, 5.6, 8.7, 8.6 |

The fault test's wrapper imports many modules before the command starts, so it hides part of the
gain from garbage collection.

## When to load Numba

`core/lazy_numba.py` postpones the import to the first call. Seconds to the first blob:

| Design | With it | Old code in the same runs |
|---|---|---|
| Both roles load in a thread at once, and take no work until then | 10.6, 10.8 | 9.7, 11.1 |
| The same, after the first etcd transaction | 13.8, 10.0 | 9.7, 11.1 |
| Coordinators load at once and work meanwhile (with the three small changes) | 9.6, 9.5, 11.6 | 10.7, 11.7, 10.0 |
| **Coordinators load after they have caught up, and work meanwhile** | 7.8, 7.7, 7.7, 9.1, 8.4 | 10.1, 10.8, 9.9, 10.9, 10.8 |

The guess that a thread alone would help was wrong: it takes the cores that etcd needs. The second
design served the latest version sooner (7.4 and 8.8 against 8.5 and 10.1 s), but the operator API and
the election waited for the load, which now competed with requests. An aggregator still compiles
before it listens, because every upload needs the loops.

With an empty cache, a restarted coordinator answered its first read after 1.2–1.3 s instead of
19.9–23.0 s, and was never declared dead while it compiled (three starts each). The costs:

- `/health/ready` waits for the loops, so that a rolling upgrade does, and succeeds later: see the
  first table, and 25.1–27.8 s instead of 19.9–23.0 s with an empty cache.
- A coordinator that is elected before it has compiled delays its first publication until then.
- After compiling with an empty cache, a coordinator holds 300–309 MiB instead of 282 MiB.
- An unwritable cache ends a coordinator after it has joined the cluster, and not at its import.

Not tried: forking nodes from one process, which nodes on separate machines cannot share, and caching
machine code outside Numba, which needs a calling convention of our own.

## Result

```
taskset -c CORE,CORE python -m tests.robustness --script=tests/robustness/scripts/short.toml \
    --deadline-seconds=20 --seed=2 --duration=30
```

Seconds from the restart in four alternating pairs, at load averages of 11 to 40. All eight passed.

| Event | Before | After |
|---|---|---|
| First read | 8.6, 9.8, 9.2, 7.1 | 5.9, 6.5, 6.0, 8.3 |
| First blob | 9.8, 10.6, 10.0, 8.2 | 6.8, 7.9, 6.9, 9.7 |
| First publication | 27.0, 25.8, 21.4, 24.9 | 25.8, 24.1, 14.4, 23.4 |

The new code lost the fourth pair. The median gain is a quarter, so a machine that is twice as slow
as this busy one would still miss the limit. The four aggregators' Numba load is the largest part left
that no read needs.
