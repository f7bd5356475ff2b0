"""The errors of cluster administration."""


class ClusterError(Exception):
    """A cluster or one of its processes cannot be created, started or stopped."""


class ObjectStoreError(Exception):
    """A request to an object store has failed, after its retries. The message names the store."""
