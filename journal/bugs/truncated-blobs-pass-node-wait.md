# A coordinator that started with empty blob files was ready

Status: fixed

An independent tester (a model) emptied the model files of a stopped coordinator. `node wait` succeeded with 0 of 14 models. The tester also suspected that a read which repairs one blob hides the absence of others.

**Cause.** The listing compared only names, and was skipped without a valid `progress` file, as after a reboot. A repair by a read requested no listing.

**Fix.** Every start lists. A safetensors file must have the size that its header declares, and any other blob is hashed. A repair by a read starts a listing. The record's `model_size` would have covered only models. Hashing the models too takes hours for a terabyte.

**Cost.** One small read for each blob instead of one `stat`, and a full read of the artifacts, before readiness. Not timed on a long history. Changed bytes in a model of the right size are still left to the scrub.

**Test.** `test_truncated_blobs_are_fetched_before_readiness` in `tests/integration/coordinator/test_history_readiness.py`.
