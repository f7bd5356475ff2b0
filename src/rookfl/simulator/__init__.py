"""Simulated phones that train on synthetic text and use the device SDK."""
