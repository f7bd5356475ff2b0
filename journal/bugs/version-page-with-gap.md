# A page of version records could be stored with a gap

Status: fixed

A review of the code (by a model) found it, and a unit test reproduced it. If one etcd member had damaged the key of
a version record, the leader stored the page without it and deleted the intact records of the other members. Each later version of that page
then had the record, and so the model, of its successor. Lists omitted the version, and a coordinator caught up without its blobs.

**Cause.** `VersionIndex` never compared a record's version with the one that it had asked for, and indexed a page by position.

**Fix.** A page from etcd must be complete, and a record is selected by its version. So a page with a gap is not stored, and one that 0.5.0 has stored gives its
other records correctly. A coordinator that catches up rebuilds the absent records from the manifests.

**Cost.** While every member lacks a record, its page and the later ones stay in etcd, and requests for it fail. A backup and a restore rebuild it.

**Test.** `tests/unit/coordinator/test_version_index.py`, and `test_emptied_disk_gets_the_model_of_a_version_without_a_record` in `tests/state_machine/test_damaged_disks.py`.
