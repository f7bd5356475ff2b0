# `cluster down` misses a node whose `process.json` is damaged

Status: fixed

A developer (a model) found that such a node counted as stopped: `cluster down` left it running and exited with 0.

**Cause.** That file was the only record of the process.

**Fix.** Unless the file names a running process, the session leaders are searched for the node's command line. Directories are compared by inode, so a symbolic link matches and a container's equal path does not.
The search does not replace the file, because a command line is empty during an exec and an exit, while the process can still hold its ports.

**Test.** `test_node_with_a_damaged_process_file_is_found` in `tests/integration/cluster/test_local_cluster.py`.
