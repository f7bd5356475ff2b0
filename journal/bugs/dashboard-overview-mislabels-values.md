# The overview shows one version's accuracy beside another's number, and a staged release like a full one

Status: fixed

Found by an independent tester (a model), who used the dashboard as an operator would. `rookfl job list` shares the first two.

| Case | Cause | Fix |
|---|---|---|
| The latest version stood beside its parent's accuracy | A round measures the model that it starts from. A coordinator without the newest manifest showed an even earlier value. | The value is cached with its version, and reads `0.375 (version 1)`. |
| A release at 10% looked complete | The row had only the number | It reads `2 (10%)`. The release that the other devices get reads `1 (90%)`. |
| The targeting table called a waiting job `running` | It printed the stored state | It prints the overview's status, and `unknown` on a stale page. |
| A deleted job stayed listed while its link had the focus | Any focused row was kept, which also held for a removed node | Only the rows of logs are kept, since those stay true. |
| Metrics had three or four digits, and five in `job versions` | Separate formats | The charts, the strata and the overview have five. |
| `phase=x` printed a decoding error | The decoder's message was passed on | The message names the parameter and its values. |

**Cost.** Two optional fields in a job's summary. The table of `job list` has spaces inside two columns, so scripts need `--json`.

**Tests.** `test_job_rows.py` and `test_dashboard_refresh.py` in `tests/integration/coordinator/dashboard`, in Chromium at 1,280 and 360 px, and `tests/unit/coordinator/test_dashboard_records.py`.
