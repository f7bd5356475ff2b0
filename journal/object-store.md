# Backups and archives in an object store

**Problem.** A backup could only go to a directory, and `s3://` was refused. 46 of 399 bugs were in backup and restore, so a second implementation for buckets was not acceptable.

## The library

obstore 0.12 wraps the Rust crate `object_store`, has no other dependency, and brings signing, retries, multipart uploads and paging. `storage/objects.py` is the only module that imports it.
Tests use SeaweedFS 4.18 behind a fault proxy. Nothing has run against AWS.

| Assumption | Source | Consequence |
|---|---|---|
| A write to one key is atomic, and reads and listings see it at once | AWS's consistency model | The job's file is written last, as in a directory |
| `If-Match` and `If-None-Match` fail with 412, or 409 in a race | AWS's `PutObject` reference; tested on SeaweedFS for 412 | The lease, and the job's file |
| An absent key is 403 without `s3:ListBucket` | Third-party articles | 403 is an error, never an absent blob |
| A listing has at most 1,000 keys a page | AWS's `ListObjectsV2` reference; tested with 1,002 | One listing per job, where a directory had one per version |
| A failed multipart upload leaves billed parts | obstore's and `object_store`'s documentation | The runbook asks for a lifecycle rule |
| 5xx and dropped connections are retried | obstore's `RetryConfig`; tested | A retried conditional write can fail against its own first attempt, so the content is compared |

Wrong guesses: `client_options` replaces the options from the environment, so `AWS_ALLOW_HTTP` is passed on explicitly. obstore's `timeout` includes the body, so [a slow link failed](bugs/restore-times-out-on-slow-link.md) even with ranges of 5 MiB; reads now have only its `read_timeout`.
A recursive listing of SeaweedFS [can end early](bugs/listing-ends-at-emptied-directories.md).
SeaweedFS answers a read in an absent bucket with `NoSuchKey`, and creates the bucket at an administrator's first write. A misspelled bucket thus looked like an empty backup, so the first absent key is now followed by a listing.
SeaweedFS's services talk through Unix sockets in `/tmp` that are named by port alone, so a loopback address of its own does not separate two servers.

Without credentials, obstore asks the instance metadata service, with the usual retries. Its error names only that URL, so the variables' names are added. That path is known from the library's source, and tested with a mock.

## One code path

| Option | Result |
|---|---|
| Stage in a local directory, and synchronize | Needs a disk as large as the backup, and has no atomic step. |
| obstore's `LocalStore` for directories | Not tried: the directory's modes, `fsync` calls and locks would have needed new proof. |
| `BackupDirectory`, with two small implementations | Chosen. Saving, expiry, restore, salvage and the audit log are written once, and the layouts are equal. |

An outage raises `ObjectStoreError`, which is neither an `OSError` nor a `ClusterError`. Handlers of those treat a file as damaged, and a restore would then omit intact versions.
A blob with wrong bytes is read three times before it counts as damaged. Every write is read back, also in a directory.

## Absent, damaged or unreachable

A restore omits what is absent or damaged, and must fail for what is unreachable. Measured on SeaweedFS with one flipped bit: objects of 100 bytes and 100 kB get status 200 and no body,
after which obstore retries for 2 to 4 s. Objects of 3 and 12 MB are delivered whole, with the wrong bytes.

| Rule for a body that ends early | Result |
|---|---|
| It is an outage | The first design. [One bit stopped every backup and the restore](bugs/damaged-object-stops-backup-and-restore.md). |
| It is damage | Not built. A link that cuts long responses, or a store without its disks, would cost intact versions. |
| It is damage if the store can still list | Not built. SeaweedFS keeps names and contents in different services. |
| It is damage if a request brings no byte, and another object's content can be read | Chosen. A test's proxy that cuts every response after 1,000 bytes delivers the whole object. |

A status of 403 or 5xx for one object stays an error for a restore. A backup needs no verdict: it rewrites what it cannot read, and in an outage that write fails.

## The lock

A conditional write of the job's file alone would order two backups. But `backup expire` deletes the sums of an interrupted backup, and cannot tell those from a running one's.
So `backup.lock` is a lease of 75 s. A waiter measures it on its own clock, from the last change that it saw. The owner renews it every 9 s, and before each deletion and each write of a job's file.
That write is also conditional, which stops an owner that was paused after its renewal. A deletion has no such condition: an owner that is paused for 75 s between the renewal and the request still sends it.

## What a periodic backup reads

Every retained blob, in a directory and in a bucket, and it repairs damage.

| Option for a bucket | Result |
|---|---|
| Skip a blob that is older than the job's file | The first design. [Two backups exited with 0](bugs/bucket-backup-misses-damage.md) beside a damaged released model. |
| Compare the listing's ETag or checksum | Not built. The store computes it at the write, and the damage comes later. |
| Read released and pinned models, and a rotating part of the rest | Not built. Exit code 0 would still stand beside damage, while the cluster may prune its copy. |
| Read everything | Chosen. A run downloads what the cluster retains: with the default policy, 200 or more models, which is at least 1.6 GB for the 8 MB model. |

Blobs are still copied one at a time; the time of a first backup over a long round trip was not measured.
