# An aggregator with a read-only disk kept its shard, and no round published

Status: fixed

An independent tester (a model) remounted one aggregator's disk read-only, as ext4 does after an I/O error, under uploads that exceeded `upload_memory_bytes`.
Four of four rounds were abandoned, while the node was ready and logged nothing.

**Cause.** The node measured only free space, which a read-only file system still reports. Each failed upload got status 503, and nothing recorded it.

**Fix.** Each measurement also creates an unnamed file. If the disk refuses that, it counts as full, so the node logs the error, takes no work, and returns once it can write. This holds for coordinators too.
A lack of descriptors does not count.

**Cost.** One file creation every 0.5 s, and one for each stored blob. A disk that creates files but fails their writes is not detected this way.

**Test.** `test_aggregator_with_an_unwritable_disk_gets_no_work` in `tests/integration/storage/test_disk_space.py`.
