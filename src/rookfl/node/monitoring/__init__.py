"""The logs, metrics and activity records of every node."""
