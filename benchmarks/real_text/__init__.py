"""Rounds to a target accuracy on real text (docs/real-text.md)."""
