# A healed partition stopped two coordinators whose `/dev/shm` was read-only

Status: fixed

An independent tester (a model) stopped one coordinator of three, and cut the link between the other two for 13 s. With a read-only `/dev/shm`, no read succeeded until the third returned.

**Cause.** Both members [restarted etcd after their isolation](raft-streams-stall.md). Without the host's counter, that start counts as one after a reboot, and waits for both other coordinators.

**Fix.** Before it stops etcd, the member checks that enough coordinators answer for the next start. Otherwise etcd keeps running, and TCP ends the stall.

**Cost.** The restart follows one more exchange, which takes `node_timeout_seconds` if a coordinator is unreachable.

**Test.** `test_isolated_member_keeps_its_etcd_if_a_start_would_lack_a_witness` in `tests/integration/etcd_supervisor/test_stalled_streams.py`.
