"""The load driver, its phones and their traffic patterns (journal/shared-harness.md)."""
