"""A coordinator's metrics and health checks."""
