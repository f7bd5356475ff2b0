# LoRA with `ensure_weight_tying` learned a quarter as much in a private job

Status: fixed

An independent tester (a model) found it. The loss fell by 0.16 to 0.18 in 50 rounds, against 0.66 to 0.78.

**Cause.** PEFT ties the adapters with transposed views, which were stored as separate weights.

**Fix.** That of [shared storage](shared-storage-tie-breaks-private-job.md).

**Cost.** `load_adapter` of 0.6.0 refuses a new private job's model of such an adapter.

**Test.** The case `transposed` in `tests/unit/client/test_client_aliases.py`.
