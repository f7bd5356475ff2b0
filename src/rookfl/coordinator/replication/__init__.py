"""Keeps the blobs of published versions on the coordinators' disks."""
