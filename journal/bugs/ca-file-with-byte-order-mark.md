# A byte order mark in `ca.pem` crashed a local cluster's readiness check

Status: fixed

Found by feeding the file readers the forms in which editors save files. The check raised a `TypeError`, and the mark was copied to every node.

**Cause.** The cluster directory's `ca.pem` was read as plain UTF-8.

**Fix.** `ClusterDirectory.read_ca_text` drops the mark. It costs nothing.

**Test.** `test_byte_order_mark_of_the_ca_file_reaches_no_node` in `tests/unit/cluster/test_certificate_renewal.py`.
