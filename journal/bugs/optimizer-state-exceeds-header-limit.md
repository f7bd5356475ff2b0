# A model with very long tensor names was accepted, and blocked its first round

Status: fixed

Found by an independent tester (a model).

**Cause.** The default optimizer's state repeats each name seven times, and a safetensors header has at most 100 MB.

**Fix.** `job create` refuses a model whose names exceed 8 MB in total.

**Cost and limits.** The limit also applies with other optimizers, because a job can change its optimizer.

**Test.** `tests/unit/core/optimizers/test_state_size.py::test_header_of_the_state_fits_for_the_longest_accepted_names`.
