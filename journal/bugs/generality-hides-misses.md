# The generality benchmark exited with 0 on a miss, and left some misses out

Status: fixed

A reviewer (a model) read that the summary dropped each case that an oracle missed too. That oracle changes only the weights and shares the optimizer,
so the optimizer's own misses were excused. The exit code was always 0.

Every case now counts, and `benchmarks.generality` and its `merge` exit with 1 if one misses a criterion. `oracle_failed_cases` remains as a diagnosis.
`test_exit_code_is_1_if_a_case_misses` and `test_case_that_the_oracle_fails_too_is_listed_and_counted` in `tests/unit/benchmarks/test_generality_benchmark.py` show it.
