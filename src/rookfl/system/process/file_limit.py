"""The limit on open files of a process that holds one end of many device connections."""

import resource


def raise_file_limit() -> int:
    """Raise the soft limit, which is usually 1,024, to the hard limit, and return it."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    return hard_limit
