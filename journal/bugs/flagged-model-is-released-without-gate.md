# A flagged model is released without a gate

Status: fixed

Independent testers (models) released a model that the guard had flagged in five ways, and a reading found three more.

| Way | Cause | Fix |
|---|---|---|
| `release rollout`, or a withdrawal's fallback | Neither read the flags | The first refuses, and the second skips the model |
| A restore's republished version, `[source]`, an exported file | Flags belonged to one job's version numbers | A release looks for a flagged version with the same digest, and follows `[source]`. A source's flag is also stored in the copy, at its creation or when the source is deleted |
| A second metric's regression | It replaced the first, with a later last good version | The lowest last good version stays, and a version that is worse by one metric is good by none |
| A round with too few metrics | It counted as a recovery | The regression stays |
| A 65th range | The oldest was dropped | The two oldest are merged |
| `job resume` after the guard fired during an operator's pause | Every resumption accepted the regression | That one shows it, and accepts nothing |

Cost: an ungated release reads the records of flagged versions, and merging flags the good versions between two old ranges.
A [later fix](uploaded-model-loses-flag.md) keeps the flags of a deleted job.

`tests/integration/coordinator/releases/test_regression_guard.py` and `tests/unit/test_last_good_version.py` show each way.
