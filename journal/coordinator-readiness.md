# When a coordinator is ready

## Problem

Operators, Kubernetes's rolling update and its disruption budget all take a ready coordinator as permission to take the next one away. One flag, `accepts_work`,
decided that, and also whether the node serves and leads. It had to be set after a failed catch-up, or one job's broken directory would stop every job, and a full disk would refuse the
commands that free it. So [three small disks lost 14 of 31 versions](bugs/small-disk-is-ready-without-history.md) while every `node wait` exited with 0.

## Design

There are two states. **Serving** is as before. **Ready** is the result of `BlobRecovery.check_history`:

- No job's catch-up has a failure. A failure stays recorded during its retry.
- This process has listed every retained blob of every job in this directory. The `progress` file only lets the node serve sooner.
- The last pass that ended with both began at most 5 node timeouts ago, and the directory's identity is unchanged.

A blob that the scrub finds missing or corrupt makes the node list that job again, and a failed repair is a failure of the job until the catch-up has repeated it.
The heartbeat reports failures, so `node list`, the dashboard and `RookflNodeNotReady` show them. No placement or election reads that field.

| Option | Result |
|---|---|
| Never set `accepts_work` after a failure | One state again. With three full disks nobody could prune. Not built. |
| Run the check of `node remove` in `node wait` | It hashes every blob, which takes hours for a terabyte, and Kubernetes's probe would stay wrong. A blob that was just fetched has been hashed anyway. Not built. |
| Ready only with the very latest version | One coordinator of three fetches each version after its publication, so under load the probe would fail at random. Not built. |
| No failure, and a bounded lag | Chosen. |

The lag is safe. A version that this node still fetches was confirmed by a majority of the others. If one of those is replaced next, it gets
the version from the rest before it is ready itself.

## Blobs that no coordinator can supply

| State | Ready? | Why |
|---|---|---|
| Every coordinator confirms that it has no intact copy | Yes | No replacement can lose more, and otherwise one lost blob would block every upgrade. |
| A coordinator gets a read error | No | The copy may be intact. The message names that coordinator. Deleting the file there accepts the loss. |
| A coordinator does not answer | Only if it has confirmed the loss to this process | It may have a copy. |
| The job's record cannot be decoded | Only on a disk that had the job | Nothing names its blobs, but a salvage needs them. If all were unready, a load balancer would stop the healthy jobs' commands too. |

A read error is a short reply to `GetBlob` that has no blob's digest. An error status was the first idea. It looks like an unreachable peer,
which keeps an emptied node from serving any job, for one bad sector. Release 0.6.0 treats the short reply as a copy that it failed to fetch, so a mixed cluster is safe too.

## Blobs that no record names

A lost page was at first treated like any lost blob, and [replacements then lost its versions](bugs/lost-page-stops-replication.md).

| Option | Result |
|---|---|
| Be unready | Every replacement is blocked, with no remedy short of a restore. Not built. |
| Rebuild the records from the manifests | It stops at the first archived or lost manifest, so it needs a second rule. The result has another digest, so it cannot replace the page. Not built. |
| Copy the files that the other coordinators list for those versions | Chosen. A file's name is its digest, so each copy is checked. |

The same request completes [an undecodable job](bugs/old-progress-covers-undecodable-job.md) beyond its `progress` file. There a majority of replies suffices, or one outage would make every node unready.

## What went wrong

The test of an unwritable job directory got status 500 for the *other* job's status, because the disk forecast lists every job's directory. A listing now omits what it cannot read.

The bound on the lag first covered a job that had just become decodable again, so the node was ready without it. One of three runs of its test showed that.
A restored job has the same shape. Now any job with a history that this process has not listed makes the node unready at once.

The listing first reused the catch-up's code, which also deletes stray files, and an existing test of the `progress` file failed. It now only fetches.

## Cost and limits

- After each start the node reads the header of every model and sum, hashes the other blobs, and reads each page of version records, before it is ready. It serves meanwhile.
- A coordinator that stays more than 5 node timeouts behind is not ready.
- A file that is deleted or damaged under a running node is unknown until the scrub or a read reaches it. A lost job directory is found within 10 s.

## The time of a rejoin

A tester saw an emptied coordinator with 300 to 400 small versions take 54 to 98 s, on a shared disk. We found no stall. With 350 versions and 702 blobs on busy cores, two rejoins took 13 and 19 s.
The blobs arrived at an even rate: the median gap was 14 ms, and the longest 145 ms. A write alone took 8 to 10 ms on that disk, for the fsyncs of the file and of four directories.
A job's blobs are fetched one at a time, so a rejoin takes their count times that write and a round trip. Concurrent fetches would need a memory budget, and were not built.
