"""Compares and searches settings of the default optimizer (journal/published-average.md)."""
