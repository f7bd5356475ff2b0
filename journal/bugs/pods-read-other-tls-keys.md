# The chart's pods read the TLS keys of their whole role

Status: open

It was noted when the [chart](../deployment-files.md) was written: a pod template cannot select a Secret by pod. Their other secrets are equal.

A mount with `subPathExpr` would show only the pod's own files, but Kubernetes does not update such a mount, and the rotation of secrets
and certificates depends on updates. One StatefulSet per node would restart all nodes at once. No Kubernetes cluster was available to try either.

The test is `test_pod_mounts_only_its_own_tls_key` in `tests/integration/test_helm_chart.py`.
