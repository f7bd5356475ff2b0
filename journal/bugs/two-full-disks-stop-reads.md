# Reads stop while another program has filled the disks of two coordinators of three

Status: open

An independent tester (a model) filled two disks to the last block. etcd exited on both, so no coordinator could read until space returned. Nothing was lost, and all three were ready 4 s later.
The cluster's own blobs cannot do this, because they stop at `min_free_disk_bytes`.

**Cause.** A read goes through etcd's log, and so needs a majority that can write. etcd preallocates only that log. It exits when its database needs another block.

| Option | Result |
|---|---|
| Preallocate 16 MB of the database with `fallocate --keep-size` | Tried. Reads continued for 9,700 more entries, and then etcd panicked with `failed to save snapshot`. Each read and each heartbeat is an entry. |
| A reserve file that the node deletes when the disk is full | A program that is still writing takes that space too. Not built. |
| Answer from the one healthy member | It cannot know that its data is current. |
| Give etcd a file system of its own | A node cannot create one. Not tried.  |

**Test:** `test_job_is_read_while_another_program_has_filled_two_disks` in `tests/integration/storage/test_disk_space.py`, as an expected failure.
