# A coordinator whose new disk was once full was ready without the history

Status: fixed

An independent tester (a model) moved three coordinators to empty disks that were too small, one at a time, as the runbook says. After a little added space,
each `node wait` exited with 0, with 10 to 17 of 31 models on the disk. Versions 0 to 13 and a release were lost.

**Cause.** A catch-up that failed for a local reason set the flag that meant both "serves" and "has the history".

The same mistake had more inputs. Each has a test that fails on 0.6.0:

- Enough added space gave `ready` while the fetches had only begun. The shortage also lapses for 0.5 s every 300 s, which no longer matters to the probe.
- Any local error in one of several jobs, such as an unwritable directory, gave `ready` for good.
- A peer's read error counted as a lost copy, so the blob was skipped.
- A `progress` file vouched for versions that had been deleted while the node was stopped.
- A job whose record cannot be decoded was ignored.

**Fix.** [Serving and readiness are two states](../coordinator-readiness.md). `node wait` prints each node's reason.

**Cost.** One listing of the history after each start, before the node is ready. A lagging coordinator is not ready. The heartbeat has one more optional field.

**Test.** `tests/integration/coordinator/test_history_readiness.py`.
