"""Backups of jobs in a directory, and their restoration (journal/backup-and-restore.md)."""
