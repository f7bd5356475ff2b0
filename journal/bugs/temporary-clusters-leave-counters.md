# Temporary clusters left counter files in /dev/shm

Status: fixed

An independent tester (a model) noticed it. One development machine had about 1,400 entries there.

**Cause.** The counter must outlive its process, so nothing deleted it.

**Fix.** The file also has its node's path. The end of a `with` block of `LocalCluster`, which the demo uses, and the end of a test session delete the counters under their directories. Deleting those of absent directories at each start would leave the last ones, and would misjudge a container that shares `/dev/shm`.

**Cost.** A local cluster that is started again after such a block counts as rebooted, so its coordinators wait for each other. A cluster that is stopped otherwise keeps one small file for each coordinator until the next reboot.

**Test.** `tests/integration/etcd_supervisor/test_host_counter_cleanup.py`.
