"""Jobs in one process, on a virtual clock."""
