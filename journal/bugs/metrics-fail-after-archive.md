# `job metrics` failed after `job archive`

Status: fixed

Found by two independent testers (models).

**Cause.** It read the last 20 manifests, archived or not.

**Fix.** It starts at the first one that the cluster has.

**Cost and limits.** None known.

**Test.** `tests/integration/cli/test_archives.py::test_metrics_omit_archived_versions`.
