"""The cluster's records in etcd, and a node's view of them."""
