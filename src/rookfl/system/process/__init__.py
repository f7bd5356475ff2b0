"""Child processes, and the limits and settings of this process."""
