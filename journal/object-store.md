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

Wrong guesses: `client_options` replaces the options from the environment, so `AWS_ALLOW_HTTP` is passed on explicitly. obstore's timeout includes the body, so a blob of 3 GiB is read in ranges of 5 MiB.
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

## The lock

A conditional write of the job's file alone would order two backups. But `backup expire` deletes the sums of an interrupted backup, and cannot tell those from a running one's.
So `backup.lock` is a lease of 75 s. A waiter measures it on its own clock, from the last change that it saw. The owner renews it every 9 s, and before each deletion and each write of a job's file.
That write is also conditional, which stops an owner that was paused after its renewal. A deletion has no such condition: an owner that is paused for 75 s between the renewal and the request still sends it.

## What a periodic backup reads

In a directory it reads every retained blob, and repairs damage. In a bucket that would download the whole backup at each run. It skips a blob that the job's file lists and that is older than
that file, since it was read back before the file was written. The latest version is always read. So damage that keeps an object's time shows only in a restore or `verify --archive`.
Blobs are still copied one at a time; the time of a first backup over a long round trip was not measured.
