"""Node configuration, certificates, and supervision of processes and etcd."""
