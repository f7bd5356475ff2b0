"""Simulated devices: their links, check-ins and updates."""
