# `load_adapter` returned another model than was saved

Status: fixed

Independent testers (models) found two causes.

- `save_adapter` sorted the keys of `alpha_pattern` and `rank_pattern`, of which PEFT applies the first match. It now keeps their order. A job that was created with overlapping keys keeps the wrong order.
- `pissa_niter_N` subtracts a randomized SVD from the base at each load. Both functions now refuse it, and name `pissa`.

Test: `test_overlapping_patterns_keep_their_order` and `test_randomized_base_is_refused` in `tests/unit/client/test_client_huggingface.py`.
