"""Server optimizers (docs/optimizers.md)."""
