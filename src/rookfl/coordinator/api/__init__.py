"""The operator API and its commands."""
