# A private job hardly learned if two parameters shared their storage

Status: fixed

An independent tester (a model) found it. After `load_state_dict(..., assign=True)`, a tied module reached 9.5% to 12.5% instead of 100%.

**Cause.** The adapter found ties by `id`. Both names were stored, noise separated them, and one delta held their difference.

**Fix.** `client/pytorch/aliases.py` gives each tensor the owner of its memory, which covers transposed, reshaped and partial views. A private job's model has only owners ([why not every file](installed-keras-app-refuses-new-job.md)).
For a stored file with both names, the last whole copy is loaded, and every name's delta is taken from that base.

Keeping the other names as frozen tensors would have let an app of 0.6.0 load a new file. I rejected it, since a runtime without the tie would silently use the stale copy.
The address alone is no key either: the layers of a flattened LSTM and interleaved columns share a storage and no value.

**Cost.** An app of 0.6.0 with such a module refuses a new private job, unless it passes `ignore_missing=True`. Stored jobs are unchanged. Two views that only overlap are still stored twice.

**Test.** `tests/unit/client/test_client_aliases.py`.
