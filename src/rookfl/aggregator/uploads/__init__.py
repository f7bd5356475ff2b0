"""The reception and validation of updates."""
