# One harness for tests, benchmarks and experiments

## Problem

Nine modules drove phones through a round, and tests imported helpers from benchmarks while
benchmarks imported helpers from tests. A line-based duplicate search is of little help here: the
copies had the same logic in different text. We read the drivers side by side.

## Merged

| Logic | Copies | Now |
|---|---|---|
| A transport that rewrites an upload's body | instant and paced phones | `testkit/load/phones.py` |
| Building and uploading a phone's body | instant, paced and storm phones | `testkit/load/phones.py` |
| A device that joins round after round | `many_jobs`, integration tests | the integration tests' `Device` |
| A job with a fixed cohort | benchmarks, integration tests | `testkit/job_configs.py` |
| A temporary cluster | 3 | `testkit/clusters.py` |
| A cluster's operator client | 6 | `testkit/clusters.py` |
| A map over forked processes | benchmarks, history checker | `testkit/workers.py` |

`testkit/load/driver.py` is the one load driver: it creates the job, starts the load processes and
checks each published model. A traffic pattern is a function that it runs in those processes.

The forked map uses `ProcessPoolExecutor`. The checker's copy used `multiprocessing.Pool`, which
waits forever for the result of a killed worker.

## Kept apart

We considered one phone class with options for every behavior, and did not build it. After the
merge the drivers share three SDK calls, and what lies between those calls is what each measures.

- **Instant phones** hold a transfer slot until the body is sent, and order the last upload.
  **Paced phones** follow a schedule and hash the model without storing it. **The storm's cohort**
  needs a connection pool per phone, so that each upload pays for its handshake.
- **Check-in streams** write preformatted bytes to sockets, without the SDK. The steady stream is
  open-loop, and the storm retries until it has an answer. They share the request and the parser.
- **The fairness benchmark** calls `check_in` itself, because its phones differ in how they follow
  the retry window. It runs on the shared driver.
- **The integration tests' `Device`** takes one step per call, so that a test can assert between
  steps. `Training` is a loop over it.
- **The robustness phones** violate the protocol at random and record every exchange. Each body is a
  function of the update ID, so that the checker can regenerate it from the history alone.
- **The state-machine devices** call handlers in virtual time, without HTTP.

## In the servers

- Blob and checkpoint requests, the credentials query and the exchange of rollback counters use one
  `send_peer_request`. Their paths and bodies stay, because 0.3.0 nodes answer them in an upgrade.
- Both HTTP stacks get an error's status, headers and body from `encode_error`.
- `ClusterView.check_readiness` replaces three spellings of one test. A node's readiness adds disk
  space, etcd space and the heartbeat to it, and a coordinator's probe adds its etcd vote and its
  kernels. One flat rule would be wrong: an operator must be able to delete a job on a full disk.

## Checks

Starting each experiment for 40 s showed little, because most had printed no result by then. Calling
the arms of the training experiments for three rounds of 100 phones took a minute, and all of them
ran. The CNN task of `torch_models` was not run, because it needs `mlxtend`.

`benchmarks.capacity --tls --encoding int4 --cohort-size 600` ran alternately with the old driver
(aac04db) and the new one (46b8305), with the same servers, on 4 cores of an overloaded machine.
Rounds took 12.2, 9.0 and 8.0 s before, and 9.4, 7.1 and 8.0 s after, and every model verified. That
excludes only a large slowdown. The code per chunk is unchanged, and an upload has one more call.
