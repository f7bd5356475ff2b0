"""The arithmetic of formats 1 to 5, by which their versions verify (journal/stored-formats.md)."""
