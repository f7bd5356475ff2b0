# The chart's nodes read the TLS keys of their whole role

Status: fixed

It was noted when the [chart](../deployment-files.md) was written.

**Cause.** A pod template cannot select a Secret by pod.

**Fix.** Only an init container and a sidecar mount the role's Secrets. They copy the pod's own files to a volume in memory, which the node mounts, and replace them atomically after each update.

**Rejected.** Kubernetes does not update a mount with `subPathExpr`, and rotations depend on updates. One StatefulSet per node would restart all nodes at once.

**Cost and limits.** One more container per pod, with 0.05 cores and 32 MiB. It has no listener, but whoever may `exec` into it, or controls its host, still reads the role's keys. No Kubernetes cluster has run it.

**Test.** `test_pod_mounts_only_its_own_tls_key` in `tests/integration/cluster/test_helm_chart.py` runs both containers' commands on the kubelet's layout. It replaces a check that accepted only the two rejected designs.
