# See docs/kubernetes.md.

# Required. An image that was built from deploy/container/Dockerfile.
image: ""
imagePullSecrets: []
clusterDomain: cluster.local
# Use "::" where pods have IPv6 addresses. The devices' Services then get both address families.
bindAddress: 0.0.0.0
# No job may have a lower quorum.
minQuorum: 1000
# Key holders run outside this chart, under other operators (docs/key-holders.md). By name, such as
# k0: {holderIndex: 0, host: k0.example.org, port: 9000, publicKeys: [3b6a...]}
keyHolders: {}
enrollmentKeys: []
requireSecureAggregation: false
# A CDN for the devices' downloads, such as https://cdn.example.com (docs/artifacts.md).
downloadUrl: ""
artifactStore:
  # Such as s3://bucket/prefix.
  url: ""
  # A Secret whose keys are the AWS_* variables. Only aggregators get it.
  secretName: ""
# No two pods of one role share a value of this node label.
topologyKey: kubernetes.io/hostname

coordinator:
  # Change it by one at a time.
  replicas: 3
  storage: 100Gi
  storageClassName: null
  terminationGracePeriodSeconds: 15
  resources:
    # A coordinator needs 2.9 GiB with a model of 114 MiB.
    requests: {cpu: 1, memory: 4Gi}

aggregator:
  # Required. Each https URL gets one pod and one Service, since an upload must reach its shard's owner.
  urls: []
  serviceType: LoadBalancer
  serviceAnnotations: {}
  # A kubernetes.io/tls Secret that is valid for all of `urls`. Without it, devices need ca.pem.
  tlsSecretName: ""
  storage: 20Gi
  storageClassName: null
  # An aggregator finishes its uploads before it stops, which can take until the round's deadline.
  terminationGracePeriodSeconds: 300
  resources:
    requests: {cpu: 2, memory: 2Gi}

selector:
  # They keep a storm of first check-ins off the aggregators (docs/admission.md).
  replicas: 2
  # Required unless `replicas` is 0: the apps' entry URL. All selectors share it and one Service.
  url: ""
  serviceType: LoadBalancer
  serviceAnnotations: {}
  tlsSecretName: ""
  storage: 1Gi
  storageClassName: null
  terminationGracePeriodSeconds: 15
  resources:
    requests: {cpu: 2, memory: 1Gi}
