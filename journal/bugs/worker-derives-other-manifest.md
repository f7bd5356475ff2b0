# A step in the worker process had another manifest digest

Status: fixed

**Found by** an independent tester (a model), within an hour of [the change](../worker-process.md). It was never released.

**How it showed.** While one deriver had no worker, as after each restart, the leader logged "has derived another version" for 8 of 8 versions and sent it all blobs. No model was wrong.
My own tests had one coordinator, or coordinators whose workers started together, and verification accepts either manifest.

**Cause.** msgspec's `omit_defaults` compares by identity. A pickle copies a default string or float, so the worker wrote `"app_version":"unknown"` in each entry that lacked one.

**Fix.** The channel's pickles leave out each field that is its default object, in every struct and in both directions. Omitting by value instead would have changed the bytes of stored manifests.

**Cost.** About 32 ms instead of 20 to pickle the 7,200 entries of a large round and its parent.

**Test.** `tests/unit/system/test_pickling.py`, and `test_results_errors_and_logs_reach_the_caller` in `tests/unit/system/test_worker_process.py`.
