"""Blobs, and the cluster's state in etcd."""
