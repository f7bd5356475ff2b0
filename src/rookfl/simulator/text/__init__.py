"""Keyboard models, and real text partitioned by author."""
