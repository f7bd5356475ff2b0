"""The etcd metadata store, the blob store and the messages between nodes."""
