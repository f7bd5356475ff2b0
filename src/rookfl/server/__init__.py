"""Listeners and node start-up that aggregators and coordinators share."""
