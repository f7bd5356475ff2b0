"""Default settings on generated languages, models and populations (docs/learning.md)."""
