"""The error of cluster administration."""


class ClusterError(Exception):
    """A cluster or one of its processes cannot be created, started or stopped."""
