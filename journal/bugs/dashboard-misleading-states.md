# The dashboard misstates five things

Status: fixed

An independent tester (a model) saw each once.

| Shown | Cause | Now |
|---|---|---|
| Finished jobs "make no progress" | A regression took precedence over every state | A finished job is no alert of the cluster, and its own page keeps the regression |
| A pause during a round names the previous version | The event had only the latest version | It also names the version that the round may publish |
| A re-created job has the deleted one's locales | The chart never removed a line | It is rebuilt when a line has no data |
| And an abandoned round that never ran | A record reserves the earlier round IDs | The page omits it |
| The stale banner links to a coordinator that is down | It listed every registration | It lists the live ones |

The tests are in `tests/unit/coordinator/test_dashboard_records.py` and in `tests/integration/coordinator/dashboard/test_dashboard_{status,views,history}.py`.
