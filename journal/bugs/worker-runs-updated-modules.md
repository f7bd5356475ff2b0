# A restarted worker could run newer modules than its coordinator

Status: fixed

**Found by** an independent tester (a model), by reading. It was never released.

**How it showed.** After an update of an editable installation, such as a `git pull`, a coordinator's next [worker](../worker-process.md) would have derived versions with the new optimizer.

**Cause.** The worker compared only the inode and modification time of its own module, which such an update usually leaves alone.

**Fix.** It compares those of every module of the package.

**Cost.** One `lstat` per module at the start of a coordinator and of a worker.

**Test.** `test_installation_id_changes_with_any_module` in `tests/unit/system/test_worker_process.py`.
