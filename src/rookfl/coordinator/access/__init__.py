"""Named operators, the checks of their roles, and the audit log."""
