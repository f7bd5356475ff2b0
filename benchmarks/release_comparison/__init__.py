"""Time to target of two source trees on the virtual clock (journal/real-text-targets.md)."""
