# No coordinator could rejoin while etcd's leader had a truncated database

Status: fixed

An independent tester (a model) cut only free pages from the end of one member's database. That member stayed a voter and became the leader, and each snapshot for an emptied coordinator failed with `EOF`.

**Cause.** All keys were intact, so no check found damage. A snapshot copies the size that the database declares, and the file was shorter.

**Fix.** A member whose file is shorter than its declared size defragments it at once. Unlike a rejoin, that also works in a cluster of one or two.

**Cost.** One `stat` every 2 s, and one defragmentation after such damage. The repair waits while the disk has no space for the copy.

**Test.** `tests/integration/etcd_supervisor/test_etcd_truncated_database.py`.
