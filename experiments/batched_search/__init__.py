"""Searches the default optimizer's constants on a GPU."""
